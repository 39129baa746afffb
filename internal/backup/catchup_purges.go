package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A purge is one of the survivor's that this cluster has yet to repeat.
type purge struct {
	doc    string
	stored pair
	record *wire.PurgeRecord
	// blocked says that a hold of ours keeps some of its text.
	blocked bool
	// guessed names our documents that seem to have its text.
	guessed []string
}

func (h *legalHolds) readPurge(doc string, p pair) error {
	ours, theirs, err := parsePair[wire.PurgeRecord](p)
	if ours.Revision > 0 && ours.Time > theirs.Time { // a restored one has no revision
		h.ourPurges[doc] = ours
	}
	if err != nil || p.theirs == nil || p.ours != nil && theirs.Time <= ours.Time {
		return err
	}
	later := &purge{doc: doc, stored: p, record: theirs}
	h.purges = append(h.purges, later)
	for _, covered := range append(slices.Clone(theirs.Copies), doc) {
		h.purged[covered] = later
	}
	theirs.Copies = append(theirs.Copies, slices.DeleteFunc(ours.Copies, func(id string) bool { return !keys.IsCopy(id) })...)
	return nil
}

// followPurges extends each cluster's purges to the other's places of their files.
func (h *legalHolds) followPurges(ctx context.Context, edited *edits) error {
	for doc, record := range h.ourPurges {
		if err := h.followOurPurge(ctx, doc, record, edited); err != nil {
			return err
		}
	}
	for _, m := range h.moves {
		for _, theirs := range m.theirs {
			if p := h.purged[theirs.ID]; p != nil && keys.WhollyRetracted(theirs.Record) {
				h.extendPurge(p, m.ours)
			}
		}
	}
	return h.old.files.Err()
}

// followOurPurge finds the documents whose later versions in the old cluster continue what a purge has covered here.
func (h *legalHolds) followOurPurge(ctx context.Context, purged string, record *wire.PurgeRecord, edited *edits) error {
	var covered, spared []string
	for _, doc := range slices.Concat([]string{purged}, record.Others, record.SparedDocuments) {
		ours, versionErr := h.readVersion(ctx, doc)
		value, err := readRecord(ctx, h.Session, token.Versions, keys.Under(keys.PurgedPrefix, doc))
		if err = cmp.Or(versionErr, err); err != nil {
			return err
		}
		through, _ := binary.Uvarint([]byte(value))
		shared := ours.Number // the last version that both clusters have had
		if shared > h.origin.VersionsUsed {
			if shared = through; len(edited.replaced[doc]) > 0 {
				shared = edited.replaced[doc][0].Number
			}
		}
		switch {
		case doc != purged && slices.Contains(record.SparedDocuments, doc):
			spared = append(append(spared, doc), h.old.laterPlaces(doc, shared)...)
		case !slices.Contains(record.Outlived, doc):
			covered = append(append(covered, doc), h.old.laterPlaces(doc, ours.Number)...)
		case shared <= through: // only this cluster has given the id to another file
			covered = append(append(covered, doc), h.old.laterPlaces(doc, shared)...)
		}
	}
	for _, doc := range append(except(covered, spared), purged) {
		h.purgedHere[doc] = true
	}
	return nil
}

// extendPurge erases nothing by a guess, and leaves a purge that would need one without a receipt.
func (h *legalHolds) extendPurge(p *purge, places []versions.Place) {
	for _, place := range places {
		switch {
		case place.Sure:
			h.purged[place.ID] = cmp.Or(h.purged[place.ID], p)
			p.record.Copies, p.record.Others = append(p.record.Copies, place.ID), append(p.record.Others, place.ID)
		case !h.purgedHere[place.ID]:
			p.guessed = append(p.guessed, strconv.Quote(place.ID))
		}
	}
}

// purge drops the kept versions that the survivor's purges dropped, and then records those purges.
// Their documents have been retracted by then.
func (h *legalHolds) purge(ctx context.Context) error {
	if len(h.purges) == 0 {
		return nil
	}
	if err := h.dropPurged(ctx); err != nil {
		return err
	}
	at, err := h.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	out := h.writer(ctx, token.Versions)
	var blocked []string
	for _, p := range h.purges {
		if p.blocked {
			blocked = append(blocked, strconv.Quote(p.doc))
			continue
		}
		if len(p.guessed) > 0 {
			h.problems = append(h.problems, fmt.Errorf("the old cluster purged %q, which seems to have become %s here: "+
				"that is retracted, so purge it too, and run this again", p.doc, wholeList(p.guessed)))
			continue
		}
		slices.Sort(p.record.Copies)
		p.record.Copies = slices.Compact(p.record.Copies)
		p.record.Revision, p.record.FirstWritten = at.Revision, new(uint64(0))
		value, _ := p.record.MarshalVT() // a parsed record always encodes
		if err := out.add(p.stored.set(value)); err != nil {
			return err
		}
	}
	if len(blocked) > 0 {
		h.problems = append(h.problems, fmt.Errorf("the old cluster purged %s, which this one holds, so the text is "+
			"retracted but still kept: if the holds should end, release them and run this again", wholeList(blocked)))
	}
	return out.flush()
}

// outweighsPurge reports whether a version is held against the survivor's purge. It is not only if the version is the
// old cluster's, and every hold on it is one that the old cluster placed after its purge.
func (h *legalHolds) outweighsPurge(doc string, number uint64) bool {
	d := h.of[doc]
	return h.isHeld(doc) && (number > h.origin.VersionsUsed || d.placedHere || len(d.oursAlone()) > 0)
}

func (h *legalHolds) dropPurged(ctx context.Context) error {
	out := batcher[[]*wire.RawWrite_Entry]{send: func(drops [][]*wire.RawWrite_Entry) error {
		return h.writer(ctx, token.Versions).send(slices.Concat(drops...))
	}}
	err := compare(ctx, h.Session, h.old, keys.NewSet(keys.Retention), func(p pair) error {
		if p.theirs != nil || !bytes.HasPrefix(p.key, keys.AllKeptPrefix) {
			return nil
		}
		kept, _, err := parsePair[wire.KeptVersion](p)
		doc := keys.KeptDocument(p.key)
		covering := cmp.Or(h.purged[kept.Copy], h.purged[doc])
		if err != nil || covering == nil || covering.doc == doc && slices.Contains(covering.record.Spared, keys.KeptNumber(p.key)) {
			return err
		}
		// What was put here is the purged text again, unless the old cluster went on to put the document too.
		theirs, err := h.old.version(doc)
		if err != nil || keys.KeptNumber(p.key) > h.origin.VersionsUsed && theirs.Number > 0 && !theirs.Retracted {
			return err
		}
		if h.outweighsPurge(doc, keys.KeptNumber(p.key)) {
			covering.blocked = true
			return nil
		}
		covering.record.Copies = append(covering.record.Copies, kept.Copy)
		return out.add(append(h.unchanged(doc),
			&wire.RawWrite_Entry{Key: bytes.Clone(p.key), Delete: true},
			&wire.RawWrite_Entry{Key: keys.VersionKey(kept.Copy), Delete: true}))
	})
	if err != nil {
		return err
	}
	return out.flush()
}
