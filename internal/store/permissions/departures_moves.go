package permissions

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// One move may take several requests: a large load announces it first, and a feed may leave a thing in no folder for a
// night. Its departures are taken at the first, while the old place is whole. The later ones add only what is new.

// leavingPrefix and an object, in the bucket keys.Derived, hold a wire.Leaving. The digit is the format's version.
const leavingPrefix = "Leaving1/"

// mostHoldersInside bounds the things with revocations or ends that one folder's move gives departures.
const mostHoldersInside = 5_000

const allFacts = math.MaxInt

// A dueDeparture is one that an object is about to be given.
type dueDeparture struct {
	object string
	draft  *wire.DraftDeparture
}

func dueTo(object string, drafts []*wire.DraftDeparture) (due []dueDeparture) {
	for _, draft := range drafts {
		due = append(due, dueDeparture{object, draft})
	}
	return due
}

// movedBy returns the document or folder that a change may move, or "".
func movedBy(change *picketv1.PermissionChange) string {
	switch r := cmp.Or(change.GetAdd(), change.GetRemove()); {
	case r.GetRelation() == "parent", r.GetRelation() == keys.ParentWalls, strings.HasSuffix(r.GetSubject(), keys.LeavingSuffix):
		return r.Object
	case !isPrincipal(change.GetCopyRestrictions().GetFrom()):
		return change.GetCopyRestrictions().GetFrom()
	}
	return ""
}

// readLeaving returns an empty record if there is none.
func (d *departureWriter) readLeaving(prefix, name, other string) (*wire.Leaving, coverage) {
	leaving, covered := &wire.Leaving{}, coverage{}
	if d.w.isUsed(keys.Derived.Key(prefix)) {
		value, _ := d.w.get(indexKey(prefix, name, other))
		d.w.fail(leaving.UnmarshalVT(value))
	}
	for _, c := range leaving.Covered {
		covered[c.Holder] = append(covered[c.Holder], c.Rules)
	}
	return leaving, covered
}

// saveLeaving deletes a record that is empty.
func (d *departureWriter) saveLeaving(prefix, name, other string, leaving *wire.Leaving, covered coverage) {
	leaving.Covered = nil
	for _, holder := range slices.Sorted(maps.Keys(covered)) {
		for _, rules := range nameSet(covered[holder]) {
			leaving.Covered = append(leaving.Covered, &wire.Leaving_Covered{Holder: holder, Rules: rules})
		}
	}
	value, err := leaving.MarshalVT()
	d.w.fail(err)
	if len(value) > 0 {
		d.w.setDerived(prefix, name, other, value)
	} else if d.w.isUsed(keys.Derived.Key(prefix)) {
		d.w.delete(indexKey(prefix, name, other))
	}
}

// depart returns the departures of what has moved, and of the things in it.
func (d *departureWriter) depart(m *move) (due []dueDeparture) {
	leaving, covered := d.readLeaving(leavingPrefix, m.object, "")
	path, settled := d.pathLeft(m, leaving.Path)
	in := scope{withNew: len(path) > 1 && !m.isCarried, owner: m.owner}
	if len(path) == 1 { // what comes with a first parent is no cause
		in.placer, in.isAnnounced = m.source, len(leaving.Path) > 0
	}
	placesNewID := len(path) == 1 && (m.isCarried || m.source == keys.FolderSource) // whose copy has the departures
	if !m.mayLift && !placesNewID {
		due = slices.Concat(dueTo(m.object, d.old.freeze(path, everyHolder, in, covered)), d.departInside(path, in, covered))
	}
	if !m.mayLift || d.w.confined { // a confined key's scope doesn't reach what its folders have taken from others'
		due = append(due, dueTo(m.object, d.old.inherit(settled, in, &leaving.Inherited))...)
	}
	switch {
	case m.isAnnounced:
		leaving.Path = path
	case d.w.folderOf(m.object) == nil:
		leaving = &wire.Leaving{}
	default:
		leaving, covered = &wire.Leaving{}, nil
		d.forget(m.object, func(copied *wire.Leaving) bool { return !copied.Arrived }) // so that they start again, with this departure
	}
	d.saveLeaving(leavingPrefix, m.object, "", leaving, covered)
	return due
}

