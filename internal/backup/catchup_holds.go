package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// legalHolds brings in a survivor's holds and releases, with their authors and dates, and its kept versions
// (catchup_kept.go) and purges (catchup_purges.go).
//
// A hold on either side stays, unless the old cluster is known to have released it. In doubt it stays, and
// so do the copies that it keeps, even if that leaves a purge undone.
type legalHolds struct {
	*catchUp
	old    *survivor
	edited *edits
	// of has each document that either side holds.
	of map[string]*heldDocument
	// purges are the survivor's that are later than ours.
	purges []*purge
	// purged has the purge that covers each document or copy.
	purged map[string]*purge
	// ourPurges are those made since the restore, by document.
	ourPurges map[string]*wire.PurgeRecord
	// purgedHere has the documents, under either cluster's ids, that this cluster has purged since the restore.
	purgedHere map[string]bool
	moves      []move
}

type heldDocument struct {
	ours, theirs []*wire.HoldRecord
	// stored is our record as it is encoded.
	stored []byte
	// untouched says that ours are an earlier state of theirs, so that any that they lack was released.
	untouched bool
	// settled says that theirs have nothing to add: only this cluster has changed them, or an earlier run has added them.
	settled bool
	// placedHere says that a client may have placed one of ours since the restore, whatever its reason.
	placedHere bool
	// inherits says that ours have been given those of another document.
	inherits bool
}

func (c *catchUp) readHolds(ctx context.Context, old *survivor, edited *edits) (*legalHolds, error) {
	h := &legalHolds{
		catchUp: c, old: old, edited: edited, of: map[string]*heldDocument{}, purged: map[string]*purge{},
		ourPurges: map[string]*wire.PurgeRecord{}, purgedHere: map[string]bool{},
	}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Retention), func(p pair) error {
		if doc, ok := bytes.CutPrefix(p.key, keys.PurgesPrefix); ok {
			return h.readPurge(string(doc), p.clone())
		}
		doc, ok := bytes.CutPrefix(p.key, keys.HoldsPrefix)
		if !ok {
			return nil
		}
		ours, theirs, err := parsePair[wire.HoldRecords](p)
		placedHere := edited.mayHaveChanged(p.key) || edited.mayHaveChanged(keys.HeldHereKey(string(doc)))
		h.of[string(doc)] = &heldDocument{
			ours: ours.Holds, theirs: theirs.Holds, stored: bytes.Clone(p.ours.GetValue()),
			placedHere: placedHere && p.ours != nil, untouched: c.followsOurs(old) && !placedHere, settled: edited.areOursAlone(p),
		}
		return err
	})
	if err == nil {
		h.moves, err = c.readMoves(ctx, old, edited)
	}
	if err != nil {
		return nil, err
	}
	return h, h.followPurges(ctx, edited)
}

// forgetTheirs is for a survivor whose holds an earlier run has brought in.
func (h *legalHolds) forgetTheirs() {
	for _, d := range h.of {
		d.settled, d.untouched = true, false
	}
}

func (h *legalHolds) isHeld(doc string) bool { return h.of[doc] != nil && len(h.of[doc].ours) > 0 }

// oursAlone returns our holds for which the survivor has none with the same reason.
func (d *heldDocument) oursAlone() []*wire.HoldRecord { return without(d.ours, d.theirs) }

// placedThere returns the survivor's holds that may be later than a backup.
func (d *heldDocument) placedThere(backup time.Time) []*wire.HoldRecord {
	if d.settled {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(d.theirs), func(hold *wire.HoldRecord) bool {
		return hold.Time < backup.UnixMicro() && len(without([]*wire.HoldRecord{hold}, d.ours)) == 0
	})
}

func without(holds, others []*wire.HoldRecord) []*wire.HoldRecord {
	return slices.DeleteFunc(slices.Clone(holds), func(hold *wire.HoldRecord) bool {
		return slices.ContainsFunc(others, func(other *wire.HoldRecord) bool { return other.Reason == hold.Reason })
	})
}

// add places the survivor's holds beside ours. Where both have a reason, the survivor's author and date count.
func (h *legalHolds) add(ctx context.Context) error {
	if err := h.followMoves(ctx); err != nil {
		return err
	}
	out := h.writer(ctx, token.Versions)
	// Heirs go first: once their givers are held, a repeated run can't always tell that those holds are new.
	docs := slices.Sorted(maps.Keys(h.of))
	heirs := slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return !h.of[doc].inherits })
	for _, doc := range append(heirs, docs...) {
		d := h.of[doc]
		if !d.settled {
			d.ours = slices.Concat(d.theirs, d.oursAlone())
		}
		value, err := (&wire.HoldRecords{Holds: d.ours}).MarshalVT()
		if err == nil && !bytes.Equal(value, d.stored) {
			err = out.add(swap(keys.Under(keys.HoldsPrefix, doc), string(d.stored), string(value))...)
		}
		if d.stored = value; err != nil {
			return err
		}
	}
	return out.flush()
}

// release ends the holds that the old cluster has released.
//
// A release that a purge has followed is final, unless the hold has since kept text that was put here, which nobody
// has released. Any other may have been followed by a new hold, on a replica that is lost
// or, for the same reason and so without a trace, in this cluster once it serves.
func (h *legalHolds) release(ctx context.Context) error {
	unreleased, err := readHold(ctx, h.Session)
	if err != nil {
		return err
	}
	minute, err := h.Minute(ctx)
	if err != nil {
		return err
	}
	var doubtful []string
	for _, doc := range slices.Sorted(maps.Keys(h.of)) {
		d := h.of[doc]
		if !d.untouched || len(d.oursAlone()) == 0 {
			continue
		}
		ours, err := h.readVersion(ctx, doc)
		switch {
		case err != nil:
			return err
		case ours.Number <= h.origin.VersionsUsed && (h.purged[doc] != nil || unreleased != "" && h.old.isMajority()):
			if err := h.releaseOursAlone(ctx, doc, d, minute); err != nil {
				return err
			}
		default:
			doubtful = append(doubtful, strconv.Quote(doc))
		}
	}
	if len(doubtful) > 0 {
		h.Say("%d documents keep holds that the old cluster released, since they may have been placed again: %s. "+
			"See picket audit kept.", len(doubtful), wholeList(doubtful))
	}
	return nil
}

func (h *legalHolds) releaseOursAlone(ctx context.Context, doc string, d *heldDocument, minute uint64) error {
	for _, hold := range d.oursAlone() {
		_, err := send(ctx, h.Session, token.Versions, operator.Write{}, &wire.VersionCommand{
			Raw:       &wire.RawWrite{Entries: h.unchanged(doc)},
			Retention: &wire.VersionCommand_Retention{Id: doc, Reason: hold.Reason, Minute: minute},
		})
		if err != nil {
			return fmt.Errorf("releasing the hold on %q: %w", doc, err)
		}
		d.ours = without(d.ours, []*wire.HoldRecord{hold})
		d.stored, _ = (&wire.HoldRecords{Holds: d.ours}).MarshalVT() // parsed records always encode
	}
	return nil
}

// unchanged returns the precondition that a document's holds are as this catch-up has left them.
func (h *legalHolds) unchanged(doc string) []*wire.RawWrite_Entry {
	var stored string
	if d := h.of[doc]; d != nil {
		stored = string(d.stored)
	}
	return swap(keys.Under(keys.HoldsPrefix, doc), stored, stored)
}
