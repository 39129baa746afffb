package shard

import (
	"cmp"
	"math"
	"slices"
)

// A rank is where a document's rows belong in a new segment: by folder, and
// then so that documents that share viewers of their own are together.
type rank struct {
	position uint32
	viewers  [6]uint16 // the commonest, by their standing
	key      docKey
}

// A ranker ranks the documents of one new segment.
type ranker struct {
	shard *Shard
	order *order
	// standing counts each principal's documents, and after settle numbers the
	// principals from the commonest. Sorting by that gathers a division's
	// documents, and within them a department's, with no folder to say so.
	standing map[uint64]int
}

func (s *Shard) newRanker(o *order) ranker { return ranker{s, o, map[uint64]int{}} }

func (r ranker) viewersOf(key docKey, st state) []uint64 {
	if !st.is(hasViewers) {
		return nil
	}
	return r.shard.viewers.get(key)
}

func (r ranker) count(key docKey, st state) {
	for _, principal := range r.viewersOf(key, st) {
		r.standing[principal]++
	}
}

func (r ranker) settle() {
	type tally struct {
		principal uint64
		documents int
	}
	tallies := make([]tally, 0, len(r.standing))
	for principal, documents := range r.standing {
		tallies = append(tallies, tally{principal, documents})
	}
	var pace pacer
	slices.SortFunc(tallies, func(a, b tally) int {
		pace.step(1)
		return cmp.Or(b.documents-a.documents, cmp.Compare(a.principal, b.principal))
	})
	for i, t := range tallies {
		pace.step(2)
		r.standing[t.principal] = min(i+1, math.MaxUint16)
	}
}

func (r ranker) rank(key docKey, st state) rank {
	k := rank{key: key}
	if int(st.folder()) < r.order.size() {
		k.position = r.order.subtree[st.folder()].start
	}
	best := make([]uint16, 0, len(k.viewers)+1)
	for _, principal := range r.viewersOf(key, st) {
		standing := uint16(r.standing[principal])
		at, _ := slices.BinarySearch(best, standing)
		best = slices.Insert(best, at, standing)
		best = best[:min(len(best), len(k.viewers))]
	}
	copy(k.viewers[:], best)
	return k
}

func (a *rank) compare(b *rank) int {
	switch {
	case a.position != b.position:
		return cmp.Compare(a.position, b.position)
	case a.viewers != b.viewers:
		return slices.Compare(a.viewers[:], b.viewers[:])
	}
	return cmp.Compare(a.key, b.key)
}
