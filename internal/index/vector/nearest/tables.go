package nearest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
)

// Each table of cells misses other rows, so tables share a walk as the copies of a shard do (see Copies), but without the
// messages. Four short walks read a third as many rows as one long one. A segment is made with one table, and gets the
// others only if searches want them.
const (
	// wholeTables is how many may have all of a segment's rows.
	wholeTables = 4
	// mostTables is how many may have its popular stripes.
	mostTables = 10
)

// A tableSet is the tables of a segment. One that is small has none.
type tableSet struct {
	mu   sync.RWMutex
	list []*table // from the oldest
	// whole is the scope of the first, and of others with all the rows.
	whole *scope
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

// count returns how many tables have all the rows.
func (ts *tableSet) count() int { return ts.countOf(ts.whole) }

func (ts *tableSet) countOf(sc *scope) (n int) {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	for _, t := range ts.list {
		if t.scope == sc {
			n++
		}
	}
	return n
}

func (ts *tableSet) isWhole(t *table) bool { return t.scope == ts.whole }

func (ts *tableSet) add(t *table) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.list = append(ts.list, t)
}

// drop frees the newest table of a kind, once the searches that read it have ended, and returns its bytes. The first stays.
func (ts *tableSet) drop(isOfKind func(*table) bool) (freed int) {
	ts.mu.Lock()
	i := len(ts.list) - 1
	for i > 0 && !isOfKind(ts.list[i]) {
		i--
	}
	if i <= 0 {
		ts.mu.Unlock()
		return 0
	}
	t := ts.list[i]
	ts.list = slices.Delete(ts.list, i, i+1)
	ts.mu.Unlock()
	t.readers.Wait()
	t.memory.Free()
	return t.bytes
}

// tableBytes returns about how much memory a table of so many of the rows takes.
func (s *Segment) tableBytes(rows int) int {
	const tileBytes = tileRows*(dim/8+4) + 2 // signs, rows and a mark
	return (tilesFor(rows) + cellsFor(s.rows)/2) * tileBytes
}

// FurtherTableBytes returns how much DropTable could free.
func (s *Segment) FurtherTableBytes() (bytes int) {
	s.tables.mu.RLock()
	defer s.tables.mu.RUnlock()
	for _, t := range s.tables.list[min(1, len(s.tables.list)):] {
		bytes += t.bytes
	}
	return bytes
}

// nextScope returns that of the table which would save searches most for its cost, or nil if they want no more.
func (s *Segment) nextScope() *scope {
	ts := &s.tables
	popular := ts.poll.chosen.Load()
	switch {
	case ts.demand.searches.Load() == 0 || s.store.Load().file != nil:
		return nil
	case ts.countOf(popular) < s.popularTablesFor(popular):
		return popular
	case ts.count() < wholeTables:
		return ts.whole
	}
	return nil
}

// WantedTableBytes returns the size of a further table of cells, or 0 if none would have made a search cheaper.
func (s *Segment) WantedTableBytes() int {
	if sc := s.nextScope(); sc != nil {
		return s.tableBytes(sc.rows)
	}
	return 0
}

// AddTable makes the table that is wanted most, unless another comes to be meanwhile. Searches, Erase and DropTable may run
// beside it, but not another AddTable. A whole table is made at the pace of Derive. One of the popular stripes takes no
// rests, since it soon saves more than it costs.
func (s *Segment) AddTable(ctx context.Context, idle func() bool) error {
	popular, sc := s.tables.poll.chosen.Load(), s.nextScope()
	j := job{ctx: ctx, idle: idle, isOvertaken: func() bool { return s.tables.poll.chosen.Load() != popular }}
	if sc == s.tables.whole {
		j = j.resting()
	}
	if err := s.addTable(j, sc, rand.Uint64()); !errors.Is(err, errOvertaken) {
		return err
	}
	return nil
}

// DropTable frees the further table that saves least for its memory, and returns its bytes, or 0 if there is none.
func (s *Segment) DropTable() (freed int) {
	if freed = s.tables.drop(s.tables.isWhole); freed > 0 {
		return freed
	}
	return s.tables.drop(func(*table) bool { return true })
}

// DropOutdatedTables frees those of stripes that are no longer the popular ones.
func (s *Segment) DropOutdatedTables() {
	ts := &s.tables
	for ts.drop(func(t *table) bool { return t.scope != ts.whole && t.scope != ts.poll.chosen.Load() }) > 0 {
		continue
	}
}
