package search

import (
	"context"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/keyword"
)

// A document that is patched, or whose title or values are cleared, was indexed long ago, and so must not be missing from a
// complete answer. A search waits for the shards to index it again, and is partial if they don't. It does so whatever it
// asks for, or else the wait would show that the query matched what a patch has removed.
//
// Under a steady feed there is always a newer patch, so it can't wait for all. Nor need it, once a shard has all that came before
// the search began. What that shard left out didn't belong in the answer at some time during the search, and what it matched
// was no secret then. So only the documents that it proposed, for the results or for their count, still matter,
// unless it says that it had neither version of some. The gateway judges the others itself, in late.go.

// noteRelabelled raises the verdict's relabelled to what some shards' answers lack. It follows their recheck.
func (s *search) noteRelabelled(v *verdict, found *fanout.Search) {
	isWanted := func(doc string, revision uint64, isPatch bool) bool {
		partition := keys.Partition(doc)
		isPassedOver := isPatch && !s.overtaken[doc] && found.VersionsOf(partition) >= s.began && !found.MayLack(partition, revision)
		return !isPassedOver && s.isWithin(v.snapshot, doc)
	}
	v.relabelled = max(v.relabelled, s.leftToShards, v.snapshot.RelabelledUntil(found.OldestVersions(), found.VersionsOf, isWanted))
}

// awaitFirstFence sets began.
func (s *search) awaitFirstFence(ctx context.Context) error {
	err := s.read.AwaitFence(ctx)
	s.began = s.read.Bound().Pair[token.Versions].Revision
	return err
}

func (s *search) noteOvertaken(doc string) {
	if s.overtaken == nil {
		s.overtaken = map[string]bool{}
	}
	s.overtaken[doc] = true
}

// admitLatest is admitListed, but spares a listing the wait for a document that was patched during the search. Its new
// content has the same chunks, and shards have that before they index it. The caller must judge it by that content.
func (s *search) admitLatest(snap *gate.Snapshot, d *fanout.Listed) (gate.Passage, bool) {
	if d.Dropped() || d.Reflects() >= snap.Token().Pair[token.Versions].Revision {
		return s.admitListed(snap, d)
	}
	if latest, isPatched := snap.Patched(d.Key); isPatched {
		if _, ok := snap.Admit(latest, d.Chunk, nil); ok && d.Reflects() >= s.began && snap.LabelWithheld(latest) == nil {
			d.Follow(latest.ID)
		} else {
			s.noteOvertaken(d.Doc)
		}
	}
	return s.admitListed(snap, d)
}

// dropIfUnmatched drops a followed document whose open passage has lost the query's words. Only its shard can tell whether
// another chunk has them.
func (s *search) dropIfUnmatched(d *fanout.Listed, passage *gate.Passage) (dropped bool) {
	if s.keywords == nil || !d.IsFollowed() || !passage.IsOpen() {
		return false
	}
	r := keyword.NewReader()
	defer r.Close()
	readPassage(r, passage)
	if _, matches := s.keywords.scorer.Score(r); matches {
		return false
	}
	d.Drop()
	s.noteOvertaken(d.Doc)
	return true
}

// awaitRelabelled reports whether the shards must be asked again, since they lacked some such document.
func (s *search) awaitRelabelled(ctx context.Context, v *verdict) bool {
	if v.relabelled == 0 || s.labelsAreLate {
		return false
	}
	// They are asked once more even if some are late, since those may not be the ones that matter.
	history := v.snapshot.Token().Pair[token.Versions].History
	s.labelsAreLate = !s.awaitVersions(ctx, token.Point{History: history, Revision: max(v.relabelled, s.began)})
	if s.overtaken, s.leftToShards = nil, 0; s.tally != nil {
		s.tally.Listing = nil
	}
	return true
}
