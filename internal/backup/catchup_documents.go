package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/fingerprint"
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
	c.moves = append(c.moves, holds.moves...)
	records := &merger{catchUp: c, old: old, edited: ours, holds: holds, out: c.writer(ctx, token.Versions)}
	steps := []func(context.Context) error{
		holds.add,
		holds.keepVersions,
		holds.confirmCopies,
		func(ctx context.Context) error { return c.histories(ctx, old, ours) },
		records.begin,
		func(ctx context.Context) error { return records.restrictOurPlaces(ctx, holds.moves) },
		records.findTheirTakers,
		func(ctx context.Context) error { return c.listTheirMoves(ctx, old) },
		func(ctx context.Context) error { return c.carryOthers(ctx, old, ours) },
		records.joinAccounts,
		records.mergeAll,
		records.restrictTheirTakers,
		func(ctx context.Context) error { return records.shareTransfers(ctx, holds.moves) },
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
	return &batcher[*wire.RawWrite_Entry]{size: (*wire.RawWrite_Entry).SizeVT, send: func(entries []*wire.RawWrite_Entry) error {
		_, err := write(ctx, c.Session, to, operator.Write{Entries: entries, Bulk: true})
		return err
	}}
}

// A merger applies a survivor's retractions, expiries and supersessions to our records of documents.
type merger struct {
	*catchUp
	old    *survivor
	edited *edits
	holds  *legalHolds
	out    *batcher[*wire.RawWrite_Entry]
	// revision is what the records are said to be written at, so that a write that was sent before this began is late.
	revision uint64
	// unsent has the keys of the records that may be waiting in out.
	unsent map[string]bool
	// unkept has the documents that earlier runs have listed, and that are still lacking.
	unkept   map[string]bool
	bequests []bequest
	changed  int
}

func (m *merger) begin(ctx context.Context) error {
	at, err := m.Fence(ctx, token.Versions)
	m.revision, m.unsent = at.GetRevision()+1, map[string]bool{}
	if err != nil {
		return err
	}
	u, err := m.readUnkept(ctx)
	m.unkept = map[string]bool{}
	for _, doc := range slices.Concat(u.newer, u.putHere, u.retracted) {
		m.unkept[doc] = true
	}
	return err
}

func (m *merger) flush() error {
	clear(m.unsent)
	return m.out.flush()
}

// reread returns our record of a document, with all that has been saved.
func (m *merger) reread(ctx context.Context, doc string) (pair, error) {
	key := keys.VersionKey(doc)
	if m.unsent[string(key)] {
		if err := m.flush(); err != nil {
			return pair{}, err
		}
	}
	m.unsent[string(key)] = true
	value, err := readRecord(ctx, m.Session, token.Versions, key)
	return pair{key: key, ours: &wire.Op{Value: []byte(value)}}, err
}

func (c *catchUp) readVersion(ctx context.Context, doc string) (*wire.Version, error) {
	v := &wire.Version{}
	value, err := readRecord(ctx, c.Session, token.Versions, keys.VersionKey(doc))
	return v, cmp.Or(err, v.UnmarshalVT([]byte(value)))
}

func (m *merger) mergeAll(ctx context.Context) error {
	moved := map[string]*wire.Version{} // our records with restrictions of their own, of files that have moved there
	err := compare(ctx, m.Session, m.old, keys.Through(keys.Partitions-1), func(p pair) error {
		doc := string(keys.Name(p.key))
		if !p.differs() && !m.holds.isHeld(doc) || keys.IsCopy(doc) {
			return nil
		}
		ours, theirs, err := parsePair[wire.Version](p)
		if err != nil {
			return err
		}
		isWrittenHere := max(ours.Written, ours.ExpiryWritten) > 0
		if isWrittenHere && theirs.Number > 0 && isStricter(ours, theirs) && m.hasMovedSince(doc, theirs) {
			moved[doc] = ours
		}
		merged, isUnkept := m.merge(doc, ours, theirs)
		merged.Held = merged.Held || merged.Number > 0 && m.holds.isHeld(doc)
		if m.holds.purgedHere[doc] && !merged.Held && merged.Number > ours.Number { // its receipt stays true
			err = m.out.add(&wire.RawWrite_Entry{Key: keys.Under(keys.PurgedPrefix, doc), Value: binary.AppendUvarint(nil, merged.Number)})
		}
		mayBeOtherFile := theirs.Origin == wire.Version_ORIGIN_FILE && m.holds.ourPurges[doc] == nil // than the purged one
		return cmp.Or(err, m.save(p, ours, merged, isUnkept && (!m.holds.purgedHere[doc] || mayBeOtherFile)))
	})
	err = cmp.Or(err, m.flush(), m.old.files.Err())
	for doc, ours := range moved {
		if err == nil {
			err = m.restrictTheirPlaces(ctx, doc, ours)
		}
	}
	if err == nil {
		m.Say("Retracted, withdrew, held or set the expiry of %d documents.", m.changed)
	}
	return err
}

