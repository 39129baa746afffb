package search

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/keys"
)

// Without a query, a document's label alone says whether it belongs in an answer, and where. So such a search reads the label of
// each document that was patched after its shard had answered, and judges it at the same snapshot as the rest. To ask the shards
// or to recheck again would only bring newer patches.

func (q *query) hasQuery() bool { return q.keywords != nil || q.vector != nil }

// admitPatched returns the documents that the user may see and that were patched during the search, unknown to their shards.
func (s *search) admitPatched(snap *gate.Snapshot, found *fanout.Search) *verdict {
	patched := &verdict{snapshot: snap}
	if s.hasQuery() {
		return patched
	}
	seen := contentSet{}
	snap.RelabelledUntil(found.OldestVersions(), found.VersionsOf, func(doc string, _ uint64, isPatch bool) bool {
		if !isPatch || found.VersionsOf(keys.Partition(doc)) < s.began || !s.isWithin(snap, doc) {
			return false
		}
		if key, chunk := snap.FirstChunk(doc); seen.add(key.ID) {
			c := found.Propose(key, chunk)
			if passage, ok := snap.Admit(key, chunk, &c.Text); ok {
				patched.add(c, passage)
			}
		}
		return false
	})
	return patched
}

func (v *verdict) add(c *fanout.Candidate, passage gate.Passage) {
	v.winners, v.passages = append(v.winners, c), append(v.passages, passage)
}

// recheckPatched sets aside for mergePatched the patched documents that are neither winners nor on an earlier page.
func (s *sortedSearch) recheckPatched(v *verdict) {
	s.patched = &verdict{snapshot: v.snapshot}
	if len(s.where) == 0 && s.order.Key == "" {
		return
	}
	all, won := s.admitPatched(v.snapshot, s.found), contentsOf(v.winners)
	for i, c := range all.winners {
		if !won.has(c.ID) && s.page.shownOf(c.ID, &all.passages[i]) == 0 {
			s.patched.add(c, all.passages[i])
		}
	}
	s.recheckNeighbours(s.patched)
}

// mergePatched gives the patched documents their places among the confirmed winners. If it can't read them all, it has the
// shards asked again, and reports so.
func (s *sortedSearch) mergePatched(ctx context.Context, v *verdict) (again bool) {
	if len(s.patched.winners) == 0 || v.relabelled > 0 {
		return false
	}
	if current, err := s.openListed(ctx, &s.listing, s.patched); err != nil || !current {
		for _, c := range s.patched.winners {
			s.noteOvertaken(c.Doc)
		}
		return true
	}
	for i, c := range s.patched.winners {
		passage := s.patched.passages[i]
		passes, undecided := passage.Passes(s.where)
		if s.lostText = s.lostText || undecided; !passes {
			continue
		}
		d := placed{&fanout.Listed{Key: c.Key}, s.keyOf(&passage)}
		at, _ := slices.BinarySearchFunc(s.winners, d, s.compare)
		s.winners, v.winners, v.passages = slices.Insert(s.winners, at, d), slices.Insert(v.winners, at, c), slices.Insert(v.passages, at, passage)
		n := min(len(s.winners), s.limit)
		s.winners, v.winners, v.passages = s.winners[:n], v.winners[:n], v.passages[:n]
	}
	return false
}
