package permissions

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store/provisional"
)

// Frozen: this is how release 0.3.1 applied the entries of protocol 7, which must replay as they did. Mend nothing here.
// Departures have replaced it.

// Whoever an exclusion keeps from a text is still kept from it after a load, or a key without the scope lift, has moved
// it. Every route becomes a transit, and judge gives the text a kept wall against each who would regain it.
//
// A transit is judged at once, so that the next move finds its walls. It is judged again when its request ends, and when
// its load's temporary wall comes down, since a load grants after it has moved.

// A transit is a text's way to where an object now lies.
type transit struct {
	// object has the text now. It had the name old before, and lay in from, which may be nil.
	object, old string
	from        *folder
	// left is how from stood then, if the text may first be judged later. Otherwise it is nil.
	left departure
	// wasServed says that from gave the text its grants.
	wasServed bool
	// source makes the move. owner is that source if it is authoritative.
	source, owner string
	// question is set if the move is only suspected.
	question provisional.Paths
	// ignores picks the regains that something else answers for. It may be nil.
	ignores func(holder, regain) bool
	// withFolder says that the text has only come along with its folder, whose own transit answers for what is above.
	withFolder bool
	// staysPut says that the object was only meant to be in from, and has come back to nowhere.
	staysPut bool
	// isBack says that the object has lain in its new folder before, with exclusions of its own or inside it.
	isBack bool
	// histories has how the texts at and below the object stood when they left, by their holder now.
	histories map[string]*history
}

// A history is the standings of a text that have exclusions, and its latest one.
type history struct {
	latest    standing
	standings []standing
}

// excludedAt, and the name of an origin, say in a kept wall's pin that the wall stands for an exclusion.
// ownExclusionAt is instead of it if the exclusion is the walled object's own. The origin is then followed by the folders
// whose grants reached the object there, each after a folderSeparator.
const excludedAt, ownExclusionAt = "excluded at ", "excluded by itself at "

const folderSeparator = "\x00"

// cutExcludedAt takes an entry of a kept wall's pin.
func cutExcludedAt(keptFrom string) (origin string, ok bool) {
	if origin, ok = strings.CutPrefix(keptFrom, ownExclusionAt); ok {
		origin, _, _ = strings.Cut(origin, folderSeparator)
		return origin, true
	}
	return strings.CutPrefix(keptFrom, excludedAt)
}

// transitPrefix and an object, in the bucket keys.Derived, hold its departure behind a temporary wall, as JSON.
const transitPrefix = "Transit1/"

// firstPlacePrefix and an object hold the earlierExclusions that it had when it got its first parent behind a temporary wall.
const firstPlacePrefix = "FirstPlace1/"

// earlierExclusions has the excluded viewers, by their holder, from under whose exclusions a first parent is a move.
// A holder is listed too if it has origins. The value is stored as JSON.
type earlierExclusions map[string][]string

// judgeMove follows a change of an object's parent.
func (w *writer) judgeMove(before, after *slot, source string) {
	object, to := after.fact.Name(), w.tree.folder(after.target)
	t := &transit{object: object, old: object, from: w.tree.folder(before.target), wasServed: before.grants(), source: source}
	if w.comparesEnds() && (w.keepsWalls(source) || w.confined) {
		w.indexAtAndBelow(object)
	}
	switch {
	case !w.comparesEnds() || w.err != nil || t.from == nil && !w.isIndexedIn(to, object):
		return
	case !w.keepsWalls(source) && w.othersFolderLeft(object, t.from, to) == nil:
		if after.grants() && to != t.from { // to grant a walls-only parent moves nothing
			w.forgetOrigins(object, w.originsOf(object)...)
		}
		return
	case t.from != nil:
		t.owner = w.ownerOfLink(before, source)
	case w.carrying || source == keys.FolderSource: // it places a new id, whose copy is judged
		return
	case w.isAuthoritative(source):
		t.owner = source
	}
	if t.from == nil && len(w.originsOf(object)) == 0 {
		t.ignores = func(h holder, r regain) bool { return w.isSparedByFirstPlace(h, r, source) }
	}
	if !isDocument(object) && w.isIndexedIn(to, object) {
		t.left = w.departureFrom(t)
	}
	w.leaveBeforeFirstViewers(t, to)
	w.addOriginsAbovePrivate(t)
	w.begin(t)
	w.noteBehindTempWall(t)
}

