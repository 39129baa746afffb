package setback

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// recoveredReason is that of the holds which stand in for lost ones.
const recoveredReason = "kept when the version store went back"

// An orphan is a kept version's copy whose record was lost.
type orphan struct {
	id     string
	record *wire.Version
	// of is nil if nobody can tell which version it is.
	of *wire.VersionCommand_CopyOf
}

// noteOrphan takes content that the lost writes had stored. It adds an orphan to the records, so that each is noted once.
func (c *check) noteOrphan(ctx context.Context, at slot, from holder, records map[string]*wire.Version) error {
	id, err := c.name(ctx, at, from)
	madeSince := c.before[id] != nil && c.before[id].Number == 0
	if !keys.IsCopy(id) || records[id] != nil && !madeSince {
		return err
	}
	blob, err := c.read(ctx, at, from)
	if blob == nil {
		return err
	}
	record := &wire.Version{Content: at.content, Shard: uint32(from.Shard), Chunks: uint32(blob.Chunks()), RetractedChunks: blob.Blanks()}
	if records[id] == nil || hasMoreText(record, records[id]) {
		records[id] = record
		c.orphans = append(slices.DeleteFunc(c.orphans, func(o orphan) bool { return madeSince && o.id == id }), orphan{id: id, record: record})
	}
	return err
}

// hasMoreText compares two copies of one version.
func hasMoreText(a, b *wire.Version) bool {
	return b.Retracted || len(a.RetractedChunks) < len(b.RetractedChunks)
}

// identifyOrphans finds the copies of the versions that the store has. Those of later versions say nothing of their documents.
func (c *check) identifyOrphans(ctx context.Context) error {
	byID := map[string]*orphan{}
	for i := range c.orphans {
		byID[c.orphans[i].id] = &c.orphans[i]
	}
	return c.eachStep(ctx, func(_ keys.Set, records map[string]*wire.Version, _ *wire.Point) error {
		for id, v := range records {
			number := cmp.Or(c.before[id], v).Number
			if o := byID[keys.CopyID(id, number)]; o != nil {
				o.of = &wire.VersionCommand_CopyOf{Id: id, Number: number}
			}
		}
		return nil
	})
}

// holdOrphans keeps each orphan until the operator releases it, unless keep_superseded explains it.
func (c *check) holdOrphans(ctx context.Context) error {
	if len(c.orphans) == 0 {
		return nil
	}
	if err := c.identifyOrphans(ctx); err != nil {
		return err
	}
	recovered, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.KeptPrefix(keys.RecoveredID)}})
	if err != nil {
		return err
	}
	minute, err := c.Minute(ctx)
	if err != nil {
		return err
	}
	var last uint64
	for key := range recovered.Values {
		last = max(last, keys.KeptNumber([]byte(key)))
	}
	var held []string
	defer func() {
		sayAll(c.Session, fmt.Sprintf("The lost writes had kept these versions, as a legal hold does. They are on hold for the reason %q: "+
			"place the real holds again, and release that one once it isn't needed", recoveredReason), held)
	}()
	for _, o := range c.orphans {
		if o.of == nil {
			last++
			o.of = &wire.VersionCommand_CopyOf{Id: keys.RecoveredID, Number: last}
		}
		if c.superseded[keys.Hash(o.of.Id)] && c.Cluster.Config().Settings.KeepSuperseded > 0 {
			o.of.Since = minute
		}
		if err := c.adopt(ctx, o); err != nil {
			return fmt.Errorf("keeping %s: %w", describe(o.of.Id, o.of.Number), err)
		}
		if o.of.Since == 0 {
			held = append(held, describe(o.of.Id, o.of.Number))
		}
	}
	return nil
}

