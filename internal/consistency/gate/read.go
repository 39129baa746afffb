package gate

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
)

// aheadTimeout is how long a read waits for the mirror to reach what a shard says it has seen. Its answer is partial after
// that, so the wait outlasts a host's stall, and a store's applying of a large put.
const aheadTimeout = time.Second

// A Read chooses the snapshots of one request, on behalf of one user. One goroutine uses it at a time.
type Read struct {
	compared comparisons

	gate *Gate
	user string
	// folders is nil unless the request is confined.
	folders []string
	// bound is the oldest snapshot that the request may be answered at. It only rises.
	bound token.Token
	// fenced says that bound covers a fence. pending is a fence that it has yet to cover, or nil.
	fenced      bool
	pending     PendingFence
	uncertainty time.Duration
}

// Begin must be called after the request has arrived, with its context. atLeast has the tokens that the request brings.
func (g *Gate) Begin(ctx context.Context, user string, atLeast []string) (*Read, error) {
	r := &Read{gate: g, user: user, folders: confinementOf(ctx)}
	for _, text := range atLeast {
		t, err := g.tokens.Decode(text)
		if err != nil {
			return nil, err
		}
		if r.bound, err = join(r.bound, t); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// BeginProbe is Begin for no user, who may see nothing.
func (g *Gate) BeginProbe() *Read { return &Read{gate: g} }

func join(a, b token.Token) (token.Token, error) {
	both, ok := a.Join(b)
	if !ok {
		return token.Token{}, refusal.New(connect.CodeInvalidArgument, refusal.BadToken,
			"a token in at_least is of another history: another cluster's, or from before a restore")
	}
	return both, nil
}

// Bound joins the request's tokens and the fences that have been waited for.
func (r *Read) Bound() token.Token { return r.bound }

// BeginFence starts a fence that the next snapshot will cover, so that the caller can work while it is on its way.
func (r *Read) BeginFence() { r.pending = r.gate.source.BeginFence() }

// AwaitFence raises the bound to the fence that is on its way. If the read has had no fence yet, it takes one.
func (r *Read) AwaitFence(ctx context.Context) error {
	if r.pending == nil {
		if r.fenced {
			return nil
		}
		r.BeginFence()
	}
	f, err := r.pending(ctx, r.bound.Pair)
	r.pending, r.fenced, r.uncertainty = nil, false, f.Uncertainty
	if err != nil {
		return err
	}
	bound, err := join(r.bound, token.Token{Pair: f.Pair, Time: f.Time})
	if err == nil {
		r.bound, r.fenced = bound, true
	}
	return err
}

// ClockUncertainty returns that of the read's latest fence.
func (r *Read) ClockUncertainty() time.Duration { return r.uncertainty }

// Refence raises the bound to a new fence, or to the one that is on its way. It then gives the mirror a moment to reach the
// revisions that shards have seen. Those never enter the bound, since a faulty shard may name revisions that never come.
func (r *Read) Refence(ctx context.Context, seen [2]uint64) error {
	if r.pending == nil {
		r.BeginFence()
	}
	if err := r.AwaitFence(ctx); err != nil {
		return err
	}
	if ahead := r.raisedTo(seen); ahead != r.bound.Pair {
		ctx, cancel := context.WithTimeout(ctx, aheadTimeout)
		defer cancel()
		r.gate.source.BeginFence() // its replies bring the mirror the newest changes
		r.gate.source.AwaitMirror(ctx, ahead)
	}
	return nil
}

// CatchUp is Refence for a read that wants only those revisions, and no newer fence. It returns as soon as the mirror has
// them. On a busy gateway, the polls of an earlier fence often bring them a whole round sooner.
func (r *Read) CatchUp(ctx context.Context, seen [2]uint64) error {
	behind, stop := context.WithCancel(ctx)
	defer stop()
	go func(source Source, ahead token.Pair) {
		source.AwaitMirror(behind, ahead)
		stop()
	}(r.gate.source, r.raisedTo(seen))
	fenced, uncertainty := r.fenced, r.uncertainty
	if err := r.Refence(behind, seen); err == nil || behind.Err() == nil {
		return err
	}
	r.fenced, r.uncertainty = fenced, uncertainty // the bound still covers the earlier fence
	return ctx.Err()
}

func (r *Read) raisedTo(revisions [2]uint64) token.Pair {
	pair := r.bound.Pair
	for store, revision := range revisions {
		pair[store].Revision = max(pair[store].Revision, revision)
	}
	return pair
}

// At calls judge with one snapshot that covers the read's fences and tokens. It is the only way to a Snapshot.
// The mirror stands still meanwhile, so judge must not wait for anything.
func (r *Read) At(ctx context.Context, judge func(*Snapshot)) error {
	if err := r.AwaitFence(ctx); err != nil {
		return err
	}
	return r.atSnapshot(ctx, r.bound, func(state *mirror.Snapshot) {
		snap := &Snapshot{gate: r.gate, state: state, token: state.Token, compared: &r.compared}
		judge(snap)
		snap.state = nil
	})
}

func (r *Read) atSnapshot(ctx context.Context, bound token.Token, read func(*mirror.Snapshot)) error {
	return r.gate.source.AtSnapshot(ctx, bound, r.user, func(state *mirror.Snapshot) {
		state.ConfineTo(r.folders)
		read(state)
	})
}

// UnfencedHints returns the user's hints at whatever snapshot the mirror has. They are for asking the index while the
// fence is on its way, and allow nothing.
func (r *Read) UnfencedHints(ctx context.Context, time int64) (hints mirror.Hints, err error) {
	err = r.atUnfenced(ctx, time, func(state *mirror.Snapshot) { hints = state.Hints() })
	return hints, err
}

// atUnfenced calls guess with whatever snapshot the mirror has, unless that can't be read.
func (r *Read) atUnfenced(ctx context.Context, time int64, guess func(*mirror.Snapshot)) error {
	err := r.atSnapshot(ctx, token.Token{Time: time}, guess)
	if refusal.ReasonOf(err) == refusal.Held { // the fenced snapshot will tell
		return nil
	}
	return err
}

// EachIn is [mirror.Snapshot.EachIn] for all documents. It goes through several snapshots, and allows nothing.
func (r *Read) EachIn(ctx context.Context, folders []string, visit func(doc, folder string)) error {
	for part, parts := 0, 1; part < parts; part++ {
		err := r.At(ctx, func(snap *Snapshot) {
			parts = snap.state.DocumentParts()
			snap.state.EachIn(part, folders, visit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
