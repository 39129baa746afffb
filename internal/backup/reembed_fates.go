package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A fateOfText says what a document's later changes make of its text. Text that the restored cluster will never
// serve is sent to no embedding endpoint, since it may have been retracted or purged.
type fateOfText struct {
	// restored is its record at the end of the replay, and last that after any later changes whose restrictions hold.
	// Either is nil if it doesn't change by then.
	restored, last *wire.Version
	// isRetractedLater says that one of those later changes has retracted some of it.
	isRetractedLater bool
}

// serves reports whether a chunk of a version will be in service. A nil fate is that of a document that doesn't change.
func (f *fateOfText) serves(v *wire.Version, chunk uint32) bool {
	has := func(later *wire.Version) bool {
		_, isRetracted := slices.BinarySearch(later.RetractedChunks, chunk)
		return serves(later, v) && !isRetracted
	}
	return has(v) && (f == nil || (f.restored == nil || has(f.restored)) && (!f.isRetractedLater || has(f.last)))
}

// readFates reads ahead to a head, if text is to be sent to an endpoint. The replay may then not stop short of its end.
func (src *source) readFates(ctx context.Context, p *replay, log archiveLog, head *wire.ArchiveEntry) error {
	if p.reembedder == nil || p.reembedder.to.URL == "" {
		return nil
	}
	fates, end := map[string]*fateOfText{}, src.Manifest.pair()
	isPast := func(until int64) bool { return !src.To.IsZero() && until >= src.To.UnixMicro() }
	hasEnded := isPast(src.Applied.CompleteUntil)
	err := log.walk(ctx, src.Applied, head.Number, func(e *wire.ArchiveEntry) (err error) {
		if !hasEnded {
			if end, err = log.pairAt(ctx, e, src.To); err != nil {
				return err
			}
			hasEnded = end != pairOf(e.Pair) || isPast(e.CompleteUntil)
		}
		var changes []*wire.Change
		err = log.eachPart(ctx, e, func(part *wire.ArchivePart) error {
			changes = append(changes, part.Versions...)
			return nil
		})
		if err == nil {
			src.noteFates(fates, changes, end[token.Versions].Revision)
		}
		return err
	})
	if _, isGap := errors.AsType[gapError](err); isGap { // the replay reports it, if it must go so far
		err = nil
	}
	p.reembedder.fates = fates
	return cmp.Or(err, src.save(ctx, p.Session, p.gate))
}

// noteFates takes changes of the version store, and the last revision that is replayed.
func (src *source) noteFates(fates map[string]*fateOfText, changes []*wire.Change, end uint64) {
	for _, change := range changes {
		for _, op := range change.Ops {
			v := recordOf(entry{key: op.Key, value: op.Value})
			if v == nil || change.Revision == 0 || change.Revision > end && src.DropLaterRestrictions {
				continue
			}
			fate := cmp.Or(fates[string(op.Key)], &fateOfText{})
			if fates[string(op.Key)] = fate; change.Revision <= end {
				fate.restored, src.Reached[token.Versions] = v, max(src.Reached[token.Versions], change.Revision)
			} else {
				fate.last, fate.isRetractedLater = v, v.RetractedAt > end && keys.HasRetractions(v)
				src.LacksVectors = src.LacksVectors || fate.isRetractedLater
			}
		}
	}
}
