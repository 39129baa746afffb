package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

const (
	// WatchEvery is how often a Live reads cluster.json.
	WatchEvery = 500 * time.Millisecond
	// AwaitConfig looks every loadEvery, for initTime: ample for Init, and short enough for a mistyped directory.
	loadEvery, initTime = 50 * time.Millisecond, 10 * time.Second
)

// Live is a configuration that follows cluster.json, so that nodes can move and
// shards be added without restarts.
type Live struct {
	config atomic.Pointer[Config]

	mu       sync.Mutex // held while loading
	reported string
}

// Fixed returns a Live that never changes.
func Fixed(config *Config) *Live {
	live := &Live{}
	live.config.Store(config)
	return live
}

// Watch loads the configuration in dir, and reloads it until ctx ends. A file
// that doesn't load is reported once, and the last good one stays.
func Watch(ctx context.Context, dir string) (*Live, error) { return WatchReadOnly(ctx, dir, "") }

// WatchReadOnly is Watch for a node that keeps new keys in dataDir, and writes nothing to dir.
// With no dataDir, it is Watch.
func WatchReadOnly(ctx context.Context, dir, dataDir string) (*Live, error) {
	config, err := Load(dir)
	if err != nil {
		return nil, err
	}
	if dataDir != "" {
		config.overlay = filepath.Join(dataDir, keysDir)
	}
	live := Fixed(config)
	go live.Follow(ctx)
	return live, nil
}

// Config returns the latest configuration, which must not be changed. The
// pointer differs only after the configuration does.
func (l *Live) Config() *Config { return l.config.Load() }

// Follow reloads the configuration until ctx ends.
func (l *Live) Follow(ctx context.Context) {
	for clock.Sleep(ctx, WatchEvery) {
		l.Reload()
	}
}

// Reload reads cluster.json now.
func (l *Live) Reload() {
	l.mu.Lock()
	defer l.mu.Unlock()
	config, err := Load(l.Config().Dir)
	if sizes := l.Config().storeSizes(); err == nil && config.storeSizes() != sizes {
		err = fmt.Errorf("the stores have %s, and those numbers can't be changed", sizes)
	}
	if space := l.Config().Settings.Embedding.Space; err == nil && config.Settings.Embedding.Space != space {
		err = fmt.Errorf("the cluster's vectors have %s, and that can't be changed", space)
	}
	if err == nil {
		err = l.Config().checkSameVoters(config)
	}
	if err != nil {
		if err.Error() != l.reported {
			l.reported = err.Error()
			slog.Warn("keeping the last good configuration", "error", err)
		}
		return
	}
	l.reported, config.overlay = "", l.Config().overlay
	if !reflect.DeepEqual(config, l.Config()) {
		l.config.Store(config)
	}
}

// Broken returns why cluster.json was last found not to load, or "" if it did.
func (l *Live) Broken() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reported
}

// AwaitConfig is Load, for a cluster that picket up may still be making.
func AwaitConfig(ctx context.Context, dir string) (*Config, error) {
	ctx, cancel := context.WithTimeout(ctx, initTime)
	defer cancel()
	for {
		config, err := Load(dir)
		if !errors.Is(err, ErrNoCluster) || !clock.Sleep(ctx, loadEvery) {
			return config, err
		}
	}
}
