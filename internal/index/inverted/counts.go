package inverted

import (
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/text/keyword"
)

// Counts is Count for many terms, such as a typo's neighbours. Each entry on the way to a term is a cache miss that
// depends on the one before. So it first walks several buckets side by side, and their misses overlap.
func (x *Index) Counts(terms []uint64) []int {
	const atOnce = 32
	counts := make([]int, 0, len(terms))
	for some := range slices.Chunk(terms, atOnce) {
		var rests [atOnce][]byte
		for i, term := range some {
			bucket := bucketOf(keyword.Term(term), x.buckets())
			rests[i] = x.body[x.directory[bucket]:x.directory[bucket+1]]
		}
		for touchHeads(rests[:len(some)]) {
			for i, term := range some {
				if len(rests[i]) == 0 {
					continue
				}
				var found keyword.Term
				if found, _, rests[i] = cutEntry(rests[i]); found >= keyword.Term(term) {
					rests[i] = nil
				}
			}
		}
		for _, term := range some {
			counts = append(counts, x.Count(keyword.Term(term)))
		}
	}
	return counts
}

// touchHeads loads the first entry of each, and reports whether any has one.
func touchHeads(buckets [][]byte) (found bool) {
	var touched byte
	for _, entries := range buckets {
		if len(entries) > 0 {
			touched, found = touched+entries[0]+entries[termSize], true
		}
	}
	runtime.KeepAlive(touched)
	return found
}
