package versions

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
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
	for _, hop := range a.Hops {
		w.answerPair(a, hop)
	}
	for _, s := range w.parseSuspicions(a.PassedOn) {
		p := w.loadPair(s.Giver, s.Taker)
		p.suspicion = cmp.Or(p.suspicion, s)
		provisional.NoteVerdict(p.PairRecord, s, a.Release)
		w.savePair(p)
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

func (w *writer) answerPair(a provisional.Answer, hop *wire.Hop) {
	p, key := w.loadPair(hop.Giver, hop.Taker), keys.PairKey(hop.Giver, hop.Taker)
	if p.suspicion == nil || provisional.HopFor(p.suspicion) != provisional.HopOf(hop) {
		return
	}
	provisional.NoteVerdict(p.PairRecord, p.suspicion, a.Release)
	if w.savePair(p); !a.Release {
		w.tx.Closes(key)
		return
	}
	w.tx.Opens(key, hop.Taker)
	from, isDocument := strings.CutPrefix(hop.Giver, "doc:")
	if to := strings.TrimPrefix(hop.Taker, "doc:"); isDocument && from != to {
		w.unlink(p, from, to)
	}
}

// unlink forgets that one document's text has gone to another, so that no later act on the first follows it there.
// The giver's transfers stay, since they also say what it has lost.
func (w *writer) unlink(p pair, from, to string) {
	links := w.linksBetween(from, to)
	for _, l := range links {
		if p.isAbout(l) {
			for _, key := range keys.LinkKeys(from, to, l.MoveRecord) {
				w.delete(key)
			}
		}
	}
	if len(links) > 0 && !p.isAbout(links[len(links)-1]) {
		return // the two have proved to be one since
	}
	giver, taker := w.load(from), w.load(to)
	if places := nextPlaces(giver); slices.Contains(places, to) {
		giver.MovedTo, giver.AlsoMovedTo = "", nil
		if places = slices.DeleteFunc(places, func(id string) bool { return id == to }); len(places) > 0 {
			giver.MovedTo, giver.AlsoMovedTo = places[0], places[1:]
		}
		w.save(from, giver)
	}
	if taker.FirstId != "" && taker.FirstId == cmp.Or(giver.FirstId, from) {
		taker.FirstId = ""
		w.save(to, taker)
	}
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
	waits, _ := asRelease.Split(all.Without(func(r *wire.Restriction) bool { return !isWait(r) }))
	standing, ended := a.Split(all.Without(isWait))
	standing = append(standing, waits...)
	if standing.Equal(record.Restrictions) {
		return
	}
	record.Restrictions = standing
	w.saveRestrictions(id, record)
	if !a.Release {
		w.tx.Closes(keys.ProvisionalVersionKey(id))
		return
	}
	w.tx.Opens(keys.ProvisionalVersionKey(id), id)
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
