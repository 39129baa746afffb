package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// whereabouts is the documents that have had a sentence which some file gains or loses.
type whereabouts struct {
	// keepers still have it, and losers lose it in this import. An earlier one cut it from the cutters.
	keepers, losers, cutters []string
	// takers counts the files that gain it. Of those, renamed had it under their old names.
	takers, renamed int
	// givers and receivers have the first ids of the files between which an earlier import saw it go.
	givers, receivers map[string]bool
	// heirs is the receivers to which it was moved, and not just copied.
	heirs map[string]bool
}

// A ledger tells a file's own sentences from boilerplate.
type ledger struct {
	*matcher
	// gained is, by arrival, the sentences that are new to it, and lost, by document, those that are followed out of it.
	gained, lost map[string]fingerprint.Passages
	of           map[uint32]*whereabouts
	// deleted has the files that lose text for which isDeleted holds.
	deleted map[string]bool
}

// gains leaves out files that are only renamed or back.
func (m *matcher) gains() map[string]fingerprint.Passages {
	gained := map[string]fingerprint.Passages{}
	for _, id := range m.newTexts() {
		passages := m.files[id].passages.Without(m.had(id).all)
		if isVacant(m.stored[id]) {
			passages = passages.Without(cutFrom(m.stored[id]))
		}
		if len(passages) > 0 {
			gained[id] = passages
		}
	}
	return gained
}

// wasGone reports whether an earlier import found a document's file gone. One that couldn't withdraw the document,
// which is retracted or lay outside of it, recorded all of the text as cut.
func (m *matcher) wasGone(id string) bool {
	doc := m.stored[id]
	if isVacant(doc) || m.hasText(id) || len(doc.GetTransfers()) == 0 || m.gone[id] && isServed(doc) {
		return isVacant(doc)
	}
	return len(m.had(id).all.Without(cutFrom(doc))) == 0 && m.HasLeft(id)
}

// livesOn reports whether some file has more than a clause that a document has lost.
func (m *matcher) livesOn(id string) bool {
	return slices.ContainsFunc(m.linksFrom[id], func(l *link) bool {
		return l.is(left) && (l.is(derives) || len(l.passages) >= severalSentences)
	})
}

func (m *matcher) losses() map[string]fingerprint.Passages {
	lost := map[string]fingerprint.Passages{}
	for id := range m.stored {
		if m.wasGone(id) || m.isUnchanged(id) {
			continue
		}
		if passages := m.leaving(id, m.had(id).all); len(passages) > 0 {
			lost[id] = passages
		}
	}
	return lost
}

func (m *matcher) newLedger() *ledger {
	m.lost = m.losses()
	return m.ledgerOf(m.lost)
}

