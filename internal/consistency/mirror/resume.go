package mirror

import (
	"fmt"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A saved mirror stands in for most of a scan. A gateway scans only each store's control records, which gives it a
// position. It has the store confirm the file's proof, so the file is an earlier state of the log that the position
// is in. It then applies the changes between the two. The result is what a whole scan at that position would have
// given, and is started in the same way. So no credential, hold or stamp comes from the file, and its age is of no account.

// leastReplayed is how many revisions are always quick enough to follow.
const leastReplayed = 100_000

// Proof returns the point that a store must confirm, after it has given the position, for the file to be used. It
// returns an error if the file is of no use anyway, so that a store is never asked about another cluster's writes.
func (saved *Saved) Proof(s token.Store, at *wire.Position) (*wire.Point, error) {
	from := saved.Pair[s]
	switch {
	case from.History != at.Point.History && !planted.On(planted.UncheckedMirror):
		return nil, fmt.Errorf("it is of another history of the %s", s)
	case from.Revision > at.Point.Revision:
		return nil, fmt.Errorf("it is ahead of the %s", s)
	case from.Revision < at.KeptAfter || at.Point.Revision-from.Revision > uint64(leastReplayed+saved.Rows/4):
		return nil, fmt.Errorf("it is %d revisions behind the %s", at.Point.Revision-from.Revision, s)
	}
	return &wire.Point{History: from.History, Revision: saved.Proofs[s].Revision, Term: saved.Proofs[s].Term}, nil
}

// A Replay brings a saved mirror forward to a position of each store. The two stores may be replayed side by side.
type Replay struct {
	mirror  *Mirror
	reached [2]uint64
	goals   [2]*wire.Position
}

// Replay reads the whole file. Both stores must have confirmed its proofs for these positions.
func (saved *Saved) Replay(goals [2]*wire.Position) (_ *Replay, err error) {
	r := &Replay{mirror: New(), reached: [2]uint64{saved.Pair[0].Revision, saved.Pair[1].Revision}, goals: goals}
	if r.mirror.state, err = saved.readState(); err != nil {
		return nil, err
	}
	return r, nil
}

// Next returns the request for a store's next changes, or nil if none are missing.
func (r *Replay) Next(s token.Store) *wire.FollowRequest {
	goal := r.goals[s].Point
	if r.reached[s] == goal.Revision {
		return nil
	}
	return &wire.FollowRequest{After: &wire.Point{History: goal.History, Revision: r.reached[s]}, Abridged: true}
}

// Apply takes the answer to Next.
func (r *Replay) Apply(s token.Store, batch *wire.Batch) error {
	goal := r.goals[s].Point
	if batch.Gone || batch.History != goal.History || batch.After != r.reached[s] {
		return fence.ErrGone
	}
	r.reached[s] = min(batch.Through, goal.Revision)
	var ops []*wire.Op
	for _, c := range batch.Changes {
		if c.Revision <= goal.Revision {
			ops = append(ops, c.Ops...)
		}
	}
	if err := checkNoneDiffered(s, ops); err != nil {
		return err
	}
	return r.mirror.Load(s, ops)
}

// Start takes the control records that each store had at its position, and returns the mirror.
func (r *Replay) Start(control [2][]*wire.Op) (*Mirror, error) {
	for _, s := range token.Stores {
		if r.Next(s) != nil {
			return nil, ErrBehind
		}
		if err := r.mirror.Load(s, control[s]); err != nil {
			return nil, err
		}
	}
	r.mirror.Start(r.goals)
	return r.mirror, r.mirror.Progress().Err
}
