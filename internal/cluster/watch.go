package cluster

import (
	"cmp"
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

// Live is a configuration that follows cluster.json and the cluster's membership, so that nodes can move and
// shards be added without restarts.
type Live struct {
	// config is file merged with learnt.
	config atomic.Pointer[Config]
	learnt atomic.Pointer[membership]

	mu       sync.Mutex // held while loading
	file     *Config
	reported string
	// fileBytes are those that file was last read from, so that it is parsed only when they change.
	fileBytes []byte

	// learning is held while the membership is saved, and is taken before mu.
	learning sync.Mutex
	saveTo   string // or nowhere
}

// Fixed returns a Live that doesn't change by itself.
func Fixed(config *Config) *Live {
	live := &Live{file: config}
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
	file, data, err := loadUnless(l.file.Dir, l.fileBytes)
	if file != nil {
		if file.overlay = l.file.overlay; !reflect.DeepEqual(file, l.file) {
			err = l.adopt(file)
		}
	}
	switch {
	case err == nil:
		l.reported, l.fileBytes = "", data
	case err.Error() != l.reported:
		l.reported = err.Error()
		slog.Warn("keeping the last good configuration", "error", err)
	}
}

// adopt needs l.mu.
func (l *Live) adopt(file *Config) error {
	config := file
	if learnt, _ := l.Membership(); learnt != nil {
		config = file.Merge(learnt)
	}
	if err := l.Config().checkSuccessor(config); err != nil {
		return err
	}
	l.file = file
	if !reflect.DeepEqual(config, l.Config()) {
		l.config.Store(config)
	}
	return nil
}

// checkSuccessor refuses a later configuration that changes what a running node can't.
func (c *Config) checkSuccessor(later *Config) error {
	if sizes := c.storeSizes(); later.storeSizes() != sizes {
		return fmt.Errorf("the stores have %s, and those numbers can't be changed", sizes)
	}
	if space := c.Settings.Embedding.Space; later.Settings.Embedding.Space != space {
		return fmt.Errorf("the cluster's vectors have %s, and that can't be changed", space)
	}
	return cmp.Or(c.checkSameVoters(later), later.check())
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
