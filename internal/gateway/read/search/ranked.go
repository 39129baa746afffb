package search

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
)

// A rankedSearch returns the chunks with the best scores. fanout.Search tells how it goes back and forth between the index
// and the recheck.
type rankedSearch struct {
	*search
	// refenced says that it has taken another fence since the index first answered. awaited is what the shards' answers
	// reflected when it last waited for the mirror.
	refenced bool
	awaited  [2]uint64
	// textFaults are those of the latest verdict that was opened.
	textFaults textFaults
}

func (s *rankedSearch) ask(ctx context.Context) {
	s.found = s.Index.Search(ctx, s.layout, s.forShards(s.hints, s.now), s.indexed)
}

// recheck takes the best candidates that one snapshot allows.
func (s *rankedSearch) recheck(ctx context.Context) (v *verdict, found plan.Faults, err error) {
	v = &verdict{
		minScore: fanout.NoMinScore,
		winners:  make([]*fanout.Candidate, 0, s.limit), passages: make([]gate.Passage, 0, s.limit),
	}
	var ranking *fanout.Ranking
	var best []*fanout.Candidate
	if s.found != nil {
		ranking = s.found.Rank()
		best = ranking.Take(s.limit)
	}
	err = s.read.At(ctx, func(snap *gate.Snapshot) {
		v.snapshot, v.hints = snap, snap.Hints()
		if found = s.recheckSamples(v); ranking != nil {
			s.judge(v, ranking, best)
		}
	})
	switch {
	case err != nil:
		return nil, 0, err
	case found&plan.StaleWeights != 0:
		return v, found, s.keywords.shedSamples()
	}
	return v, plan.Unsure.If(v.dropped && !s.mayDrop(v.snapshot)) | plan.CutOff.If(s.found.WantsTopUp(v.minScore)) |
		plan.Ahead.If(s.mayLackChunks(v) && s.awaited != s.found.Reflects()), nil // the mirror is waited for once for each revision
}

// judge fills the verdict from a ranking, of which next has been taken.
func (s *rankedSearch) judge(v *verdict, ranking *fanout.Ranking, next []*fanout.Candidate) {
	snap, quota := v.snapshot, s.newQuota()
	s.noteExempt(snap, s.found)
	s.noteUnchecked(v)
	for ; len(next) > 0; next = ranking.Take(s.limit - len(v.winners)) {
		snap.Warm(len(next), func(i int) string { return next[i].Doc })
		for _, c := range next {
			if passage, ok := s.admit(v, c, quota); ok && quota.take(c, &passage) {
				v.add(c, passage)
			}
		}
	}
	if len(v.winners) == s.limit {
		v.minScore = v.winners[s.limit-1].Score
	}
	if s.keywords != nil {
		s.keepNearest(v, quota)
	}
	if s.found.HasCosts() {
		v.dropped = true
		if s.mayDrop(snap) { // as in drop
			s.found.RecheckCosts(snap, s.isWithin)
		}
	}
	s.recheckNeighbours(v)
	s.recheckTally(v)
	s.overlayResults(v, v.winners)
	s.recheckCorrections(v)
}

// admit reports whether a candidate may be on this page, if there is room. It drops one that may not.
func (s *rankedSearch) admit(v *verdict, c *fanout.Candidate, quota quota) (_ gate.Passage, ok bool) {
	snap := v.snapshot
	passage, ok := snap.Admit(c.Key, c.Chunk, &c.Text)
	switch {
	case ok && quota.wasFilled(c, &passage): // shards know earlier results only by content, which a patch replaces
		c.DropDocument()
	case !ok || !s.isWithin(snap, c.Doc) || s.page.hasShown(c, &passage):
		v.dropped = true
		s.drop(snap, c)
	default:
		return passage, !s.keywords.dropIfTitleIsStale(snap, c, &passage)
	}
	return passage, false
}

// mayDrop reports whether what fails at the snapshot may be set aside for good. It may not while a shard may be ahead, as
// each new reply can be, since a later snapshot could allow it.
func (s *rankedSearch) mayDrop(snap *gate.Snapshot) bool {
	reflects := s.found.Reflects()
	return !isAhead(reflects, snap) || s.refenced && s.awaited == reflects
}

// drop tells a candidate's shard as much as the snapshot knows of why it failed.
func (s *rankedSearch) drop(snap *gate.Snapshot, c *fanout.Candidate) {
	s.noteIfPatched(snap, c.Key)
	s.noteIfResaved(snap, c.Key)
	if !s.mayDrop(snap) {
		return
	}
	s.metrics.dropped.Inc()
	if snap.AllowsSome(c.Key) && s.isWithin(snap, c.Doc) {
		s.dropChunk(c)
		return
	}
	c.DropDocument()
}

func (s *rankedSearch) topUp(ctx context.Context, v *verdict) {
	s.found.TopUp(ctx, v.minScore, v.winners)
}

// refence raises the bound past what the shards have seen. A shard that is
// ahead of the snapshot has withdrawn chunks that the snapshot still allows.
func (s *rankedSearch) refence(ctx context.Context, v *verdict) error {
	if v != nil {
		if err := s.fetchBesideFence(ctx, v); err != nil {
			return err
		}
	}
	s.refenced, s.awaited = true, s.found.Reflects()
	return s.read.Refence(ctx, s.awaited)
}

func (s *rankedSearch) catchUp(ctx context.Context, v *verdict) error {
	if err := s.fetchBesideFence(ctx, v); err != nil {
		return err
	}
	s.awaited = s.found.Reflects()
	return s.read.CatchUp(ctx, s.awaited)
}

// fetchBesideFence begins a fence, and gets the verdict's text while that is on its way. The next snapshot nearly always has
// the same winners, so the search then waits for one round and not two.
func (s *rankedSearch) fetchBesideFence(ctx context.Context, v *verdict) error {
	s.read.BeginFence()
	_, err := s.fetchText(ctx, v) // what is missing counts only if it still wins
	return err
}

func (s *rankedSearch) open(ctx context.Context, v *verdict) (plan.Faults, error) {
	if waited, err := s.compareUnchecked(ctx, v); waited {
		return plan.Changed, err
	}
	f, err := s.openWinners(ctx, v)
	if err != nil && s.dropFiltered(ctx, v, func(i int) { v.winners[i].DropDocument() }) {
		return plan.Changed, nil
	}
	s.textFaults = f
	return plan.Outdated.If(f.outdated) | plan.Misled.If(f.unmatched && s.keywords.mayReadText()), err
}

func (s *rankedSearch) confirm(v *verdict) plan.Faults {
	s.dropFailed(v, s.textFaults)
	return plan.Changed.If(len(s.textFaults.failed) > 0)
}

// mayLackChunks reports whether a shard that is ahead of the snapshot may have withheld a chunk that the answer must have.
func (s *search) mayLackChunks(v *verdict) bool {
	return !s.isFullByVectors(v) && isAhead(s.found.Reflects(), v.snapshot)
}

// isFullByVectors reports whether the verdict is a full answer by vectors alone, which promises no particular chunk.
func (s *search) isFullByVectors(v *verdict) bool {
	return len(v.winners) == s.limit && s.mode == picketv1.SearchMode_SEARCH_MODE_VECTOR
}
