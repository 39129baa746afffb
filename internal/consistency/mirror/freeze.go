package mirror

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// mostRowsAtOnce is what a freeze may copy while it keeps writes out: about a millisecond's worth.
const mostRowsAtOnce = 100_000

// A Frozen is a copy of a mirror at one snapshot, for questions that read all of it.
type Frozen struct {
	Token token.Token
	state *state
}

// Freeze copies the mirror without holding up searches. It copies one shard at a time, and then again
// those that have changed meanwhile, until the rest are so few that it can take them together.
func (m *Mirror) Freeze(ctx context.Context, atLeast token.Token) (*Frozen, error) {
	frozen := &Frozen{state: m.state.emptyLike()}
	for ctx.Err() == nil {
		var stale []staleShard
		err := m.Read(atLeast, "", func(snap *Snapshot) {
			stale = frozen.state.differingFrom(m.state)
			rows := 0
			for _, s := range stale {
				rows += s.rows
			}
			if rows <= mostRowsAtOnce {
				for _, s := range stale {
					s.copy()
				}
				frozen.Token, stale = snap.Token, nil
			}
		})
		if err != nil || stale == nil {
			return frozen, err
		}
		for _, s := range stale {
			m.mu.RLock()
			s.copy()
			m.mu.RUnlock()
		}
	}
	return nil, ctx.Err()
}

// Advance applies the permission store's change of the next revision.
func (f *Frozen) Advance(change *wire.Change) error {
	f.Token.Pair[token.Permissions].Revision = change.Revision
	return f.state.apply(token.Permissions, change.Ops)
}

type staleShard struct {
	rows int
	copy func()
}

func (s *state) emptyLike() *state {
	return &state{
		principals: s.principals.emptyLike(), folders: s.folders.emptyLike(), documents: s.documents.emptyLike(),
		limits: s.limits.emptyLike(), ends: s.ends.emptyLike(), scratch: &scratch{},
	}
}

func (t *table[Row]) emptyLike() table[Row] { return newTable(uint(len(t.shards)), t.seed, t.setsOf) }

func (s *state) differingFrom(live *state) []staleShard {
	copyRetractions := func(number int) { s.retractions[number].chunks = maps.Clone(live.retractions[number].chunks) }
	return slices.Concat(
		s.principals.differingFrom(&live.principals, func(int) {}),
		s.folders.differingFrom(&live.folders, func(int) {}),
		s.limits.differingFrom(&live.limits, func(int) {}),
		s.ends.differingFrom(&live.ends, func(int) {}),
		s.documents.differingFrom(&live.documents, copyRetractions),
	)
}

func (t *table[Row]) differingFrom(live *table[Row], also func(number int)) (stale []staleShard) {
	for number := range t.shards {
		if ours, theirs := &t.shards[number], &live.shards[number]; ours.changes != theirs.changes {
			stale = append(stale, staleShard{rows: len(theirs.entries) + len(theirs.arena)/8, copy: func() {
				ours.copyFrom(theirs)
				also(number)
			}})
		}
	}
	return stale
}

// copyFrom shares only the names, which are never overwritten.
func (s *shard[Row]) copyFrom(from *shard[Row]) {
	if s.changes == 0 { // its slices are shared with other shards
		s.entries, s.slots = nil, nil
	}
	s.entries, s.slots = append(s.entries[:0], from.entries...), append(s.slots[:0], from.slots...)
	s.arena, s.free = append(s.arena[:0], from.arena...), append(s.free[:0], from.free...)
	s.names, s.garbage, s.inUse, s.changes = slices.Clip(from.names), from.garbage, from.inUse, from.changes
	s.wide = s.wide[:0]
	for _, wide := range from.wide {
		s.wide = append(s.wide, access.Subjects{Members: slices.Clone(wide.Members), Positions: maps.Clone(wide.Positions)})
	}
}

// each visits the rows that are in use.
func (t *table[Row]) each(visit func(i id, row *Row, in *sets)) {
	for number := range t.shards {
		s := &t.shards[number]
		for position := range s.entries {
			if e := &s.entries[position]; e.used() {
				visit(t.id(id(number), uint32(position)), &e.row, &s.sets)
			}
		}
	}
}
