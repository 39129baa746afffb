// Package state is what a store's log adds up to: keys and values, the history
// of their changes, and the request ids already served. Applying an entry is
// deterministic, so replicas agree on all of it.
//
// The database has no write-ahead log of its own. After a crash it is as of
// some earlier entry, and the Raft log brings it forward.
package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// The first byte of each key in the database.
const (
	spaceHistory  = 'c' // revision: wire.Change, with its audit details
	spaceGaps     = 'g' // wire.Gaps
	spaceHeader   = 'h' // wire.StateHeader
	spaceKeys     = 'k' // the machine's key: its value
	spaceLineage  = 'l' // wire.Lineage
	spaceReceipts = 'r' // period, request id, author: wire.Receipt
	spaceClosings = 'x' // revision: the hashes of the keys that it closed
)

const lastRevision = math.MaxUint64

var headerKey = []byte{spaceHeader}

func userKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), spaceKeys), key...)
}

func historyKey(revision uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{spaceHistory}, revision)
}

// ErrClosed is what a state that has been closed or replaced gives its readers.
var ErrClosed = refusal.Unavailable(refusal.CatchingUp, "the replica is replacing or closing its state")

// A State is one generation of a replica's state: a transfer from another
// replica makes the next. One goroutine at a time may apply or load. Any may read.
type State struct {
	Generation uint64
	disk       disk.Disk
	header     *wire.StateHeader // the writer's
	lineage    *wire.Lineage     // likewise
	recent     recentClosings    // likewise
	// These repeat the header's, for readers.
	ageMs     atomic.Uint64
	timeFloor atomic.Int64
	protocol  atomic.Uint32
	ids       idFilter
	gaps      atomic.Pointer[Gaps]
	// common, scans, memos and stored spare commands some of their reads.
	common commonKeys
	scans  recentScans
	memos  sharedMemos
	stored keyFilter
	// writing keeps Apply apart from Fill and from the start of a rehearsal.
	writing   sync.Mutex
	rehearsal *rehearsal

	// open is held shared for each use of db, and exclusively to close it.
	open sync.RWMutex
	db   *pebble.DB // nil once closed
	// running repeats db without the lock. It is nil while db opens or closes, both of which wait for compactions.
	running atomic.Pointer[pebble.DB]
	// views holds each open *View, since Pebble won't close before they have.
	views sync.Map
}

const dirPrefix = "state-"

func dirName(generation uint64) string { return fmt.Sprint(dirPrefix, generation) }

// spanPolicy gives the history files of its own. They don't overlap, so compactions move them down without
// rewriting them, and dropping old history deletes whole files. Only they are worth Zstandard's time.
func spanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, _ error) {
	if afterHistory := []byte{spaceHistory + 1}; bytes.Compare(start, afterHistory) < 0 {
		return pebble.SpanPolicy{}, afterHistory, nil
	}
	return pebble.SpanPolicy{PreferFastCompression: true}, nil, nil
}

// Open opens or creates a generation.
func Open(d disk.Disk, generation uint64) (*State, error) {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		CacheSize: 256 << 20, L0CompactionThreshold: 2 * compactedSublevels, L0StopWritesThreshold: 100, LBaseMaxBytes: 256 << 20}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 256 << 10, FilterPolicy: bloom.FilterPolicy(10),
		Compression: func() *sstable.CompressionProfile { return sstable.ZstdCompression }}
	options.Experimental.SpanPolicyFunc = spanPolicy
	s := &State{Generation: generation, disk: d}
	db, err := d.Yielding(s.mustCompact).Open(dirName(generation), options)
	if err != nil {
		return nil, err
	}
	s.db = db
	if err := errors.Join(s.readSummary(), s.ids.addAll(db), s.stored.startIfSmall(db)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s.running.Store(db)
	return s, nil
}

// Level 0 is compacted from compactedSublevels on, which Pebble counts double. Each flush adds one, and a compaction
// rewrites all of the level below, so small writes gain by waiting for several.
const compactedSublevels = 5

// manySublevels of level 0 make every read slow. Letting a load build up that many costs its reads
// less than it saves, since each compaction rewrites the whole level below however little it brings.
const manySublevels = 8

// mustCompact reports whether compactions must run at full speed.
func (s *State) mustCompact() bool {
	db := s.running.Load()
	return db == nil || db.Metrics().Levels[0].Sublevels >= manySublevels
}

// RemoveOthers deletes every generation but one: what a crash left of a transfer.
func RemoveOthers(d disk.Disk, generation uint64) error {
	names, err := d.FS.List(d.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, dirPrefix) && name != dirName(generation) {
			err = errors.Join(err, d.FS.RemoveAll(d.Path(name)))
		}
	}
	return err
}

// decode reads a key into a message, and reports whether the key exists.
func decode(r pebble.Reader, key []byte, into interface{ UnmarshalVT([]byte) error }) (bool, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := errors.Join(into.UnmarshalVT(value), closer.Close()); err != nil {
		return false, disk.Damaged("record %q: %w", key, err)
	}
	return true, nil
}

func encode(batch *pebble.Batch, key []byte, message interface{ MarshalVT() ([]byte, error) }) error {
	value, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

func readHeader(r pebble.Reader) (*wire.StateHeader, error) {
	header := &wire.StateHeader{Position: &wire.Position{Point: &wire.Point{}}}
	_, err := decode(r, headerKey, header)
	return header, err
}

// use runs f unless the state is closed, and keeps it open meanwhile.
func (s *State) use(f func() error) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.db == nil {
		return ErrClosed
	}
	return f()
}

// Applied returns the last entry applied, and the history id. It is for the writer.
func (s *State) Applied() (*wire.EntryID, uint64) {
	point := s.header.Position.Point
	return &wire.EntryID{Term: s.header.Term, Index: point.Revision}, point.History
}

// Flush makes everything applied so far durable. It may run beside the writer.
func (s *State) Flush() error { return s.use(func() error { return s.db.Flush() }) }

// Close waits for calls in progress, and ends all views. It doesn't flush.
func (s *State) Close() error {
	s.open.Lock()
	defer s.open.Unlock()
	if s.db == nil {
		return nil
	}
	for view := range s.views.Range {
		view.(*View).release()
	}
	db := s.db
	s.db = nil
	s.running.Store(nil)
	return db.Close()
}

// Remove closes the state and deletes its files.
func (s *State) Remove() error {
	return errors.Join(s.Close(), s.disk.FS.RemoveAll(s.disk.Path(dirName(s.Generation))))
}
