package search

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/metadata"
)

// A shard indexes a document again when its title is withheld or cleared. Until it has, its matches, scores and
// samples of that document are wrong. So a search by words drops those, waits for the shard, and begins again.

// titleTimeout bounds that wait. After it, the answer is partial.
const titleTimeout = 2 * time.Second

// labelOf returns the title and metadata that may be shown of an opened candidate.
func labelOf(c *fanout.Candidate, version mirror.Version) (title string, shown map[string]string) {
	shown = version.WithheldValues.OutOf(c.Metadata)
	if version.TitleWithheld {
		return "", content.MetadataWithout(c.Title, shown)
	}
	return c.Title, shown
}

// checkValues has the winners' metadata compared with retracted text that has no marks yet. It reports false if it finds
// that one of them has been replaced.
func (s *search) checkValues(ctx context.Context, v *verdict) bool {
	var (
		group    sync.WaitGroup
		replaced atomic.Bool
	)
	for i, c := range v.winners {
		if version := &v.versions[i]; version.WithheldValues.All && v.hasMetadata(i) {
			group.Go(func() {
				values, current := s.CheckValues(ctx, c.Doc, version.Number, len(version.RetractedChunks), version.WithheldValues)
				if version.WithheldValues = values; !current {
					replaced.Store(true)
				}
			})
		}
	}
	group.Wait()
	return !replaced.Load()
}

// hasMetadata reports whether winner i, or a chunk of its context, has any.
func (v *verdict) hasMetadata(i int) bool {
	has := func(c *fanout.Candidate) bool { return len(c.Metadata)+len(c.Lists)+len(c.ChunkMetadata) > 0 }
	return has(v.winners[i]) || v.context != nil && slices.ContainsFunc(v.context[i], has)
}

// passesFilter applies the filter to what may be shown of a candidate's metadata. A value that is only in doubt is
// probably innocent, so its document passes no clause on that key, not even one that excludes.
func (s *search) passesFilter(c *fanout.Candidate, shown map[string]string, withheld fingerprint.Values) bool {
	if withheld.Phrases || withheld.All {
		doubted := fingerprint.Values{Phrases: true, All: withheld.All}
		for _, clause := range s.where {
			if doubted.Has(c.Metadata[clause.Key]) || slices.ContainsFunc(metadata.Items(c.Lists[clause.Key]), doubted.Has) {
				s.lostText = s.lostText || withheld.All
				return false
			}
		}
	}
	return s.where.Matches(shown, withheld.OutOfLists(c.Lists))
}

// dropIfTitleIsStale drops a candidate whose shard had not heard of the last change to its title.
func (k *keywords) dropIfTitleIsStale(snap *mirror.Snapshot, c *fanout.Candidate, version mirror.Version) bool {
	at := snap.Token.Pair[token.Versions]
	// A restored record may name a revision of another history.
	if k == nil || version.TitleChanged <= c.Reflects() || version.TitleChanged > at.Revision {
		return false
	}
	c.DropDocument()
	k.titlesChanged = token.Point{History: at.History, Revision: max(k.titlesChanged.Revision, version.TitleChanged)}
	return true
}

// droppedStaleTitles reports whether candidates were dropped for their titles, and not asked for again.
func (s *search) droppedStaleTitles() bool {
	return s.keywords != nil && !s.indexed[token.Versions].Covers(s.keywords.titlesChanged)
}

// awaitTitles reports whether the shards have caught up with the titles of dropped candidates, and must be asked again.
func (s *search) awaitTitles(ctx context.Context) bool {
	if !s.droppedStaleTitles() || s.keywords.titlesAreLate {
		return false
	}
	need := s.indexed
	need[token.Versions] = s.keywords.titlesChanged
	ctx, cancel := context.WithTimeout(ctx, titleTimeout)
	defer cancel()
	if s.keywords.titlesAreLate = s.Index.Await(ctx, s.layout, need, need) != nil; s.keywords.titlesAreLate {
		return false
	}
	s.indexed = need
	return true
}

// askAgain begins again with the samples, if the query has any.
func (s *search) askAgain(ctx context.Context, time int64) error {
	if s.keywords.sampling == nil {
		s.ask(ctx, time)
		return nil
	}
	s.keywords.scorer = nil
	s.askForSamples(ctx, time)
	return s.weighAndAsk(ctx)
}