// pathLeft returns the path that an object leaves, and as much of it as the object's load has not been moving too.
// It takes the path at which the move was announced, unless somebody other than that load has changed the path since.
func (d *departureWriter) pathLeft(m *move, announced []string) (path, settled []string) {
	view, same := d.old.view, 0
	path = d.old.pathOf(m.object)
	for same < min(len(path), len(announced)) && path[same] == announced[same] {
		same++
	}
	if same == 0 {
		return path, path
	}
	i, fork := slices.IndexFunc(path[1:same], view.isAnnounced), path[same-1]
	if i < 0 || same < len(path) && (!view.isAnnounced(fork) || !view.load(parentKey(fork)).has(m.source)) {
		return path, path
	}
	return announced, path[:i+1]
}

func (w *writer) isAnnounced(object string) bool {
	isAnnouncement := func(rest string) bool { return strings.HasSuffix(rest, keys.LeavingSuffix) }
	return slices.ContainsFunc(w.suffixes(keys.FactKey(object, keys.Blocked, keys.HoldPrefix)), isAnnouncement)
}

// endAnnouncement is for a move that a load has announced, and perhaps never made.
func (d *departureWriter) endAnnouncement(object string) {
	leaving, covered := d.readLeaving(leavingPrefix, object, "")
	if len(leaving.Path) == 0 || d.w.isAnnounced(object) {
		return
	}
	if d.w.folderOf(object) != nil {
		covered = nil
	}
	d.saveLeaving(leavingPrefix, object, "", &wire.Leaving{}, covered)
}

// departInside gives each thing in a folder that has revocations or ends of its own a departure with those.
// If they are too many, the folder instead takes no grant from above that it didn't have.
func (d *departureWriter) departInside(path []string, in scope, covered coverage) (due []dueDeparture) {
	holders, areAll := d.holdersInside(path[0], in)
	if !areAll {
		everyone := d.old.uncovered(d.old.everyoneAt(path[0]).name, covered[path[0]])
		if everyone == "" {
			return nil
		}
		covered[path[0]] = append(covered[path[0]], everyone)
		viewers := d.old.viewersOf(path[:d.old.endOfStretch(path, 0)], in)
		return []dueDeparture{{path[0], &wire.DraftDeparture{Departure: &wire.Departure{Exclusions: []string{everyone}, Viewers: viewers}}}}
	}
	for _, holder := range holders {
		below := d.old.pathOf(holder)
		depth := slices.Index(below, path[0])
		if depth < 0 { // the index is only a hint
			continue
		}
		d.w.countWall(path[0])
		due = append(due, dueTo(holder, d.old.freeze(slices.Concat(below[:depth], path), firstHolder, in, covered))...)
	}
	return due
}

// holdersInside returns the things that a folder's grants reach, and that have revocations or ends at or below them.
func (d *departureWriter) holdersInside(folder string, in scope) (holders []string, areAll bool) {
	if isDocument(folder) {
		return nil, true
	}
	view := d.old.view
	for queue := []string{folder}; len(queue) > 0 && view.err == nil; queue = queue[1:] {
		inside := view.indexedIn(queue[0])
		if len(holders)+len(inside) > mostHoldersInside {
			return nil, false
		}
		inside = slices.DeleteFunc(inside, func(name string) bool { return view.servedIn(name) == nil })
		holders, queue = append(holders, inside...), append(queue, inside...)
	}
	if in.withNew {
		holders = nameSet(holders, d.newHoldersInside(folder))
	}
	return holders, true
}

// newHoldersInside returns those that have got a revocation or an end in the request.
func (d *departureWriter) newHoldersInside(folder string) []string {
	if d.newHolders == nil {
		d.newHolders = map[string][]string{}
		for _, key := range slices.Sorted(maps.Keys(d.w.newExclusions)) {
			path := d.old.pathOf(d.w.newExclusions[key].Name())
			for _, above := range path[1:] {
				d.newHolders[above] = append(d.newHolders[above], path[0])
			}
		}
	}
	return d.newHolders[folder]
}

// departFromVisit returns the departures that an object would take if it had lain in a folder, less those for its own rules.
func (d *departureWriter) departFromVisit(v folderVisit) []dueDeparture {
	path, in := slices.Concat([]string{v.object}, d.old.pathOf(v.folder)), scope{withNew: true, owner: v.owner}
	drafts := d.old.freeze(path, func(i int) bool { return i > 0 }, in, coverage{})
	if v.onlyEnds {
		drafts = d.without(drafts, areRevocations)
	} else {
		drafts = append(drafts, d.old.inherit(path, in, new([]string))...)
	}
	return dueTo(v.object, underQuestions(drafts, v.questions))
}
