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

// judgesPatched reports whether a label is all that can bring a document into the answer. Results and counts go by the same rule.
func (q *query) judgesPatched() bool {
	return !q.hasQuery() && (len(q.where) > 0 || q.order != nil && q.order.Key != "")
}

// admitPatched returns the unseen documents that the user may see and that were patched during the search, unknown to the shards
// that answered found. They are to be opened through opener.
func (s *search) admitPatched(snap *gate.Snapshot, found, opener *fanout.Search, seen contentSet) *verdict {
	patched := &verdict{snapshot: snap}
	snap.RelabelledUntil(found.OldestVersions(), found.VersionsOf, func(doc string, _ uint64, isPatch bool) bool {
		partition := keys.Partition(doc)
		if !isPatch || found.VersionsOf(partition) < s.began || !opener.Covers(partition) || !s.isWithin(snap, doc) {
			return false
		}
		if key, chunk := snap.FirstChunk(doc); seen.add(key.ID) {
			c := opener.Propose(key, chunk)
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
	if !s.judgesPatched() {
		return
	}
	all := s.admitPatched(v.snapshot, s.found, s.found, contentsOf(v.winners))
	for i, c := range all.winners {
		if s.page.shownOf(c.ID, &all.passages[i]) == 0 {
			s.patched.add(c, all.passages[i])
		}
	}
	s.recheckNeighbours(s.patched)
}

// countPatched adds to a count's doubted documents the patched ones that its lists or the results' lack, unless the verdict
// already waits for the shards.
func (s *search) countPatched(v *verdict, seen contentSet) {
	if !s.judgesPatched() {
		return
	}
	c, both := v.count, []*fanout.Search{s.tally.Search, s.found}
	for _, found := range both {
		if s.noteRelabelled(v, found); v.relabelled > 0 {
			return
		}
	}
	for _, found := range both {
		patched := s.admitPatched(v.snapshot, found, s.tally.Search, seen)
		for i, d := range patched.winners {
			c.toOpen.add(d, patched.passages[i])
		}
		c.patched = append(c.patched, patched.winners...)
	}
}

// leaveToShards has the next recheck wait for the shards to index patched documents, and not read them. They may not match, so
// their size must refuse no search.
func (s *search) leaveToShards(patched []*fanout.Candidate) {
	for _, c := range patched {
		s.noteOvertaken(c.Doc)
	}
}

// mergePatched gives the patched documents their places among the confirmed winners. If it can't read them all, it has the
// shards asked again, and reports so.
func (s *sortedSearch) mergePatched(ctx context.Context, v *verdict) (again bool) {
	if len(s.patched.winners) == 0 || v.relabelled > 0 {
		return false
	}
	if current, err := s.openListed(ctx, &s.listing, s.patched); err != nil || !current {
		s.leaveToShards(s.patched.winners)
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
