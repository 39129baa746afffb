package fanout

import "cmp"

// The first page of a hybrid search keeps a place for the nearest chunk that has one of the words. Each shard proposes its own
// beside its list, if that is as near as the pilot's. One whose proposal fails the recheck is asked for its next, and so
// are those that were told a floor which no chunk has borne out. See journal/a-place-for-the-nearest.md.

// Nearest returns the nearest of those proposals that passes a recheck, or nil. TopUp and Complete then go by it.
func (s *Search) Nearest(passes func(*Candidate) bool) *Candidate {
	var last *Candidate
	for {
		next := s.nearestAfter(last)
		if next == nil {
			s.nearestFloor = NoMinScore
			return nil
		}
		next.joinItsDocument()
		if passes(next) {
			s.nearestFloor = next.Similarity
			return next
		}
		last = next
	}
}

func compareNearness(a, b *Candidate) int {
	return cmp.Or(cmp.Compare(b.Similarity, a.Similarity), cmp.Compare(b.Score, a.Score), compareNames(a, b))
}

// nearestAfter returns the proposal that follows one, or the first if that is nil. It passes over those that were dropped.
func (s *Search) nearestAfter(last *Candidate) (next *Candidate) {
	for i := range s.sources {
		c := s.sources[i].proposedNearest()
		if c == nil || c.dropped || last != nil && compareNearness(c, last) <= 0 {
			continue
		}
		if next == nil || compareNearness(c, next) < 0 {
			next = c
		}
	}
	return next
}

// proposedNearest may return nil. A pilot's reply is copied from one source to another, so it links the two only now.
func (from *source) proposedNearest() *Candidate {
	if from.nearest != nil {
		from.nearest.source = from
	}
	return from.nearest
}

// joinItsDocument has a proposal share the document of its list's other chunks, since a fetch brings their label only once.
func (c *Candidate) joinItsDocument() {
	for _, listed := range c.source.decoded {
		if listed.Key == c.Key {
			c.document = listed.document
			return
		}
	}
}

// mayHoldNearer reports whether a shard may have a chunk with a word that it hasn't proposed, and that is nearer than Nearest's.
func (s *Search) mayHoldNearer(from *source) bool {
	switch {
	case !s.query.GetKeywords().GetWantsNearest() || from.progress == nil || from.tooCostly:
		return false
	case from.nearest == nil:
		return from.toldNearestFloor > s.nearestFloor
	}
	return from.nearest.dropped && from.nearest.Similarity >= s.nearestFloor
}

func parseNearest(encoded []byte) (*Candidate, error) {
	c := &Candidate{document: new(document)}
	like, ok := c.decode(encoded, &c.Key)
	if !ok || like != 0 || !(c.Similarity >= NoMinScore && c.Score >= NoMinScore) {
		return nil, errMalformed
	}
	return c, nil
}