// adopt gives an orphan a record and, unless it is kept for a time, a hold. Gateways make the copies that the hold
// lacks of a later version, which is why it is written as a raw record.
func (c *check) adopt(ctx context.Context, o orphan) error {
	return operator.Retry(ctx, func() error {
		entries, since, err := c.dropPoorerCopy(ctx, o)
		if err != nil {
			return err
		}
		of := &wire.VersionCommand_CopyOf{Id: o.of.Id, Number: o.of.Number, Since: max(o.of.Since, since)}
		command := &wire.VersionCommand{Raw: &wire.RawWrite{}, Puts: []*wire.VersionCommand_Put{{Id: o.id, Version: o.record, CopyOf: of}}}
		if o.of.Since == 0 {
			if command.Raw, err = c.holdOn(ctx, o.of.Id); err != nil {
				return err
			}
		}
		command.Raw.Entries = append(command.Raw.Entries, entries...)
		if _, err = c.Send(ctx, token.Versions, operator.Write{}, command); operator.Changed(err) {
			return refusal.Unavailable(versions.Replan, "other writes got in first")
		}
		return err
	})
}

// dropPoorerCopy returns the entries that make way for an orphan, if a repeated hold or put has since copied less of
// its version, and the minute from which that copy was kept.
func (c *check) dropPoorerCopy(ctx context.Context, o orphan) (_ []*wire.RawWrite_Entry, since uint64, _ error) {
	key, kept, record := keys.KeptKey(o.of.Id, o.of.Number), &wire.KeptVersion{}, &wire.Version{}
	listed, err := c.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{key}})
	if err != nil || listed.Values[string(key)] == nil {
		return nil, 0, err
	}
	if err := kept.UnmarshalVT(listed.Values[string(key)]); err != nil {
		return nil, 0, err
	}
	copyKey, lostKey := keys.VersionKey(kept.Copy), keys.Under(keys.LostPrefix, string(key))
	found, err := c.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{copyKey}})
	if err != nil {
		return nil, 0, err
	}
	if err := record.UnmarshalVT(found.Values[string(copyKey)]); err != nil || !hasMoreText(o.record, record) {
		return nil, 0, err
	}
	return slices.Concat(
		operator.Swap(key, listed.Values[string(key)], nil).Entries,
		operator.Swap(copyKey, found.Values[string(copyKey)], nil).Entries,
		[]*wire.RawWrite_Entry{{Key: lostKey, Delete: true}},
	), kept.Since, nil
}

// holdOn returns a write that puts a document on hold, unless it is.
func (c *check) holdOn(ctx context.Context, id string) (*wire.RawWrite, error) {
	holdsKey, versionKey := keys.Under(keys.HoldsPrefix, id), keys.VersionKey(id)
	found, err := c.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{holdsKey, versionKey}})
	write := &wire.RawWrite{}
	if err != nil || found.Values[string(holdsKey)] != nil {
		return write, err
	}
	hold := &wire.HoldRecord{Reason: recoveredReason, Author: cluster.Admin, Time: time.Now().UnixMicro()}
	holds, err := (&wire.HoldRecords{Holds: []*wire.HoldRecord{hold}}).MarshalVT()
	write.Entries = operator.Swap(holdsKey, nil, holds).Entries
	if stored := found.Values[string(versionKey)]; stored != nil && err == nil {
		var entries []*wire.RawWrite_Entry
		entries, err = edit(id, stored, func(v *wire.Version) { v.Held = true })
		write.Entries = append(write.Entries, entries...)
	}
	return write, err
}

// edit returns the entries that change a document's record, unless another write does first.
func edit(id string, stored []byte, change func(*wire.Version)) ([]*wire.RawWrite_Entry, error) {
	v := &wire.Version{}
	if err := v.UnmarshalVT(stored); err != nil {
		return nil, err
	}
	change(v)
	value, err := v.MarshalVT()
	return operator.Swap(keys.VersionKey(id), stored, value).Entries, err
}

func describe(doc string, number uint64) string { return fmt.Sprintf("version %d of %q", number, doc) }