// noteBehindTempWall keeps what it takes to judge a transit again once its load has granted.
func (w *writer) noteBehindTempWall(t *transit) {
	switch {
	case len(t.histories) == 0 || !w.isBehindTempWall(t.object):
	case t.ignores == nil:
		w.setJSON(transitPrefix, t.object, "", w.withSettledMarked(w.departureFrom(t)))
	default: // by then, the exclusions that came with the load will look like any others
		if earlier := w.earlierExclusionsOf(t); len(earlier) > 0 {
			w.setJSON(firstPlacePrefix, t.object, "", earlier)
		}
	}
}

// earlierExclusionsOf takes the transit to a first parent. It stops at more holders than judge would look at.
func (w *writer) earlierExclusionsOf(t *transit) earlierExclusions {
	earlier := earlierExclusions{}
	for queue := []string{t.object}; len(queue) > 0 && len(earlier) <= mostJudgedBelow+1 && w.err == nil; queue = queue[1:] {
		h := holder{name: queue[0], excluded: w.exclusionsOf(queue[0])}
		if w.servedIn(h.name) == nil && h.name != t.object {
			continue
		}
		isSpared := func(viewer string) bool { return t.ignores(h, regain{overlap: overlap{excluded: viewer}}) }
		if viewers := slices.DeleteFunc(slices.Sorted(maps.Keys(h.excluded.until)), isSpared); len(viewers)+len(w.originsOf(h.name)) > 0 {
			earlier[h.name] = viewers
		}
		queue = append(queue, w.indexedIn(h.name)...)
	}
	return earlier
}

func (w *writer) isBehindTempWall(object string) bool {
	return w.hasPrefix(keys.FactKey(object, keys.Blocked, keys.HoldPrefix))
}

// addOriginsAbovePrivate is for an authoritative source, whose own "inherit false" stays behind. That no longer stands
// in for the exclusions above its folder, so the text is judged as if it had lain there too.
func (w *writer) addOriginsAbovePrivate(t *transit) {
	if t.owner == "" {
		return
	}
	for _, left := range w.chainLeft(t.from, w.folderOf(t.object)) {
		above := w.folderOf(left.name)
		if w.isOwnedBy(t.owner, noInheritKey(left.name)) && slices.ContainsFunc(w.grantPath(above), w.hasExclusions) {
			w.addOriginOf(&transit{object: t.object, from: above}, nil)
		}
	}
}

// hasExclusions reports whether any bear on what leaves a folder, apart from those above it.
func (w *writer) hasExclusions(name string) bool {
	return len(w.exclusionsOf(name).until)+len(w.originsOf(name)) > 0 || w.excludesOthers(name)
}

// comesWithFirstPlace reports whether an end is loaded together with its object's first parent, which is then no move.
// A large load writes its ends before its parents, and their grants afterwards.
func (w *writer) comesWithFirstPlace(h holder, r regain, source string) bool {
	end := w.load(keys.FactKey(h.name, keys.ViewerEnd, r.excluded))
	awaitsGrant := end.has(source) && w.ownViewers(h.name).until[r.excluded] == 0 && w.has(indexKey(awaitsPrefix, h.name, r.excluded))
	_, isNew := w.newExclusions[string(end.key)]
	return h.excluded.until[r.excluded] > 0 && (awaitsGrant || isNew)
}

