package versions

import (
	"cmp"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Replan is the reason for refusing a command that a gateway must work out again from the present records.
const Replan refusal.Reason = "CONCURRENT_WRITE"

// checkSeen notes a record that has changed since the gateway read it.
func (w *writer) checkSeen(seen *wire.VersionCommand_Seen) {
	v := w.load(seen.Id)
	if v.Number != seen.Number || v.Written != seen.Written || v.ExpiryWritten != seen.ExpiryWritten {
		w.unseen = append(w.unseen, strconv.Quote(seen.Id))
	}
}

// inherit fills in what a plain put leaves unsaid.
func inherit(p *wire.VersionCommand_Put, latest *wire.Version) {
	next := p.Version
	next.Overflowed = next.Overflowed || latest.Overflowed
	if next.Expires == nil && !p.NeverExpires {
		next.Expires, next.ExpirySource, next.ExpiryShortened = latest.Expires, latest.ExpirySource, latest.ExpiryShortened
	}
	if latest.Number > 0 && !latest.Withdrawn && !keys.RetractedAndDeleted(latest) { // a file's document stays the file's
		next.Origin, next.Sketch, next.FirstId = latest.Origin, latest.Sketch, latest.FirstId
		next.FileIdentity = latest.FileIdentity
	}
}

func (w *writer) noteAll(notes []*wire.VersionCommand_Note) {
	for _, note := range notes {
		if note.Transfer != nil && !w.protocol3 {
			continue
		}
		if w.note(note); note.Transfer == nil {
			continue
		}
		// A file that loses a part and stays in its place is never withdrawn, so its holds must follow here.
		if holds := w.holds(note.Id); len(holds) > 0 {
			w.holdByID(note.Transfer.To, holds...)
		}
	}
	if !w.protocol3 {
		w.addTransfers(notes)
	}
}

// addTransfers saves each giver's record once, since a file may be split into thousands.
func (w *writer) addTransfers(notes []*wire.VersionCommand_Note) {
	var givers []string
	given := map[string][]*wire.Transfer{}
	for _, note := range notes {
		if note.Transfer == nil {
			continue
		}
		if given[note.Id] == nil {
			givers = append(givers, note.Id)
		}
		given[note.Id] = append(given[note.Id], note.Transfer)
	}
	for _, id := range givers {
		v := w.load(id)
		if v.Number == 0 {
			continue
		}
		if v.MovedTo != "" {
			w.convertMoves(id)
		}
		keys.AddTransfer(v, given[id]...)
		w.save(id, v)
		for _, transfer := range given[id] {
			if transfer.Left && transfer.To != "" && w.load(transfer.To).Number > 0 {
				w.passOn(id, transfer.To)
			}
		}
	}
}

// note adds what a gateway has learned to a record.
func (w *writer) note(n *wire.VersionCommand_Note) {
	v := w.load(n.Id)
	if v.Number == 0 {
		return
	}
	if v.MovedTo != "" && !w.protocol3 {
		w.convertMoves(n.Id) // before learn forgets them
	}
	for _, from := range n.Inherits {
		isReinstated := w.hasReinstatedDebt(v, from)
		w.inherit(n.Id, v, from)
		v.LiftPending = v.LiftPending || isReinstated
	}
	if n.Transfer != nil {
		keys.AddTransfer(v, n.Transfer)
	}
	payDebts(v, n)
	if v.Number == n.Number && n.Learned != nil {
		w.learn(v, n.Learned)
	}
	w.save(n.Id, v)
}

// learn is for what was learned of the latest version.
func (w *writer) learn(v, learned *wire.Version) {
	v.Origin, v.ExpirySource = cmp.Or(learned.Origin, v.Origin), cmp.Or(learned.ExpirySource, v.ExpirySource)
	v.FileIdentity = cmp.Or(learned.FileIdentity, v.FileIdentity)
	w.shorten(v, learned)
	if len(learned.Digest) > 0 { // a load has found the file in this place
		v.Digest, v.MovedTo, v.AlsoMovedTo = learned.Digest, "", nil
	}
	if len(learned.TextDigest) > 0 {
		v.TextDigest, v.Wording = learned.TextDigest, learned.Wording
	}
	// Marks come with the sketch of the retracted text. If they come twice, a load may have noted its file's meanwhile.
	isLate := w.tx.Protocol() >= 5 && learned.Marked > 0 && learned.Marked <= v.Marked
	if len(learned.Sketch) > 0 && !isLate {
		v.Sketch = learned.Sketch
	}
	if retracted(v) && (len(v.RetractedSketch) == 0 || learned.Marked > v.Marked && len(learned.Digest) == 0) {
		v.RetractedSketch = v.Sketch
	}
	if learned.Marked > v.Marked {
		v.Marked, v.Forgotten = learned.Marked, v.Forgotten || learned.Forgotten
	}
	v.Marks = fingerprint.Union(v.Marks, learned.Marks)
	v.WithheldValues = fingerprint.Union(v.WithheldValues, learned.WithheldValues)
	w.noteTitle(v, learned)
	noteErasure(v, learned.LabelErasure)
}

// followPatches has each withdrawal name the latest version, if only patches have come since the one that its caller saw.
// Those leave the text as it was, and say nothing of where its file is.
func (w *writer) followPatches(files []*wire.VersionCommand_Withdraw) {
	for _, file := range files {
		if v := w.load(file.Id); !w.protocol6 && v.TextSince != 0 && v.TextSince <= file.Number && file.Number < v.Number {
			file.Number = v.Number
		}
	}
}

// followTouches has each retraction that fits the latest version name that one.
func (w *writer) followTouches(retracts []*wire.VersionCommand_Retract) {
	for _, r := range retracts {
		if r.ExpectedVersion == nil || len(r.Chunks) == 0 {
			continue
		}
		if v := w.load(r.Id); keys.RetractionFits(r.ExpectedVersion, r.Chunks, v) {
			r.ExpectedVersion = new(v.Number)
		}
	}
}

// withdrawAll has every file leave before any arrives, so that one which takes another's id passes nothing to that one.
func (w *writer) withdrawAll(files []*wire.VersionCommand_Withdraw) {
	var moved []*wire.VersionCommand_Withdraw
	for _, file := range files {
		if w.withdraw(file) {
			moved = append(moved, file)
		}
	}
	var links []link
	holds := map[string][]*wire.HoldRecord{}
	for _, file := range moved {
		kind := exact
		if holds[file.Id] = w.holds(file.Id); file.Guessed {
			kind = guessed
		}
		for _, to := range append([]string{file.MovedTo}, file.AlsoMovedTo...) {
			if l, ok := w.announce(file.Id, to, kind, file.Number); ok {
				links = append(links, l)
			}
		}
	}
	for _, l := range links {
		if !w.awaitsOtherFile(l) {
			w.passOn(l.from, l.to)
		}
		w.holdOver(l, holds[l.from])
	}
}

// withdraw leaves a retracted document retracted. It reports whether the file has a new place that needs a link.
func (w *writer) withdraw(file *wire.VersionCommand_Withdraw) (moved bool) {
	v := w.load(file.Id)
	if v.Number == 0 || v.Number != file.Number {
		return false
	}
	if !w.protocol3 {
		w.convertMoves(file.Id)
	}
	if file.MayReturn && !v.Retracted {
		admitSameSourceVersion(v)
	}
	if file.MayReturn && w.gate == nil { // no record from before protocol 9 has words
		v.Feeds = feedgate.WordsAfterUndatedDrop(v)
	}
	v.Retracted, v.Withdrawn = true, !keys.WhollyRetracted(v)
	if !w.protocol6 && file.SourceVersion != nil {
		v.SourceVersion = new(max(v.GetSourceVersion(), *file.SourceVersion))
	}
	w.noteDeletion(file, v)
	if v.Written = w.tx.Revision(); file.MovedTo == "" {
		w.save(file.Id, v)
		return false
	}
	others := slices.Clone(file.AlsoMovedTo)
	if v.MovedTo == file.MovedTo { // an interrupted import is repeated, and names only the parts that it hasn't put
		others = append(others, v.AlsoMovedTo...)
	}
	slices.Sort(others)
	v.MovedTo, v.AlsoMovedTo = file.MovedTo, slices.Compact(others)
	w.save(file.Id, v)
	if !w.protocol3 {
		return true
	}
	for _, id := range nextPlaces(v) {
		w.passOn(file.Id, id)
		w.passHolds(file.Id, id)
	}
	return false
}

func nextPlaces(v *wire.Version) []string {
	if v.MovedTo == "" {
		return nil
	}
	return append([]string{v.MovedTo}, v.AlsoMovedTo...)
}

// shorten gives a record the expiry of another, if that is the earlier.
func (w *writer) shorten(v, other *wire.Version) {
	if keys.Postpones(other.Expires, v.Expires) {
		v.Expires, v.ExpiryWritten = other.Expires, w.tx.Revision()
		v.ExpirySource, v.ExpiryShortened = other.ExpirySource, other.ExpiryShortened
	}
}
