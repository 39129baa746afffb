package versions

import (
	"bytes"
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Ids are used again, so a link joins versions: the last of one document that had some text, and the first of another.
//
//	kind     made by                                  a later act on an older id follows it
//	exact    a withdrawal, to the same text           always, but like a guessed one once the file has been edited
//	guessed  any other withdrawal                     always, but a purge asks first. See purge.go
//	named    a feed's moved_from                      always, but like a guessed one if the two ids had other text
//	derived  a file's moved_from, with no withdrawal  like a guessed one, once the text has left its giver
//	part     a transfer, or text_from                 a hold does, once the text has left its giver. See also parts.go
//
// Every link passes on the holds that its giver has when it is made. stays.go says where one file's versions end and
// the next one's begin, and places.go walks over both.
const (
	exact   = wire.MoveRecord_KIND_EXACT
	guessed = wire.MoveRecord_KIND_GUESSED
	named   = wire.MoveRecord_KIND_NAMED
	derived = wire.MoveRecord_KIND_DERIVED
	part    = wire.MoveRecord_KIND_PART
)

// byStrength orders the kinds. Where two links join the same versions, the later kind counts.
var byStrength = []wire.MoveRecord_Kind{part, derived, exact, guessed, named}

type link struct {
	from, to string
	*wire.MoveRecord
}

// isMove reports whether the whole file has gone to the new id.
func (l link) isMove() bool { return l.Kind != derived && l.Kind != part }

// isPending reports whether the next put of the new id, which has the record, may be what brings the text.
// A part that no put has confirmed ends with the file that it went to.
func (l link) isPending(to *wire.Version) bool {
	hasEnded := l.Kind == part && l.First == to.Number && to.Withdrawn && to.MovedTo == ""
	return l.Awaited && l.First >= to.Number && !hasEnded
}

func (l link) strengthen(kind wire.MoveRecord_Kind) {
	if slices.Index(byStrength, kind) > slices.Index(byStrength, l.Kind) {
		l.Kind = kind
	}
}

func (w *writer) parseMove(value []byte) *wire.MoveRecord {
	move := &wire.MoveRecord{}
	if w.err == nil {
		w.err = move.UnmarshalVT(value)
	}
	return move
}

func (w *writer) linksFrom(id string) (links []link) {
	w.convertMoves(id)
	for _, op := range w.scan(keys.LinksFromPrefix(id)) {
		_, to, _ := keys.ParseLinkKey(op.Key)
		links = append(links, link{id, to, w.parseMove(op.Value)})
	}
	return links
}

// linksTo lacks the moves of earlier releases until the upgrade has ended.
func (w *writer) linksTo(id string) []link { return w.scanLinksTo(keys.LinksToPrefix(id)) }

func (w *writer) linksBetween(from, to string) []link {
	w.convertMoves(from)
	return w.scanLinksTo(keys.LinksBetweenPrefix(from, to))
}

func (w *writer) scanLinksTo(prefix []byte) (links []link) {
	for _, op := range w.scan(prefix) {
		to, from, _ := keys.ParseLinkKey(op.Key)
		links = append(links, link{from, to, w.parseMove(op.Value)})
	}
	return links
}

func (w *writer) saveLink(l link) {
	both := keys.LinkKeys(l.from, l.to, l.MoveRecord)
	if value, ok := w.get(both[0]); ok {
		stored := w.parseMove(value)
		if l.strengthen(stored.Kind); l.Kind == stored.Kind {
			l.Doubted = stored.Doubted
		}
	}
	w.noteFirstLink()
	for _, key := range both {
		w.setMessage(key, l.MoveRecord)
	}
	w.noteRelinked(l)
}

func (w *writer) noteRelinked(l link) {
	if l.Kind == named {
		w.linking.changed.links = append(w.linking.changed.links, l)
	}
}

// changeLink stores a link under the keys that it has after a change.
func (w *writer) changeLink(l link, change func()) {
	w.noteFirstLink()
	for _, key := range keys.LinkKeys(l.from, l.to, l.MoveRecord) {
		w.delete(key)
	}
	change()
	w.saveLink(l)
}

// standingLinks returns the links from one document to the file that another has now, or is about to get.
func (w *writer) standingLinks(from, to string) []link {
	links := w.linksBetween(from, to)
	if len(links) == 0 {
		return nil
	}
	v := w.load(to)
	since := w.history(to).startOf(v.Number)
	if isVacant(v) {
		since = v.Number + 1
	}
	return slices.DeleteFunc(links, func(l link) bool { return l.Through > 0 || l.First < since && !l.isPending(v) })
}

// announce records that text that a document had until some version is at another id, or will be with its next put.
func (w *writer) announce(from, to string, kind wire.MoveRecord_Kind, last uint64) (_ link, ok bool) {
	giver, taker := w.load(from), w.load(to)
	if giver.Number == 0 || from == to || keys.IsCopy(to) {
		return link{}, false
	}
	for _, l := range w.standingLinks(from, to) {
		if l.Last == last {
			if kind == exact && !l.isMove() && !l.Awaited && l.First < taker.Number { // its first version may have other text
				kind = guessed
			}
			w.changeLink(l, func() { l.strengthen(kind); l.Kind = w.kindFor(l, taker) })
			return l, true
		}
	}
	l := link{from, to, &wire.MoveRecord{Kind: kind, Last: last, First: taker.Number, Awaited: true}}
	if taker.Number == 0 || isVacant(taker) {
		l.First++
	} else if isSameText(giver, taker) {
		l.Awaited = false
	}
	w.saveLink(l)
	return l, true
}

// lastToHave returns the last versions of a document that had the parts of some text. An earlier import may have seen it go.
func lastToHave(giver *wire.Version, given fingerprint.Passages) (numbers []uint64) {
	rest := given
	for _, cut := range giver.Transfers {
		if 0 < cut.Last && cut.Last < giver.Number && given.Count(cut.Passages) > 0 {
			numbers, rest = append(numbers, cut.Last), rest.Without(cut.Passages)
		}
	}
	mayBeBack := sentences(giver).Count(given) > 0 || given.InRangeOf(fingerprint.ParsePassages(giver.Sketch)) == 0
	if len(rest) > 0 || mayBeBack {
		numbers = append(numbers, giver.Number)
	}
	return numbers
}

// kindFor lowers an exact link to a guess if the version that it has brought about has other text.
func (w *writer) kindFor(l link, arrived *wire.Version) wire.MoveRecord_Kind {
	if l.Kind == exact && !l.Awaited && w.isOtherThanGiven(l, arrived) {
		return guessed
	}
	return l.Kind
}

func (w *writer) isOtherThanGiven(l link, v *wire.Version) bool {
	giver := w.load(l.from)
	return giver.Number == l.Last && isOtherText(giver, v)
}

// settle says that a link's text is in the version with a number and a record.
func (w *writer) settle(l link, first uint64, arrived *wire.Version) {
	w.changeLink(l, func() {
		l.First, l.Awaited = first, false
		l.Kind = w.kindFor(l, arrived)
	})
}

// receiveNamed is receive for a feed's old id, which may be another document's by now. others is all of its moved_from.
func (w *writer) receiveNamed(from, to string, others []string, number uint64, arrived *wire.Version) {
	giver := w.loadGiver(from)
	l := link{from, to, &wire.MoveRecord{Kind: named, Last: giver.Number, First: number, Inherited: w.tx.Revision()}}
	m := w.linking.moves[idPair{from, to}]
	// The version before is that of a document which had lost the id by the time of the move, however alike the texts are.
	followsReuse := !w.protocol6 && giver.MovedOver+1 == giver.Number && 0 < giver.MovedAt && giver.MovedAt < m.GetAt()
	switch {
	case isSameDigest(giver, arrived):
	case !followsReuse && len(giver.ReplacedDigest) > 0 && bytes.HasPrefix(arrived.Digest, giver.ReplacedDigest):
		l.Last-- // the id's next document came in an earlier batch
	default:
		l.Doubted = true
		for _, earlier := range w.linksFrom(from) {
			isOnTheWay := earlier.to != to && (slices.Contains(others, earlier.to) || isSameDigest(w.load(earlier.to), arrived))
			if earlier.Kind == named && isOnTheWay && w.mayMeanEarlier(m, earlier, giver) {
				l.Last, l.Doubted, l.TextDigests, l.Wordings = earlier.Last, earlier.Doubted, earlier.TextDigests, earlier.Wordings
			}
		}
	}
	if w.protocol4 {
		l.addTextOf(arrived)
	}
	if m != nil && (m.At != 0 || len(w.linking.onward[to]) > 0) {
		w.receiveMove(m, l)
	} else {
		w.receive(l, arrived)
	}
}

// mayMeanEarlier reports whether a move may be of the version that left its old id by an earlier link. A time says which
// document it takes. So does a moved_at that has given the id to another, and a return of the one that left.
func (w *writer) mayMeanEarlier(m *wire.VersionCommand_Move, earlier link, giver *wire.Version) bool {
	if w.protocol6 {
		return true
	}
	hasReturned := func(back link) bool { return back.Kind == named && back.First > earlier.Last }
	return m.GetAt() == 0 && earlier.Last > giver.MovedOver && !slices.ContainsFunc(w.linksBetween(earlier.to, earlier.from), hasReturned)
}

// receiveText is receive for the kinds of link that leave the giver in its place.
func (w *writer) receiveText(from, to string, kind wire.MoveRecord_Kind, number uint64, arrived *wire.Version) {
	w.receive(link{from, to, &wire.MoveRecord{Kind: kind, Last: w.loadGiver(from).Number, First: number}}, arrived)
}

// receive records that a version of a document has text from another, and passes on that one's holds.
// The version is the latest, or the one that the command is about to put.
func (w *writer) receive(told link, arrived *wire.Version) {
	from, to, kind := told.from, told.to, told.Kind
	giver, taker := w.loadGiver(from), w.load(to)
	if giver.Number == 0 || from == to {
		return
	}
	var known, moved bool
	links := w.standingLinks(from, to)
	for _, l := range links {
		// An earlier link's text has come before, unless it is a part that the same version is to bring.
		newest := links[len(links)-1]
		pending := l.isPending(taker) && (l.Last == newest.Last || l.Kind == part && l.First == newest.First)
		// A feed may repeat its word every night, whatever has come to the old id since.
		if !pending && l.Last != told.Last && (kind != named || l.Kind != named || slices.Contains(w.linking.mergedAgain, from)) {
			continue
		}
		known, moved = true, moved || l.isMove()
		w.changeLink(l, func() {
			before := l.Kind
			l.Inherited, l.Belated = max(l.Inherited, told.Inherited), l.Belated && kind != named
			if l.strengthen(kind); l.Kind != before {
				l.Doubted = told.Doubted
			}
		})
		if pending {
			w.settle(l, told.First, arrived)
		}
	}
	// An import gives a file under a vacant name the restrictions of that name's last file, in case it is back. That makes no link.
	isNamesake := isVacant(taker) && cmp.Or(giver.FirstId, from) == cmp.Or(taker.FirstId, to) && isUnrelated(giver, arrived)
	if kind == derived && isNamesake && !known {
		if !w.protocol4 {
			w.holdOver(told, w.holds(from))
		}
		return
	}
	if !known {
		w.saveLink(told)
	}
	if !moved { // a move has had every hold, and some may have been released since
		w.holdOver(told, w.holds(from))
	}
}
