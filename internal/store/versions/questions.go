package versions

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// mostSharedTraces bounds the traces of a question that is asked again and again.
const mostSharedTraces = 10_000

// A pair is what has been asked and answered about one giver and one taker.
type pair struct {
	*wire.PairRecord
	suspicion *picketv1.Suspicion
}

// isAbout reports whether a link between the two is in question. Ids are used again, and a file may later go from the one
// to the other for certain.
func (p pair) isAbout(l link) bool {
	return p.suspicion != nil && l.Kind != exact && l.First <= p.Through
}

// loadPair takes names that are written "type:id". The suspicion is nil if the pair was never asked about.
func (w *writer) loadPair(giver, taker string) pair {
	p := pair{PairRecord: &wire.PairRecord{}}
	if value, ok := w.get(keys.PairKey(giver, taker)); ok {
		p.suspicion = &picketv1.Suspicion{}
		w.err = cmp.Or(w.err, p.UnmarshalVT(value), p.suspicion.UnmarshalVT(p.Suspicion))
	}
	return p
}

func (w *writer) savePair(p pair) {
	if w.err == nil {
		p.Suspicion, w.err = p.suspicion.MarshalVT()
	}
	w.setMessage(keys.PairKey(p.suspicion.Giver, p.suspicion.Taker), p.PairRecord)
}

func (w *writer) parseSuspicions(encoded [][]byte) []*picketv1.Suspicion {
	all := make([]*picketv1.Suspicion, len(encoded))
	for i, value := range encoded {
		all[i] = &picketv1.Suspicion{}
		w.err = cmp.Or(w.err, all[i].UnmarshalVT(value))
	}
	return all
}

// ask records a suspicion, unless a person has answered all that it goes by.
func (w *writer) ask(s *picketv1.Suspicion) picketv1.Verdict {
	p := w.loadPair(s.Giver, s.Taker)
	w.endLapsedRelease(p, s)
	if verdict := provisional.VerdictOn(p.PairRecord, s); verdict != picketv1.Verdict_VERDICT_UNSPECIFIED {
		return verdict
	}
	if p.suspicion == nil || p.Verdict != 0 || s.Reason == picketv1.Suspicion_REASON_DOUBTED_TEXT {
		p.suspicion, p.Verdict = s, 0
	} else {
		addEvidence(p.suspicion, s)
	}
	usedThrough, err := readNumber(w.tx, keys.VersionsUsedKey)
	if w.err = cmp.Or(w.err, err); strings.HasPrefix(s.Taker, "doc:") {
		p.Through = max(w.load(s.Taker[len("doc:"):]).Number, usedThrough) + 1
	}
	w.savePair(p)
	w.tx.Closes(keys.PairKey(s.Giver, s.Taker))
	return picketv1.Verdict_VERDICT_UNSPECIFIED
}

// endLapsedRelease forgets a release if its giver has changed since, or its taker has lost the text and now gains it again.
// The same sentence may by now have been back in the giver, under other restrictions.
func (w *writer) endLapsedRelease(p pair, s *picketv1.Suspicion) {
	from, isDocument := strings.CutPrefix(s.Giver, "doc:")
	if w.protocol6 || len(p.Released) == 0 || !isDocument || s.Giver == s.Taker || s.Reason == picketv1.Suspicion_REASON_OLD_ID {
		return // the evidence of those questions has their date in it
	}
	giver, taker := w.load(from), w.load(strings.TrimPrefix(s.Taker, "doc:"))
	hasLapsed := giver.Number > p.ReleasedGiver || giver.RetractedAt > p.ReleasedAt ||
		taker.Number > p.ReleasedTaker && hasCutAny(taker, p.ReleasedTaker, s.Traces)
	if p.ReleasedAt == 0 { // an earlier release has recorded only when the question was asked
		hasLapsed = taker.Number > p.Through
	}
	if hasLapsed {
		p.Released = nil
	}
}

// hasCutAny reports whether a file has lost one of some traces, from a version on.
func hasCutAny(v *wire.Version, since uint64, traces []*picketv1.SharedTrace) bool {
	return slices.ContainsFunc(v.Transfers, func(cut *wire.Transfer) bool {
		if cut.To != "" || cut.Last < since {
			return false
		}
		lost := traceset.OfTransfer(cut)
		return slices.ContainsFunc(traces, func(t *picketv1.SharedTrace) bool { return lost.Has(traceset.Trace(t.Hash)) })
	})
}

// noteVerdict records an answer to a pair's suspicion, and the state of the giver that a release is for.
func (w *writer) noteVerdict(p pair, s *picketv1.Suspicion, release bool) {
	if w.endLapsedRelease(p, s); release && !w.protocol6 {
		p.ReleasedGiver, p.ReleasedTaker = w.load(strings.TrimPrefix(s.Giver, "doc:")).Number, w.load(strings.TrimPrefix(s.Taker, "doc:")).Number
		p.ReleasedAt = w.tx.Revision()
	}
	provisional.NoteVerdict(p.PairRecord, s, release)
	w.savePair(p)
}

