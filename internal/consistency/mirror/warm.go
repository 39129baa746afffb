package mirror

// Nothing in this file decides anything. In a large mirror, one lookup is several cache misses,
// each waiting for the last. Taking many lookups through one step at a time lets their misses
// overlap. No step branches on a load that may miss, which would make the next load wait.

// warmBatch is about as many lookups as stay in the nearest caches and the TLB.
const warmBatch = 128

// warmDepth is how far up a chain is warmed. The folders above that are few, and in the cache already.
const warmDepth = 3

// Warm brings into the processor's cache what Recheck will read of n documents.
func (s *Snapshot) Warm(n int, doc func(i int) string) {
	var room [warmBatch]lookup
	for from := 0; from < n; from += warmBatch {
		batch := room[:min(warmBatch, n-from)]
		for i := range batch {
			batch[i] = s.state.documents.lookup([]byte(doc(from + i)))
		}
		s.warmth += s.state.documents.warm(batch)
		for i := range batch {
			d, in := s.state.documents.row(batch[i].id)
			s.warmth += in.warm(d.viewers)
			batch[i].id = id(d.parent)
		}
		for range warmDepth {
			s.warmth += s.state.warmFolders(batch)
		}
	}
}

type lookup struct {
	hash uint64
	id   id // the first that the hash leads to, and usually the right one
	// item is the lookup's place among the changes that a table was given.
	item int
}

func (t *table[Row]) lookup(name []byte) lookup { return lookup{hash: t.hash(name)} }

// warm finds the lookups' ids, and loads their rows and names.
func (t *table[Row]) warm(batch []lookup) (sum uint32) {
	for _, l := range batch {
		s := &t.shards[t.number(l.hash)]
		sum += uint32(s.slots[s.firstSlot(l.hash)])
	}
	for i, l := range batch {
		s := &t.shards[t.number(l.hash)]
		batch[i].id = t.id(t.number(l.hash), s.slots[s.likelySlot(s.firstSlot(l.hash), l.hash)].position())
	}
	sum += t.warmRows(batch)
	for _, l := range batch {
		s, position := t.locate(l.id)
		sum += uint32(s.names[s.entries[position].name])
	}
	return sum
}

// warmRows loads the entries of lookups that have their ids.
func (t *table[Row]) warmRows(batch []lookup) (sum uint32) {
	for _, l := range batch {
		s, position := t.locate(l.id)
		// An entry may span two cache lines. The one before it ends where it begins.
		sum += s.entries[position].name + s.entries[max(1, position)-1].name + uint32(s.referencesTo(position))
	}
	return sum
}

// warmFolders loads the rules of the lookups' folders, and moves each to its parent.
func (s *state) warmFolders(batch []lookup) (sum uint32) {
	for _, l := range batch {
		r, _ := s.folders.row(l.id)
		sum += uint32(r.level)
	}
	for i := range batch {
		r, in := s.folders.row(batch[i].id)
		sum += in.warm(r.viewers)
		batch[i].id = id(r.parent)
	}
	return sum
}

func (s *sets) warm(of set) uint32 {
	if len(s.arena) == 0 {
		return 0
	}
	return uint32(s.arena[min(int(of), len(s.arena)-1)])
}
