package search

import (
	"context"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
)

const (
	// maxRounds bounds how often one search goes back to the index.
	maxRounds = 8
	// indexTimeout bounds wait_for_index.
	indexTimeout = 30 * time.Second
	// aheadTimeout is how long a search waits for the mirror to reach what a shard says it has seen.
	aheadTimeout = 100 * time.Millisecond
)

// A search is one query on its way. fanout.Search tells how it goes back and forth between the index and the recheck.
type search struct {
	*Service
	query
	layout *fanout.Layout
	// bound is the oldest snapshot that it may be answered at.
	bound token.Token
	// found has the shards' candidates, and hints the user's principals and level as the shards were told them.
	found *fanout.Search
	hints mirror.Hints
	// refenced says that bound has been raised since the index first answered.
	refenced bool
	// awaited is what the shards' answers reflected when that was last done.
	awaited [2]uint64
	// lostText says that a winner or a neighbour was left out for want of its text.
	lostText bool
	// charged counts the bytes of text that have been charged to its lane.
	charged int
}

func (s *search) run(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	if err := s.prepare(ctx, req); err != nil {
		return nil, err
	}
	caller, err := s.Host.Admit(ctx, s.user, s.work())
	if err != nil {
		return nil, err
	}
	caller.User = s.user
	caller.Patient = s.requireComplete || req.WaitForIndex
	ctx = fanout.WithCaller(ctx, caller)
	if req.DryRun {
		return s.dryRun(ctx)
	}
	watch := s.metrics.steps.start()
	fence := s.Host.BeginFence()
	if err := s.askEarly(ctx); err != nil { // while the fence is on its way
		return nil, err
	}
	watch.end(stepIndex)
	if s.bound, err = fence(ctx, s.bound); err != nil {
		return nil, err
	}
	watch.end(stepFence)
	if s.needsSamples() {
		if err := s.weighAndAsk(ctx); err != nil {
			return nil, err
		}
		watch.end(stepIndex)
	}
	for round := 1; ; round++ {
		v, err := s.recheck(ctx)
		if err != nil {
			return nil, err
		}
		watch.end(stepRecheck)
		again, err := s.nextStep(ctx, v, round < maxRounds)
		if err != nil {
			return nil, err
		}
		watch.end(stepText)
		if !again {
			return s.respond(v)
		}
	}
}

func (s *search) prepare(ctx context.Context, req *picketv1.SearchRequest) (err error) {
	if s.query, err = s.parse(ctx, req); err != nil {
		return err
	}
	if s.bound, err = s.Host.Presented(req.AtLeast); err != nil {
		return err
	}
	if s.layout, err = s.Host.Layout(ctx); err != nil || !req.WaitForIndex {
		return err
	}
	s.indexed = s.bound.Pair
	// The fence refuses a token of another history, which would be waited for in vain.
	latest, err := s.Host.BeginFence()(ctx, s.bound)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	return s.Index.Await(ctx, s.layout, s.indexed, latest.Pair)
}

// askEarly asks the index with the hints of whatever snapshot the mirror has.
func (s *search) askEarly(ctx context.Context) error {
	early := token.Token{Time: max(s.bound.Time, s.Clock.Now().UnixMicro())}
	err := s.Host.AtSnapshot(ctx, early, s.user, func(snap *mirror.Snapshot) { s.hints = snap.Hints() })
	if refusal.ReasonOf(err) == refusal.Held { // the fenced snapshot will tell
		err = nil
	}
	switch {
	case err != nil:
	case s.needsSamples():
		s.askForSamples(ctx, early.Time)
		s.guessAndAsk(ctx, early.Time)
	default:
		s.ask(ctx, early.Time)
	}
	return err
}

func (s *search) ask(ctx context.Context, time int64) {
	s.found = s.Index.Search(ctx, s.layout, s.forShards(s.hints, time), s.indexed)
}

