package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/transport"
)

// stopLimit is how long a clean stop may take. A full or dead disk never lets one end.
const stopLimit = 5 * time.Second

// Config describes one replica of a store.
type Config struct {
	Name string
	// Voters names an odd number of replicas, in the same order on each.
	Voters  []string
	Dir     string
	Machine Machine
	Server  *transport.Server
	// Dial returns a new connection, which the store closes.
	Dial  func(name string) *transport.Peer
	Clock clock.Clock
	// HistoryKeep is how long changes are kept, at least. 0 is for ever.
	HistoryKeep time.Duration
	// LogKeep is how many Raft entries are kept, at least, if they are small. 0 is a default.
	LogKeep uint64
	Log     *slog.Logger          // optional
	Metrics prometheus.Registerer // optional
	FS      vfs.FS                // optional: the real one
}

// A server is a node's part of a store. It outlasts the lives of its replica.
type server struct {
	cfg     Config
	self    int
	fs      *disk.Patient
	peers   []*transport.Peer
	life    atomic.Pointer[life] // nil while the files are being opened
	budgets struct{ small, bulk, envelopes budget }
	cursors cursors
	metrics *metrics
}

// Run serves as one replica until ctx ends, and then stops cleanly. A replica
// that finds its files damaged sets them aside and is repaired by the others.
func Run(ctx context.Context, cfg Config) error {
	s, err := newServer(cfg)
	if err != nil {
		return err
	}
	return s.serve(ctx)
}

func (s *server) serve(ctx context.Context) error {
	s.register()
	ended := make(chan error, 1)
	go func() { ended <- s.run(ctx) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopLimit):
		return fmt.Errorf("%s could not stop cleanly in %v: is its disk full?", s.cfg.Name, stopLimit)
	}
}

func newServer(cfg Config) (*server, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	s := &server{cfg: cfg, self: slices.Index(cfg.Voters, cfg.Name), fs: &disk.Patient{FS: cfg.FS}}
	if s.self < 0 {
		return nil, fmt.Errorf("%s is not one of the store's replicas %v", cfg.Name, cfg.Voters)
	}
	s.budgets.small.limit, s.budgets.bulk.limit, s.budgets.envelopes.limit = 128<<20, 128<<20, 128<<20
	s.metrics = newMetrics(s)
	return s, nil
}

func (s *server) run(ctx context.Context) error {
	if err := disk.MakeDir(s.fs, s.dataDir()); err != nil {
		return err
	}
	lock, err := s.fs.Lock(s.fs.PathJoin(s.cfg.Dir, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock %s (is %s running already?): %w", s.cfg.Dir, s.cfg.Name, err)
	}
	defer lock.Close()
	for _, name := range s.cfg.Voters {
		peer := s.cfg.Dial(name)
		defer peer.Close()
		s.peers = append(s.peers, peer)
	}
	for {
		err := s.live(ctx)
		if !disk.IsDamage(err) {
			return err
		}
		if len(s.cfg.Voters) == 1 {
			return fmt.Errorf("%s has no other replica to repair it, so restore a backup: %w", s.cfg.Name, err)
		}
		if err := s.setAside(err); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

func (s *server) dataDir() string { return s.fs.PathJoin(s.cfg.Dir, "replica") }

// setAside keeps damaged files for an operator, since the other replicas may
// turn out to be worse off, and leaves an empty directory in their place.
func (s *server) setAside(damage error) error {
	aside := s.fs.PathJoin(s.cfg.Dir, fmt.Sprint("damaged-", time.Now().UnixMicro()))
	s.cfg.Log.Error("files are damaged: starting empty, to be repaired by the other replicas", "error", damage, "kept_in", aside)
	s.metrics.repairs.Inc()
	if err := s.fs.Rename(s.dataDir(), aside); err != nil {
		return errors.Join(damage, err)
	}
	return disk.MakeDir(s.fs, s.dataDir())
}
