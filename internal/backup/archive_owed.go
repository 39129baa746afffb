package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// An entry carries on at most mostOwed records for want of their content. It sets any others aside, owedInPart to an object.
	mostOwed, owedInPart = 10_000, batchRecords
	// owedPartsProtocol is the first whose gateways carry the names of those objects on.
	owedPartsProtocol = 7
)

// countOwed returns how many documents' content the archive may lack after an entry.
func countOwed(e *wire.ArchiveEntry) int { return len(e.Owed) + len(e.OwedParts)*owedInPart }

func (l archiveLog) setOwedAside(ctx context.Context, e *wire.ArchiveEntry) error {
	for len(e.Owed) > mostOwed {
		kept := len(e.Owed) - owedInPart
		data, err := (&wire.ArchivePart{Versions: []*wire.Change{{Ops: e.Owed[kept:]}}}).MarshalVT()
		if err != nil {
			return err
		}
		name := newPartName(e.Number) + "owed"
		if err := l.Put(ctx, name, data); err != nil {
			return err
		}
		e.Owed, e.OwedParts = e.Owed[:kept], append(e.OwedParts, name)
	}
	return nil
}

// recallOwed returns what is owed after the head. If there is room, that has one more object's records, as they are now.
func (s *shipper) recallOwed(ctx context.Context, head *wire.ArchiveEntry) (*wire.ArchiveEntry, error) {
	if len(head.OwedParts) == 0 || len(head.Owed)+owedInPart > mostOwed {
		return head, nil
	}
	recalled, part := &wire.ArchiveEntry{Owed: head.Owed, OwedParts: head.OwedParts[1:]}, &wire.ArchivePart{}
	data, err := s.log.Get(ctx, head.OwedParts[0])
	if isLost(err) { // nothing says any longer what is owed, so only a new start and its snapshot make the archive whole
		s.pairing = nil
		return head, nil
	}
	if err = cmp.Or(err, part.UnmarshalVT(data)); err != nil {
		return nil, err
	}
	for _, change := range part.Versions {
		now, err := readEach(ctx, s.Session, token.Versions, change.Ops, (*wire.Op).GetKey)
		if err != nil {
			return nil, err
		}
		latest := map[string]*wire.Op{}
		for i, op := range change.Ops {
			latest[string(op.Key)] = cmp.Or(now[i], &wire.Op{})
		}
		recalled.Owed = slices.Concat(recalled.Owed, stillOwed(change.Ops, latest))
	}
	return recalled, nil
}

// stillOwed returns the records as later changes have left them, without those whose content is out of service by then.
func stillOwed(owed []*wire.Op, latest map[string]*wire.Op) (still []*wire.Op) {
	for _, op := range owed {
		now := cmp.Or(latest[string(op.Key)], op)
		if serves(recordOf(entry{key: op.Key, value: now.Value}), recordOf(entry{key: op.Key, value: op.Value})) {
			still = append(still, &wire.Op{Key: op.Key, Value: now.Value})
		}
	}
	return still
}

var errNothingOwed = errors.New("no more content is owed")

// takeLateContent gives a restore to a time the content that was still owed then, from the entries up to a head.
func (src *source) takeLateContent(ctx context.Context, p *replay, log archiveLog, head *wire.ArchiveEntry) error {
	lacking, err := p.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.LackingPrefix}})
	if err != nil || len(lacking.Values) == 0 {
		return err
	}
	err = log.walk(ctx, src.Applied, head.Number, func(e *wire.ArchiveEntry) error {
		err := log.eachPart(ctx, e, func(part *wire.ArchivePart) error {
			late := newOverlay()
			late.add(part, func(_ token.Store, c *wire.Change) bool { return c.Revision == 0 })
			return p.supply(ctx, late, lacking.Values)
		})
		if err == nil && countOwed(e) == 0 {
			return errNothingOwed
		}
		return err
	})
	// What lies beyond a gap stays withdrawn, and is named.
	if _, isGap := errors.AsType[gapError](err); isGap || errors.Is(err, errNothingOwed) {
		return nil
	}
	return err
}

// supply puts back into service the versions that were withdrawn for want of the content that an overlay has.
// Their records stay as they were replayed, since the overlay's are of a later time.
func (p *replay) supply(ctx context.Context, late *overlay, lacking map[string][]byte) error {
	ops := slices.Collect(maps.Values(late.ops[token.Versions]))
	if len(ops) == 0 {
		return nil
	}
	ours, err := readEach(ctx, p.Session, token.Versions, ops, (*wire.Op).GetKey)
	if err != nil {
		return err
	}
	clear(late.ops[token.Versions])
	for i, op := range ops {
		parse := func(value []byte) *wire.Version { return recordOf(entry{key: op.Key, value: value}) }
		v, later, listed := parse(ours[i].GetValue()), parse(op.Value), parse(lacking[string(keys.LackingPrefix)+string(keys.Name(op.Key))])
		if v.GetWithdrawn() && v.Number == listed.GetNumber() && v.Number == later.GetNumber() && serves(later, v) {
			v.Retracted, v.Withdrawn, v.SourceVersion = false, false, later.SourceVersion
			late.ops[token.Versions][string(op.Key)] = &wire.Op{Key: op.Key, Value: (&document{version: v}).entry().Value}
		}
	}
	return late.writeTo(ctx, p, true)
}
