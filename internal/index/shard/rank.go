package shard

import (
	"cmp"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/pace"
)

// A rank is where a document's rows belong in a new segment: by folder, then so
// that documents that share viewers of their own are together, then likewise
// by metadata.
type rank struct {
	position uint32
	traits   [viewerTraits + 2]uint16 // the standings of its commonest viewers, then terms
	key      docKey
}

const viewerTraits = 6

func (a *rank) compare(b *rank) int {
	switch {
	case a.position != b.position:
		return cmp.Compare(a.position, b.position)
	case a.traits != b.traits:
		return slices.Compare(a.traits[:], b.traits[:])
	}
	return cmp.Compare(a.key, b.key)
}

// A ranked is a document on its way into a new segment, and where it is now.
type ranked struct {
	rank
	input, slot uint32
}

// sortByRank completes ranks of which only the keys are set, and sorts by them.
// describe gives a document's state and metadata.
func (s *Shard) sortByRank(docs []ranked, o *access.Order, describe func(*ranked) (state, []uint64)) {
	viewersOf := func(key docKey, st state) []uint64 {
		if !st.is(hasViewers) {
			return nil
		}
		return s.viewers.Get(key)
	}
	var pace pace.Pacer
	viewers, metadata := standings{}, standings{}
	for i := range docs {
		pace.Step(8)
		r := &docs[i]
		st, terms := describe(r)
		viewers.count(viewersOf(r.key, st))
		metadata.count(terms)
	}
	viewers.settle()
	metadata.settle()
	for i := range docs {
		pace.Step(8)
		r := &docs[i]
		st, terms := describe(r)
		r.position = o.Position(st.folder())
		viewers.best(r.traits[:viewerTraits], viewersOf(r.key, st))
		metadata.best(r.traits[viewerTraits:], terms)
	}
	slices.SortFunc(docs, func(a, b ranked) int {
		pace.Step(1)
		return a.compare(&b.rank)
	})
}

// standings count the documents of each hash, and after settle number the
// hashes from the commonest. Sorting by that gathers a division's documents,
// and within them a department's, even where no folder says so.
type standings map[uint64]int

func (s standings) count(hashes []uint64) {
	for _, hash := range hashes {
		s[hash]++
	}
}

func (s standings) settle() {
	type tally struct {
		hash      uint64
		documents int
	}
	tallies := make([]tally, 0, len(s))
	for hash, documents := range s {
		tallies = append(tallies, tally{hash, documents})
	}
	var pace pace.Pacer
	slices.SortFunc(tallies, func(a, b tally) int {
		pace.Step(1)
		return cmp.Or(b.documents-a.documents, cmp.Compare(a.hash, b.hash))
	})
	for i, t := range tallies {
		pace.Step(2)
		s[t.hash] = min(i+1, math.MaxUint16)
	}
}

// best fills into with the lowest standings among hashes, in order.
func (s standings) best(into []uint16, hashes []uint64) {
	n := 0
	for _, hash := range hashes {
		standing := uint16(s[hash])
		if at, _ := slices.BinarySearch(into[:n], standing); at < len(into) {
			copy(into[at+1:], into[at:n])
			into[at], n = standing, min(n+1, len(into))
		}
	}
}
