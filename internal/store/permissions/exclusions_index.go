package permissions

import (
	"maps"
	"math"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// These begin keys in the bucket keys.Derived. The digit is the format's version.
const (
	// belowPrefix, a folder and something directly in it say that there are exclusions or origins at or below that thing.
	// So a folder that moves finds those in it, and reads no others. What lies in no folder is under "".
	belowPrefix = "Below1/"
	// awaitsPrefix, an object and a viewer say that the viewer's end has come ahead of its grant. Any other end without
	// a grant has outlasted it, as have those that earlier releases left.
	awaitsPrefix = "Awaits1/"
	// belowBuiltKey holds the first bucket of facts whose exclusions have not been indexed yet.
	belowBuiltKey = "BelowBuilt1"
)

func (w *writer) isIndexedIn(in *folder, object string) bool {
	return w.isUsed(keys.Derived.Key(belowPrefix)) && w.has(indexKey(belowPrefix, in.String(), object))
}

// indexedIn returns the things directly in a folder that have exclusions or origins, or have them below.
func (w *writer) indexedIn(name string) []string {
	if isDocument(name) || !w.isUsed(keys.Derived.Key(belowPrefix)) {
		return nil
	}
	return w.suffixes(indexKey(belowPrefix, name, ""))
}

// index makes the way from the top down to an object.
func (w *writer) index(object string) {
	for object != "" && w.err == nil {
		in := w.folderOf(object)
		if w.isIndexedIn(in, object) {
			return
		}
		w.setDerived(belowPrefix, in.String(), object, nil)
		object = in.String()
	}
}

// unindex removes as much of that way as leads to nothing. From wire.RulesProtocol on, that waits for pruneIndex.
func (w *writer) unindex(object string) {
	if w.departures != nil {
		put(&w.departures.unindexed, object, true)
		return
	}
	for object != "" && !w.belongsInIndex(object) && w.err == nil {
		in := w.folderOf(object).String()
		w.delete(indexKey(belowPrefix, in, object))
		object = in
	}
}

// pruneIndex goes up level by level, so it looks into a folder once however many things have left that.
// Each look passes all of the folder's deleted keys.
func (d *departureWriter) pruneIndex() {
	w := d.w
	for len(d.unindexed) > 0 && w.err == nil {
		objects := slices.Sorted(maps.Keys(d.unindexed))
		clear(d.unindexed)
		for _, object := range objects {
			if object != "" && !w.belongsInIndex(object) {
				in := w.folderOf(object).String()
				w.delete(indexKey(belowPrefix, in, object))
				d.unindexed[in] = true
			}
		}
	}
}

func (w *writer) belongsInIndex(object string) bool {
	return slices.ContainsFunc([][]byte{
		indexKey(belowPrefix, object, ""), indexKey(originPrefix, object, ""),
		keys.FactKey(object, keys.ViewerEnd, ""), keys.PinKey(keys.FactKey(object, keys.Viewer, "")),
		keys.ProvisionalFactKey(keys.FactKey(object, keys.Viewer, "")),
	}, w.hasPrefix)
}

// updateIndex follows the storing of a slot.
func (w *writer) updateIndex(before, after *slot) {
	if !w.comparesEnds() {
		return
	}
	if w.departures == nil || w.isUsed(originKeys) {
		w.noteNewcomer(before, after)
	}
	w.stopAwaiting(before, after)
	switch {
	case after.excludes() && !before.excludes():
		memo(&w.newExclusions, string(after.key), func() keys.Fact { return after.fact })
		w.index(after.fact.Name())
	case before.excludes() && !after.excludes():
		w.unindex(after.fact.Name())
	case after.fact.Relation == keys.Parent:
		object, from := after.fact.Name(), w.tree.folder(before.target)
		if from != w.tree.folder(after.target) && w.isIndexedIn(from, object) {
			w.delete(indexKey(belowPrefix, from.String(), object))
			w.index(object)
			w.unindex(from.String())
		}
	}
}

// indexSuspected follows the storing of a slot's provisional restrictions.
func (w *writer) indexSuspected(before, after *slot) {
	switch {
	case !w.comparesEnds():
	case after.isSuspectedRevoked():
		w.index(after.fact.Name())
	case before.isSuspectedRevoked():
		w.unindex(after.fact.Name())
	}
}

// noteAwaitedGrants ends a request.
func (w *writer) noteAwaitedGrants() {
	for _, key := range slices.Sorted(maps.Keys(w.newExclusions)) {
		fact := w.newExclusions[key]
		object, viewer := fact.Name(), string(fact.Target)
		if fact.Relation == keys.ViewerEnd && !w.has(keys.FactKey(object, keys.Viewer, viewer)) && w.has([]byte(key)) {
			w.setDerived(awaitsPrefix, object, viewer, nil)
		}
	}
}

// stopAwaiting follows a grant that comes, or an end that goes.
func (w *writer) stopAwaiting(before, after *slot) {
	isOver := after.fact.Relation == keys.Viewer && after.present || after.fact.Relation == keys.ViewerEnd && !after.present
	if isOver && before.present != after.present && w.isUsed(keys.Derived.Key(awaitsPrefix)) {
		if key := indexKey(awaitsPrefix, after.fact.Name(), string(after.fact.Target)); w.has(key) {
			w.delete(key)
		}
	}
}

// indexAtAndBelow makes the index true of an object that is about to be judged. Nothing else says what lies in a folder,
// so the first one to be placed after an upgrade takes all the steps that are left, once in the life of a store.
func (w *writer) indexAtAndBelow(object string) {
	switch {
	case w.exclusionsIndexed:
	case !isDocument(object):
		w.indexOlderExclusions(math.MaxInt)
	case w.belongsInIndex(object):
		w.index(object)
	}
}

// indexOlderExclusions takes one step through the facts that earlier releases wrote, as openIndexes does for walls.
func (w *writer) indexOlderExclusions(step int) {
	if !w.comparesEnds() {
		return
	}
	var bucket keys.Bucket
	if value, ok := w.get(keys.Derived.Key(belowBuiltKey)); ok {
		bucket = keys.BucketOf(value)
	}
	if w.exclusionsIndexed = bucket > keys.Folders; w.exclusionsIndexed {
		return
	}
	if !w.hasPrefix(keys.Seen.Key("")) && !w.hasPrefix(keys.Pinned.Key("")) { // an end marks its viewer as seen
		bucket = keys.Folders + 1
	}
	for scanned := 0; bucket <= keys.Folders && scanned < step; bucket++ {
		var holders []string
		note := func(fact keys.Fact, relation keys.Relation) {
			if scanned++; fact.Relation == relation {
				holders = append(holders, fact.Name())
			}
		}
		w.scan(bucket.Key(""), func(key, value []byte) { note(w.parse(key, value), keys.ViewerEnd) })
		w.scan(keys.PinKey(bucket.Key("")), func(key, _ []byte) { note(w.parse(keys.Name(key), nil), keys.Viewer) })
		w.scan(keys.ProvisionalFactKey(bucket.Key("")), func(key, _ []byte) { note(w.parse(key[len(keys.InReviewPrefix):], nil), keys.Viewer) })
		for _, object := range slices.Compact(holders) {
			w.index(object)
		}
	}
	w.exclusionsIndexed = bucket > keys.Folders
	w.set(keys.Derived.Key(belowBuiltKey), bucket.Key(""))
}