// addEvidence adds to a suspicion that is still open. It keeps its reason, unless that was only a copy.
func addEvidence(open, s *picketv1.Suspicion) {
	if open.Reason == picketv1.Suspicion_REASON_COPIED_TEXT {
		open.Reason = s.Reason
	}
	traces := slices.Concat(s.Traces, open.Traces)
	slices.SortStableFunc(traces, func(a, b *picketv1.SharedTrace) int { return cmp.Compare(a.Hash, b.Hash) })
	traces = slices.CompactFunc(traces, func(a, b *picketv1.SharedTrace) bool { return a.Hash == b.Hash })
	open.Traces = traces[:min(len(traces), mostSharedTraces)]
	open.Name, open.Folder, open.Waits = cmp.Or(s.Name, open.Name), cmp.Or(s.Folder, open.Folder), s.Waits
}

// answer applies a person's word on some hops.
func (w *writer) answer(a provisional.Answer, now int64) {
	left := map[string]map[string]bool{}
	for _, hop := range a.Hops {
		w.answerPair(a, hop, left)
	}
	for _, from := range slices.Sorted(maps.Keys(left)) {
		w.forgetPlaces(from, left[from])
	}
	for _, s := range w.parseSuspicions(a.PassedOn) {
		p := w.loadPair(s.Giver, s.Taker)
		p.suspicion = cmp.Or(p.suspicion, s)
		w.noteVerdict(p, s, a.Release)
	}
	for _, object := range a.Objects {
		if id, ok := strings.CutPrefix(object, "doc:"); ok {
			w.answerDocument(a, id)
		}
	}
	if a.Giver != "" {
		value := binary.AppendUvarint(binary.AppendUvarint(nil, w.load(a.Giver).Number), uint64(now))
		w.set(keys.Under(keys.AnsweredPrefix, a.Giver), value)
	}
	if a.Name != "" {
		w.set(keys.Under(keys.AnsweredNamePrefix, a.Name), nil)
	}
	var stock picketv1.Stock
	w.err = cmp.Or(w.err, stock.UnmarshalVT(a.Stock))
	for _, trace := range stock.Traces {
		w.set(keys.StockTraceKey(trace), nil)
	}
	for _, name := range stock.Names {
		w.set(keys.Under(keys.StockNamePrefix, name), nil)
	}
	for _, folder := range stock.Folders {
		w.set(keys.Under(keys.StockFolderPrefix, folder), nil)
	}
}

// answerPair adds to left, by giver, the takers that are no longer its places. A giver may have thousands, and is saved once.
func (w *writer) answerPair(a provisional.Answer, hop *wire.Hop, left map[string]map[string]bool) {
	p, key := w.loadPair(hop.Giver, hop.Taker), keys.PairKey(hop.Giver, hop.Taker)
	if p.suspicion == nil || provisional.HopFor(p.suspicion) != provisional.HopOf(hop) {
		return
	}
	if w.noteVerdict(p, p.suspicion, a.Release); !a.Release {
		w.tx.Closes(key)
		return
	}
	w.tx.Opens(key, hop.Taker)
	from, isDocument := strings.CutPrefix(hop.Giver, "doc:")
	if to := strings.TrimPrefix(hop.Taker, "doc:"); isDocument && from != to {
		w.unlink(p, from, to, left)
	}
}

// unlink forgets that one document's text has gone to another, so that no later act on the first follows it there.
// The giver's transfers stay, since they also say what it has lost.
func (w *writer) unlink(p pair, from, to string, left map[string]map[string]bool) {
	links := w.linksBetween(from, to)
	for _, l := range links {
		if p.isAbout(l) {
			for _, key := range keys.LinkKeys(from, to, l.MoveRecord) {
				w.delete(key)
			}
			w.noteReleased(l)
		}
	}
	if len(links) > 0 && !p.isAbout(links[len(links)-1]) {
		return // the two have proved to be one since
	}
	switch {
	case w.protocol6:
		w.forgetPlaces(from, map[string]bool{to: true})
	case left[from] == nil:
		left[from] = map[string]bool{to: true}
	default:
		left[from][to] = true
	}
	if taker := w.load(to); taker.FirstId != "" && taker.FirstId == cmp.Or(w.load(from).FirstId, from) {
		taker.FirstId = ""
		w.save(to, taker)
	}
}

