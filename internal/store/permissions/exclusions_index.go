package permissions

import (
	"maps"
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
	// outlastsPrefix, an object and a viewer say that the viewer's end has outlasted a grant, and is waiting for none.
	outlastsPrefix = "Outlasts1/"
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
	}, w.hasPrefix)
}

// updateIndex follows the storing of a slot.
func (w *writer) updateIndex(before, after *slot) {
	switch {
	case !w.comparesEnds():
	case after.excludes() && !before.excludes():
		put(&w.newExclusions, string(after.key), true)
		w.index(after.fact.Name())
	case before.excludes() && !after.excludes():
		w.unindex(after.fact.Name())
	case after.fact.Relation == keys.Viewer && before.present && !after.present:
		if object, viewer := after.fact.Name(), string(after.fact.Target); w.has(keys.FactKey(object, keys.ViewerEnd, viewer)) {
			w.set(indexKey(outlastsPrefix, object, viewer), nil)
		}
	case after.fact.Relation == keys.Parent:
		object, from := after.fact.Name(), w.tree.folder(before.target)
		if from != w.tree.folder(after.target) && w.isIndexedIn(from, object) {
			w.delete(indexKey(belowPrefix, from.String(), object))
			w.index(object)
			w.unindex(from.String())
		}
	}
}

// indexOlderExclusions takes one step through the facts that earlier releases wrote, as openIndexes does for walls.
func (w *writer) indexOlderExclusions() {
	if !w.comparesEnds() {
		return
	}
	var bucket keys.Bucket
	if value, ok := w.get(keys.Derived.Key(belowBuiltKey)); ok {
		bucket = keys.BucketOf(value)
	}
	if bucket > keys.Folders {
		return
	}
	if !w.hasPrefix(keys.Seen.Key("")) && !w.hasPrefix(keys.Pinned.Key("")) { // an end marks its viewer as seen
		bucket = keys.Folders + 1
	}
	for scanned := 0; bucket <= keys.Folders && scanned < indexStep; bucket++ {
		var holders []string
		note := func(fact keys.Fact, relation keys.Relation) {
			if scanned++; fact.Relation == relation {
				holders = append(holders, fact.Name())
			}
		}
		w.scan(bucket.Key(""), func(key, value []byte) { note(w.parse(key, value), keys.ViewerEnd) })
		w.scan(keys.PinKey(bucket.Key("")), func(key, _ []byte) { note(w.parse(keys.Name(key), nil), keys.Viewer) })
		for _, object := range slices.Compact(holders) {
			w.index(object)
		}
	}
	w.set(keys.Derived.Key(belowBuiltKey), bucket.Key(""))
}
