package search

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
)

// A shard indexes a document again once its title is found to repeat retracted text. Until it has, and so while that is in
// doubt, its matches, scores and samples of that document are wrong. So a search by words drops those.
//
// If the title or a value is withheld, it asks again, and tells the shard so. To wait would show that the query matched it.
//
// A shard of protocol 8 also leaves out a title that is in doubt. A search waits for one only if a winner's score proves to be wrong.

// titleTimeout bounds that wait. After it, the answer is partial.
const titleTimeout = 2 * time.Second

// dropIfTitleIsStale drops a candidate whose shard had not heard that its title, or a value, is withheld.
func (k *keywords) dropIfTitleIsStale(snap *gate.Snapshot, c *fanout.Candidate, passage *gate.Passage) bool {
	return k != nil && c.DropLabel(snap, passage)
}

// titleIsStale reports whether a candidate's shard had not heard of the last change to its title.
func titleIsStale(snap *gate.Snapshot, c *fanout.Candidate, passage *gate.Passage) bool {
	// A restored record may name a revision of another history.
	changed := passage.TitleChanged()
	return c.Reflects() < changed && changed <= snap.Token().Pair[token.Versions].Revision
}

// noteStaleTitle has awaitShards wait for the last change to a passage's title.
func (k *keywords) noteStaleTitle(snap *gate.Snapshot, passage *gate.Passage) {
	history := snap.Token().Pair[token.Versions].History
	k.titlesChanged = token.Point{History: history, Revision: max(k.titlesChanged.Revision, passage.TitleChanged())}
}

// droppedStaleTitles reports whether candidates were dropped for their titles, and not asked for again.
func (s *search) droppedStaleTitles() bool {
	return s.keywords != nil && !s.indexed[token.Versions].Covers(s.keywords.titlesChanged)
}

// lacksTitles reports whether the shards should be waited for, since candidates were dropped for their titles.
func (s *search) lacksTitles() bool { return s.droppedStaleTitles() && !s.keywords.titlesAreLate }

// awaitShards waits until the shards have the titles that they lacked, or else the relabelled documents.
func (s *search) awaitShards(ctx context.Context, v *verdict) {
	if s.lacksTitles() {
		s.keywords.titlesAreLate = !s.awaitVersions(ctx, s.keywords.titlesChanged)
	} else {
		s.awaitRelabelled(ctx, v)
	}
}

// awaitVersions reports whether the shards have reached a point of the version store in time. If so, no replica that
// lacks it is heard again.
func (s *search) awaitVersions(ctx context.Context, point token.Point) bool {
	need := s.indexed
	need[token.Versions] = point
	ctx, cancel := context.WithTimeout(ctx, titleTimeout)
	defer cancel()
	if s.Index.Await(ctx, s.layout, need, need) != nil {
		return false
	}
	s.indexed = need
	return true
}