// judgeBehindTempWall follows the end of a temporary wall.
func (w *writer) judgeBehindTempWall(object, source string) {
	if !w.comparesEnds() {
		return
	}
	judge := func(left departure, ignores func(holder, regain) bool) {
		t := &transit{object: object, old: object, left: left, wasServed: true, source: source, ignores: ignores}
		if len(left) > 0 {
			t.from = w.tree.folder(folderID(left[0].Name))
		}
		if w.isAuthoritative(source) {
			t.owner = source
		}
		w.begin(t)
	}
	var earlier earlierExclusions
	if key := indexKey(firstPlacePrefix, object, ""); w.isUsed(keys.Derived.Key(firstPlacePrefix)) && w.getJSON(key, &earlier) {
		w.delete(key)
		judge(nil, func(h holder, r regain) bool {
			_, isEarlier := slices.BinarySearch(earlier[h.name], r.excluded)
			return h.isOwn && !isEarlier
		})
	}
	if !w.isUsed(keys.Derived.Key(transitPrefix)) {
		return
	}
	var left departure
	if w.getJSON(indexKey(transitPrefix, object, ""), &left) {
		w.delete(indexKey(transitPrefix, object, ""))
		judge(w.withoutNewcomersAbove(object, left), nil)
	}
}

// judgeCopy follows a copy to a new id. isAsked says that the folders' revocations have become questions,
// whose release must leave no wall behind.
func (w *writer) judgeCopy(c *picketv1.CopyRestrictions, isAsked bool, source string) (changed bool) {
	if !w.comparesEnds() || !c.Placed || w.err != nil {
		return false
	}
	w.copying = c
	defer func() { w.copying = nil }()
	from := w.tree.folder(w.asLeft(c, w.load(parentKey(c.From))).target)
	t := &transit{object: c.To, old: c.From, from: from, wasServed: true, source: source}
	if c.Provisional {
		t.question = questionOf(c)
	}
	if to := w.folderOf(c.To); from != nil && to != nil && from != to {
		t.withFolder = w.isSameFolder(from.name, to.name)
	}
	// A root that is imported by path leaves served what was served already. So does a folder that merely takes in
	// another's files, each of which is judged.
	isSpared := c.Unchanged && !c.Strict || c.Guessed && !isDocument(c.To)
	t.ignores = func(h holder, r regain) bool {
		isFoldersRevocation := !isDocument(h.name) && h.excluded.until[r.excluded] == 0
		return isFoldersRevocation && (isSpared || isAsked && w.readsUntil(r.principal, w.readersOf(c.To)) == 0)
	}
	changed = w.judge(t)
	w.recordOrigins(t)
	return changed
}

// judgeAsIfIn keeps the ends of a folder that an object was meant to enter, and may not.
func (w *writer) judgeAsIfIn(object string, in *folder, question provisional.Paths, source string) (changed bool) {
	return w.comparesEnds() && w.judge(&transit{
		object: object, old: object, from: in, wasServed: true, source: source, question: question, staysPut: true,
		ignores: func(h holder, r regain) bool {
			return h.isOwn || r.origin != in.String() || h.excluded.until[r.excluded] == 0
		},
	})
}

// isSameFolder reports whether a folder is another, under that one's name or an exact later one.
func (w *writer) isSameFolder(earlier, name string) bool {
	return earlier == name || slices.ContainsFunc(w.reach(earlier), func(p place) bool { return p.name == name && p.isSame() })
}

func (w *writer) begin(t *transit) {
	w.judge(t)
	w.noteFormerPlace(t)
	if w.recordOrigins(t); len(t.histories) > 0 {
		w.transits = append(w.transits, t)
	}
}

// judgeTransitsAgain ends a request.
func (w *writer) judgeTransitsAgain() {
	for _, t := range w.transits[:w.transitsBeforeGrant] {
		w.judge(t)
	}
}

// recordOrigins notes where a text has come from, unless all the exclusions that it had there are still above it.
func (w *writer) recordOrigins(t *transit) {
	if t.old != t.object {
		for _, origin := range w.originsOf(t.old) {
			questions, _ := w.doubtAbout(t.old, origin)
			w.copyDeparture(t.old, t.object, origin)
			w.addOrigin(t.object, origin, questions.Along(t.question))
		}
	}
	if t.from == nil || t.withFolder || len(t.histories) == 0 {
		return
	}
	above := w.grantPath(w.servedIn(t.object))
	if len(above) == 0 || slices.ContainsFunc(w.pathOf(t.left, t.from), func(name string) bool {
		return !slices.Contains(above, name) && w.hasExclusions(name)
	}) {
		w.addOriginOf(t, t.question)
	}
}

