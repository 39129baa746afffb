package fanout

import "cmp"

// Scores by words often tie. If ties went by where a shard's list happened to end, a forbidden chunk in that list
// would change the answer. So shards and the ranking put them in the order of their names.

func compareNames(a, b *Candidate) int {
	return cmp.Or(cmp.Compare(a.Doc, b.Doc), cmp.Compare(a.Chunk, b.Chunk))
}

// winsTie reports whether the next candidate of source i goes before that of source j, which has the same score.
func (r *Ranking) winsTie(i, j int) bool {
	head := func(source int) *Candidate { return r.search.sources[source].decoded[r.next[source]] }
	return r.search.query.GetKeywords() != nil && compareNames(head(i), head(j)) < 0
}

// mayHoldMore reports whether a shard may have a chunk that it hasn't proposed, and that goes before the last one
// taken from the ranking, whose score is minScore. So it does if that chunk may be the nearest with a word.
func (s *Search) mayHoldMore(from *source, minScore float32) bool {
	if s.mayHoldNearer(from) {
		return true
	}
	if from.ceiling != minScore || minScore == NoMinScore || s.query.GetKeywords() == nil {
		return from.ceiling > minScore
	}
	if from.count == 0 || from.last != minScore {
		return true
	}
	return len(from.decoded) == from.count && compareNames(from.decoded[from.count-1], s.lastTaken) < 0
}
