package permissions

import (
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Up to release 0.3.0, only the history says which folders a thing has left. Where that is gone, each thing is untraced: it
// counts as having left every folder that had an end or a revocation by then. Just before its first move it takes a departure
// for those, which admits the viewers of its present place. Nobody loses by that, and whoever it names gains nothing.

// untracedPrefix and a document or folder, in the bucket keys.Derived, say that it is untraced. The digit is the format's version.
const untracedPrefix = "Untraced1/"

// UntracedMarkedKey says that all the untraced things have been marked.
var UntracedMarkedKey = keys.Derived.Key("UntracedMarked1")

// EarlierExclusionsKey says that a folder had an end or a revocation before wire.RulesProtocol.
var EarlierExclusionsKey = keys.Derived.Key("EarlierExclusions1")

// UntracedKey marks a document or folder, which is named as "type:id".
func UntracedKey(object string) []byte { return indexKey(untracedPrefix, object, "") }

// ExcludingFolder returns the folder whose end or revocation a record is, or "". Earlier releases kept "inherit false" themselves.
func ExcludingFolder(key, value []byte) string {
	if fact, ok := ExclusionOf(key, value); ok && fact.Bucket == keys.Folders && fact.Relation != keys.NoInherit {
		return fact.Name()
	}
	return ""
}

// traceMovers comes before a request that may move something.
func (d *departureWriter) traceMovers() {
	w := d.w
	if !w.isUsed(keys.Derived.Key(untracedPrefix)) {
		return
	}
	f, suspected := newFreezer(d.frozenStore, w.tx, w), d.suspectedDeparture()
	for _, change := range w.req.Changes {
		object := movedBy(change)
		if object == "" || !w.has(UntracedKey(object)) || w.keepsPlace(change.GetAdd()) {
			continue
		}
		w.delete(UntracedKey(object))
		path := f.pathOf(object)
		left := slices.DeleteFunc(slices.Clone(suspected.Exclusions), func(name string) bool { return slices.Contains(path, d.rules(name).GetHolder()) })
		if len(left) > 0 {
			viewers := f.viewersOf(path[:f.endOfStretch(path, 0)], scope{})
			d.give(object, &wire.DraftDeparture{Departure: &wire.Departure{Exclusions: left, Viewers: viewers, Epoch: suspected.Epoch}})
		}
	}
	w.fail(f.view.err)
}

// suspectedDeparture joins the departures of keys.UntracedFolder that still keep someone out. It has no viewers.
func (d *departureWriter) suspectedDeparture() *wire.Departure {
	joined := &wire.Departure{Epoch: math.MaxInt64}
	for _, name := range d.w.targets(keys.UntracedFolder, keys.Departure) {
		if d.stands(name) {
			one := d.record(name).GetDeparture()
			joined.Exclusions, joined.Epoch = append(joined.Exclusions, one.Exclusions...), min(joined.Epoch, one.Epoch)
		}
	}
	joined.Exclusions = nameSet(joined.Exclusions)
	return joined
}

// keepsPlace reports whether an added row, which may be nil, only repeats its object's parent.
func (w *writer) keepsPlace(added *picketv1.Relationship) bool {
	if added.GetRelation() != "parent" {
		return false
	}
	folder := w.folderOf(added.Object)
	return folder != nil && folder.name == added.Subject
}