// hasMovedSince reports whether a file may have got a new id in the old cluster that this one has yet to hear of.
func (m *merger) hasMovedSince(doc string, theirs *wire.Version) bool {
	return slices.ContainsFunc(m.old.files.Links(doc), func(l versions.Link) bool {
		return l.IsMove() && (m.isLater(m.old, theirs) || m.isLater(m.old, m.old.files.Record(l.To)))
	})
}

// merge also reports whether text that either cluster has acknowledged, and not retracted, is out of service.
func (m *merger) merge(doc string, ours, theirs *wire.Version) (_ *wire.Version, isUnkept bool) {
	merged := proto.CloneOf(ours)
	if theirs.Number == 0 || !m.isLater(m.old, theirs) {
		if isSameText(ours, theirs) {
			// What a gateway notes in a record, such as marks and transfers, has no revision. Its expiry is one that we have had.
			forgetRevisions(theirs)
			theirs.Expires = nil
			if keys.WhollyRetracted(theirs) { // a catch-up dates its retractions by its start
				keys.Retract(merged, nil)
			}
			addRestrictions(doc, merged, theirs)
		}
		return merged, false
	}
	known, putHere := append(slices.Clone(m.edited.replaced[doc]), ours), ours.Number > m.origin.VersionsUsed
	if (putHere || ours.ExpiryWritten > 0) && !m.expiresAnew(theirs, known) {
		theirs.Expires, theirs.ExpirySource, theirs.ExpiryShortened = ours.Expires, ours.ExpirySource, ours.ExpiryShortened
	}
	// A version that one of ours has replaced closes nothing, unless text has since been retracted from it.
	if isReplaced := putHere || theirs.Number < ours.Number && !ours.Retracted; isReplaced && !m.retractsAnew(theirs, known) {
		theirs.Retracted, theirs.RetractedChunks = false, nil
		forgetRevisions(theirs)
		addRestrictions(doc, merged, theirs)
		awaitSourceVersion(merged, ours, theirs)
		return merged, false
	}
	merged = mergeVersions(doc, ours, theirs, m.origin.VersionsUsed)
	if putHere {
		// An import would have held a retracted file back, so nothing of that is lost.
		isHeldBack := keys.WhollyRetracted(theirs) && (isSameLoad(ours, theirs) || ours.Origin == wire.Version_ORIGIN_FILE && ours.RetractedAt == 0)
		return merged, !ours.Retracted && merged.Retracted && !isHeldBack
	}
	return merged, merged.Retracted && !theirs.Retracted && !isSameText(ours, theirs)
}

// expiresAnew reports false only if the survivor's expiry is that of a version which we have had.
func (m *merger) expiresAnew(theirs *wire.Version, known []*wire.Version) bool {
	has := m.origin.has(token.Versions, m.old.history())
	return has == 0 || theirs.Written == 0 || theirs.ExpiryWritten > has ||
		!slices.ContainsFunc(known, func(v *wire.Version) bool { return isSameText(v, theirs) })
}

// retractsAnew reports whether the survivor's record may have a retraction that none of some records of ours has had.
func (m *merger) retractsAnew(theirs *wire.Version, known []*wire.Version) bool {
	if !keys.HasRetractions(theirs) {
		return false
	}
	if keys.RetractedExtent(theirs) == 0 && len(theirs.Debts) > 0 {
		return true // it may have inherited them lately
	}
	if theirs.RetractedAt > 0 && theirs.RetractedAt <= m.origin.has(token.Versions, m.old.history()) {
		return false
	}
	return keys.RetractedExtent(theirs) == 0 || !slices.ContainsFunc(known, func(v *wire.Version) bool {
		covers := keys.WhollyRetracted(v) || !keys.WhollyRetracted(theirs) && keys.RetractsAll(v, theirs.RetractedChunks)
		return covers && (isSameText(v, theirs) || isSameLoad(v, theirs))
	})
}

