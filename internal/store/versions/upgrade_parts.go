package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Release 0.1.2 noted in a giver's record which sentences had gone to which id, but not between which versions. So such
// a transfer becomes a link from each file that may have given them, to each that may have taken them. That also
// brings back a split or a merge whose record a later move between the same ids has overwritten.

// mostTransferred is where release 0.1.2 cut a transfer short. The chunks of so long a part can't be told by it.
const mostTransferred = 256

// mayBeUnlinked reports whether release 0.1.2 could have recorded a transfer.
func mayBeUnlinked(t *wire.Transfer) bool { return t.To != "" && !t.Left && !keys.IsCopy(t.To) }

// unlinkedTransfers must come before a document's moves are converted.
func (w *writer) unlinkedTransfers(id string, v *wire.Version) []*wire.Transfer {
	if !slices.ContainsFunc(v.Transfers, mayBeUnlinked) {
		return nil
	}
	linked := map[string]bool{id: true}
	for _, op := range w.scan(keys.LinksFromPrefix(id)) {
		_, to, _ := keys.ParseLinkKey(op.Key)
		linked[to] = true
	}
	return slices.DeleteFunc(slices.Clone(v.Transfers), func(t *wire.Transfer) bool { return !mayBeUnlinked(t) || linked[t.To] })
}

// sampleOf counts the sentences that a record's sample shows its text to have, and to lack.
func sampleOf(v *wire.Version, given fingerprint.Passages) (has, lacks int) {
	if sketchOf(v) == (fingerprint.Sketch{}) {
		return 0, 0
	}
	return sentences(v).Count(given), given.Without(sentences(v)).InRangeOf(fingerprint.ParsePassages(v.Sketch))
}

// convertTransfer takes the record of the last move between the same ids, or nil.
func (w *writer) convertTransfer(id string, giver *history, t *wire.Transfer, move *wire.MoveRecord) {
	given, taker := fingerprint.Passages(t.Passages), w.history(t.To)
	has, lacks := sampleOf(taker.Version, given)
	for _, from := range w.possibleGivers(id, giver, taker, t, move) {
		for _, to := range taker.stays(t.To, taker.Number) {
			l := link{id, t.To, &wire.MoveRecord{
				Kind: part, Last: from.Last, First: max(to.first, 1), Doubted: from.Doubted, Passages: given[:min(len(given), linkSample)],
			}}
			switch {
			case to.last < taker.Number:
			case taker.Number == 0:
				l.Awaited = true
			case has == 0 && lacks == len(given):
				if l.Through = taker.Number - 1; l.Through < l.First {
					continue
				}
			case !l.Doubted && (from.MayRepeat || len(given) >= mostTransferred || 2*has > len(sentences(taker.Version))):
				l.Kind = derived
			}
			if _, isKnown := w.get(keys.LinkKeys(id, t.To, l.MoveRecord)[0]); !isKnown {
				w.saveLink(l)
			}
		}
	}
}

// possibleGivers returns the versions that may have been the last to have a transfer's sentences. They are doubted if they
// are of several files, or if the latest may be the giver. MayRepeat says that the file may have gone there by a move.
func (w *writer) possibleGivers(id string, giver, taker *history, t *wire.Transfer, move *wire.MoveRecord) (found []*wire.MoveRecord) {
	has, lacks := sampleOf(giver.Version, t.Passages)
	hasAll, files := has > 0 && lacks == 0, 0
	mayBeBack := len(taker.links)+len(taker.Transfers) > 0 && giver.Written > taker.FirstWritten
	for _, stay := range giver.stays(id, giver.Number) {
		moves := giver.movesAt(stay.last)
		isRenamed := slices.ContainsFunc(moves, func(l link) bool { return transferOver(l, giver.Version) == nil })
		isExplained := hasAll && !mayBeBack && (stay.last == giver.Number || move.GetLast() == giver.Number)
		if isExplained || isRenamed && w.arrivedBefore(moves, taker.FirstWritten) {
			continue
		}
		before, mayRepeat := len(found), move.GetMayRepeat() && stay.last < move.Last
		if stay.last > max(stay.first, 1) { // an edit may have taken them out, or an unknown end
			found = append(found, &wire.MoveRecord{Last: stay.last - 1, MayRepeat: mayRepeat})
		}
		if stay.last < giver.Number && !isRenamed && (move == nil || mayRepeat || stay.last == move.Last) {
			found = append(found, &wire.MoveRecord{Last: stay.last, MayRepeat: mayRepeat})
		}
		if len(found) > before {
			files++
		}
	}
	for _, from := range found {
		from.Doubted = files > 1 || hasAll || move == nil && has > lacks
	}
	if has > 0 || lacks == 0 {
		found = append(found, &wire.MoveRecord{Last: giver.Number})
	}
	return found
}

// arrivedBefore reports whether some move is known to have ended before a revision.
func (w *writer) arrivedBefore(moves []link, revision uint64) bool {
	return slices.ContainsFunc(moves, func(l link) bool {
		next := w.load(l.to)
		return l.First <= next.Number && 0 < next.Written && next.Written < revision
	})
}
