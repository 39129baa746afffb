package backup

import (
	"bytes"
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/roster"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// linkPrefixes begin the keys that say that text has moved, from a document or from an id that has none yet.
var linkPrefixes = [][]byte{keys.AllLinksPrefix, keys.AllExpectedPrefix}

// listDocuments lists what keeps this cluster from serving text that the old one has retracted, or replaced.
//
// Text that has moved to another id may have been restricted there, so a document that has given any away is withdrawn
// even in a restore to an earlier time, and gets the fingerprints of what was retracted from its takers.
func (l *lister) listDocuments(n *news) error {
	marks, takers := map[string][][]byte{}, map[string][]string{}
	for _, d := range n.under(hasPrefix(append(linkPrefixes, keys.Marks.Key(""))...)) {
		if d.theirs == nil {
			continue
		}
		if keys.BucketOf(d.key) == keys.Marks {
			doc, page, err := keys.ParseMarksPage(d.key, d.theirs.Value)
			if err != nil {
				return err
			}
			marks[doc] = append(marks[doc], page)
		} else if from, to, _ := keys.ParseLinkKey(d.key); to != "" && to != from {
			takers[from] = append(takers[from], to)
			if !isFeedsLink(d) {
				l.theirGivers = append(l.theirGivers, from)
			}
		}
	}
	ourTakers, theirExports := n.edits.takers(), n.theirExports()
	if err := l.noteMovedTwice(n, ourTakers); err != nil {
		return err
	}
	for _, d := range n.under(isServedDocument) {
		c, err := n.documentChange(d)
		if err != nil {
			return err
		}
		for _, doc := range reachable(c.id, takers) {
			c.marks = append(c.marks, marks[doc]...)
		}
		c.hasGiven, c.theirExports = len(takers[c.id]) > 0 || c.theirs.MovedTo != "", theirExports
		lacksMarks := c.isRetractedSince() && len(c.marks) == 0 && !keys.WhollyRetracted(c.theirs)
		if c.ours.MovedTo != "" && !c.hasGiven && !lacksMarks {
			l.renamed[c.id] = c.ours.MovedTo
		}
		if d.theirs != nil {
			l.noteStanding(c)
			l.listDocument(c)
			l.listOurTakers(c, reachable(c.id, ourTakers)[1:], false)
			l.listOurTakers(c, l.heirs[c.id], true)
		}
	}
	return nil
}

func isFeedsLink(d difference) bool {
	_, record, err := parsePair[wire.MoveRecord](d.pair)
	return err == nil && record.Kind == wire.MoveRecord_KIND_NAMED
}

// reachable returns a document, and all that links lead to from it.
func reachable(from string, links map[string][]string) []string {
	docs, seen := []string{from}, map[string]bool{from: true}
	for i := 0; i < len(docs); i++ {
		for _, to := range links[docs[i]] {
			if !seen[to] {
				docs, seen[to] = append(docs, to), true
			}
		}
	}
	return docs
}

// A documentChange has one document's records in the backup, here and in the old cluster. An absent one is empty.
type documentChange struct {
	id                 string
	base, ours, theirs *wire.Version
	since              uint64
	marks              [][]byte
	hasGiven           bool
	// theirExports has the old cluster's full exports, by their sources.
	theirExports map[string]roster.Exports
}

func isServedDocument(key []byte) bool {
	return isDocument(key) && !keys.IsCopy(string(keys.Name(key)))
}

func (n *news) documentChange(d difference) (c documentChange, err error) {
	c = documentChange{id: string(keys.Name(d.key)), since: n.since, base: recordOf(entry{key: d.key, value: d.base.GetValue()})}
	c.ours, c.theirs, err = parsePair[wire.Version](d.pair)
	return c, err
}

// expiryFor gives a document the old cluster's expiry of this one.
func (c documentChange) expiryFor(doc string) restriction {
	expiry := &document{version: &wire.Version{Expires: c.theirs.Expires}}
	return restriction{Kind: kindDocument, Document: doc, Value: expiry.entry().Value}
}

// isRetractedSince reports whether any of its text may have been retracted since the backup.
func (c documentChange) isRetractedSince() bool {
	extent := keys.RetractedExtent(c.theirs)
	return len(c.marks) > 0 || c.theirs.RetractedAt > max(c.since, restoredAt) || len(c.theirs.Debts) > 0 ||
		extent > keys.RetractedExtent(c.base) || extent > 0 && !keys.SameEdition(c.theirs, c.base)
}

// expiresSooner reports whether the old cluster has set an expiry that ours would outlast, or that is harder to lift.
func (c documentChange) expiresSooner() bool {
	isNew := c.theirs.ExpiryWritten > c.since || keys.Postpones(c.theirs.Expires, c.base.Expires)
	return isNew && addExpiry(proto.CloneOf(c.ours), c.theirs)
}

// isOnlyEdited reports whether the old cluster serves the same document at the id.
func (c documentChange) isOnlyEdited() bool {
	return !c.theirs.Retracted && c.theirs.MovedAt == c.ours.MovedAt
}

// isPatchOf reports whether a record has what a load sent for an earlier one, and has been patched since.
func isPatchOf(v, earlier *wire.Version) bool {
	return v.Content != earlier.Content && v.TextSince != 0 && len(v.Digest) > 0 && bytes.Equal(v.Digest, earlier.Digest)
}

// isWrittenHere reports whether this cluster has put or patched the document since the restore. A touch doesn't count.
func (c documentChange) isWrittenHere() bool { return !keys.SameEdition(c.ours, c.base) }

// mustWithdraw reports whether our text may not stay in service. wantsEarlier says that the operator asked for old versions.
func (c documentChange) mustWithdraw(wantsEarlier bool) bool {
	_, restored := keys.Edition(c.base)
	switch {
	case c.ours.Retracted || serves(c.theirs, c.theirs) && keys.SameEdition(c.theirs, c.ours) || keys.WhollyRetracted(c.theirs):
		return false
	case c.isRetractedSince(), c.hasNewerLine() && (!wantsEarlier || c.hasGiven):
		return true
	case c.isOutdatedThere():
	case !c.isWrittenHere():
		if c.theirs.Number < restored { // ours is the later
			return false
		}
	case !isPatchOf(c.ours, c.base): // ours is the later
		return false
	case !c.theirs.Retracted && (keys.SameEdition(c.theirs, c.base) || isPatchOf(c.theirs, c.base)): // a patch brings no later text
		return false
	}
	return !wantsEarlier || c.hasGiven
}

// theirRecord returns the old cluster's, as a line has it.
func (c documentChange) theirRecord(wantsEarlier bool) *wire.Version {
	theirs := proto.CloneOf(c.theirs)
	forgetRevisions(theirs)
	theirs.PresentIds = nil
	if wantsEarlier && !c.hasGiven { // the operator may want to load earlier lines
		theirs.LineAt, theirs.Stays, theirs.Feeds = c.ours.LineAt, c.ours.Stays, c.ours.Feeds
	}
	return theirs
}

// lacksLaterVersion reports whether ours is out of service, and the old cluster serves another that no move here has outdated.
func (c documentChange) lacksLaterVersion() bool {
	isEndedHere := feedmoves.StandingOf(c.ours).HasEnded() && !feedmoves.StandingOf(c.theirs).Outlasts(c.ours.LeftAt)
	return c.ours.Retracted && !c.theirs.Retracted && !keys.SameEdition(c.theirs, c.ours) && !isEndedHere
}

func (l *lister) listUnknown(c documentChange) {
	theirs := c.theirRecord(l.origin.Earlier)
	if !l.origin.Earlier || theirs.LeftAt != 0 || c.isRetractedSince() || theirs.Expires != nil || theirs.Held {
		r := restriction{Kind: kindUnknown, Document: c.id, Marks: c.marks, Value: (&document{version: theirs}).entry().Value}
		l.add(r, "remember %q, which was put later, with any retractions and expiry, and without its text", c.id)
	}
}

func (l *lister) listDocument(c documentChange) {
	if c.ours.Number == 0 {
		l.listUnknown(c)
		return
	}
	theirs, r := c.theirRecord(l.origin.Earlier), restriction{Kind: kindDocument, Document: c.id, Marks: c.marks}
	r.Overrules = c.isWrittenHere() && !c.ours.Retracted && c.ours.RetractedAt > restoredAt && keys.WhollyRetracted(theirs)
	var effects []string
	if c.mustWithdraw(l.origin.Earlier) {
		r.Version, r.Digest, effects = c.ours.Number, c.ours.Digest, append(effects, "withdraw it until it is put again")
		// Their record tells an import that a move is done. Without it, the import finds the move and copies the permissions itself.
		r.Adopts = !l.lacksPermissions && !l.edits[token.Versions].clients[string(keys.VersionKey(c.id))] && theirs.Number >= c.ours.Number
		r.OnlyEdited = c.isOnlyEdited()
		if c.ours.MovedTo != "" { // only a newcomer's line that is news ends this cluster's moves from the id
			theirs.MovedAt, theirs.MovedOver = c.ours.MovedAt, c.ours.MovedOver
		}
	}
	if len(effects) == 0 && ((documentChange{ours: c.ours, theirs: theirs}).hasNewerLine() || theirs.LeftAt > c.ours.LeftAt) {
		effects = append(effects, "skip its lines from before its last move")
	}
	if c.lacksLaterVersion() && !l.hasPurged(c.id) {
		r.Version, effects = c.ours.Number, append(effects, "note that it lacks a later version")
	}
	if c.isRetractedSince() {
		effects = append(effects, "keep its retracted text out of later versions")
	}
	if c.expiresSooner() {
		effects = append(effects, "expire it at "+trail.FormatTime(theirs.GetExpires()))
	} else if !r.Adopts {
		theirs.Expires = nil
	}
	if r.Value = (&document{version: theirs}).entry().Value; len(effects) > 0 {
		l.add(r, "%q: %s", c.id, strings.Join(effects, "; "))
	}
	l.listRetraction(c, r)
}

// listRetraction takes what is listed for the document's record.
func (l *lister) listRetraction(c documentChange, r restriction) {
	theirs, retract := c.theirs, restriction{Kind: kindRetract, Document: c.id, Overrules: r.Overrules}
	switch {
	case keys.WhollyRetracted(c.ours) || !c.isRetractedSince():
	case keys.WhollyRetracted(theirs):
		if c.isWrittenHere() {
			l.add(retract, "retract %q, which has been put here", c.id)
		} else {
			l.add(retract, "retract %q", c.id)
		}
	case keys.SameEdition(theirs, c.ours) && !c.ours.Retracted && r.Version == 0 && !keys.RetractsAll(c.ours, theirs.RetractedChunks):
		_, retract.Version = keys.Edition(c.ours) // which still fits after a touch
		retract.Chunks = theirs.RetractedChunks
		l.add(retract, "retract the chunks %v of %q", retract.Chunks, c.id)
	}
}

// listOurTakers gives the documents that have taken a document's text here what closes that in the old cluster.
// Those of a feed's move take all of it. A file's take only what doesn't follow the store's links by itself.
func (l *lister) listOurTakers(c documentChange, takers []string, byFeed bool) {
	isRetracted := keys.WhollyRetracted(c.theirs) && c.isRetractedSince()
	for _, taker := range takers {
		if len(c.marks) > 0 && (byFeed || !keys.WhollyRetracted(c.theirs)) || byFeed && c.isRetractedSince() {
			closing := &wire.Version{}
			if byFeed {
				keys.Inherit(taker, closing, c.id, c.theirs)
				forgetRevisions(closing)
			}
			r := restriction{Kind: kindDocument, Document: taker, Marks: c.marks, Version: anyVersion, Value: (&document{version: closing}).entry().Value}
			l.add(r, "%q: withdraw it until it is put again, since it may have text that was retracted from %q", taker, c.id)
		}
		if byFeed && isRetracted {
			l.add(restriction{Kind: kindRetract, Document: taker}, "retract %q with %q", taker, c.id)
		}
		if (byFeed || c.ours.MovedTo != "") && c.expiresSooner() {
			l.add(c.expiryFor(taker), "%q: expire it with %q", taker, c.id)
		}
	}
}

// anyVersion, in a restriction, withdraws whichever is in service.
const anyVersion = math.MaxInt32

// addExpiry gives a record the expiry of another, if that is earlier or harder to lift, and reports whether it did.
func addExpiry(v, other *wire.Version) bool {
	// A load may lift only an expiry that it has set itself, and never brought forward.
	isFirmer := other.Expires != nil && !keys.Postpones(v.Expires, other.Expires) && (other.ExpirySource == "" || other.ExpiryShortened)
	if !keys.Postpones(other.Expires, v.Expires) && (!isFirmer || v.ExpirySource == "") {
		return false
	}
	v.Expires, v.ExpirySource, v.ExpiryShortened = other.Expires, other.ExpirySource, other.ExpiryShortened
	return true
}

// documentEntries returns the writes that give our record of a document what a restriction has. They are dated
// with a revision that is yet to come, so that a put which is based on an earlier snapshot can't undo them.
func (r restriction) documentEntries(stored *wire.Op, revision uint64) (entries []*wire.RawWrite_Entry, _ error) {
	p := pair{key: keys.VersionKey(r.Document), ours: stored, theirs: &wire.Op{Value: r.Value}}
	v, theirs, err := parsePair[wire.Version](p)
	if err != nil {
		return nil, err
	}
	if stored == nil && theirs.Number == 0 {
		return nil, fmt.Errorf("a load that moves text to %q is unfinished: run it again, and keep the line", r.Document)
	}
	isUnknown := stored == nil || r.Kind == kindUnknown && v.Placeholder
	isMeant := isUnknown || r.withdraws(v)
	isLacking := isMeant && (!theirs.Retracted || stored != nil && theirs.MovedTo != "")
	other, sent := theirs, sentVersion(theirs)
	if isUnknown || r.Adopts && v.Number == r.Version && !v.Retracted {
		v, other = adopt(theirs, v), v
	}
	// A proof belongs to its text, so ours is not served under theirs.
	isOthers := joinStanding(v, other)
	isMeant = isMeant || isOthers && !bytes.Equal(v.Digest, other.Digest) || feedmoves.StandingOf(v).HasEnded()
	if addExpiry(v, other) {
		v.ExpiryWritten = revision
	}
	keys.Inherit(r.Document, v, r.Document, other)
	for _, transfer := range other.Transfers { // by which an import knows the text at its new place
		keys.AddTransfer(v, transfer)
	}
	d := &document{key: p.key, version: v}
	if isLacking {
		entries = append(entries, d.listAsLacking(r.writtenIfOnlyEdited(v, revision)))
	}
	if isMeant {
		d.withdrawUntil(sent)
		joinFeedWords(v, other, other == theirs)
	}
	for _, page := range r.Marks {
		key, value := keys.MarksPage(r.Document, page)
		entries = append(entries, &wire.RawWrite_Entry{Key: key, Value: value})
	}
	v.Written, v.MarkPages = revision, max(v.MarkPages, uint32(len(r.Marks)))
	if keys.HasRetractions(theirs) || len(r.Marks) > 0 {
		v.RetractedAt, v.LiftPending = revision, v.LiftPending && len(r.Marks) == 0
	}
	return append(entries, p.set(d.entry().Value)), nil
}

// withdraws reports whether a line means our version, which may have been patched since it was listed. With marks it means any,
// since a later put may have retracted text.
func (r restriction) withdraws(v *wire.Version) bool {
	isPatched := v.TextSince != 0 && (v.TextSince <= r.Version || len(r.Digest) > 0 && bytes.Equal(v.Digest, r.Digest))
	return r.Version == anyVersion || r.Version > 0 && (v.Number == r.Version || isPatched || len(r.Marks) > 0)
}

// adopt makes their record fit the place of ours, and returns it.
func adopt(theirs, ours *wire.Version) *wire.Version {
	theirs.Held, theirs.Shard, theirs.Number = ours.Held, ours.Shard, max(theirs.Number, ours.Number)
	if keys.WhollyRetracted(ours) && !keys.WhollyRetracted(theirs) { // a move has brought that to a placeholder
		keys.Retract(theirs, nil)
		theirs.Marked = keys.RetractedExtent(theirs)
	}
	return theirs
}

// withdrawUntil takes a version out of service, until its source sends some source version again, or a later one.
func (d *document) withdrawUntil(sent uint64) {
	if !d.version.Retracted {
		d.withdraw()
	}
	if d.version.Withdrawn && sent > d.version.GetSourceVersion() {
		d.version.SourceVersion = new(sent - 1)
	}
}

// writtenIfOnlyEdited returns 0 for a record that is out of service already, since it may have been deleted here.
func (r restriction) writtenIfOnlyEdited(v *wire.Version, revision uint64) uint64 {
	if !r.OnlyEdited || v.Retracted {
		return 0
	}
	return revision
}
