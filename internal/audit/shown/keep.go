package shown

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/audit/derived"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
)

const (
	// Passes are passEvery apart, and a millisecond more for each segment, since each is listed.
	passEvery = 5 * time.Second
	// The index rests so many times as long as it works.
	rest = 10
	// A segment that wasn't whole is read again after retryAfter, since it may have been mended.
	retryAfter = time.Hour
)

// A keeper is the one writer of an index.
type keeper struct {
	*Index
	trail       trail.Dir
	nextOrdinal uint32
	failedAt    map[trail.Segment]time.Time
}

// Keep indexes the segments in a directory until ctx ends. It may never return if the disk fails.
func (x *Index) Keep(ctx context.Context, dir trail.Dir) {
	k := &keeper{Index: x, trail: dir, failedAt: map[trail.Segment]time.Time{}}
	defer k.close()
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = passEvery + time.Duration(len(x.records))*time.Millisecond {
		if err := k.pass(ctx); err != nil {
			x.Log.Debug("indexing the trail will be tried again", "cause", err)
		}
	}
}

func (k *keeper) pass(ctx context.Context) error {
	sizes, err := k.trail.List()
	if err != nil {
		return err
	}
	ends := finished(sizes)
	if _, err := os.Stat(k.Dir); err != nil && len(ends) == 0 {
		return nil // a young trail needs no database
	}
	if err := k.open(); err != nil {
		return err
	}
	if err := k.dropOthers(ends); err != nil {
		return err
	}
	maps.DeleteFunc(k.failedAt, func(_ trail.Segment, at time.Time) bool { return time.Since(at) > retryAfter })
	indexed := len(k.records)
	oldestFirst := func(a, b trail.Segment) int { return cmp.Compare(a.Revision, b.Revision) }
	for _, s := range slices.SortedFunc(maps.Keys(ends), oldestFirst) {
		if _, known := k.records[s]; known || !k.failedAt[s].IsZero() {
			continue
		}
		began := time.Now()
		data, _, err := k.trail.ReadAt(s, 0, sizes[s])
		if err != nil || k.add(s, data, ends[s]) != nil {
			k.failedAt[s] = time.Now()
		}
		if !clock.Sleep(ctx, rest*time.Since(began)) {
			return nil
		}
	}
	if indexed == 0 && len(k.records) > 0 {
		k.Log.Info("indexed the audit trail", "files", len(k.records))
	}
	return nil
}

// finished returns the segments that another follows, with the number of the last entry that each should have.
func finished(sizes map[trail.Segment]int64) map[trail.Segment]uint64 {
	all := slices.SortedFunc(maps.Keys(sizes), func(a, b trail.Segment) int {
		return cmp.Or(cmp.Compare(a.Chain, b.Chain), cmp.Compare(a.Before, b.Before))
	})
	ends := make(map[trail.Segment]uint64, len(all))
	for i := 1; i < len(all); i++ {
		if all[i].Chain == all[i-1].Chain {
			ends[all[i-1]] = all[i].Before
		}
	}
	return ends
}

// open opens the database unless that has been done, and begins an empty one in place of one that is damaged.
func (k *keeper) open() error {
	if k.health.Damaged.Load() {
		k.close()
		if err := os.RemoveAll(k.Dir); err != nil {
			return err
		}
		k.health.Damaged.Store(false)
	}
	if k.db != nil {
		return nil
	}
	db, err := derived.Open(k.Dir, &k.health, k.Log)
	if err == nil {
		var records map[trail.Segment]record
		records, err = k.readRecords(db)
		k.replace(db, records)
	}
	if err != nil {
		k.health.Damaged.Store(true)
	}
	return err
}

func (k *keeper) readRecords(db *pebble.DB) (map[trail.Segment]record, error) {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{spaceSegments}, UpperBound: []byte{spaceSegments + 1}})
	if err != nil {
		return nil, err
	}
	records := map[trail.Segment]record{}
	for iter.First(); iter.Valid(); iter.Next() {
		var r record
		s, ok := trail.ParseName(string(iter.Key()[1:]))
		if _, err := binary.Decode(iter.Value(), binary.BigEndian, &r); err == nil && ok {
			records[s], k.nextOrdinal = r, max(k.nextOrdinal, r.Ordinal+1)
		}
	}
	return records, iter.Close()
}

func (k *keeper) replace(db *pebble.DB, records map[trail.Segment]record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.db, k.records = db, records
}

func (k *keeper) close() {
	if db := k.db; db != nil {
		k.replace(nil, nil)
		_ = errors.Join(db.Flush(), db.Close()) // whatever it failed to save is indexed again
	}
}

func recordKey(s trail.Segment) []byte { return append([]byte{spaceSegments}, s.Name()...) }

var errNotWhole = errors.New("the segment is not whole")

// add indexes a segment that should end with a certain entry.
func (k *keeper) add(s trail.Segment, data []byte, lastEntry uint64) error {
	marks := make([][]byte, buckets)
	note := func(name Name) {
		if in := &marks[name.bucket()]; !name.isAmong(*in) {
			*in = append(*in, name.mark()...)
		}
	}
	summary, whole, err := trail.Summarize(s, data, func(f trail.Frame) error { return noteNames(f.Payload, note) })
	if err != nil || !whole || summary.Number != lastEntry {
		return cmp.Or(err, errNotWhole)
	}
	r, batch := record{k.nextOrdinal, summary}, k.db.NewBatch()
	defer batch.Close()
	k.nextOrdinal++
	encoded, err := binary.Append(nil, binary.BigEndian, r)
	err = errors.Join(err, batch.Set(recordKey(s), encoded, nil))
	for bucket, some := range marks {
		if len(some) > 0 {
			err = errors.Join(err, batch.Set(marksKey(r.Ordinal, uint16(bucket)), some, nil))
		}
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.records[s] = r
	return nil
}

// dropOthers forgets the segments that are gone, and deletes the groups that have no others.
func (k *keeper) dropOthers(kept map[trail.Segment]uint64) (err error) {
	batch, lowest := k.db.NewBatch(), uint32(math.MaxUint32)
	defer batch.Close()
	k.mu.Lock() // lookups learn first
	for s, r := range k.records {
		if _, ok := kept[s]; ok || k.MayBeArchived != nil && k.MayBeArchived(s) {
			lowest = min(lowest, r.Ordinal)
		} else {
			delete(k.records, s)
			err = errors.Join(err, batch.Delete(recordKey(s), nil))
		}
	}
	k.mu.Unlock()
	if err == nil && !batch.Empty() {
		err = errors.Join(batch.DeleteRange(groupKey(0), groupKey(lowest/groupSize), nil), batch.Commit(pebble.NoSync))
	}
	if err != nil { // a record that stayed could outlive its names
		k.health.Damaged.Store(true)
	}
	return err
}
