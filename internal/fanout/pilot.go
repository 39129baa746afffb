package fanout

import (
	"bytes"
	"context"
	"math"

	"larkmoor.example/picket/internal/schema/wire"
)

// A shard that knows nothing of the others must find its own best chunks, of which few will win. So the shard that
// draws a query's samples, the pilot, searches in the same call. Documents are dealt to shards at random, so the answer
// is unlikely to have more than a few of the pilot's, and the score of its next is a floor for the other shards.
//
// The floor is only a guess. It becomes the ceiling of each shard that was told it, so if it was too high, by chance or
// because the pilot's chunks fail the recheck, TopUp asks again below it. No answer depends on it.
// See journal/the-pilot.md.

// pilotRequest returns what the pilot is asked besides its samples, which have the user's hints already.
func (x *Index) pilotRequest(l *Layout, query *wire.ShardSearchRequest) *wire.ShardSearchRequest {
	share := x.shareOf(l, query)
	return &wire.ShardSearchRequest{
		Vector: query.Vector, Selection: query.Selection, Keywords: query.Keywords,
		Limit: uint32(share.askedWithPilot), Passages: uint32(share.passages), Floor: NoMinScore,
	}
}

// Search is Index.Search for the pilot of the sampling's request, now that its keywords have been weighed.
func (s *Sampling) Search(ctx context.Context, weighed *wire.Keywords) *Search {
	hints, pilot := s.query, s.query.Pilot
	query := &wire.ShardSearchRequest{
		Principals: hints.Principals, Level: hints.Level, Time: hints.Time,
		Vector: pilot.Vector, Selection: pilot.Selection, Limit: pilot.Limit, Keywords: weighed,
	}
	search, share := s.index.newSearch(ctx, s.layout.shards, query, s.need), s.index.shareOf(s.layout, query)
	floor := float32(NoMinScore)
	for i := range search.sources {
		from := &search.sources[i]
		if from.shard != s.pilot.shard || s.pilot.err != nil {
			continue
		}
		unasked := *from
		*from = s.pilot
		floor = search.floorFrom(from, share.mostDocuments)
		if !bytes.Equal(from.pilotQuery, weighed.Query) { // it is of an older release, or has left the search unfinished
			*from = unasked
		}
	}
	s.pilot = source{} // its candidates now belong to this search
	search.askTheRest(ctx, share, floor)
	return search
}

// floorFrom returns a score just below the pilot's best chunk of so many documents, or NoMinScore if it has too few.
// One document's chunks often win together, so they count as one, unless they would fill the answer by themselves.
func (s *Search) floorFrom(pilot *source, documents int) float32 {
	seen := map[uint64]bool{}
	for i := 0; ; i++ {
		c := s.candidate(pilot, i)
		if c == nil {
			return NoMinScore
		}
		if seen[c.ID] = true; len(seen) == documents || i+1 == int(s.query.Limit) {
			return math.Nextafter32(c.Score, NoMinScore)
		}
	}
}
