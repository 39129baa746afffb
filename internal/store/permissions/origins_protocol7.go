package permissions

import (
	"encoding/json"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// upgrade_origins.go turns what it has stored into departures.

// A folder goes on changing after a text has left it. This file keeps enough to judge an origin as it was then: the
// folders above it, and which viewers have had their first row there since. Those newcomers never read the text there,
// nor were they kept from it. The rows of the others are read as they are now, so a late revocation or lift still counts.

// These begin keys in the bucket keys.Derived. All values but the first are JSON. The digit is the format's version.
const (
	// originPrefix, an object and a folder say that the object's text has lain in that folder, under exclusions that it
	// has left behind. That is one key however many they are, and the text's later moves are judged by them too.
	// If that is only suspected, the value is a wire.LinkPaths with the questions.
	originPrefix = "Origin1/"
	// originPathPrefix, an object and one of its origins hold a departure.
	originPathPrefix = "OriginPath1/"
	// newcomersPrefix and a folder count its newcomers, from the time that it was first part of a departure.
	newcomersPrefix = "Newcomers1/"
	// newcomerPrefix, a folder and a viewer hold the viewer's number in that count, or 0 if it was there before.
	newcomerPrefix = "Newcomer1/"
)

// formerPlacePrefix, an object and a folder say that the object has lain there with exclusions that went along with it.
// That makes no origin, since nothing was left behind.
const formerPlacePrefix = "FormerPlace1/"

func (w *writer) noteFormerPlace(t *transit) {
	if t.from != nil && t.wasServed && w.isIndexedIn(w.folderOf(t.object), t.object) {
		w.setDerived(formerPlacePrefix, t.object, t.from.name, nil)
	}
}

func (w *writer) hasLainIn(object string, in *folder) bool {
	return w.isUsed(keys.Derived.Key(formerPlacePrefix)) && w.has(indexKey(formerPlacePrefix, object, in.name))
}

// A departure is the path of folders whose grants reached a text when it left the first of them.
type departure []leftFolder

// A leftFolder is a folder at the time when it had had so many newcomers.
type leftFolder struct {
	Name      string `json:"f"`
	Newcomers int    `json:"n,omitempty"`
	// IsSettled, behind a temporary wall, says that the folder was above the text before the load began.
	IsSettled bool `json:"s,omitempty"`
}

func (w *writer) getJSON(key []byte, into any) bool {
	value, ok := w.get(key)
	if ok {
		w.fail(json.Unmarshal(value, into))
	}
	return ok
}

func (w *writer) setJSON(prefix, name, other string, from any) {
	value, err := json.Marshal(from)
	w.fail(err)
	w.setDerived(prefix, name, other, value)
}

// addOriginOf makes the folder that a transit leaves an origin of its object.
func (w *writer) addOriginOf(t *transit, questions provisional.Paths) {
	w.addOrigin(t.object, t.from.String(), questions)
	w.setJSON(originPathPrefix, t.object, t.from.String(), w.departureFrom(t))
}

// departureFrom returns that of a transit. If it has none yet, the newcomers along its path are counted from now on.
func (w *writer) departureFrom(t *transit) (d departure) {
	if t.left != nil {
		return t.left
	}
	for _, name := range w.grantPath(t.from) {
		left := leftFolder{Name: name}
		if !w.getJSON(indexKey(newcomersPrefix, name, ""), &left.Newcomers) {
			w.setJSON(newcomersPrefix, name, "", 0)
		}
		d = append(d, left)
	}
	return d
}

// leaveBeforeFirstViewers dates a departure before the request's first grants at the folders that are left behind.
// A write is one step, in whatever order its rows stand, so those viewers never read the text there.
func (w *writer) leaveBeforeFirstViewers(t *transit, to *folder) {
	if len(w.firstViewers) == 0 {
		return
	}
	path, above := w.grantPath(t.from), w.grantPath(to)
	isOpened := func(name string) bool { return len(w.firstViewers[name]) > 0 && !slices.Contains(above, name) }
	if !slices.ContainsFunc(path, isOpened) || !w.isIndexedIn(to, t.object) && !slices.ContainsFunc(path, w.hasExclusions) {
		return
	}
	t.left = w.departureFrom(t)
	for i, left := range t.left {
		if isOpened(left.Name) {
			t.left[i].Newcomers = memo(&w.newcomersBefore, left.Name, func() int { return w.countFirstViewersAfter(left) })
		}
	}
}

// countFirstViewersAfter makes those its next newcomer, except any whom the folder excludes, so that this still holds.
// It returns the count without them.
func (w *writer) countFirstViewersAfter(left leftFolder) int {
	for _, viewer := range w.firstViewers[left.Name] {
		if _, isExcluded := w.exclusionsOf(left.Name).until[viewer]; !isExcluded {
			w.setJSON(newcomerPrefix, left.Name, viewer, left.Newcomers+1)
		}
	}
	w.setJSON(newcomersPrefix, left.Name, "", left.Newcomers+1)
	w.access.past = nil
	return left.Newcomers
}

// withSettledMarked is for a load, which puts all that it moves behind temporary walls first.
func (w *writer) withSettledMarked(d departure) departure {
	d = slices.Clone(d)
	for i := range d {
		if d[i].IsSettled = true; w.isBehindTempWall(d[i].Name) {
			break
		}
	}
	return d
}

// withoutNewcomersAbove takes the folders that an object has lain under all through a load as they are now.
// The move has given their new viewers nothing.
func (w *writer) withoutNewcomersAbove(object string, d departure) departure {
	above := w.grantPath(w.servedIn(object))
	for i, left := range d {
		if d[i].IsSettled = false; left.IsSettled && slices.Contains(above, left.Name) {
			w.getJSON(indexKey(newcomersPrefix, left.Name, ""), &d[i].Newcomers)
		}
	}
	return d
}

// copyDeparture comes before an old id's origin is given to a new one. If that has the origin too, by another departure,
// neither speaks for all of the text, and the origin is judged as it is now.
func (w *writer) copyDeparture(old, object, origin string) {
	d := w.departureOf(old, origin)
	if !w.has(indexKey(originPrefix, object, origin)) {
		w.setJSON(originPathPrefix, object, origin, d)
	} else if !slices.Equal(d, w.departureOf(object, origin)) {
		w.delete(indexKey(originPathPrefix, object, origin))
	}
}

func (w *writer) departureOf(object, origin string) (d departure) {
	w.getJSON(indexKey(originPathPrefix, object, origin), &d)
	return d
}

// pathOf returns a departure's folders, or the origin's present path if there is no departure.
func (w *writer) pathOf(d departure, origin *folder) (path []string) {
	if d == nil {
		return w.grantPath(origin)
	}
	for _, left := range d {
		path = append(path, left.Name)
	}
	return path
}

// noteNewcomer follows the storing of a slot.
func (w *writer) noteNewcomer(before, after *slot) {
	other := keys.ViewerEnd
	if after.fact.Relation == keys.ViewerEnd {
		other = keys.Viewer
	} else if after.fact.Relation != keys.Viewer {
		return
	}
	hasRow := func(s *slot) bool { return s.present || s.excludes() || len(s.provisional) > 0 }
	if after.fact.Bucket != keys.Folders || hasRow(before) == hasRow(after) {
		return
	}
	name, viewer, count := after.fact.Name(), string(after.fact.Target), 0
	isCounted := w.isUsed(keys.Derived.Key(newcomersPrefix)) && w.getJSON(indexKey(newcomersPrefix, name, ""), &count)
	if isCounted && w.has(indexKey(newcomerPrefix, name, viewer)) {
		return
	}
	if after.fact.Relation == keys.Viewer && after.present {
		earlier := memo(&w.firstViewers, name, func() []string { return nil })
		w.firstViewers[name] = append(earlier, viewer)
	}
	switch {
	case !isCounted:
	case hasRow(before): // rows that go and come back make no newcomer
		w.setJSON(newcomerPrefix, name, viewer, 0)
	case !hasRow(w.load(keys.FactKey(name, other, viewer))):
		w.setJSON(newcomersPrefix, name, "", count+1)
		w.setJSON(newcomerPrefix, name, viewer, count+1)
	}
}

// A pastSet names a folder's viewers or exclusions without its later newcomers.
type pastSet struct {
	now  *viewerSet
	left leftFolder
}

// asAt takes the newcomers since a departure out of an object's viewers or exclusions.
func (w *writer) asAt(d departure, object string, now *viewerSet) *viewerSet {
	i := slices.IndexFunc(d, func(left leftFolder) bool { return left.Name == object })
	if i < 0 || len(now.until) == 0 {
		return now
	}
	return memo(&w.access.past, pastSet{now, d[i]}, func() *viewerSet {
		prefix, until := indexKey(newcomerPrefix, object, ""), maps.Clone(now.until)
		w.compared += len(until)
		w.scan(prefix, func(key, value []byte) {
			var number int
			w.compared++
			if w.fail(json.Unmarshal(value, &number)); number > d[i].Newcomers {
				delete(until, string(key[len(prefix):]))
			}
		})
		if len(until) == len(now.until) {
			return now // sets are told apart by their address
		}
		return newViewerSet(until)
	})
}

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
