package mirror

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A table takes n changes at once, and makes them shard by shard. Changes of one name are made in
// order. Those of different shards may be made side by side, so their callbacks must share nothing.

// update calls change with the row of each name.
func (t *table[Row]) update(n int, name func(i int) []byte, change func(i int, row *Row, in *sets)) {
	t.eachNamed(n, name, func(i int, _ id, row *Row, in *sets) (references int32) {
		change(i, row, in)
		return 0
	})
}

// set is update for one row that has no sets.
func (t *table[Row]) set(name []byte, to Row) {
	hash := t.hash(name)
	s := &t.shards[t.number(hash)]
	s.mu.Lock()
	defer s.mu.Unlock()
	t.change(t.intern(name, hash), func(row *Row, _ *sets) (references int32) {
		*row = to
		return 0
	})
}

// retain calls got with the id of each name, which means that name until the reference is released.
func (t *table[Row]) retain(n int, name func(i int) []byte, got func(i int, retained id)) {
	t.eachNamed(n, name, func(i int, retained id, _ *Row, _ *sets) (references int32) {
		got(i, retained)
		return 1
	})
}

// release calls change with the row of each retained id, and gives up as many references as that returns.
func (t *table[Row]) release(n int, retained func(i int) id, change func(i int, row *Row) (references int32)) {
	room := t.scratch.lookups.take(n)
	defer t.scratch.lookups.put(room)
	lookups := (*room)[:n]
	for i := range lookups {
		lookups[i] = lookup{hash: uint64(retained(i)), id: retained(i), item: i} // an id has its hash's shard
	}
	t.eachByShard(lookups, t.warmRows, func(l lookup) {
		t.change(l.id, func(row *Row, _ *sets) int32 { return -change(l.item, row) })
	})
}

func (t *table[Row]) eachNamed(n int, name func(i int) []byte, change func(int, id, *Row, *sets) int32) {
	room := t.scratch.lookups.take(n)
	defer t.scratch.lookups.put(room)
	lookups := (*room)[:n]
	for i := range lookups {
		lookups[i] = lookup{hash: t.hash(name(i)), item: i}
	}
	warm := func(batch []lookup) (sum uint32) {
		for _, l := range batch { // in the shards' order, the names themselves miss the cache
			if name := name(l.item); len(name) > 0 {
				sum += uint32(name[0])
			}
		}
		return sum + t.warm(batch)
	}
	t.eachByShard(lookups, warm, func(l lookup) {
		interned := t.intern(name(l.item), l.hash)
		t.change(interned, func(row *Row, in *sets) int32 { return change(l.item, interned, row, in) })
	})
}

// A census counts what a table has been given, for sizing the shards that a scan has yet to reach.
type census struct{ shards, names, nameBytes atomic.Int64 }

// reserve gives an empty shard the room that the others have needed. A scan fills the documents' shards one
// after another, and each would otherwise grow in a dozen steps.
func (t *table[Row]) reserve(number id) {
	if begun := t.loaded.shards.Add(1) - 1; begun > 0 {
		t.rebuild(&t.shards[number], number, int(t.loaded.names.Load()/begun), int(t.loaded.nameBytes.Load()/begun))
	}
}

// Searches wait while a write is applied, so a large one takes up to maxWorkers of their processors.
const (
	maxWorkers       = 8
	changesPerWorker = 1000
)

// eachByShard calls do with each lookup, under its shard's lock.
func (t *table[Row]) eachByShard(lookups []lookup, warm func([]lookup) uint32, do func(lookup)) {
	room := t.scratch.lookups.take(len(lookups))
	defer t.scratch.lookups.put(room)
	groups := t.groupByShard(lookups, (*room)[:len(lookups)])
	var taken atomic.Int64
	work := func() {
		for next := taken.Add(1); int(next) <= len(groups); next = taken.Add(1) {
			t.eachInShard(groups[next-1], warm, do)
		}
	}
	var others sync.WaitGroup
	for range min(maxWorkers, runtime.GOMAXPROCS(0), len(groups), len(lookups)/changesPerWorker) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

func (t *table[Row]) eachInShard(group []lookup, warm func([]lookup) uint32, do func(lookup)) {
	number := t.number(group[0].hash)
	s := &t.shards[number]
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.loaded != nil && s.changes == 0 {
		t.reserve(number)
	}
	names, nameBytes := s.named(), len(s.names)
	for batch := range slices.Chunk(group, warmBatch) {
		s.warmth += warm(batch)
		for _, l := range batch {
			do(l)
		}
	}
	if t.loaded != nil {
		t.loaded.names.Add(int64(s.named() - names))
		t.loaded.nameBytes.Add(int64(len(s.names) - nameBytes))
	}
}

// groupByShard returns the lookups of each shard that has some, in their order. They are parts of sorted.
func (t *table[Row]) groupByShard(lookups, sorted []lookup) (groups [][]lookup) {
	if len(lookups) == 0 {
		return nil
	}
	counts := make([]int32, len(t.shards))
	for _, l := range lookups {
		counts[t.number(l.hash)]++
	}
	next, start := counts, int32(0) // each count gives way to where the shard's next lookup goes
	for number, count := range counts {
		if count > 0 {
			groups = append(groups, sorted[start:start+count])
		}
		next[number], start = start, start+count
	}
	for _, l := range lookups {
		sorted[next[t.number(l.hash)]] = l
		next[t.number(l.hash)]++
	}
	return groups
}
