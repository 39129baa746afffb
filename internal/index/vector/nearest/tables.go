package nearest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
)

// mostTables is how many tables of cells a segment may have. Each misses other rows, so they share a walk as the
// copies of a shard do (see Copies), but without the messages. Five short walks read under a third as many rows as one
// long one. A segment is made with one table, and gets the others only if searches want them.
const mostTables = 5

// A tableSet is the tables of a segment. One that is small has none.
type tableSet struct {
	mu   sync.RWMutex
	list []*table // from the oldest
	// growing is being filled. It needs Segment.mu.
	growing *table
	// usualNeed is the cosine that a row usually needs, in a search of the whole segment.
	usualNeed float32
	demand    demand
	poll      poll
}

// acquire appends the tables, which then stay until they are released.
func (ts *tableSet) acquire(to []*table) []*table {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	for _, t := range ts.list {
		t.readers.Add(1)
	}
	return append(to, ts.list...)
}

func release(tables []*table) {
	for _, t := range tables {
		t.readers.Done()
	}
	clear(tables)
}

func (ts *tableSet) count() int {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	return len(ts.list)
}

func (ts *tableSet) add(t *table) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.list = append(ts.list, t)
}

// removeOldest returns nil if that is the only one.
func (ts *tableSet) removeOldest() *table {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if len(ts.list) < 2 {
		return nil
	}
	t := ts.list[0]
	ts.list = slices.Delete(ts.list, 0, 1)
	return t
}

// TableBytes returns about how much memory each of the segment's tables of cells takes.
func (s *Segment) TableBytes() int {
	const tileBytes = tileRows*(dim/8+4) + 2 // signs, rows and a mark
	return (tilesFor(s.rows) + cellsFor(s.rows)/2) * tileBytes
}

// FurtherTables returns how many tables DropTable could drop.
func (s *Segment) FurtherTables() int { return max(0, s.tables.count()-1) }

// WantsTable reports whether another table of cells would have made some search cheaper.
func (s *Segment) WantsTable() bool {
	return s.tables.demand.searches.Load() > 0 && s.tables.count() < mostTables && s.store.Load().file == nil
}

// AddTable makes another table, at the pace of Derive. Searches, Erase and DropTable may run meanwhile, but not another AddTable.
func (s *Segment) AddTable(ctx context.Context, idle func() bool) error {
	return s.addTable(job{ctx: ctx, idle: idle}.resting(), rand.Uint64())
}

// DropTable frees the oldest table, once the searches that read it have ended. It reports false if that is the only one.
func (s *Segment) DropTable() bool {
	t := s.tables.removeOldest()
	if t == nil {
		return false
	}
	t.readers.Wait()
	t.memory.Free()
	return true
}
