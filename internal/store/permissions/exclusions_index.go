package permissions

import (
	"maps"
	"math"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// These begin keys in the bucket keys.Derived. The digit is the format's version.
const (
	// originPrefix, an object and a folder say that the object's text has lain in that folder, under exclusions that it
	// has left behind. That is one key however many they are, and the text's later moves are judged by them too.
	// If that is only suspected, the value is a wire.LinkPaths with the questions.
	originPrefix = "Origin1/"
	// belowPrefix, a folder and something directly in it say that there are exclusions or origins at or below that thing.
	// So a folder that moves finds those in it, and reads no others. What lies in no folder is under "".
	belowPrefix = "Below1/"
	// awaitsPrefix, an object and a viewer say that the viewer's end has come ahead of its grant. Any other end without
	// a grant has outlasted it, as have those that earlier releases left.
	awaitsPrefix = "Awaits1/"
	// belowBuiltKey holds the first bucket of facts whose exclusions have not been indexed yet.
	belowBuiltKey = "BelowBuilt1"
)

// originsOf returns the names of an object's origins. One is "" if the object lay in no folder.
func (w *writer) originsOf(object string) []string {
	if !w.isUsed(keys.Derived.Key(originPrefix)) {
		return nil
	}
	return memo(&w.access.origins, object, func() []string { return w.suffixes(indexKey(originPrefix, object, "")) })
}

// doubtAbout returns the questions by which an object has an origin, and whether it has it at all.
func (w *writer) doubtAbout(object, origin string) (_ provisional.Paths, has bool) {
	value, has := w.get(indexKey(originPrefix, object, origin))
	var stored wire.LinkPaths
	w.fail(stored.UnmarshalVT(value))
	return stored.Paths, has
}

func (w *writer) setDoubt(key []byte, questions provisional.Paths) {
	value, err := (&wire.LinkPaths{Paths: questions}).MarshalVT()
	w.fail(err)
	w.set(key, value)
}

// answerOrigins applies a person's word to the origins that were only suspected.
func (w *writer) answerOrigins(a provisional.Answer) {
	touched := map[string]provisional.Paths{}
	w.scan(keys.Derived.Key(originPrefix), func(key, value []byte) {
		var stored wire.LinkPaths
		if w.fail(stored.UnmarshalVT(value)); a.Touches(stored.Paths) {
			touched[string(key)] = stored.Paths
		}
	})
	for _, key := range slices.Sorted(maps.Keys(touched)) {
		if rest, stands := a.Apply(touched[key]); stands {
			w.setDoubt([]byte(key), rest)
		} else {
			w.delete([]byte(key))
			w.delete(append(keys.Derived.Key(originPathPrefix), key[len(keys.Derived.Key(originPrefix)):]...))
		}
	}
	w.access.origins = nil
}

func (w *writer) addOrigin(object, origin string, questions provisional.Paths) {
	if known, has := w.doubtAbout(object, origin); has {
		questions = known.Or(questions)
	}
	w.setDoubt(indexKey(originPrefix, object, origin), questions)
	put(&w.links.used, string(keys.Derived.Key(originPrefix)), true)
	delete(w.access.origins, object)
	w.index(object)
}

func (w *writer) forgetOrigins(object string, origins ...string) {
	for _, origin := range origins {
		w.delete(indexKey(originPrefix, object, origin))
		w.delete(indexKey(originPathPrefix, object, origin))
		delete(w.access.origins, object)
		w.unindex(object)
	}
}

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

// unindex removes as much of that way as leads to nothing.
func (w *writer) unindex(object string) {
	for object != "" && !w.belongsInIndex(object) && w.err == nil {
		in := w.folderOf(object).String()
		w.delete(indexKey(belowPrefix, in, object))
		object = in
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
	if w.departer == nil || w.isUsed(originKeys) {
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