// mostJudgedBelow bounds the things with exclusions that one folder's move looks at.
const mostJudgedBelow = 5_000

// judge walls off whoever would regain the text of a transit's object, or of anything in it.
func (w *writer) judge(t *transit) (changed bool) {
	to := w.servedIn(t.object)
	home := slices.DeleteFunc(slices.Concat(w.originsOf(t.old), w.originsOf(t.object)), func(origin string) bool { return !w.returnsTo(t, origin, to) })
	t.isBack = t.old == t.object && !t.staysPut && to != nil && w.hasLainIn(t.object, to)
	changed = w.judgePath(t, []string{t.object}, to, home)
	if t.staysPut || t.old != t.object { // each thing in a folder with a new id has a copy of its own
		return changed
	}
	addsReaders := w.mayAddReadersBelow(t, to)
	if len(home) == 0 && !addsReaders && !t.isBack {
		return changed
	}
	for queue, judged := [][]string{{t.object}}, 0; len(queue) > 0 && w.err == nil; queue = queue[1:] {
		inside := w.indexedIn(queue[0][0])
		if judged += len(inside); judged > mostJudgedBelow {
			if !addsReaders {
				return changed
			}
			// There is no time to tell who would regain what, so none of the new place's viewers is let in.
			w.keepWall(noInheritKey(t.object), excludedAt+t.from.String(), t.source)
			w.addOriginOf(t, nil)
			return true
		}
		for _, name := range inside {
			if w.servedIn(name) != nil {
				path := slices.Concat([]string{name}, queue[0])
				changed, queue = w.judgePath(t, path, to, home) || changed, append(queue, path)
			}
		}
	}
	return changed
}

// returnsTo reports whether a transit brings its text back to an origin. A folder that has come along with the text
// is that only once it lies where it lay.
func (w *writer) returnsTo(t *transit, origin string, to *folder) bool {
	switch {
	case to == nil || t.staysPut || t.question != nil || origin == t.from.String() && t.wasServed || !w.isSameFolder(origin, to.name):
		return false
	case t.withFolder:
		isSame := func(left leftFolder, name string) bool { return w.isSameFolder(left.Name, name) }
		return slices.EqualFunc(w.departureOf(t.old, origin), w.grantPath(to), isSame)
	}
	return true
}

// mayAddReadersBelow reports whether a folder has exclusions inside, and comes under a viewer that it lacked.
func (w *writer) mayAddReadersBelow(t *transit, to *folder) bool {
	if isDocument(t.object) || !w.isUsed(keys.Derived.Key(belowPrefix)) || !w.hasPrefix(indexKey(belowPrefix, t.object, "")) {
		return false
	}
	above := memo(&t.histories, "", func() *history {
		h := &history{latest: standing{departure: t.left}}
		if t.wasServed {
			w.fill(&h.latest, w.pathOf(t.left, t.from))
		}
		return h
	})
	return to != nil && w.hasOtherReaders(folderID(to.name), above.latest.readers)
}

// judgePath judges the first object of a path that leads up to the one that has moved. home is the origins that it is back in.
func (w *writer) judgePath(t *transit, path []string, to *folder, home []string) (changed bool) {
	object := path[0]
	whole := slices.Concat(path, w.grantPath(to))
	isBack := len(home) > 0 && w.dropKeptExclusions(object, home, whole[1:])
	h := w.historyOf(t, path)
	if h == nil {
		return false
	}
	if isBack { // the last place's viewers were kept out only by the walls that have just gone
		h.latest = standing{}
	}
	after := w.readersOf(whole...)
	if t.isBack && !w.isBehindTempWall(t.object) { // the place may have yet to get its viewers
		changed = w.dropNeedlessWalls(object, after)
	}
	for _, s := range h.standings {
		for _, holder := range s.holders {
			admitted := after
			if t.withFolder && !holder.isOwn && s.origin == t.from.name {
				admitted = w.readersOf(object)
			}
			for _, r := range w.regainsAt(holder, s, h.latest, admitted) {
				if slices.Equal(r.under, whole[1:]) { // the wall is needed in the very place that it would name, so no return may end it
					r.under = nil
				}
				if t.ignores == nil || !t.ignores(holder, r) {
					changed = w.keepOut(t, object, r) || changed
				}
			}
		}
	}
	w.countComparisons(t.object)
	return changed
}

