package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// The twin's world is the truth at a feed's source: documents, their ids and folders, and grants. Times are nights.

const twinNights, never = 10, 1_000_000

var (
	twinUsers   = numberedNames("user:u", 6)
	twinGroups  = numberedNames("group:g", 4)
	twinFolders = numberedNames("folder:f", 6)
)

func numberedNames(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// An edge is an object and its viewer, or a member and its group.
type edge struct{ from, to string }

func sortedEdges[V any](set map[edge]V) []edge {
	return slices.SortedFunc(maps.Keys(set), func(a, b edge) int { return slices.Compare([]string{a.from, a.to}, []string{b.from, b.to}) })
}

func sortedNames[V any](set map[string]V) []string { return slices.Sorted(maps.Keys(set)) }

// feedRows is a whole file of permissions. viewers has their ends.
type feedRows struct {
	parents map[string]string
	viewers map[edge]int
	members map[edge]bool
}

type feedMove struct {
	from, to string
	at       int
}

// A trueVersion is one line of the feed. Its text is sentences, by their numbers.
type trueVersion struct {
	id        string
	text      []int
	movedFrom []string
	movedAt   int
	night     int
	sources   []versionSource
}

// A versionSource is an earlier version that another was made of. move is zero if the id stayed.
type versionSource struct {
	version int
	move    feedMove
}

type world struct {
	feedRows
	r                *rand.Rand
	reuses, excludes bool
	night, serial    int
	versions         []trueVersion
	live             map[string]int
	earlierIDs       map[string][]string
	// itineraries has the moves that each sentence has made, and granted every viewer that there has been.
	itineraries map[int][]feedMove
	granted     map[edge]bool
}

func pickOne[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func newWorld(r *rand.Rand, reuses, excludes bool) *world {
	w := &world{
		feedRows: feedRows{map[string]string{}, map[edge]int{}, map[edge]bool{}}, r: r, reuses: reuses, excludes: excludes, night: 1,
		live: map[string]int{}, earlierIDs: map[string][]string{}, itineraries: map[int][]feedMove{}, granted: map[edge]bool{},
	}
	for i, folder := range twinFolders {
		if i > 0 && r.IntN(2) == 0 {
			w.parents[folder] = pickOne(r, twinFolders[:i])
		}
	}
	for i, user := range twinUsers {
		for j, group := range twinGroups {
			if j == 0 && i < 5 || j > 0 && r.Float64() < 0.35 {
				w.members[edge{user, group}] = true
			}
		}
	}
	if r.IntN(2) == 0 {
		w.members[edge{twinGroups[3], twinGroups[2]}] = true
	}
	for range 9 {
		w.grant(pickOne(r, twinFolders))
	}
	for range 5 {
		w.create(w.freshID(), 0)
	}
	return w
}

func (w *world) fresh() int      { w.serial++; return w.serial }
func (w *world) freshID() string { return fmt.Sprint("doc:d", w.fresh()) }

func (w *world) rows() feedRows {
	return feedRows{maps.Clone(w.parents), maps.Clone(w.viewers), maps.Clone(w.members)}
}

func (w *world) grant(object string) {
	row := edge{object, pickOne(w.r, slices.Concat(twinUsers, twinGroups, twinGroups))}
	if w.granted[row] {
		return
	}
	w.granted[row], w.viewers[row] = true, never
	if w.r.Float64() < 0.15 && w.excludes {
		w.viewers[row] = w.night + w.r.IntN(6)
	}
}

// put makes a version of some earlier ones. Without named ids, a line keeps its latest move, as a table's column would.
func (w *world) put(id string, text, earlier []int, named ...string) {
	v := trueVersion{id: id, text: text, movedFrom: named, movedAt: w.night, night: w.night}
	if named == nil && earlier != nil {
		v.movedFrom, v.movedAt = w.versions[earlier[0]].movedFrom, w.versions[earlier[0]].movedAt
	}
	for _, number := range earlier {
		source := versionSource{version: number}
		if old := w.versions[number]; old.id != id {
			source.move = feedMove{old.id, id, v.movedAt}
			for _, sentence := range old.text {
				if slices.Contains(text, sentence) {
					w.itineraries[sentence] = append(w.itineraries[sentence], source.move)
				}
			}
		}
		v.sources = append(v.sources, source)
	}
	w.live[id], w.versions = len(w.versions), append(w.versions, v)
}

func (w *world) create(id string, at int) {
	w.put(id, []int{w.fresh(), w.fresh(), w.fresh()}, nil)
	w.versions[w.live[id]].movedAt, w.parents[id] = at, pickOne(w.r, twinFolders)
	if w.r.Float64() < 0.4 {
		w.grant(id)
	}
}

// A takenDocument has left its id, with its rows.
type takenDocument struct {
	version int
	text    []int
	folder  string
	viewers map[string]int
}

func (w *world) take(id string) takenDocument {
	taken := takenDocument{w.live[id], w.versions[w.live[id]].text, w.parents[id], map[string]int{}}
	for row, end := range w.viewers {
		if row.from == id {
			taken.viewers[row.to] = end
			delete(w.viewers, row)
		}
	}
	delete(w.live, id)
	delete(w.parents, id)
	return taken
}

func (w *world) give(id, old string, text []int, taken takenDocument) {
	w.put(id, text, []int{taken.version}, old)
	if w.parents[id] = taken.folder; w.r.Float64() >= 0.6 {
		w.parents[id] = pickOne(w.r, twinFolders)
	}
	for viewer, end := range taken.viewers {
		w.viewers[edge{id, viewer}], w.granted[edge{id, viewer}] = end, true
	}
}

func (w *world) nextNight() {
	w.night++
	for range 1 + w.r.IntN(4) {
		w.change()
	}
}

func (w *world) change() {
	kinds := []string{"edit", "new", "rename", "rename", "return", "split", "merge", "move", "move", "move folder", "grant", "drop", "member", "end"}
	if w.reuses {
		kinds = append(kinds, "swap", "reuse", "shift")
	}
	idle := slices.DeleteFunc(sortedNames(w.live), func(id string) bool { return w.versions[w.live[id]].night == w.night })
	w.r.Shuffle(len(idle), func(i, j int) { idle[i], idle[j] = idle[j], idle[i] })
	switch kind := pickOne(w.r, kinds); kind {
	case "new":
		w.create(w.freshID(), 0)
	case "move folder":
		folder, to := pickOne(w.r, twinFolders), pickOne(w.r, twinFolders)
		if !slices.Contains(pathIn(w.parents, to), folder) {
			w.parents[folder] = to
		}
	case "grant":
		w.grant(pickOne(w.r, slices.Concat(twinFolders, twinFolders, sortedNames(w.live))))
	case "drop":
		if len(w.viewers) > 0 {
			delete(w.viewers, pickOne(w.r, sortedEdges(w.viewers)))
		}
	case "member":
		row := edge{pickOne(w.r, twinUsers), pickOne(w.r, twinGroups)}
		if w.members[row] = !w.members[row]; !w.members[row] {
			delete(w.members, row)
		}
	case "end":
		timed := slices.DeleteFunc(sortedEdges(w.viewers), func(row edge) bool { return !slices.Contains(twinFolders, row.from) || w.viewers[row] == never })
		if len(timed) > 0 {
			row := pickOne(w.r, timed)
			w.viewers[row] = max(1, w.viewers[row]+pickOne(w.r, []int{-1, 3, 3}))
		}
	default:
		if len(idle) >= 2 {
			w.changeDocument(kind, idle[0], idle[1:])
		}
	}
}

func (w *world) changeDocument(kind, id string, others []string) {
	switch text := w.versions[w.live[id]].text; kind {
	case "edit":
		w.put(id, append(slices.Clone(text), w.fresh()), []int{w.live[id]})
	case "move":
		w.parents[id] = pickOne(w.r, twinFolders)
	case "rename", "return", "reuse":
		w.rename(kind, id)
	case "split":
		if len(text) > 1 {
			taken, at := w.take(id), 1+w.r.IntN(len(text)-1)
			w.give(w.mostlyKept(id), id, text[:at], taken)
			w.give(w.freshID(), id, text[at:], taken)
		}
	case "merge":
		w.merge(id, others)
	default:
		other := others[0]
		first, second, last := w.take(id), w.take(other), id
		if kind == "shift" {
			last = w.freshID()
		}
		w.give(other, id, first.text, first)
		w.give(last, other, second.text, second)
		delete(w.earlierIDs, id)
		delete(w.earlierIDs, other)
	}
}

func (w *world) mostlyKept(id string) string {
	if w.r.Float64() < 0.7 {
		return id
	}
	return w.freshID()
}

func (w *world) rename(kind, id string) {
	vacant := slices.DeleteFunc(slices.Clone(w.earlierIDs[id]), func(old string) bool {
		_, isLive := w.live[old]
		return isLive || slices.ContainsFunc(w.versions, func(v trueVersion) bool { return v.night == w.night && slices.Contains(v.movedFrom, old) })
	})
	next := w.freshID()
	if kind == "return" && len(vacant) > 0 {
		next = pickOne(w.r, vacant)
	}
	taken := w.take(id)
	w.give(next, id, taken.text, taken)
	w.earlierIDs[next] = slices.DeleteFunc(slices.Clone(w.earlierIDs[id]), func(old string) bool { return old == next })
	delete(w.earlierIDs, id)
	if kind == "reuse" {
		w.create(id, w.night)
	} else {
		w.earlierIDs[next] = append(w.earlierIDs[next], id)
	}
}

// merge joins only documents with the same readers.
func (w *world) merge(id string, others []string) {
	isPlain := func(other string) bool {
		return w.parents[other] == w.parents[id] && !slices.ContainsFunc(sortedEdges(w.granted), func(row edge) bool { return row.from == other })
	}
	i := slices.IndexFunc(others, isPlain)
	if i < 0 || !isPlain(id) {
		return
	}
	first, second, host := w.take(id), w.take(others[i]), w.mostlyKept(id)
	w.put(host, slices.Concat(first.text, second.text), []int{first.version, second.version}, id, others[i])
	w.parents[host] = first.folder
}

// lines returns the versions of a night's file.
func (w *world) lines(isWhole bool) (chosen []int) {
	for _, id := range sortedNames(w.live) {
		if isWhole || w.versions[w.live[id]].night == w.night {
			chosen = append(chosen, w.live[id])
		}
	}
	w.r.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	return chosen
}

func pathIn(parents map[string]string, object string) (path []string) {
	for ; object != ""; object = parents[object] {
		path = append(path, object)
	}
	return path
}
