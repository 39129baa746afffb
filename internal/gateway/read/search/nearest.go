package search

import (
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
)

// The first page of a hybrid search keeps a place for the nearest chunk whose text has one of the words. If that has not won
// by its score, it takes the last place. The chunk that loses the place has not been shown, so it opens the next page.
// See journal/a-place-for-the-nearest.md.

// keepsPlace is false for a page of one result, which belongs to the best.
func (q *query) keepsPlace() bool {
	return q.keywords.terms.BesideVector && q.limit > 1 && q.order == nil && len(q.page.GetContents()) == 0
}

// keepNearest gives that chunk its place among the winners. If they have all that max_per_document allows of its document, the
// last of those gives way, unless it is the best result of all: no later page could have that.
func (s *rankedSearch) keepNearest(v *verdict, quota quota) {
	if !s.keywords.request.WantsNearest {
		return
	}
	var passage gate.Passage
	c := s.found.Nearest(func(c *fanout.Candidate) (ok bool) {
		passage, ok = s.admit(v, c, quota)
		return ok
	})
	if c == nil {
		return
	}
	v.nearest = idOf(c)
	if slices.ContainsFunc(v.winners, v.isNearest) {
		return
	}
	loser := s.limit - 1
	if !quota.take(c, &passage) {
		for loser = len(v.winners) - 1; v.winners[loser].ID != c.ID; {
			loser--
		}
	}
	if loser == 0 {
		return
	}
	if loser < len(v.winners) {
		v.winners, v.passages = slices.Delete(v.winners, loser, loser+1), slices.Delete(v.passages, loser, loser+1)
	}
	at, _ := slices.BinarySearchFunc(v.winners, c, func(a, b *fanout.Candidate) int {
		return s.compareMatches(match{Candidate: a}, match{Candidate: b})
	})
	v.winners, v.passages = slices.Insert(v.winners, at, c), slices.Insert(v.passages, at, passage)
}

func (v *verdict) isNearest(c *fanout.Candidate) bool { return idOf(c) == v.nearest }

// firstOf cuts a page's matches, which are in order, down to a limit. The nearest keeps its place.
func (v *verdict) firstOf(all []match, limit int) []match {
	if at := slices.IndexFunc(all, func(m match) bool { return v.isNearest(m.Candidate) }); at >= limit {
		all[limit-1] = all[at]
	}
	return all[:min(len(all), limit)]
}