func (m *matcher) ledgerOf(lost map[string]fingerprint.Passages) *ledger {
	x := &ledger{matcher: m, lost: lost, gained: m.gains(), of: map[uint32]*whereabouts{}, deleted: map[string]bool{}}
	seek := func(hash uint32) *whereabouts {
		if x.of[hash] == nil {
			x.of[hash] = &whereabouts{}
		}
		return x.of[hash]
	}
	for _, passages := range x.gained {
		for _, hash := range passages {
			seek(hash).takers++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(x.lost)) {
		for _, hash := range x.lost[id] {
			w := seek(hash)
			w.losers = append(w.losers, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(m.stored)) {
		x.enter(id)
	}
	for id := range x.lost {
		x.deleted[id] = x.isDeleted(id)
	}
	return x
}

// isDeleted reports whether a file is gone along with some text of its own, and doesn't live on under other names.
func (x *ledger) isDeleted(id string) bool {
	if x.hasText(id) || x.livesOn(id) {
		return false
	}
	vanished, survived := 0, 0
	for _, hash := range x.lost[id] {
		switch w := x.of[hash]; {
		case len(w.keepers)+w.takers == 0:
			vanished++
		case len(w.losers) == 1 && !slices.ContainsFunc(w.keepers, func(keeper string) bool { return x.firstID(keeper) != x.firstID(id) }):
			survived++
		}
	}
	return vanished > 0 && survived < min(vanished, severalSentences)
}

// enter notes which of the sentences a document keeps, has cut or has given away.
func (x *ledger) enter(id string) {
	each := func(passages fingerprint.Passages, note func(*whereabouts)) {
		for _, hash := range passages {
			if w := x.of[hash]; w != nil {
				note(w)
			}
		}
	}
	doc := x.stored[id]
	var kept fingerprint.Passages
	cut := cutFrom(doc).Union(givenBy(doc))
	switch {
	case !x.wasGone(id):
		kept, cut = x.had(id).all.Without(x.lost[id]), cut.Without(x.had(id).all)
		if slices.ContainsFunc(cut, func(hash uint32) bool { return x.of[hash] != nil }) { // or else its file needn't be read
			cut = cut.Without(x.rewordedIn(doc))
		}
	case doc.GetMovedTo() == "":
		cut = cut.Union(x.had(id).all)
	case x.movedTo[id] != "": // an interrupted import has withdrawn it
		kept = x.had(id).all.Among(x.has(x.movedTo[id]))
	}
	each(kept, func(w *whereabouts) { w.keepers = append(w.keepers, id) })
	each(x.gained[x.movedTo[id]].Among(kept), func(w *whereabouts) { w.renamed++ })
	each(cut, func(w *whereabouts) { w.cutters = append(w.cutters, id) })
	for _, transfer := range doc.GetTransfers() {
		if transfer.GetTo() == "" {
			continue
		}
		each(transfer.GetPassages(), func(w *whereabouts) {
			if w.receivers == nil {
				w.givers, w.receivers, w.heirs = map[string]bool{}, map[string]bool{}, map[string]bool{}
			}
			w.givers[x.firstID(id)], w.receivers[x.firstID(transfer.GetTo())] = true, true
			if transfer.GetLeft() {
				w.heirs[x.firstID(transfer.GetTo())] = true
			}
		})
	}
}

func (x *ledger) findCommon() map[uint32]bool {
	common := map[uint32]bool{}
	for hash := range x.of {
		if x.isCommon(hash) {
			common[hash] = true
		}
	}
	return common
}

// isCommon reports whether a sentence is or was in several files that are unlike each other.
// Those that it was moved to don't count, and nor do those from which it is retracted.
func (x *ledger) isCommon(hash uint32) bool {
	w := x.of[hash]
	if len(w.keepers)+len(w.losers)+len(w.cutters) < unrelatedFiles {
		return false
	}
	// A move may be a paste and then a cut. A footer, though, is in many files, leaves others too, goes on
	// spreading, or is deleted along with its letter.
	losers := w.losers
	if len(losers) < manyFiles { // a taker that goes away tells nothing
		losers = slices.DeleteFunc(slices.Clone(losers), func(id string) bool {
			return !x.hasText(id) && w.receivers[x.firstID(id)] && !w.givers[x.firstID(id)]
		})
	}
	isCut := len(losers) == 1 && w.givers[x.firstID(losers[0])] && !x.deleted[losers[0]]
	isMovingNow := isCut && w.takers <= w.renamed && len(w.keepers) < manyFiles
	var unrelated []string
	for _, id := range slices.Sorted(slices.Values(slices.Concat(w.keepers, w.losers, w.cutters))) {
		isRelative := func(other string) bool { return x.firstID(other) == x.firstID(id) || x.isAlike(other, id) }
		isHeir := w.heirs[x.firstID(id)] || isMovingNow && w.receivers[x.firstID(id)] && slices.Contains(w.keepers, id)
		if isHeir || slices.ContainsFunc(unrelated, isRelative) || !x.hasServed(id, hash) {
			continue
		}
		if unrelated = append(unrelated, id); len(unrelated) == unrelatedFiles {
			return true
		}
	}
	return false
}

// hasServed reports whether a document is known to have served a sentence for as long as its file had it.
func (x *ledger) hasServed(id string, hash uint32) bool {
	doc := x.stored[id]
	if x.had(id).kept.Has(hash) {
		return !doc.GetRetracted() || doc.GetWithdrawn()
	}
	return !doc.GetHasRetractions() && slices.ContainsFunc(doc.GetTransfers(), func(t *picketv1.Transfer) bool {
		return t.GetTo() == "" && fingerprint.Passages(t.GetPassages()).Has(hash)
	})
}

// others counts the files among some that aren't a document's own places and copies, up to manyFiles.
// The alike ones may be its drafts, or made from its template. The strangers have a sentence of it by themselves.
func (x *ledger) others(ids []string, of string, w *whereabouts) (alike, strangers int) {
	seen := map[string]bool{x.firstID(of): true}
	for _, id := range ids {
		switch family := x.firstID(id); {
		case alike+strangers == manyFiles:
			return alike, strangers
		case seen[family]:
		case x.isAlike(id, of):
			alike++
		case w.receivers[family], w.givers[family] && w.receivers[x.firstID(of)]:
		default:
			strangers++
		}
		seen[x.firstID(id)] = true
	}
	return alike, strangers
}

func (t *Tree) isAlike(a, b string) bool {
	return sketchOf(t.stored[a]).Likeness(sketchOf(t.stored[b])) >= mostlyAlike
}

// isOwn reports whether a sentence is in no unrelated file, and never was.
func (x *ledger) isOwn(hash uint32, id string) bool {
	w := x.of[hash]
	alike, strangers := x.others(w.keepers, id, w)
	_, earlier := x.others(w.cutters, id, w)
	return strangers+earlier == 0 && alike < manyFiles
}

// tellsWhereItWent reports whether a sentence that a document has lost is no boilerplate. Deleting one file and
// adding another is an everyday thing, so that needs more than cutting a sentence out of a file.
func (x *ledger) tellsWhereItWent(hash uint32, id string) bool {
	w := x.of[hash]
	alike, strangers := x.others(w.keepers, id, w)
	if x.deleted[id] {
		return alike < boilerplateDocuments && x.isOwn(hash, id)
	}
	return alike < manyFiles && strangers < boilerplateDocuments
}
