package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// A catch-up lifts nothing, so it repeats no release. What neither cluster has closed for good must therefore stay
// provisional: it would otherwise be closed, and in no question that could release it.

// joinAccounts comes before the records are merged, after which nothing tells which cluster had which restriction.
func (m *merger) joinAccounts(ctx context.Context) error {
	err := compare(ctx, m.Session, m.old, keys.NewSet(keys.Provisional), func(p pair) error {
		name, ok := keys.CutProvisionalKey(p.key)
		if !ok || !p.differs() {
			return nil
		}
		ours, theirs, parseErr := parsePair[wire.ProvisionalVersion](p)
		ourRecord, readErr := m.readVersion(ctx, string(name))
		theirRecord, err := m.old.version(string(name))
		if err = cmp.Or(parseErr, readErr, err); err != nil {
			return err
		}
		if p.ours == nil && !m.isLater(m.old, theirRecord) { // an expiry is then not merged, and may have been released here
			theirRecord.Expires = nil
			theirs.Restrictions = slices.DeleteFunc(theirs.Restrictions, func(r *wire.Restriction) bool {
				return r.Kind == wire.Restriction_KIND_EXPIRY
			})
		}
		joined := versions.JoinAccounts(versions.Account{Record: ourRecord, Provisional: ours}, versions.Account{Record: theirRecord, Provisional: theirs})
		if joined == nil {
			return m.makePermanent(string(name))
		}
		value, err := joined.MarshalVT()
		return cmp.Or(err, m.out.add(p.set(value)))
	})
	return cmp.Or(err, m.flush())
}

// makePermanent says that no answer can end any of a document's expiry and retractions.
func (m *merger) makePermanent(doc string) error {
	return m.out.add(&wire.RawWrite_Entry{Key: keys.ProvisionalVersionKey(doc), Delete: true})
}

// A provisionalWall is a wall or level that the survivor has only by a question, and of which we have nothing.
type provisionalWall struct{ key, fact, pin, record []byte }

// carryProvisionalWalls comes before the other restrictions, which make permanent whichever of these they reach.
// Each is first written as a person's, so that the store indexes and forwards it. An interruption leaves it so.
func (c *catchUp) carryProvisionalWalls(ctx context.Context, old *survivor, ours *edits) error {
	walls, err := c.findProvisionalWalls(ctx, old, ours)
	if err != nil {
		return err
	}
	closing := batcher[restriction]{send: func(batch []restriction) error { return c.restrict(ctx, batch) }}
	for _, wall := range walls {
		fact, err := keys.ParseFact(wall.key, wall.fact)
		if err = cmp.Or(err, closing.add(restriction{change: fact.Change(true)})); err != nil {
			return err
		}
	}
	if err := closing.flush(); err != nil {
		return err
	}
	for batch := range slices.Chunk(walls, batchRecords) {
		var entries []*wire.RawWrite_Entry
		for _, wall := range batch {
			entries = append(entries,
				&wire.RawWrite_Entry{Key: wall.key, Delete: true}, // followers take each op for a change of the fact
				&wire.RawWrite_Entry{Key: wall.key, Value: wall.fact},
				&wire.RawWrite_Entry{Key: keys.PinKey(wall.key), Value: wall.pin, Delete: wall.pin == nil},
				&wire.RawWrite_Entry{Key: keys.ProvisionalFactKey(wall.key), Value: wall.record})
		}
		if _, err := write(ctx, c.Session, token.Permissions, operator.Write{Entries: entries, Bulk: true}); err != nil {
			return err
		}
	}
	return nil
}

// findProvisionalWalls leaves out the ids that something has moved to here, since walls may reach those by other paths.
func (c *catchUp) findProvisionalWalls(ctx context.Context, old *survivor, ours *edits) (walls []provisionalWall, _ error) {
	if ours.before == nil {
		return nil, nil
	}
	movedTo := map[string]bool{}
	for key := range ours.before {
		if forward, ok := permissions.ParseForward([]byte(key)); ok {
			movedTo[forward.To] = true
		}
	}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Provisional), func(p pair) error {
		key, ok := keys.CutProvisionalKey(bytes.Clone(p.key))
		if !ok || p.ours != nil || ours.mayHaveChanged(key) {
			return nil
		}
		var beneath wire.ProvisionalFact
		fact, err := keys.ParseFact(key, nil)
		if err = cmp.Or(err, beneath.UnmarshalVT(p.theirs.Value)); err != nil || !fact.Restricts() || beneath.Fact != nil || movedTo[fact.Name()] {
			return err
		}
		both := [][]byte{key, keys.PinKey(key)}
		here, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Keys: both})
		if err != nil || len(here.Values) > 0 {
			return err
		}
		there, err := old.Get(both, nil)
		wall := provisionalWall{key: key, record: bytes.Clone(p.theirs.Value)}
		for _, op := range there {
			if bytes.Equal(op.Key, key) {
				wall.fact = bytes.Clone(op.Value)
			} else {
				wall.pin = bytes.Clone(op.Value)
			}
		}
		if wall.fact != nil {
			walls = append(walls, wall)
		}
		return err
	})
	return walls, err
}
