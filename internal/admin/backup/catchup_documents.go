package backup

import (
	"context"
	"strconv"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// versions brings in one history of the version store. Holds and their copies come before any text is retracted, and
// releases and purges after. Clients may be writing too, so each record is replaced only if it is still as it was read.
func (c *catchUp) versions(ctx context.Context, old *survivor) error {
	ours, err := c.readEdits(ctx, token.Versions)
	if err != nil {
		return err
	}
	holds, err := c.readHolds(ctx, old, ours)
	if err != nil {
		return err
	}
	steps := []func(context.Context) error{
		holds.add,
		holds.keepVersions,
		func(ctx context.Context) error { return c.histories(ctx, old, ours) },
		func(ctx context.Context) error { return c.carryOthers(ctx, old, ours) },
		func(ctx context.Context) error { return c.documents(ctx, old, holds.isHeld) },
		holds.release,
		holds.purge,
		func(ctx context.Context) error { return c.noteCaughtUp(ctx, old) },
	}
	if !c.isNews(old) {
		// The operator may have found an index node's disk, or released a hold that was in a purge's way.
		c.sayNoNews(old)
		holds.forgetTheirs()
		steps = []func(context.Context) error{holds.keepVersions, holds.purge}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// writer returns a batcher of raw entries for one of our stores.
func (c *catchUp) writer(ctx context.Context, to token.Store) *batcher[*wire.RawWrite_Entry] {
	return &batcher[*wire.RawWrite_Entry]{send: func(entries []*wire.RawWrite_Entry) error {
		_, err := write(ctx, c.Session, to, operator.Write{Entries: entries, Bulk: true})
		return err
	}}
}

// documents applies the survivor's retractions, expiries and supersessions.
func (c *catchUp) documents(ctx context.Context, old *survivor, isHeld func(doc string) bool) error {
	at, err := c.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	out := c.writer(ctx, token.Versions)
	var lost []string
	moved := map[string]*wire.Version{} // our records with restrictions of their own, of files that have moved
	err = compare(ctx, c.Session, old, keys.Through(keys.Partitions-1), func(p pair) error {
		doc := string(keys.Name(p.key))
		if !p.differs() && !isHeld(doc) || keys.IsCopy(doc) {
			return nil
		}
		ours, theirs, err := parsePair[wire.Version](p)
		if err != nil {
			return err
		}
		merged := proto.CloneOf(ours)
		if p.theirs != nil && c.isLater(old, theirs) {
			merged = mergeVersions(doc, ours, theirs, c.origin.VersionsUsed)
			if theirs.MovedTo != "" && isStricter(ours, theirs) {
				moved[doc] = ours
			}
			if merged.Withdrawn && !theirs.Retracted {
				lost = append(lost, strconv.Quote(doc))
			}
		} else if isSameText(ours, theirs) {
			// What a gateway notes in a record, such as marks and transfers, has no revision. Its expiry is one that we have had.
			forgetRevisions(theirs)
			theirs.Expires = nil
			addRestrictions(doc, merged, theirs)
		}
		merged.Held = merged.Held || merged.Number > 0 && isHeld(doc)
		if proto.Equal(merged, ours) {
			return nil
		}
		// A write that was sent before this catch-up began is late.
		merged.Written, merged.ExpiryWritten = at.Revision+1, 0
		if keys.HasRetractions(merged) {
			merged.RetractedAt = merged.Written
		}
		value, err := merged.MarshalVT()
		if err != nil {
			return err
		}
		return out.add(p.set(value))
	})
	if err == nil {
		err = out.flush()
	}
	for doc, ours := range moved {
		if err == nil {
			err = c.restrictLaterPlaces(ctx, old, doc, ours)
		}
	}
	if err != nil {
		return err
	}
	c.Say("Retracted, withdrew, held or set the expiry of %d documents.", out.count)
	if len(lost) > 0 {
		c.Say("%d documents have text that is newer than the backup, and are not served until they are put again: %s.",
			len(lost), wholeList(lost))
	}
	return nil
}

// isLater reports whether a survivor's record was written after what this cluster has of its history.
func (c *catchUp) isLater(old *survivor, theirs *wire.Version) bool {
	written := max(theirs.Written, theirs.ExpiryWritten)
	// Release 0.1.0 kept no revisions in its records, and only it made backups of format 1.
	return written > c.origin.has(token.Versions, old.history()) || written == 0 && c.origin.Backup.Format == 1
}

func isSameText(a, b *wire.Version) bool {
	return a.Number > 0 && b.Number > 0 && a.Content == b.Content
}

// mergeVersions returns a record that hides all that either hides. Ours is empty if the backup lacks the document.
// Versions above versionsUsed were put in this cluster.
//
// It starts from the whole of the later record, so a field that it doesn't name is carried too. If that is theirs and
// we lack its text, the result is withdrawn, and keeps the restrictions for when the document is loaded again.
func mergeVersions(doc string, ours, theirs *wire.Version, versionsUsed uint64) *wire.Version {
	putHere, sameText := ours.Number > versionsUsed, isSameText(ours, theirs)
	v, earlier := proto.CloneOf(ours), theirs
	if ours.Number == 0 || ours.Number <= theirs.Number && theirs.Number <= versionsUsed {
		v, earlier = adopt(theirs, ours), ours
	}
	addRestrictions(doc, v, earlier)

	switch {
	case keys.WhollyRetracted(ours) || keys.WhollyRetracted(theirs):
		v.Retracted, v.Withdrawn = true, false
	case sameText && !ours.Retracted && !theirs.Retracted, putHere && !keys.HasRetractions(theirs):
	default:
		v.Retracted, v.Withdrawn = true, true
	}
	// The source may send the lost version again, but not an earlier one.
	if lost := theirs.GetSourceVersion(); !sameText && lost > v.GetSourceVersion()+1 {
		v.SourceVersion = new(lost - 1)
	}
	return v
}

// adopt returns their record, with what only ours can say of this cluster.
func adopt(theirs, ours *wire.Version) *wire.Version {
	v := proto.CloneOf(theirs)
	forgetRevisions(v)
	v.Written, v.ExpiryWritten, v.RetractedAt, v.FirstWritten = ours.Written, ours.ExpiryWritten, ours.RetractedAt, ours.FirstWritten
	v.Shard, v.Held, v.SourceVersion = ours.Shard, ours.Held, ours.SourceVersion
	if !isSameText(ours, theirs) {
		if keys.Unmarked(v) { // we lack the text to mark
			v.Forgotten, v.Marked = true, keys.RetractedExtent(v)
		}
		return v
	}
	if v.LabelErasure = ours.LabelErasure; ours.TitleCheck.GetRetracted() {
		v.TitleCheck = ours.TitleCheck
	} else if v.TitleCheck.GetRetracted() {
		v.TitleCheck = nil // the title is withheld, and a gateway's own check lets the index erase it
	}
	if ours.MovedTo != "" {
		v.MovedTo, v.AlsoMovedTo = ours.MovedTo, ours.AlsoMovedTo
	}
	return v
}

// addRestrictions gives a record the expiry and the retractions of another of the same document.
func addRestrictions(doc string, v, other *wire.Version) {
	// A load may lift only an expiry that it has set itself, and never brought forward.
	isFirmer := other.Expires != nil && !keys.Postpones(v.Expires, other.Expires) && (other.ExpirySource == "" || other.ExpiryShortened)
	if keys.Postpones(other.Expires, v.Expires) || isFirmer && v.ExpirySource != "" {
		v.Expires, v.ExpirySource, v.ExpiryShortened = other.Expires, other.ExpirySource, other.ExpiryShortened
	}
	if isSameText(v, other) {
		v.RetractedChunks, v.Marked = append(v.RetractedChunks, other.RetractedChunks...), max(v.Marked, other.Marked)
		keys.SortRetracted(v)
		v.WithheldValues = fingerprint.Union(v.WithheldValues, other.WithheldValues)
	}
	keys.Inherit(doc, v, doc, other)
	for _, transfer := range other.Transfers {
		keys.AddTransfer(v, transfer)
	}
}
