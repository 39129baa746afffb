package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A feed may move text to an id that is in service: it merges two documents, or gives a number to another. That id's
// rows were written for other text. So when the move is first named, or brings text anew, the id loses the readers that
// the old one lacks, whoever gave them and however. What is taken away is listed as a guess.
// So does a stale file that takes back text from another.

// heardPrefix, a new id and an old one say that a feed has named that move before. It may do so every night.
const heardPrefix = "n"

// An arrival is such a move to an id in service, and how the old id stood before the request. Ids may be swapped.
type arrival struct {
	// change is the copy's position in the request.
	change int
	to     string
	// readers is the viewers of the old id and of its folders.
	readers readers
	// folder is empty unless the old id had a folder's grants. placers is who put it there.
	folder  []byte
	placers []string
	source  string
}

func (w *writer) isNamedMove(from, to string) bool {
	return w.isUsed(keys.Derived.Key(heardPrefix)) && w.has(indexKey(heardPrefix, to, from))
}

// forgetEarlierCopies comes before a request's changes. A copy that came before its move took effect has only closed the new
// id early, and must not pass for the move.
func (w *writer) forgetEarlierCopies() {
	if w.tx.Protocol() < wire.MendsProtocol {
		return
	}
	for _, change := range w.req.Changes {
		c := change.GetCopyRestrictions()
		if !c.GetAfresh() {
			continue
		}
		for _, key := range [][]byte{indexKey(heardPrefix, c.To, c.From), indexKey(prefixOf(c), c.From, c.To)} {
			if w.has(key) {
				w.delete(key)
			}
		}
	}
}

// findArrivals comes before a request's changes.
func (w *writer) findArrivals() (arrivals []arrival) {
	for i, change := range w.req.Changes {
		c := change.GetCopyRestrictions()
		if !w.isArrival(c) {
			continue
		}
		a := arrival{change: i, to: c.To, source: w.sourceOf(change)}
		a.readers = readers{w.viewersAmong(w.restrictionsLeaving(c).own)}
		if parent := w.asLeft(c, w.load(keys.FactKey(c.From, keys.Parent, ""))); parent.grants() {
			if a.folder = parent.target; !w.isPrivate(c.From) {
				a.readers = append(a.readers, w.viewers(parent.target)...)
			}
			if placers := w.placers(parent); !slices.ContainsFunc(placers, parent.closedTo) {
				a.placers = placers
			}
		}
		if c.EndsAt != 0 && w.hasOnlyDroppedGrants(c.From) {
			a.readers, _ = w.lastReaders(c.From)
		}
		arrivals = append(arrivals, a)
	}
	return arrivals
}

func (w *writer) isArrival(c *picketv1.CopyRestrictions) bool {
	if !c.GetPlaced() || c.Provisional || c.From == c.To || !c.Anew && (!c.Named || w.isNamedMove(c.From, c.To)) {
		return false
	}
	if c.EndsAt != 0 && w.hasOnlyDroppedGrants(c.From) {
		_, mustCompare := w.lastReaders(c.From)
		return mustCompare
	}
	isSure := c.Named || !c.Guessed
	return !isSure || !w.hasLostItsRows(c.From)
}

// closeArrival comes after all of a request's changes, so that none of them carries away what it closes.
func (w *writer) closeArrival(a arrival) (changed bool) {
	w.copying = w.req.Changes[a.change].GetCopyRestrictions()
	defer func() { w.copying = nil }()
	own := w.ownViewers(a.to)
	for _, viewer := range w.targets(a.to, keys.Viewer) {
		if w.gains(viewer, a.readers, own) {
			before := w.load(keys.FactKey(a.to, keys.Viewer, viewer))
			after := before.clone()
			after.carryRevocation()
			after.listAsGuessed(before)
			changed = w.saveCarried(before, after, a.source) || changed
		}
	}
	before := w.load(keys.FactKey(a.to, keys.Parent, ""))
	if !before.grants() || !w.hasOtherReaders(before.target, a.readers) {
		return changed
	}
	after := before.clone()
	if len(a.folder) > 0 && w.copying.Named { // a stale file is still itself, and belongs in no other folder
		w.withhold(after, a.folder, w.alsoPlaceHost(before, a.placers))
	} else {
		w.withhold(after, before.target, nil)
	}
	return w.saveCarried(before, after, a.source) || changed
}

// noteNamedMoves ends a request. An id that has been vacated may get the same document again, and that is news.
func (w *writer) noteNamedMoves() {
	for _, change := range w.req.Changes {
		c := change.GetCopyRestrictions()
		if !c.GetNamed() || w.isNamedMove(c.From, c.To) {
			continue
		}
		if c.Vacated {
			for _, earlier := range w.suffixes(indexKey(heardPrefix, c.From, "")) {
				w.delete(indexKey(heardPrefix, c.From, earlier))
			}
		}
		w.setDerived(heardPrefix, c.To, c.From, nil)
	}
}

// withoutGuessedGrants is for a repeat of a feed's move from an id that another document has taken. The grants that a
// guess has closed there were closed for that one's sake. A repeat may lack Named, and only a file's move has FromVersion.
func (w *writer) withoutGuessedGrants(c *picketv1.CopyRestrictions, own []*slot) []*slot {
	if c.FromVersion != 0 || !c.Refilled || !w.isNamedMove(c.From, c.To) {
		return own
	}
	return slices.DeleteFunc(own, func(s *slot) bool { return !s.fact.Restricts() && s.guess() != nil })
}
