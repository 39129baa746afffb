package past

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const indexFormat = 1

// coverageKey sorts before the edits, whose keys begin with the eight bytes of their period.
var coverageKey = []byte{0}

// ErrIndexReplaced means that an index failed during a read. A new Reader does without it.
var ErrIndexReplaced = errors.New("the index of the history is being made again")

// An Index has one store's edits on disk, by owner, so that reading the past takes time for the edits of what is
// read, not for all since. It is derived from the store's history: one that is lost, damaged or behind costs only
// time. One goroutine may run Keep, and any may read.
type Index struct {
	Dir   string
	Store token.Store
	Log   *slog.Logger

	// damaged asks Keep to begin again. stuck says that the database has stopped for good.
	damaged, stuck atomic.Bool
	// mu is held shared for each read of db, and exclusively to replace db or covered. Keep reads both without it.
	mu      sync.RWMutex
	db      *pebble.DB
	covered coverage
}

// A coverage says that the index has every edit in (After, Through]. It is written in one batch with them.
type coverage struct {
	Format         int
	History        uint64
	After, Through uint64
	// The last change's revision and time tell whether the store is still the one that was indexed.
	LastRevision uint64
	LastTime     int64
	// Periods part the edits, so that old ones are dropped as one range of keys.
	Periods []period
}

// A period has the edits from revision First until the next period's.
type period struct {
	First uint64
	Time  int64
}

func (p period) prefix() []byte { return binary.BigEndian.AppendUint64(nil, p.First) }

// end returns the last revision of the i-th period.
func (c coverage) end(i int) uint64 {
	if i+1 < len(c.Periods) {
		return c.Periods[i+1].First - 1
	}
	return c.Through
}

// indexLogger keeps a failing disk from ending the gateway, which needs no index.
type indexLogger struct{ *Index }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, args ...any) {
	l.Log.Debug("the index of the history", "event", fmt.Sprintf(format, args...))
}

func (l indexLogger) Fatalf(format string, args ...any) {
	l.stuck.Store(true)
	l.Log.Error(
		"explaining the past will be slow until this gateway is restarted",
		"cause",
		fmt.Sprintf(format, args...),
	)
	select {} // Pebble must not go on
}

// open opens the database, and returns the coverage that it claims, which readers don't yet rely on.
func (x *Index) open() (covered coverage, err error) {
	options := &pebble.Options{DisableWAL: true, MemTableSize: 4 << 20, CacheSize: 4 << 20, Logger: indexLogger{x}}
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(pebble.DataCorruptionInfo) { x.damaged.Store(true) },
		BackgroundError: func(error) { time.Sleep(100 * time.Millisecond) }, // else it would try again at once, for ever
	}
	db, err := pebble.Open(x.Dir, options)
	if err != nil {
		return coverage{}, err
	}
	value, closer, err := db.Get(coverageKey)
	if err == nil {
		err = errors.Join(json.Unmarshal(value, &covered), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return coverage{}, errors.Join(err, db.Close())
	}
	x.replace(db, coverage{})
	return covered, nil
}

func (x *Index) replace(db *pebble.DB, covered coverage) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.db, x.covered = db, covered
}

func (x *Index) close() {
	if db := x.db; db != nil {
		x.replace(nil, coverage{})
		_ = db.Close() // whatever it failed to save is indexed again
	}
}

// reset leaves an empty index that begins at a store's oldest history.
func (x *Index) reset(at *wire.Position) error {
	x.close()
	x.damaged.Store(false)
	if err := os.RemoveAll(x.Dir); err != nil {
		return err
	}
	if _, err := x.open(); err != nil {
		return err
	}
	x.replace(
		x.db,
		coverage{Format: indexFormat, History: at.Point.History, After: at.KeptAfter, Through: at.KeptAfter},
	)
	return nil
}

func (x *Index) commit(batch *pebble.Batch, next coverage) error {
	value, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := errors.Join(batch.Set(coverageKey, value, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	x.replace(x.db, next)
	return nil
}

// add takes in the next changes, which go through a revision.
func (x *Index) add(changes []*wire.Change, through uint64, periodLength time.Duration) error {
	batch, next := x.db.NewBatch(), x.covered
	defer batch.Close()
	next.Through = through
	if len(changes) == 0 {
		return x.commit(batch, next)
	}
	first, last := changes[0], changes[len(changes)-1]
	if n := len(next.Periods); n == 0 || first.Time-next.Periods[n-1].Time > periodLength.Microseconds() {
		next.Periods = append(slices.Clip(next.Periods), period{First: first.Revision, Time: first.Time})
	}
	next.LastRevision, next.LastTime = last.Revision, last.Time
	owners, edits, err := editsOf(x.Store, changes)
	if err != nil {
		return err
	}
	if err := writeEdits(batch, next.Periods[len(next.Periods)-1].prefix(), owners, edits); err != nil {
		return err
	}
	return x.commit(batch, next)
}

// drop deletes the periods that the store no longer keeps.
func (x *Index) drop(keptAfter uint64) error {
	next, n := x.covered, 0
	for n < len(next.Periods) && next.end(n) <= keptAfter {
		n++
	}
	if n == 0 {
		return nil
	}
	next.After = next.end(n - 1)
	from, to := next.Periods[0].prefix(), period{First: next.After + 1}.prefix()
	next.Periods = next.Periods[n:]
	x.replace(x.db, next) // readers learn first
	batch := x.db.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange(from, to, nil); err != nil {
		return err
	}
	return x.commit(batch, next)
}

// Reader returns a reader for one goroutine that reads at one revision. It takes from the store only the changes
// that the index lacks, and of those keeps the owners that keep chooses.
func (x *Index) Reader(log Log, revision uint64, buckets keys.Set, keep func(owner []byte) bool) *Reader {
	recent := &FirstEdits{Keep: keep}
	r := NewReader(log, x.Store, buckets, recent)
	x.mu.RLock()
	defer x.mu.RUnlock()
	c := x.covered
	if c.History == log.History && c.After <= revision && revision < c.Through && !x.damaged.Load() && !x.stuck.Load() {
		r.undo, r.indexed = indexedUndo{FirstEdits: recent, index: x, db: x.db}, c.Through
	}
	return r
}

// An indexedUndo gives each key's first edit, from the index if that has one, and otherwise from the changes since.
type indexedUndo struct {
	*FirstEdits
	index *Index
	db    *pebble.DB
}

func (u indexedUndo) Edits(owners [][]byte, within Span, each func(Edit)) error {
	seen := map[string]bool{}
	first := func(e Edit) {
		if !seen[string(e.Key)] {
			seen[string(e.Key)] = true
			each(e)
		}
	}
	if err := u.indexed(owners, within, first); err != nil {
		return err
	}
	return u.FirstEdits.Edits(owners, within, first)
}

func (u indexedUndo) indexed(owners [][]byte, within Span, each func(Edit)) error {
	x := u.index
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.db != u.db {
		return ErrIndexReplaced
	}
	if within.First < x.covered.After {
		return ErrGone
	}
	for i, p := range x.covered.Periods {
		if x.covered.end(i) <= within.First {
			continue
		}
		if err := readEdits(x.db, p.prefix(), owners, within, each); err != nil {
			x.damaged.Store(true)
			return errors.Join(ErrIndexReplaced, err)
		}
	}
	return nil
}
