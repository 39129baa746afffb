package versions

import (
	"fmt"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Promise 11 rests on one rule: a live version of a held document has a copy. Whatever puts such a version, replaces
// it or brings a hold to it calls cover, and requireCopies sends the command back unless the copy is stored or comes
// with it. So no retraction need wait for a copy.

const mostHolds = 100

type versionName struct {
	id     string
	number uint64
}

func (w *writer) holds(id string) []*wire.HoldRecord {
	var records wire.HoldRecords
	if value, ok := w.get(keys.Under(keys.HoldsPrefix, id)); ok {
		w.err = records.UnmarshalVT(value)
	}
	return records.Holds
}

// isHeld also reports true of a moved file's new place that has no version yet.
func (w *writer) isHeld(id string) bool {
	if w.protocol2 {
		return w.load(id).Held
	}
	return len(w.holds(id)) > 0
}

// putIsHeld reports whether a put must bring a copy of its version.
func (w *writer) putIsHeld(id string, latest, next *wire.Version) bool {
	if w.protocol2 {
		return latest.Held || latest.Number == 0 && next.FirstId != "" && len(w.holds(id)) > 0
	}
	return w.isHeld(id)
}

// cover passes over a retracted version, whose text may have been erased.
func (w *writer) cover(id string, versions ...*wire.Version) {
	for _, v := range versions {
		if !w.protocol2 && v.Number > 0 && !v.Retracted {
			w.covered = append(w.covered, versionName{id, v.Number})
		}
	}
}

func (w *writer) requireCopies() {
	for _, v := range w.covered {
		if w.kept(keys.KeptKey(v.id, v.number)) == nil {
			w.unseen = append(w.unseen, strconv.Quote(v.id))
		}
	}
}

func (w *writer) hold(id string, hold *wire.HoldRecord) {
	if w.existing(id) == nil {
		return
	}
	if len(w.holds(id)) >= mostHolds {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q has %d holds already", id, mostHolds))
	}
	if w.protocol3 {
		w.holdByID(id, hold)
		return
	}
	if _, restored := w.get(keys.RestoredKey); restored { // a catch-up must tell that it was placed here, even if it changes nothing
		w.set(keys.HeldHereKey(id), nil)
	}
	k := w.newWalk()
	k.parts = true
	w.holdPlaces(k.later(id), hold)
	w.addHolds(id, hold)
}

// holdOver passes holds to the new id of a link, and to all that its file has become.
func (w *writer) holdOver(l link, holds []*wire.HoldRecord) {
	if len(holds) > 0 {
		k := w.newWalk()
		k.parts = true
		k.cross(l, false)
		w.holdPlaces(k.onward(), holds...)
	}
}

// holdPlaces holds the documents that have a file, or will with their next put.
func (w *writer) holdPlaces(places []place, holds ...*wire.HoldRecord) {
	for _, p := range places {
		if p.isPresent() || p.isPending() {
			w.addHolds(p.id, holds...)
		}
	}
}

func (w *writer) addHolds(id string, added ...*wire.HoldRecord) {
	key, holds := keys.Under(keys.HoldsPrefix, id), w.holds(id)
	for _, hold := range added {
		if !slices.ContainsFunc(holds, func(other *wire.HoldRecord) bool { return other.Reason == hold.Reason }) {
			holds = append(holds, hold)
		}
	}
	w.setMessage(key, &wire.HoldRecords{Holds: holds})
	w.tx.Closes(key)
	if v := w.load(id); v.Number > 0 {
		v.Held = true
		w.save(id, v)
		w.cover(id, v)
		w.held = append(w.held, id)
	}
}

func (w *writer) release(r *wire.VersionCommand_Retention) {
	key, holds := keys.Under(keys.HoldsPrefix, r.Id), w.holds(r.Id)
	if len(holds) == 0 {
		w.existing(r.Id)
		return
	}
	var reasons []string
	others := slices.DeleteFunc(slices.Clone(holds), func(hold *wire.HoldRecord) bool {
		reasons = append(reasons, strconv.Quote(hold.Reason))
		return hold.Reason == r.Reason || r.Reason == ""
	})
	if len(others) != len(holds)-1 {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q is held for %s: name one as the reason", r.Id, refusal.List(reasons)))
		return
	}
	w.tx.Opens(key, r.Id) // so that a late copy ends no later hold
	if len(others) > 0 {
		w.setMessage(key, &wire.HoldRecords{Holds: others})
		return
	}
	w.delete(key)
	for _, op := range w.scan(keys.KeptPrefix(r.Id)) {
		if kept := w.kept(op.Key); kept != nil {
			w.unlist(provisionalKey(op.Key))
			if !w.protocol3 {
				kept.Since = min(kept.Since, r.Minute) // a majority's clocks vouch for this one, but not for a hold's
			}
			w.keepFrom(r.Minute, r.Id, op.Key, kept)
		}
	}
	if v := w.load(r.Id); v.Held {
		v.Held = false
		w.save(r.Id, v)
	}
}

// releasesNothing reports whether a command is the release of a document that has no hold.
func (w *writer) releasesNothing(r *wire.VersionCommand_Retention) bool {
	return r.GetId() != "" && r.Hold == nil && r.Purge == nil && len(w.holds(r.Id)) == 0
}
