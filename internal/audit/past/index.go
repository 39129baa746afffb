package past

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/audit/derived"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const indexFormat = 4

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
	// TopicOf names what an op in one of the TopicBuckets is about, for Narrow, or returns "" if it is of no interest.
	TopicBuckets []keys.Bucket
	TopicOf      func(*wire.Op) string

	health derived.Health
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

// open opens the database, and returns the coverage that it claims, which readers don't yet rely on.
func (x *Index) open() (covered coverage, err error) {
	db, err := derived.Open(x.Dir, &x.health, x.Log)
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
	x.health.Damaged.Store(false)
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
	owners, edits, err := x.entriesOf(changes)
	if err != nil {
		return err
	}
	if err := writeEdits(batch, next.Periods[len(next.Periods)-1].prefix(), owners, edits); err != nil {
		return err
	}
	return x.commit(batch, next)
}

// entriesOf is editsOf, with an empty edit for each topic. It leaves out the old records of documents, which would
// be most of the index: a reader needs only one of them, and asks the store for that.
func (x *Index) entriesOf(changes []*wire.Change) (owners [][]byte, edits []Edit, err error) {
	ruled := make([]*wire.Change, len(changes))
	for i, change := range changes {
		ruled[i] = &wire.Change{Revision: change.Revision}
		for _, op := range change.Ops {
			if !slices.Contains(x.TopicBuckets, keys.BucketOf(op.Key)) {
				ruled[i].Ops = append(ruled[i].Ops, op)
			} else if topic := x.TopicOf(op); topic != "" {
				owners, edits = append(owners, Topic(topic)), append(edits, Edit{Key: Topic(topic), Revision: change.Revision})
			}
		}
	}
	moreOwners, more, err := editsOf(x.Store, ruled)
	if x.Store == token.Versions {
		for i := range more {
			more[i].Old = nil
		}
	}
	return append(owners, moreOwners...), append(edits, more...), err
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
func (x *Index) Reader(ctx context.Context, log Log, revision uint64, buckets keys.Set, keep func(owner []byte) bool) *Reader {
	recent := &FirstEdits{Keep: keep}
	r := NewReader(log, x.Store, buckets, recent)
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.continues(log.History, revision) {
		oldValue := func(e Edit) ([]byte, error) { return log.oldValue(ctx, e.Key, e.Revision) }
		r.undo, r.indexed = indexedUndo{FirstEdits: recent, index: x, db: x.db, oldValue: oldValue}, x.covered.Through
	}
	return r
}

// continues reports whether the index has the edits that come next after a revision. It needs x.mu.
func (x *Index) continues(history, revision uint64) bool {
	c := x.covered
	return c.History == history && c.After <= revision && revision < c.Through && x.health.Sound()
}

// An indexedUndo gives each key's first edit, from the index if that has one, and otherwise from the changes since.
type indexedUndo struct {
	*FirstEdits
	index *Index
	db    *pebble.DB
	// oldValue asks the store for one that the index leaves out.
	oldValue func(Edit) ([]byte, error)
}

func (u indexedUndo) Edits(owners [][]byte, within Span, each func(Edit)) error {
	seen := map[string]bool{}
	first := func(e Edit) {
		if !seen[string(e.Key)] {
			seen[string(e.Key)] = true
			each(e)
		}
	}
	var lacking []Edit
	err := u.indexed(owners, within, func(e Edit) {
		if u.index.Store == token.Versions {
			e.Key = slices.Clone(e.Key)
			lacking = append(lacking, e)
		} else {
			first(e)
		}
	})
	if err != nil {
		return err
	}
	for _, e := range lacking {
		if e.Existed && !seen[string(e.Key)] {
			if e.Old, err = u.oldValue(e); err != nil {
				return err
			}
		}
		first(e)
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
			x.health.Damaged.Store(true)
			return errors.Join(ErrIndexReplaced, err)
		}
	}
	return nil
}
