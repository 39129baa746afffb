package mirror

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Frozen is a copy of a mirror at one snapshot, for questions that read all of it.
type Frozen struct {
	Token token.Token
	state *state
}

// Freeze copies a checkpoint of the mirror, one shard at a time, so it doesn't hold up searches.
// If it is given documents, the copy may lack any other, and is then a fraction of the size.
func (m *Mirror) Freeze(ctx context.Context, atLeast token.Token, only ...string) (*Frozen, error) {
	c, err := m.checkpoint(atLeast.Pair)
	if err != nil {
		return nil, err
	}
	defer c.close()
	copied, err := c.copyState(ctx, only...)
	if err != nil {
		return nil, err
	}
	return &Frozen{Token: token.Token{Pair: c.pair, Time: atLeast.Time}, state: copied}, nil
}

func (c *checkpoint) copyState(ctx context.Context, only ...string) (*state, error) {
	copied := c.mirror.state.emptyLike()
	copied.retractions, copied.departures = c.retractions, c.departures
	for i, into := range copied.tables() {
		isWhole := len(only) == 0 || into != &copied.documents && into != &copied.spilled
		wanted := func(number id) bool { // those two tables have a shard for each partition
			return isWhole || slices.ContainsFunc(only, func(doc string) bool { return id(keys.Partition(doc)) == number })
		}
		if err := c.tables[i].copyTo(ctx, into, wanted); err != nil {
			return nil, err
		}
	}
	return copied, nil
}

// Advance applies the permission store's change of the next revision.
func (f *Frozen) Advance(change *wire.Change) error {
	f.Token.Pair[token.Permissions].Revision = change.Revision
	return f.state.apply(token.Permissions, change.Ops)
}

func (s *state) emptyLike() *state {
	empty := newState(s.principals.seed)
	empty.endLoading()
	return empty
}

// copyFrom fills an empty table from one that doesn't change.
func (t *table[Row]) copyFrom(from *table[Row]) {
	for number := range t.shards {
		if from.shards[number].changes != 0 {
			t.shards[number].copyFrom(&from.shards[number])
		}
	}
}

// copyFrom shares only the names, which are never overwritten.
func (s *shard[Row]) copyFrom(from *shard[Row]) {
	if s.changes == 0 { // its slices are shared with other shards
		s.entries, s.slots = nil, nil
	}
	s.entries, s.slots = append(s.entries[:0], from.entries...), append(s.slots[:0], from.slots...)
	s.arena, s.free = append(s.arena[:0], from.arena...), append(s.free[:0], from.free...)
	s.names, s.garbage, s.inUse, s.changes = slices.Clip(from.names), from.garbage, from.inUse, from.changes
	s.references, s.wide = append(s.references[:0], from.references...), s.wide[:0]
	for _, wide := range from.wide {
		s.wide = append(s.wide, access.Subjects{Members: slices.Clone(wide.Members), Positions: maps.Clone(wide.Positions)})
	}
}

// each visits the rows that are in use.
func (t *table[Row]) each(visit func(i id, row *Row, in *sets)) {
	for number := range t.shards {
		s := &t.shards[number]
		for position := range s.entries {
			if s.used(uint32(position)) {
				visit(t.id(id(number), uint32(position)), &s.entries[position].row, &s.sets)
			}
		}
	}
}