// forgetPlaces takes some ids out of those that a file has moved to.
func (w *writer) forgetPlaces(from string, ids map[string]bool) {
	giver := w.load(from)
	all := nextPlaces(giver)
	rest := slices.DeleteFunc(all, func(id string) bool { return ids[id] })
	if len(rest) == len(all) {
		return
	}
	if giver.MovedTo, giver.AlsoMovedTo = "", nil; len(rest) > 0 {
		giver.MovedTo, giver.AlsoMovedTo = rest[0], rest[1:]
	}
	w.save(from, giver)
}

// answerDocument takes off a record what a release has ended.
func (w *writer) answerDocument(a provisional.Answer, id string) {
	record := w.loadRestrictions(id)
	if record == nil {
		return
	}
	// Any answer ends a file's wait for that giver. A wait that was kept would hide the other givers' questions for good.
	isWait := func(r *wire.Restriction) bool { return r.Kind == wire.Restriction_KIND_WAITING }
	all, asRelease := provisional.Restrictions(record.Restrictions), provisional.AnswerOf(&wire.Answer{Hops: a.Hops, Release: true})
	waits, endedWaits := asRelease.Split(all.Without(func(r *wire.Restriction) bool { return !isWait(r) }))
	standing, ended := a.Split(all.Without(isWait))
	standing = append(standing, waits...)
	if standing.Equal(record.Restrictions) {
		return
	}
	record.Restrictions = standing
	w.saveRestrictions(id, record)
	if len(endedWaits) > 0 {
		w.answerListedOldID(id, a.Release)
	}
	if !a.Release {
		w.tx.Closes(keys.ProvisionalVersionKey(id))
		return
	}
	w.tx.Opens(keys.ProvisionalVersionKey(id), id)
	if len(endedWaits) > 0 && w.protocol7 {
		w.part(id)
	}
	v := w.load(id)
	if v.Number == 0 {
		return
	}
	for _, r := range ended {
		switch r.Kind {
		case wire.Restriction_KIND_EXPIRY:
			w.restoreExpiry(v, record)
		case wire.Restriction_KIND_RETRACTED:
			w.endRetraction(v)
		case wire.Restriction_KIND_MARKS:
			w.delete(append(keys.MarksPrefix(id), r.Value...))
			// The write also has the next load judge again the chunks that are held back.
			v.MarkPages, v.Written = uint32(len(w.pageNames(id))), w.tx.Revision()
		default:
		}
	}
	if ended.Find(retractedText()) != nil {
		w.forgetRetractedText(id, v)
	}
	w.save(id, v)
}

// restoreExpiry gives a record the earliest expiry that stands.
func (w *writer) restoreExpiry(v *wire.Version, record *wire.ProvisionalVersion) {
	v.Expires, v.ExpiryWritten = nil, w.tx.Revision()
	v.ExpirySource, v.ExpiryShortened = record.ExpirySource, record.ExpiryShortened
	for _, r := range record.Restrictions {
		if r.Kind == wire.Restriction_KIND_EXPIRY && (v.Expires == nil || r.Number < *v.Expires) {
			v.Expires = new(r.Number)
		}
	}
	if slices.ContainsFunc(record.Restrictions, func(r *wire.Restriction) bool {
		return r.Kind == wire.Restriction_KIND_EXPIRY && !provisional.IsPermanent(r)
	}) {
		v.ExpirySource = "" // no source may postpone what another question has added
	}
}

// endRetraction can't serve the text, which has been erased or was never stored. It leaves the record as that of a file
// that has gone, so that the next load of the same text makes a version.
func (w *writer) endRetraction(v *wire.Version) {
	if !keys.WhollyRetracted(v) {
		return
	}
	v.Withdrawn, v.Written, v.RetractedSketch = true, w.tx.Revision(), nil
	v.Marked = min(v.Marked, keys.RetractedExtent(v))
	admitSameSourceVersion(v)
}

// admitSameSourceVersion lets the line that a record was made from be loaded again.
func admitSameSourceVersion(v *wire.Version) {
	if v.GetSourceVersion() > 0 {
		v.SourceVersion = new(v.GetSourceVersion() - 1)
	} else {
		v.SourceVersion = nil
	}
}

// forgetRetractedText leaves the chunks that are held back as they are, for the same reason. The next load serves them.
func (w *writer) forgetRetractedText(id string, v *wire.Version) {
	for _, name := range w.pageNames(id) {
		w.delete(append(keys.MarksPrefix(id), name...))
	}
	v.MarkPages, v.Marked, v.Debts, v.Forgotten, v.Overflowed = 0, keys.RetractedExtent(v), nil, false, false
	v.RetractedAt, v.RetractedSketch, v.RetractedTitles, v.DoubtedTitles = 0, nil, nil, nil
	v.Written = w.tx.Revision()
}

// pageNames returns the ends of the keys of a document's pages of marks.
func (w *writer) pageNames(id string) (names [][]byte) {
	prefix := keys.MarksPrefix(id)
	for _, op := range w.scan(prefix) {
		names = append(names, op.Key[len(prefix):])
	}
	return names
}
