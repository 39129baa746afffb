package search

import (
	"context"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/keyword"
)

// Shards answer from the labels that they have indexed, and the snapshot may have newer ones. Ranking, sorting, counting and
// correcting all get the difference from this file, in one of three ways:
//
//   - What is withheld is told to the shard, which judges the document again without it (fanout.Search.TellWithheld).
//   - A document that was patched during the search is read and judged by the gateway (late.go, absent.go).
//   - For any other the search waits until the shard has indexed it again, and is partial if that takes too long.
//
// A search waits whatever it asks for, or else the wait would show that the query matched what a patch has removed. Under a steady
// feed there is always a newer patch, so it can't wait for all. Nor need it, once a shard has all that came before the search began:
// what that shard matched was no secret then. So it waits only for the patched documents that the shard proposed, whose place
// the gateway can't fill, and for those of which the shard had neither version.

// An overlay decides which of those ways each relabelled document takes.
type overlay struct {
	// began is the revision of the version store at the search's first fence.
	began uint64
	// overtaken has the documents that shards proposed or listed, and that a patch may have kept out of the answer.
	overtaken map[string]bool
	// resaved has the content that shards proposed of documents that are saved again and again (resaved.go).
	resaved map[string]uint64
}

// A difference is what some shards' answers lack of one snapshot.
type difference struct {
	// patched has the documents that the gateway must judge. It may name one twice.
	patched []string
	// awaited is a revision of the version store that the shards must reach first, or 0.
	awaited uint64
}

// over returns the difference among the wanted documents that the user may see. It follows the recheck of what was found.
func (o *overlay) over(found *fanout.Search, snap *gate.Snapshot, isWanted func(*gate.Snapshot, string) bool) (d difference) {
	d.awaited = snap.RelabelledUntil(found.OldestVersions(), found.VersionsOf, func(doc string, revision uint64) (mustWait bool) {
		if !isWanted(snap, doc) {
			return false
		}
		partition := keys.Partition(doc)
		if o.overtaken[doc] || found.VersionsOf(partition) < o.began || found.MayLack(partition, revision) {
			return true
		}
		d.patched = append(d.patched, doc)
		return false
	})
	return d
}

// admit adds to a verdict a chunk of each patched document that is not among those seen, to be opened through opener.
func (d difference) admit(to *verdict, opener *fanout.Search, seen contentSet) {
	for _, doc := range d.patched {
		key, chunk := to.snapshot.FirstChunk(doc)
		if !opener.Covers(keys.Partition(doc)) || !seen.add(key.ID) {
			continue
		}
		c := opener.Propose(key, chunk)
		if passage, ok := to.snapshot.Admit(key, chunk, &c.Text); ok {
			to.add(c, passage)
		}
	}
}

// noteIfPatched is for content that a shard proposed, and that has failed the recheck.
func (o *overlay) noteIfPatched(snap *gate.Snapshot, key content.Key) {
	if _, isPatched := snap.Patched(key); isPatched {
		o.noteOvertaken(key.Doc)
	}
}

func (o *overlay) noteOvertaken(doc string) {
	if o.overtaken == nil {
		o.overtaken = map[string]bool{}
	}
	o.overtaken[doc] = true
}

// differenceOf returns that of some shards' answers to the search, and raises the verdict's relabelled to what it awaits.
func (s *search) differenceOf(v *verdict, found *fanout.Search) difference {
	if s.keywords != nil {
		found.TellWithheld(v.snapshot)
	}
	d := s.over(found, v.snapshot, s.isWithin)
	v.relabelled = max(v.relabelled, s.leftToShards, d.awaited)
	return d
}

// overlayResults ends a recheck. It sets aside for mergeLate the patched documents, but for those that were judged by their latest content.
func (s *search) overlayResults(v *verdict, judged []*fanout.Candidate) {
	v.patched = &verdict{snapshot: v.snapshot}
	s.admitResaved(v)
	if s.isFullByVectors(v) {
		return
	}
	if d := s.differenceOf(v, s.found); s.judgesPatched() && len(d.patched) > 0 {
		d.admit(v.patched, s.found, contentsOf(judged))
	}
}

// overlayCount sets aside for countPatched the patched documents that a count's lists or the results' lack.
func (s *search) overlayCount(v *verdict, seen contentSet) {
	ofResults, ofLists := s.differenceOf(v, s.found), s.differenceOf(v, s.tally.Search)
	v.count.patched.snapshot = v.snapshot
	if s.judgesPatched() && v.relabelled == 0 {
		ofResults.admit(&v.count.patched, s.tally.Search, seen)
		ofLists.admit(&v.count.patched, s.tally.Search, seen)
	}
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

// lacksLabels reports whether the shards should be waited for, since they lacked some such document.
func (s *search) lacksLabels(v *verdict) bool { return v.relabelled > 0 && !s.labelsAreLate }

// awaitRelabelled waits for that. The shards are then asked again even if some are late, since those may not be the ones that matter.
func (s *search) awaitRelabelled(ctx context.Context, v *verdict) {
	history := v.snapshot.Token().Pair[token.Versions].History
	s.labelsAreLate = !s.awaitVersions(ctx, token.Point{History: history, Revision: max(v.relabelled, s.began)})
	if s.overtaken, s.leftToShards = nil, 0; s.tally != nil {
		s.tally.Listing = nil
	}
}
