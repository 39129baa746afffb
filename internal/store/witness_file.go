package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/schema/wire"
)

// WitnessPrefix and a store's role are the name of a witness's file, in its node's data directory.
const WitnessPrefix = "witness-"

const (
	// A witness's file is its format, then history, revision and term, then a CRC of those.
	// It is far smaller than a sector, and is overwritten in place.
	witnessFormat = 1
	witnessSize   = 1 + 3*8 + crc32.Size
	// witnessInterval is how often a witness polls, unless its node's reads show that the store is advancing.
	witnessInterval = 250 * time.Millisecond
	// syncTimeout bounds an acknowledgment's wait for the file, since a disk that hangs must not stop revocations.
	syncTimeout = time.Second
)

// RecallWitness gives the client what a file says that its store has shown. Call it before any other method.
// Until its context ends, keep then polls the store even when idle, and keeps the file up to date.
//
// A change is written at once. It is synced at once if a write's acknowledgment waits for that, or else
// unless the last sync was within syncInterval. Damage or a failed write is only logged:
// there are other witnesses.
func (c *Client) RecallWitness(
	path string, syncInterval time.Duration, log *slog.Logger,
) (keep func(context.Context), _ error) {
	seen, err := ReadWitness(path)
	if errors.Is(err, errWitnessDamaged) {
		log.Warn("what the store had shown is forgotten", "error", err)
	} else if err != nil {
		return nil, err
	}
	c.witness.Recall(seen)
	flags := os.O_WRONLY | os.O_CREATE
	if seen == nil {
		flags |= os.O_TRUNC
	}
	var once sync.Once
	complain := func(err error) {
		if err != nil {
			once.Do(func() { log.Warn("can't keep what the store has shown on disk", "file", path, "error", err) })
		}
	}
	return func(ctx context.Context) {
		go clock.Every(ctx, witnessInterval, func() {
			if c.witness.pollIsDue() {
				c.askWhoLeads()
			}
		})
		file, err := os.OpenFile(path, flags, 0o600)
		if complain(err); err != nil {
			return // a node must run on a full disk too
		}
		defer file.Close()
		complain(durable.SyncDir(filepath.Dir(path)))
		c.witness.keepIn(ctx, dataFile{file}, syncInterval, complain)
	}, nil
}

// A witnessFile is the part of os.File that keepIn needs.
type witnessFile interface {
	io.WriterAt
	Sync() error
}

// A dataFile doesn't sync its times, which nothing reads. Each write's acknowledgment waits for its sync.
type dataFile struct{ *os.File }

func (f dataFile) Sync() error { return durable.SyncData(f.File) }

// A keeper says which of a witness's changes are in its file. Its fields need the witness's mu.
type keeper struct {
	written, synced uint64
	// writeFailed and syncFailed say that the file may lack what those count.
	writeFailed, syncFailed bool
	// syncEnded is closed and replaced after each sync.
	syncEnded chan struct{}
	// awaited holds a signal when an acknowledgment waits for a sync.
	awaited chan struct{}
}

// keepIn writes each change to a file until ctx ends, and leaves the last one synced.
func (w *Witness) keepIn(ctx context.Context, file witnessFile, syncInterval time.Duration, complain func(error)) {
	k := &keeper{syncEnded: make(chan struct{}), awaited: make(chan struct{}, 1)}
	w.locked(func() { w.keeper = k })
	defer w.locked(func() { w.keeper = nil })
	written := make(chan struct{}, 1)
	var syncing sync.WaitGroup
	syncing.Go(func() { // apart from the writes, so that a slow sync delays none
		for range written {
			var through uint64
			var writeFailed bool
			w.locked(func() { through, writeFailed = k.written, k.writeFailed })
			err := file.Sync()
			complain(err)
			w.locked(func() {
				close(k.syncEnded)
				k.synced, k.syncFailed, k.syncEnded = through, writeFailed || err != nil, make(chan struct{})
			})
			select {
			case <-time.After(syncInterval):
			case <-k.awaited:
			case <-ctx.Done():
			}
		}
	})
	defer syncing.Wait()
	defer close(written)
	for last := false; !last; {
		select {
		case <-w.changed:
		case <-ctx.Done():
			last = true
		}
		var seen *wire.Point
		var through uint64
		var err error
		if w.locked(func() { seen, through = w.seen, w.changes }); seen != nil {
			_, err = file.WriteAt(encodeWitness(seen), 0)
			complain(err)
		}
		w.locked(func() { k.written, k.writeFailed = through, err != nil })
		signal(written)
	}
}

// awaitSync returns once all that has been seen would outlast a power cut, or after syncTimeout. It reports whether it would.
func (w *Witness) awaitSync() bool {
	var k *keeper
	var through uint64
	if w.locked(func() { k, through = w.keeper, w.changes }); k == nil {
		return false
	}
	for timeout := time.After(syncTimeout); ; {
		var synced uint64
		var ended chan struct{}
		var failed bool
		if w.locked(func() { synced, failed, ended = k.synced, k.syncFailed, k.syncEnded }); synced >= through {
			return !failed
		}
		signal(k.awaited)
		select {
		case <-ended:
		case <-timeout:
			return false
		}
	}
}

func (w *Witness) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func encodeWitness(seen *wire.Point) []byte {
	data := []byte{witnessFormat}
	for _, number := range []uint64{seen.History, seen.Revision, seen.Term} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

var errWitnessDamaged = errors.New("its checksum is wrong")

// ReadWitness returns nil if the file is absent or empty. Every format ends in the CRC.
func ReadWitness(path string) (*wire.Point, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || len(data) == 0 {
		return nil, err
	}
	body := len(data) - crc32.Size
	if body < 1 || crc32.ChecksumIEEE(data[:body]) != binary.BigEndian.Uint32(data[body:]) {
		return nil, fmt.Errorf("%s: %w", path, errWitnessDamaged)
	}
	if data[0] != witnessFormat || len(data) != witnessSize {
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d: run a newer release",
			path, data[0], witnessFormat)
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(data[1+8*i:]) }
	return &wire.Point{History: number(0), Revision: number(1), Term: number(2)}, nil
}