// historyOf returns nil if no exclusion bears on the text of a path's first object.
func (w *writer) historyOf(t *transit, path []string) *history {
	if h := t.histories[path[0]]; h != nil {
		return h
	}
	h, old := &history{latest: standing{departure: t.left}}, append(slices.Clone(path[:len(path)-1]), t.old)
	seen := map[[2]string]bool{}
	var visit func(moving []string, in *folder, d departure, questions provisional.Paths)
	visit = func(moving []string, in *folder, d departure, questions provisional.Paths) {
		s, whole := w.standingIn(moving, in, d), slices.Concat(moving, w.pathOf(d, in))
		s.questions = questions
		bearing := whole
		if len(path) > 1 && len(seen) == 0 { // those above it have been judged, and their walls hold here
			s.holders, bearing = slices.DeleteFunc(s.holders, func(h holder) bool { return h.name != path[0] }), whole[:1]
		}
		if w.compared += len(whole); len(s.holders) > 0 {
			granting := w.asFarAsInherited(t, whole, len(moving))
			if i := slices.Index(granting, t.object); i >= len(moving) { // the origin has come along, and had other readers until now
				granting = slices.Concat(granting[:i+1], w.pathOf(t.left, t.from))
			}
			w.fill(&s, granting)
			h.standings = append(h.standings, s)
		}
		for i, name := range bearing {
			for _, origin := range w.originsOf(name) {
				if key := [2]string{name, origin}; !seen[key] {
					seen[key] = true
					earlier, _ := w.doubtAbout(name, origin)
					visit(whole[:i+1], w.tree.folder(folderID(origin)), w.departureOf(name, origin), earlier.Along(questions))
				}
			}
		}
	}
	if visit(old, t.from, t.left, nil); len(h.standings) == 0 {
		return nil
	}
	if t.wasServed {
		old = w.asFarAsInherited(t, slices.Concat(old, w.pathOf(t.left, t.from)), len(old))
	}
	w.fill(&h.latest, append(old, w.namesWithTheirRows(old)...))
	return memo(&t.histories, path[0], func() *history { return h })
}

// namesWithTheirRows returns the new names of the folders in a path that have no viewer left. A feed may move its rows
// to a folder's new name before the files follow.
func (w *writer) namesWithTheirRows(path []string) (names []string) {
	for _, name := range path {
		if isDocument(name) || len(w.ownViewers(name).until) > 0 {
			continue
		}
		for _, later := range w.reach(name)[1:] {
			if later.isSame() {
				names = append(names, later.name)
			}
		}
	}
	return names
}

// asFarAsInherited cuts a path off above what has moved, if that is private by more than a kept limit,
// or else above a folder that a question withholds.
func (w *writer) asFarAsInherited(t *transit, path []string, moving int) []string {
	if len(w.load(noInheritKey(path[moving-1])).others(keys.Kept)) > 0 {
		return path[:moving]
	}
	isWithheld := func(name string) bool {
		parent := w.load(parentKey(name))
		return len(parent.provisional) > 0 && !parent.shown().grants()
	}
	if w.anyProvisional() && !t.withFolder {
		if i := slices.IndexFunc(path[moving:], isWithheld); i >= 0 {
			return path[:moving+i+1]
		}
	}
	return path
}

