package search

import (
	"cmp"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
)

// maxAnswer bounds the text, titles and metadata of one response.
const maxAnswer = 64 << 20

// maxEntries bounds the keys of metadata in one response, which take far more time and memory than their text.
const maxEntries = 2_000_000

// entryBytes is about what one key of metadata takes while a response is encoded, besides its text.
const entryBytes = 100

// chargeBytes refuses to gather more text than a response may have, or than the gateway has room for.
func (s *search) chargeBytes(ctx context.Context, v *verdict) error {
	size, entries := 0, 0
	for i := range v.passages {
		bytes, keys := v.passages[i].Size()
		size, entries = size+bytes, entries+keys
	}
	if v.isCounted && (size > maxAnswer || entries > maxEntries) {
		return refusal.Invalid("counting these documents would read over %d MiB of them, or %d million keys of metadata: "+
			"ask for fewer facets, or narrow the search", maxAnswer>>20, maxEntries/1_000_000)
	}
	if size > maxAnswer {
		return refusal.Invalid(
			"the results hold more than the %d MiB that a response may have: ask with a lower limit or context",
			maxAnswer>>20)
	}
	if entries > maxEntries {
		return refusal.Invalid(
			"the results hold more than the %d million keys of metadata that a response may have: ask with a lower limit or context",
			maxEntries/1_000_000)
	}
	more := max(0, size+entries*entryBytes-s.charged)
	s.charged += more
	return s.Host.Charge(ctx, more)
}

func errIncomplete() error {
	return refusal.Unavailable(refusal.Incomplete,
		"part of the index could not be searched, and require_complete is set")
}

func (s *search) respond(v *verdict) (*picketv1.SearchResponse, error) {
	if err := s.checkCost(); err != nil {
		return nil, err
	}
	lost := s.lostText || s.lacksValues() || s.lacksPostings() || s.keywords.lacksSamples() || s.droppedStaleTitles() || s.mayLackChunks(v) || s.tally.isShort(v)
	resp, err := v.snapshot.Respond(v.passages)
	if err != nil {
		return nil, err
	}
	resp.Mode, resp.Interpreted = s.mode, s.interpreted()
	resp.PreferredRecent, resp.Sort = s.recency != nil, s.sort
	s.tally.addTo(resp, v)
	resp.Partial = lost || s.corrected.mayLackWords || v.relabelled > 0 || !s.found.Complete(v.minScore) || !v.hints.Equal(s.hints) || s.hasNewExempt(s.found)
	if resp.Partial {
		if err := cmp.Or(s.found.Overloaded(), s.tally.overloaded()); err != nil {
			return nil, err
		}
		if s.requireComplete {
			return nil, errIncomplete()
		}
		s.metrics.partial.Inc()
	}
	if len(v.winners) == s.limit || resp.Partial || s.unembedded != nil {
		resp.NextPageToken = s.page.nextToken(s.Tokens, v, s.corrected.corrections)
	}
	for i, c := range v.winners {
		r := resp.Results[i]
		r.Score = min(1, max(-1, c.Score))
		r.TitleMatches, r.Matches = s.keywords.matchesOf(c)
	}
	return resp, nil
}
