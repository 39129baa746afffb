package versions

import (
	"fmt"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// linking is what a writer remembers of the links while it applies one command.
type linking struct {
	// converted has the documents whose moves of earlier releases are links by now.
	converted map[string]bool
	// earlierMoves has, by old id, the new ids in the records under keys.AllMovesPrefix. It is nil until they are read.
	earlierMoves map[string][]string
	// purged is the places that the command's purge covers.
	purged []place
	// others is the served documents that the command retracts text from, though its request doesn't name them.
	others []string
	giver  decodedGiver
	// isLoad says that a gateway has worked out the retractions, and has looked at every later place for that.
	isLoad bool
	// putFirst has the coming records of some givers of the document whose links are being recorded.
	putFirst map[string]*wire.Version
	// mergedAgain is the merged_again of that document's put.
	mergedAgain []string
	// moves has the command's moves, and declared the records of their old ids. See moves_protocol7.go.
	moves    map[idPair]*wire.VersionCommand_Move
	declared map[string]declaredMoves
	// heldBefore has the holds that the command has found on the old ids that are reused.
	heldBefore map[string][]*wire.HoldRecord
	// newlyDated has the old ids at which a put has named a new expiry.
	newlyDated map[string]bool
	// onward has that of each put.
	onward map[string][]string
	// ends lists the versions that another document follows.
	ends []versionName
	// oldIDs is those of the documents that the command retracts. putLate is the ids that it brings into service, and
	// that a document may have moved on from. See old_ids_protocol7.go.
	oldIDs  []oldID
	putLate []string
	// movedLate is the ids that had retracted text before the command moved a document to them.
	movedLate []lateMove
	// changed is explained in present_ids_protocol7.go.
	changed relinking
	// movedFrom has, by new id, the old ids of the command's moves.
	movedFrom map[string][]string
	// ended has the ids that convertID has looked at.
	ended map[string]bool
	// hasLinked says that the command has saved a link of any kind.
	hasLinked bool
}

// followLinks comes before a command's other work. It records the links that the command names, and extends its
// retractions, expiries and purge to the other places of their files.
func (w *writer) followLinks(cmd *wire.VersionCommand) {
	if w.protocol3 {
		return
	}
	w.linking.isLoad = len(cmd.Outcomes) > 0
	w.noticeRawMoves(cmd.Raw)
	w.recordLinks(cmd)
	for _, p := range cmd.Puts {
		if cmd.DryRun { // its gateway is asking who would be held
			p.Kept = w.isHeld(p.Id)
		}
	}
	var purged []*wire.VersionCommand_Retract
	if cmd.Retention.GetPurge() != nil {
		purged = w.planPurge(cmd)
	}
	cmd.Retracts = slices.Concat(cmd.Retracts, w.followRetractions(cmd), purged)
	w.expireLater(cmd.Expire)
}

// followRetractions finds the other ids of the documents that a command retracts, and returns the retractions of the later ones.
func (w *writer) followRetractions(cmd *wire.VersionCommand) []*wire.VersionCommand_Retract {
	implied := w.laterRetractions(cmd.Retracts, cmd.Spare)
	others := w.othersClosed(cmd.Retracts, implied)
	if w.isProtocol7() {
		w.linking.oldIDs = w.oldIDsOfRetracted(cmd.Retracts, cmd.Spare)
	}
	if cmd.Retention.GetPurge() != nil {
		w.linking.oldIDs = w.withoutLinked(w.linking.oldIDs, cmd.Retention.Id)
	}
	for _, old := range w.linking.oldIDs {
		others = append(others, old.id)
	}
	slices.Sort(others)
	w.linking.others = slices.Compact(others)
	return implied
}

// A taker is a put or a note, which may name the documents that its text comes from.
type taker interface {
	GetId() string
	GetMovedFrom() []string
	GetMadeFrom() []string
	GetTextFrom() []string
}

// recordLinks goes by the givers' versions as its gateway did: those before the command, unless they are put first.
func (w *writer) recordLinks(cmd *wire.VersionCommand) {
	puts, notes, done := map[string]*wire.VersionCommand_Put{}, map[string][]*wire.VersionCommand_Note{}, map[string]bool{}
	w.prepareMoves(cmd.Puts)
	for _, p := range cmd.Puts {
		puts[p.Id] = p
	}
	for _, n := range cmd.Notes {
		if n.Transfer.GetTo() != "" {
			w.linkTransfer(n.Id, n.Transfer)
		}
		if len(puts[n.Id].GetGiversPutFirst()) > 0 {
			notes[n.Id] = append(notes[n.Id], n)
		} else {
			w.linkNote(n)
		}
	}
	var record func(p *wire.VersionCommand_Put)
	record = func(p *wire.VersionCommand_Put) {
		if p == nil || p.CopyOf != nil || done[p.Id] {
			return
		}
		done[p.Id] = true
		for _, from := range p.GiversPutFirst {
			record(puts[from])
		}
		w.linkPut(p, notes[p.Id], puts)
	}
	w.linking.putFirst = map[string]*wire.Version{}
	for _, p := range cmd.Puts {
		record(p)
	}
	for _, p := range cmd.Puts {
		if p.ReusesAt != 0 {
			w.endMoves(p)
		}
		if p.Version != nil && p.CopyOf == nil && w.protocol7 {
			w.linkBelated(p)
		}
	}
}

func (w *writer) linkPut(p *wire.VersionCommand_Put, notes []*wire.VersionCommand_Note, puts map[string]*wire.VersionCommand_Put) {
	defer clear(w.linking.putFirst)
	for _, from := range p.GiversPutFirst {
		if puts[from].GetVersion() != nil {
			w.linking.putFirst[from] = w.afterPut(puts[from])
		}
	}
	for _, n := range notes {
		w.linkNote(n)
	}
	if p.Version != nil && namesGivers(p) {
		w.linking.mergedAgain = p.MergedAgain
		w.receiveAll(p, w.load(p.Id).Number+1, p.Version)
		w.linking.mergedAgain = nil
	}
	if !w.protocol4 {
		w.declare(p)
		w.noteInherited(p)
	}
}

func (w *writer) linkNote(n *wire.VersionCommand_Note) {
	if !namesGivers(n) {
		return
	}
	if v := w.load(n.Id); v.Number > 0 {
		if len(v.Digest) == 0 { // no load has written it
			v.Digest = n.Learned.GetDigest()
		}
		w.receiveAll(n, v.Number, v)
	}
}

// afterPut returns what a link needs of the record that a put is about to make.
func (w *writer) afterPut(p *wire.VersionCommand_Put) *wire.Version {
	latest := w.load(p.Id)
	return &wire.Version{Number: max(latest.Number, w.usedThrough) + 1, Digest: p.Version.Digest, ReplacedDigest: latest.Digest}
}

// loadGiver returns the version that a new link starts from.
func (w *writer) loadGiver(id string) *wire.Version {
	if v := w.linking.putFirst[id]; v != nil {
		return v
	}
	return w.load(id)
}

// linkSample is more sentences than the sample in a document's record, which those of a link are compared with.
const linkSample = 32

// linkTransfer gives each link its own sentences, since the giver's record joins all that ever went to an id.
func (w *writer) linkTransfer(from string, transfer *wire.Transfer) {
	giver, given := w.load(from), fingerprint.Passages(transfer.Passages)
	lasts := lastToHave(giver, given)
	if len(lasts) > 1 && sentences(giver).Count(given) == len(given) { // an earlier file with the id gave none of them
		start := w.history(from).startOf(giver.Number)
		lasts = slices.DeleteFunc(lasts, func(last uint64) bool { return last < start })
	}
	for _, last := range lasts {
		if l, ok := w.announce(from, transfer.To, part, last); ok {
			all := given.Union(l.Passages)
			w.changeLink(l, func() { l.Passages = all[:min(len(all), linkSample)] })
			w.holdOver(l, w.holds(from))
		}
	}
}

// MakesLinks reports whether a load names any giver, whose holds would then pass to other documents.
func MakesLinks(cmd *wire.VersionCommand) bool {
	return len(cmd.Moves) > 0 || slices.ContainsFunc(cmd.Puts, namesGivers) || slices.ContainsFunc(cmd.Notes, namesGivers)
}

func namesGivers[T taker](t T) bool {
	return len(t.GetMovedFrom())+len(t.GetMadeFrom())+len(t.GetTextFrom()) > 0
}

func (w *writer) receiveAll(t taker, number uint64, arrived *wire.Version) {
	for _, from := range t.GetMovedFrom() {
		w.receiveNamed(from, t.GetId(), t.GetMovedFrom(), number, arrived)
	}
	for _, from := range t.GetMadeFrom() {
		w.receiveText(from, t.GetId(), derived, number, arrived)
	}
	for _, from := range t.GetTextFrom() {
		w.receiveText(from, t.GetId(), part, number, arrived)
	}
	w.noteSkipped(t)
}

// noteSkipped marks the links from those givers of text to which a feed had already moved one of a document's old ids.
func (w *writer) noteSkipped(t taker) {
	if len(t.GetTextFrom()) == 0 {
		return
	}
	later := w.laterIDs(slices.Concat(t.GetMovedFrom(), w.linking.movedFrom[t.GetId()]), t.GetId())
	for _, from := range t.GetTextFrom() {
		if later[from] {
			for _, l := range w.linksBetween(from, t.GetId()) {
				l.Skipped = l.Kind == part
				w.saveLink(l)
			}
		}
	}
}

// laterIDs returns the ids, other than its own, to which a feed has moved any of a document's old ones.
func (w *writer) laterIDs(movedFrom []string, id string) map[string]bool {
	later := map[string]bool{}
	for rest := slices.Clone(movedFrom); len(rest) > 0; rest = rest[1:] {
		for _, l := range w.linksFrom(rest[0]) {
			if (l.Kind == named || l.Skipped) && l.to != id && !later[l.to] {
				later[l.to], rest = true, append(rest, l.to)
			}
		}
	}
	return later
}

// LaterIDs returns the ids that a document's moved_from may have skipped.
func (t *Tracer) LaterIDs(movedFrom []string, id string) map[string]bool {
	return t.w.laterIDs(movedFrom, id)
}

// laterRetractions returns the retractions that others imply for the later places of their files.
// No guess reaches a document that is spared.
func (w *writer) laterRetractions(retracts []*wire.VersionCommand_Retract, spared []string) (implied []*wire.VersionCommand_Retract) {
	whole, asked := w.newWalk(), map[string]bool{}
	for _, r := range retracts {
		asked[r.Id] = true
	}
	later := map[string][]place{} // of the documents that lose some chunks
	for _, r := range retracts {
		if len(r.Chunks) == 0 {
			for _, p := range presentAmong(whole.later(r.Id)) {
				if p.sure || !slices.Contains(spared, p.id) {
					implied = append(implied, &wire.VersionCommand_Retract{Id: p.id})
				}
			}
			continue
		}
		if _, ok := later[r.Id]; !ok {
			later[r.Id] = presentAmong(w.newWalk().later(r.Id))
		}
		implied = append(implied, w.sameChunks(r, later[r.Id], asked)...)
	}
	return implied
}

// othersClosed returns the served documents that only implied retractions name. A gateway's may be among those that it sent.
func (w *writer) othersClosed(sent, implied []*wire.VersionCommand_Retract) (ids []string) {
	seen := map[string]bool{}
	for _, r := range sent {
		seen[r.Id] = seen[r.Id] || !r.Implied && len(r.Chunks) == 0
	}
	sent = slices.DeleteFunc(slices.Clone(sent), func(r *wire.VersionCommand_Retract) bool { return !r.Implied })
	for _, r := range slices.Concat(sent, implied) {
		if !seen[r.Id] && !w.load(r.Id).Retracted {
			ids = append(ids, r.Id)
		}
		seen[r.Id] = true
	}
	return ids
}

// sameChunks repeats a retraction of chunks wherever a feed has moved their document unchanged. Positions mean nothing
// in other text, so the request must name such a document too. refuseMoved answers for an id that a file has left.
func (w *writer) sameChunks(
	r *wire.VersionCommand_Retract, later []place, asked map[string]bool,
) (same []*wire.VersionCommand_Retract) {
	if len(later) == 0 {
		return nil
	}
	v := w.load(r.Id)
	for _, p := range later {
		switch {
		case isVacant(v) || !p.isLive():
		case isSameDigest(v, p.latest):
			same = append(same, &wire.VersionCommand_Retract{Id: p.id, Chunks: r.Chunks})
		case !asked[p.id] && !w.linking.isLoad:
			w.conflicts = append(w.conflicts, fmt.Sprintf(
				"%q has become %q, whose chunks may differ: retract the text from both in one request", r.Id, p.id))
		}
	}
	return same
}

// expireLater brings forward the expiries of the documents that others have become. It postpones none.
func (w *writer) expireLater(expire *wire.VersionCommand_Expire) {
	k := w.newWalk()
	for _, id := range expire.GetIds() {
		for _, p := range presentAmong(k.later(id)) {
			v := w.load(p.id)
			w.joinExpiry(v, &wire.Version{Expires: expire.Expires})
			if expire.Expires != nil { // even if it changes nothing, it overtakes a late postponement
				v.ExpiryWritten = w.tx.Revision()
			}
			w.save(p.id, v)
		}
	}
}

// refuseMoved refuses an expiry, or a retraction of chunks, at an id that its file has left, and says where that is.
func (w *writer) refuseMoved(id string, v *wire.Version) {
	if w.protocol3 {
		w.refuseMovedByID(id, v)
		return
	}
	if !isVacant(v) {
		return
	}
	var now []string
	for _, p := range presentAmong(w.newWalk().later(id)) {
		if p.latest.MovedTo == "" {
			now = append(now, strconv.Quote(p.id))
		}
	}
	if len(now) > 0 {
		w.conflicts = append(w.conflicts, fmt.Sprintf("the file %q has moved, and is now %s", id, refusal.List(now)))
	}
}