// save replaces our record, provided that it is still as it was read.
func (m *merger) save(stored pair, ours, merged *wire.Version, isUnkept bool) error {
	if proto.Equal(merged, ours) {
		return nil
	}
	m.changed++
	if merged.Written = m.revision; keys.Postpones(merged.Expires, ours.Expires) {
		merged.ExpiryWritten = m.revision
	}
	if keys.HasRetractions(merged) {
		merged.RetractedAt = m.revision
	}
	if len(merged.WithheldValues) > len(ours.WithheldValues) && !merged.TitleCheck.GetRetracted() {
		merged.TitleCheck = nil // a gateway's check lets the index erase those values too
	}
	value, err := merged.MarshalVT()
	doc := string(keys.Name(stored.key))
	if err == nil && (isUnkept || m.unkept[strconv.Quote(doc)] && merged.Withdrawn == ours.Withdrawn) { // first, in case this is interrupted
		err = m.out.add(unkeptText(doc, merged))
	}
	if err != nil {
		return err
	}
	return m.out.add(stored.set(value))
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

// isSameLoad reports whether loads have given two records the same chunks.
func isSameLoad(a, b *wire.Version) bool {
	return len(a.Digest) > 0 && bytes.Equal(a.Digest, b.Digest) && a.Chunks == b.Chunks
}

// mergeVersions returns a record that hides all that either hides. Ours is empty if the backup lacks the document.
// Versions above versionsUsed were put in this cluster.
//
// It starts from the whole of the later record, so a field that it doesn't name is carried too. If that is theirs and
// we lack its text, the result is withdrawn, and keeps the restrictions for when the document is loaded again.
func mergeVersions(doc string, ours, theirs *wire.Version, versionsUsed uint64) *wire.Version {
	sameText := isSameText(ours, theirs)
	v, earlier := proto.CloneOf(ours), theirs
	if ours.Number == 0 || ours.Number <= theirs.Number && theirs.Number <= versionsUsed {
		v, earlier = adopt(theirs, ours), ours
	}
	addRestrictions(doc, v, earlier)

	switch {
	case keys.WhollyRetracted(ours) || keys.WhollyRetracted(theirs):
		v.Retracted, v.Withdrawn = true, false
		if v.Number > ours.Number && !theirs.Retracted { // a correction, of which we have no text to mark
			v.Marked = keys.RetractedExtent(v)
		}
	case sameText && !ours.Retracted && !theirs.Retracted:
	default:
		v.Retracted, v.Withdrawn = true, true
	}
	awaitSourceVersion(v, ours, theirs)
	return v
}

// awaitSourceVersion lets the source send a lost version again, but not an earlier one.
func awaitSourceVersion(merged, ours, theirs *wire.Version) {
	if lost := theirs.GetSourceVersion(); !isSameText(ours, theirs) && lost > merged.GetSourceVersion()+1 {
		merged.SourceVersion = new(lost - 1)
	}
}

// adopt returns their record, with what only ours can say of this cluster.
func adopt(theirs, ours *wire.Version) *wire.Version {
	v := proto.CloneOf(theirs)
	forgetRevisions(v)
	v.Written, v.ExpiryWritten, v.RetractedAt, v.FirstWritten = ours.Written, ours.ExpiryWritten, ours.RetractedAt, ours.FirstWritten
	v.Shard, v.Held, v.SourceVersion = ours.Shard, ours.Held, ours.SourceVersion
	if ours.MovedTo != "" {
		v.MovedTo, v.AlsoMovedTo = ours.MovedTo, ours.AlsoMovedTo
	}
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
	return v
}

// addExpiry gives a record the expiry of another, if that is earlier or harder to lift.
func addExpiry(v, other *wire.Version) {
	// A load may lift only an expiry that it has set itself, and never brought forward.
	isFirmer := other.Expires != nil && !keys.Postpones(v.Expires, other.Expires) && (other.ExpirySource == "" || other.ExpiryShortened)
	if keys.Postpones(other.Expires, v.Expires) || isFirmer && v.ExpirySource != "" {
		v.Expires, v.ExpirySource, v.ExpiryShortened = other.Expires, other.ExpirySource, other.ExpiryShortened
	}
}

// addRestrictions gives a record the expiry and the retractions of another of the same document.
func addRestrictions(doc string, v, other *wire.Version) {
	addExpiry(v, other)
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
