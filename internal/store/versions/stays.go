package versions

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A stay is the versions that one file has had at an id. What follows its last version is one of these.
const (
	sameFile  = wire.MoveRecord_KIND_EXACT
	maybeSame = wire.MoveRecord_KIND_GUESSED
	otherFile = wire.MoveRecord_KIND_DELETED
)

// alike is the likeness from which two texts may be one file, though no sentence of their samples is the same.
const alike = 0.35

// replacedDigestSize is the length of wire.Version.ReplacedDigest.
const replacedDigestSize = 8

// A history is a document's record, the links from it, and the ends of its stays.
type history struct {
	*wire.Version
	links []link
	// ends is in order, and has only versions that another has followed. after says what followed each.
	ends  []uint64
	after map[uint64]wire.MoveRecord_Kind
}

// history takes a move for the end of a stay, unless the next put has said otherwise.
func (w *writer) history(id string) *history {
	h := &history{Version: w.load(id), links: w.linksFrom(id), after: map[uint64]wire.MoveRecord_Kind{}}
	for _, l := range h.links {
		if l.Kind == named {
			h.after[l.Last] = maybeSame  // a feed may go on with both ids
			if l.Doubted && l.Last > 1 { // the version before may be the one that moved
				h.after[l.Last-1] = cmp.Or(h.after[l.Last-1], maybeSame)
			}
		} else if l.isMove() {
			h.after[l.Last] = otherFile
		}
	}
	for _, op := range w.scan(keys.EndsPrefix(id)) {
		end := w.parseMove(op.Value)
		h.after[end.Last] = end.Kind
	}
	maps.DeleteFunc(h.after, func(last uint64, next wire.MoveRecord_Kind) bool { return last >= h.Number || next == sameFile })
	h.ends = slices.Sorted(maps.Keys(h.after))
	return h
}

// endOf returns the last version of the stay that has a version.
func (h *history) endOf(number uint64) uint64 {
	if i, _ := slices.BinarySearch(h.ends, number); i < len(h.ends) {
		return h.ends[i]
	}
	return h.Number
}

// startOf returns the first version that may be of the same file as another.
func (h *history) startOf(number uint64) uint64 {
	for _, last := range slices.Backward(h.ends) {
		if last < number && h.after[last] == otherFile {
			return last + 1
		}
	}
	return 0
}

// stays returns the versions up to one, divided wherever another file may have come. The latest stay is first.
func (h *history) stays(id string, number uint64) (stays []place) {
	p := place{id: id, last: number, latest: h.Version}
	for _, end := range slices.Backward(h.ends) {
		if end < number {
			p.first = end + 1
			stays, p.first, p.last = append(stays, p), 0, end
		}
	}
	return append(stays, p)
}

// movesAt returns the moves by which the file of a version has left.
func (h *history) movesAt(last uint64) []link {
	return slices.DeleteFunc(slices.Clone(h.links), func(l link) bool { return !l.isMove() || l.Last != last })
}

// isVacant reports whether a document's file has moved or gone.
func isVacant(v *wire.Version) bool { return v.Withdrawn || v.MovedTo != "" }

// hasGone is isVacant, but also knows a deleted file that has been retracted since, by the cut that its deletion made.
func hasGone(v *wire.Version) bool {
	return isVacant(v) || v.Retracted && slices.ContainsFunc(v.Transfers, func(t *wire.Transfer) bool { return t.Last == v.Number })
}

func isSameDigest(a, b *wire.Version) bool {
	return len(a.Digest) > 0 && bytes.Equal(a.Digest, b.Digest)
}

// sketchOf returns the zero Sketch unless the record is a file's, since only loads of files keep theirs up to date.
func sketchOf(v *wire.Version) fingerprint.Sketch {
	if v.GetOrigin() != wire.Version_ORIGIN_FILE {
		return fingerprint.Sketch{}
	}
	return fingerprint.ParseSketch(v.Sketch)
}

func areComparable(a, b *wire.Version) bool {
	return sketchOf(a) != fingerprint.Sketch{} && sketchOf(b) != fingerprint.Sketch{}
}

// isSameText, isOtherText and isUnrelated report false where they can't tell.
func isSameText(a, b *wire.Version) bool { return areComparable(a, b) && sketchOf(a) == sketchOf(b) }

func isOtherText(a, b *wire.Version) bool { return areComparable(a, b) && sketchOf(a) != sketchOf(b) }

func isUnrelated(a, b *wire.Version) bool {
	return areComparable(a, b) && sketchOf(a).Likeness(sketchOf(b)) < alike && len(lastSentences(a).Among(sentences(b))) == 0
}

// lastSentences adds to the sample of a deleted file all that its deletion cut.
func lastSentences(v *wire.Version) fingerprint.Passages {
	all := sentences(v)
	for _, cut := range v.Transfers {
		if cut.Last == v.Number {
			all = all.Union(cut.Passages)
		}
	}
	return all
}

