package permissions

import (
	"encoding/json"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/keys"
)

// A new place may get its readers after its text, so an id that has left a folder with a pin is judged again
// by each write that gives it some.

const (
	// exitPrefix, an id and a folder hold an exit.
	exitPrefix = "q3"
	// watchPrefix, a name, and an exit's id and origin say that the name's grants reach the id. The value is the origin.
	watchPrefix = "q4"
)

// An exit is what is known of text that has left a folder with a pin, for another id.
type exit struct {
	id, origin string
	// Had are the viewers that it had then.
	Had []string `json:"had,omitempty"`
	// Walled are those whom it has been walled off from, for the folder's revocations.
	Walled []string `json:"walled,omitempty"`
}

func (w *writer) exitOf(id, origin string) exit {
	e := exit{id: id, origin: origin}
	if value, ok := w.get(indexKey(exitPrefix, id, origin)); ok {
		w.fail(json.Unmarshal(value, &e))
	}
	return e
}

func (w *writer) saveExit(e exit, readers []string) {
	e.Had, e.Walled = slices.Compact(slices.Sorted(slices.Values(e.Had))), slices.Compact(slices.Sorted(slices.Values(e.Walled)))
	value, err := json.Marshal(e)
	w.fail(err)
	w.setDerived(exitPrefix, e.id, e.origin, value)
	in := w.folderOf(e.id)
	names := slices.DeleteFunc(w.withoutOwnViewers(w.keptOutOf(readers, slices.Concat(e.Had, e.Walled)), e.origin, in), isUser)
	for _, name := range slices.Concat(names, w.placesOf(e.id)) {
		w.setDerived(watchPrefix, name, e.id+e.origin, []byte(e.origin))
	}
}

// placesOf returns an object and the folders above it.
func (w *writer) placesOf(object string) []string {
	names := []string{object}
	for f := range w.tree.chain(w.folderOf(object)) {
		names = append(names, f.name)
	}
	return names
}

// A newGrant is a viewer, parent or membership that the request has made.
type newGrant struct {
	before *slot
	source string
}

func (w *writer) noteGrant(before, after *slot, source string) {
	if !w.protocol3 && after.grants() && !after.sameFact(before) && !after.fact.Restricts() && after.fact.Relation != keys.Level &&
		w.isUsed(keys.Derived.Key(watchPrefix)) {
		w.newGrants[string(after.key)] = newGrant{before, source}
	}
}

// judgeNewGrants runs at the end of a write, when its groups have their members.
func (w *writer) judgeNewGrants() {
	defer func(held int) { w.details.Held = w.details.Held[:held] }(len(w.details.Held)) // the request asked to lift none
	sources, joiners := map[string]string{}, map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(w.newGrants)) {
		if g := w.newGrants[key]; g.before.fact.Relation != keys.MemberOf {
			sources[g.before.fact.Name()] = g.source
		} else if g.source != keys.ByHand {
			for _, group := range slices.Sorted(maps.Keys(w.principals(string(g.before.fact.Target)))) {
				sources[group], joiners[group] = g.source, append(joiners[group], g.before.fact.Name())
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		ids, prefix := map[string][]string{}, indexKey(watchPrefix, name, "")
		w.scan(prefix, func(key, origin []byte) {
			ids[string(origin)] = append(ids[string(origin)], string(key[len(prefix):len(key)-len(origin)]))
		})
		for _, origin := range slices.Sorted(maps.Keys(ids)) {
			if joined := w.revokedAmong(joiners[name], origin); len(joined) > 0 || !isGroup(name) {
				for _, id := range ids[origin] {
					w.judgeAgain(w.exitOf(id, origin), joined, sources[name])
				}
			}
		}
	}
}

// revokedAmong leaves out the users whom a folder's revocations didn't name before the request, such as new staff.
func (w *writer) revokedAmong(joiners []string, origin string) []string {
	r := w.revokedFrom(origin, joiners)
	revoked := slices.Concat(r.viewers, r.above, r.onceAbove)
	return slices.DeleteFunc(slices.Clone(joiners), func(joiner string) bool { return isUser(joiner) && !w.wasAmong(joiner, revoked) })
}

// wasAmong reports whether a user or group had the grants of one of some principals before the request.
func (w *writer) wasAmong(name string, principals []string) bool {
	seen := map[string]bool{name: true}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		for _, group := range w.targets(queue[0], keys.MemberOf) {
			if key := keys.FactKey(queue[0], keys.MemberOf, group); !seen[group] && w.newGrants[string(key)].before == nil && w.load(key).grants() {
				seen[group], queue = true, append(queue, group)
			}
		}
	}
	return slices.ContainsFunc(principals, func(principal string) bool { return seen[principal] })
}

// judgeAgain is for an id's new viewers, or else for some who have joined its viewers' groups.
func (w *writer) judgeAgain(e exit, joiners []string, source string) {
	old, fresh, replaced := w.readersByAge(e)
	readers, in := slices.Concat(old, fresh), w.folderOf(e.id)
	had := slices.Concat(e.Had, e.Walled)
	isLifted := func(principal string) bool {
		return !w.has(keys.FactKey(e.id, keys.Blocked, principal)) && !w.isWalled(in, principal)
	}
	switch {
	case len(joiners) == 0:
		w.wallRegainers(&e, slices.Concat(had, old, replaced), fresh, source)
	case !slices.ContainsFunc(e.Walled, isLifted): // or a person has let the text be read where it is
		joiners = slices.DeleteFunc(slices.Clone(joiners), func(name string) bool { return w.wasAmong(name, old) || w.isKeptOut(name, readers) })
		w.wallRegainers(&e, had, joiners, source)
	}
	w.saveExit(e, readers)
}

// readersByAge returns an id's viewers, and those of the parents that the request has replaced. The fresh ones are the request's.
// What a person gives the id itself isn't fresh, nor are most grants within the origin, whose own pins let them pass.
func (w *writer) readersByAge(e exit) (old, fresh, replaced []string) {
	within, isBeyondNewParent := w.laterName(e.origin, w.folderOf(e.id)), false
	isFresh := func(key []byte, object string) bool {
		g, isNew := w.newGrants[string(key)]
		if isNew && within != nil {
			return g.source != keys.ByHand && w.bypassesParent(e.origin, within, string(g.before.fact.Target))
		}
		return isNew && (object != e.id || g.source != keys.ByHand)
	}
	for _, object := range w.placesOf(e.id) {
		for _, viewer := range w.targets(object, keys.Viewer) {
			if isBeyondNewParent || isFresh(keys.FactKey(object, keys.Viewer, viewer), object) {
				fresh = append(fresh, viewer)
			} else {
				old = append(old, viewer)
			}
		}
		parent := w.load(keys.FactKey(object, keys.Parent, ""))
		if !parent.grants() && !parent.mirrorMayGrant() {
			break
		}
		if isFresh(parent.key, object) {
			isBeyondNewParent, replaced = true, append(replaced, w.readersOf([]*slot{w.newGrants[string(parent.key)].before})...)
		}
		if within != nil && within.name == object {
			within = nil
		}
	}
	return old, fresh, replaced
}
