// Package derived opens a gateway's indexes. They can be made again, so no fault of theirs may end the process.
package derived

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Health is what has gone wrong with a database.
type Health struct {
	// Damaged asks its owner to begin again.
	Damaged atomic.Bool
	// stuck says that it has stopped for good.
	stuck atomic.Bool
}

// Sound reports whether the database may be read.
func (h *Health) Sound() bool { return !h.Damaged.Load() && !h.stuck.Load() }

// Open opens or makes a database. After a crash, that has all of its batches up to some earlier one.
func Open(dir string, health *Health, log *slog.Logger) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: pacedFS{vfs.Default}, DisableWAL: true, CacheSize: 4 << 20, Logger: logger{health, log.With("index", dir)},
		// Keys come in no order, so a compaction rewrites all of the level below, however little it brings. These
		// have it wait for 32 flushes, which Pebble counts double. Memtables are small, since Pebble keeps two for good.
		MemTableSize: 4 << 20, L0CompactionThreshold: 64, L0StopWritesThreshold: 256,
	}
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(pebble.DataCorruptionInfo) { health.Damaged.Store(true) },
		BackgroundError: func(error) { time.Sleep(100 * time.Millisecond) }, // else it would try again at once, for ever
	}
	// Nine tenths of the bytes end in the last level, and only those are worth Zstandard's time.
	last := &options.Levels[len(options.Levels)-1]
	last.BlockSize, last.BlockRestartInterval = 32<<10, 128
	last.Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
	return pebble.Open(dir, options)
}

// A compaction rests so many times as long as it works, since searches need the gateway's processors.
const compactionRest = 19

// A pacedFS slows down the writes of compactions.
type pacedFS struct{ vfs.FS }

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != "pebble-compaction" {
		return file, err
	}
	return &pacedFile{File: file, workingSince: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	workingSince time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	time.Sleep(min(compactionRest*time.Since(f.workingSince), 100*time.Millisecond))
	f.workingSince = time.Now()
	return f.File.Write(data)
}

type logger struct {
	health *Health
	log    *slog.Logger
}

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.Debug("an index of the audit", "event", fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) {
	l.health.stuck.Store(true)
	l.log.Error("questions about the past will be slow until this gateway is restarted", "cause", fmt.Sprintf(format, args...))
	select {} // Pebble must not go on
}