// keepOut gives an object the wall that stands for an exclusion. It is provisional if that is, or the move.
func (w *writer) keepOut(t *transit, object string, r regain) (changed bool) {
	key, wall := keys.FactKey(object, keys.Blocked, r.principal), restrictionOf(keys.Blocked, nil)
	if !w.has(key) {
		w.countWall(t.object)
	}
	questions := r.questions.Along(t.question)
	restrict := func(paths provisional.Paths) {
		changed = w.restrict(key, provisional.With(wall, place{name: object, paths: paths}.pathsFrom(r.holder))) || changed
	}
	for _, causeKey := range r.causeKeys() {
		cause := w.load(causeKey)
		if r.holder == w.copying.GetFrom() {
			cause = w.asLeft(w.copying, cause)
		}
		for _, p := range cause.provisional {
			restrict(provisional.Paths(p.Paths).Along(questions))
		}
		switch {
		case r.excluded != "" && !cause.excludes(), w.isOwnedBy(t.owner, causeKey):
		case questions != nil:
			restrict(questions)
		default:
			changed = changed || !w.hasOwn(key)
			keptFrom := excludedAt + r.origin
			if r.holder == object {
				keptFrom = ownExclusionAt + strings.Join(slices.Concat([]string{r.origin}, r.under), folderSeparator)
			}
			w.keepWall(key, keptFrom, t.source)
			if r.origin == t.from.String() {
				w.addOriginOf(t, nil)
			}
		}
	}
	return changed
}

// keptOutOf returns the principals against which an object has walls that stand for exclusions.
func (w *writer) keptOutOf(object string) []string {
	if !w.walls.hasKept() {
		return nil
	}
	return memo(&w.access.keptOut, object, func() []string {
		return slices.DeleteFunc(w.suffixes(keys.PinKey(keys.FactKey(object, keys.Blocked, ""))), func(principal string) bool {
			origins := w.load(keys.FactKey(object, keys.Blocked, principal)).pin.GetKeptFrom()
			return !slices.ContainsFunc(origins, func(origin string) bool {
				_, ok := cutExcludedAt(origin)
				return ok
			})
		})
	})
}

// dropKeptExclusions ends what an object has kept for the exclusions of origins that it is in again. under is the folders
// above it now. Its own exclusions hold only against those that it lay under then, and no other's wall stands in for them.
func (w *writer) dropKeptExclusions(object string, home, under []string) (dropped bool) {
	isHome := func(origin string) bool {
		name, ok := cutExcludedAt(origin)
		if strings.HasPrefix(origin, ownExclusionAt) && !slices.EqualFunc(strings.Split(origin, folderSeparator)[1:], under, w.isSameFolder) {
			return false
		}
		return ok && slices.Contains(home, name)
	}
	for _, principal := range w.keptOutOf(object) {
		dropped = w.dropKept(keys.FactKey(object, keys.Blocked, principal), isHome) || dropped
	}
	return w.dropKept(noInheritKey(object), isHome) || dropped
}

// dropNeedlessWalls ends the walls for an object's own exclusions, if the folders that it is back in let nobody past those.
func (w *writer) dropNeedlessWalls(object string, after readers) (dropped bool) {
	own, alone := holder{name: object, excluded: w.exclusionsOf(object)}, standing{readers: w.readersOf(object)}
	if len(w.keptOutOf(object)) == 0 || len(w.regainsAt(own, alone, alone, after)) > 0 {
		return false
	}
	for _, principal := range w.keptOutOf(object) {
		if len(sharedKeys(own.excluded.until, w.principals(principal))) > 0 {
			isOwn := func(origin string) bool { return strings.HasPrefix(origin, ownExclusionAt) }
			dropped = w.dropKept(keys.FactKey(object, keys.Blocked, principal), isOwn) || dropped
		}
	}
	return dropped
}

// comparisonsPerWall is about how many readers can be compared in the time that it takes to keep one wall.
const comparisonsPerWall = 25

// countComparisons counts the work of a judgement towards the bound on a request.
func (w *writer) countComparisons(leaver string) {
	for ; w.compared >= comparisonsPerWall; w.compared -= comparisonsPerWall {
		w.countWall(leaver)
	}
}