func sentences(v *wire.Version) fingerprint.Passages {
	return fingerprint.ParsePassages(v.Sketch).Union(fingerprint.RetractedPassages(v.Sketch))
}

// succeed records how a put's version stands to the one that it replaces.
func (w *writer) succeed(p *wire.VersionCommand_Put, latest *wire.Version) {
	w.keepNamedMoves(p, latest)
	if p.Version.ReplacedDigest = nil; p.Patch {
		p.Version.ReplacedDigest = latest.ReplacedDigest
	} else if latest.Origin != wire.Version_ORIGIN_FILE && !isSameDigest(latest, p.Version) {
		p.Version.ReplacedDigest = latest.Digest[:min(len(latest.Digest), replacedDigestSize)]
	}
	if !latest.Retracted && latest.Origin != wire.Version_ORIGIN_FILE && len(p.MovedFrom) == 0 || latest.Number == 0 {
		return
	}
	h, next := w.history(p.Id), p.Version
	for _, l := range h.links {
		if !l.isMove() && l.Last == latest.Number && !isVacant(latest) && w.keepsText(l, latest, next) {
			w.changeLink(l, func() { l.Last = next.Number })
		}
	}
	follows, isNews := w.whatFollows(p, h)
	if !isNews {
		return
	}
	w.setMessage(keys.EndKey(p.Id, latest.Number), &wire.MoveRecord{Last: latest.Number, Kind: follows})
	for _, l := range w.linksTo(p.Id) {
		switch {
		case !l.Awaited:
		case l.First > latest.Number:
			w.settle(l, l.First, next)
		case isVacant(latest): // the put doesn't name the giver, so its text was in the file that left
			w.settle(l, l.First, latest)
		}
	}
}

// whatFollows says whether a put brings the file that its id had, and whether that needs a record.
func (w *writer) whatFollows(p *wire.VersionCommand_Put, h *history) (_ wire.MoveRecord_Kind, isNews bool) {
	latest, next, moves := h.Version, p.Version, h.movesAt(h.Number)
	movedBy := func(kind wire.MoveRecord_Kind) bool {
		return slices.ContainsFunc(moves, func(l link) bool { return l.Kind == kind })
	}
	switch {
	case isVacant(latest) && isUnrelated(latest, next), latest.MovedTo != "" && movedBy(exact) && !isSameText(latest, next):
		return otherFile, true
	case isVacant(latest) && len(moves) == 0 && isSameText(latest, next):
		return sameFile, true
	case isVacant(latest):
		return maybeSame, true
	case movedBy(named): // a feed that gives the id to another of its documents says so, and now with a time: see endMoves
		return otherFile, w.protocol4 && slices.ContainsFunc(w.linksTo(p.Id), func(l link) bool { return l.Kind == named && l.First > latest.Number })
	}
	return sameFile, len(moves) > 0 // a retracted file came back, which made no version
}

// keepsText reports whether a file has kept most of the text that it gave over a link.
func (w *writer) keepsText(l link, before, after *wire.Version) bool {
	transfer := transferOver(l, before)
	if len(l.Passages) > 0 {
		transfer = &wire.Transfer{Passages: l.Passages, Left: transfer.GetLeft()}
	}
	if !fingerprint.ParsePassages(before.Sketch).MayBeSample() && sentences(before).Count(transfer.GetPassages()) == 0 {
		transfer = nil // it is from an earlier file with this id
	}
	given := fingerprint.Passages(transfer.GetPassages())
	if taker := w.load(l.to); l.First <= taker.Number && transfer == nil {
		given = sentences(taker)
	}
	given = sentences(before).Among(given)
	sampled := given.InRangeOf(fingerprint.ParsePassages(after.Sketch))
	if sampled == 0 { // the samples can't tell, but the import said
		return isSameText(before, after) || transfer != nil && !transfer.Left
	}
	return 2*sentences(after).Count(given) > sampled
}

// transferOver returns nil if the giver's record has no transfer to a link's new id.
func transferOver(l link, giver *wire.Version) *wire.Transfer {
	if i := slices.IndexFunc(giver.Transfers, func(t *wire.Transfer) bool { return t.To == l.to }); i >= 0 {
		return giver.Transfers[i]
	}
	return nil
}

// isCopy reports whether a link's text is also still in its giver's file, wherever that is now.
func (w *writer) isCopy(l link, giver *history) bool {
	if l.isMove() {
		return false
	}
	if l.Last == giver.Number && !hasGone(giver.Version) {
		return true
	}
	return slices.ContainsFunc(giver.movesAt(l.Last), func(move link) bool {
		return move.to != l.to && (move.Kind != guessed || w.keepsText(l, giver.Version, w.load(move.to)))
	})
}