// nextStep does the next thing that the verdict calls for, and reports whether
// to recheck again. Otherwise every winner has its text.
func (s *search) nextStep(ctx context.Context, v *verdict, mayAsk bool) (again bool, err error) {
	switch {
	case mayAsk && s.awaitTitles(ctx):
		return true, s.askAgain(ctx, v.snapshot.Time)
	case v.reweigh: // even after the last round, since the scores depend on what the user may no longer see
		return true, s.reweigh(ctx, v, mayAsk)
	case mayAsk && !v.hints.Equal(s.hints): // the user's groups have changed
		s.hints = v.hints
		s.ask(ctx, v.snapshot.Time)
		return true, nil
	case s.needsFence(v):
		return true, s.refence(ctx)
	case mayAsk && s.found.TopUp(ctx, v.minScore, v.winners):
		s.metrics.topUps.Inc()
		return true, nil
	}
	wanted := append(slices.Clip(v.winners), v.neighbours...)
	missing, err := s.found.Open(ctx, wanted, func() error { return s.chargeBytes(ctx, v) })
	if err != nil {
		return false, err
	}
	if len(missing) > 0 && !s.refenced { // perhaps reclaimed, so a newer snapshot has no use for it
		return true, s.refence(ctx)
	}
	if !s.checkValues(ctx, v) && !s.refenced {
		return true, s.refence(ctx)
	}
	for i, c := range v.winners {
		title, metadata := labelOf(c, v.versions[i])
		if !c.Opened || !s.passesFilter(c, metadata, v.versions[i].WithheldValues) {
			c.DropDocument()
			again = true
			continue
		}
		switch confirmed, matches := s.confirmWords(c, title); {
		case confirmed:
		case !s.refenced: // its shard may know that its title has been withheld since
			return true, s.refence(ctx)
		case mayAsk && !matches && s.keywords.startReadingText():
			s.ask(ctx, v.snapshot.Time)
			return true, nil
		default:
			s.dropChunk(c)
			s.lostText = s.lostText || matches // it belongs somewhere in the answer
			again = true
		}
	}
	s.lostText = s.lostText || len(missing) > 0
	return again, ctx.Err()
}

// needsFence reports whether a newer snapshot might explain what the verdict lacks. The mirror is waited for once
// for each revision that the shards name.
func (s *search) needsFence(v *verdict) bool {
	return !s.refenced && (v.dropped || len(v.winners) < s.limit) || s.mayLackChunks(v) && s.awaited != s.found.Reflects()
}

// mayLackChunks reports whether a shard that is ahead of the snapshot may have withheld a chunk that the answer must have.
// A full answer by vectors alone promises no particular chunk.
func (s *search) mayLackChunks(v *verdict) bool {
	if len(v.winners) == s.limit && s.mode == picketv1.SearchMode_SEARCH_MODE_VECTOR {
		return false
	}
	reflects, at := s.found.Reflects(), v.snapshot.Pair
	return reflects[token.Permissions] > at[token.Permissions].Revision || reflects[token.Versions] > at[token.Versions].Revision
}

// refence raises the bound past what the shards have seen. A shard that is
// ahead of the snapshot has withdrawn chunks that the snapshot still allows.
func (s *search) refence(ctx context.Context) (err error) {
	s.refenced, s.awaited = true, s.found.Reflects()
	if s.bound, err = s.Host.BeginFence()(ctx, s.bound); err != nil {
		return err
	}
	ahead := s.bound.Pair
	for store, revision := range s.found.Reflects() {
		ahead[store].Revision = max(ahead[store].Revision, revision)
	}
	if ahead != s.bound.Pair {
		brief, cancel := context.WithTimeout(ctx, aheadTimeout)
		defer cancel()
		s.Host.BeginFence()
		// A faulty shard may name revisions that never come, so the search goes on either way.
		s.Host.AwaitMirror(brief, ahead)
	}
	return nil
}
