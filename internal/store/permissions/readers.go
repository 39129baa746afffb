package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// This file compares who reads two places. It compares the ends of viewers and members, and reads no clock, so someone
// whose access has ended is never let in where someone who never had it is kept out.

// comparesEnds is false for the entries of release 0.3.0 and before, which took an ended viewer or member for a reader.
func (k *records) comparesEnds() bool { return k.tx.Protocol() >= keys.ReadersProtocol }

// A viewerSet is some users and groups, each with the time up to which it reads. It is never changed once it is made.
type viewerSet struct {
	until map[string]int64
	// groups has those of them that are groups, sorted.
	groups []string
}

func newViewerSet(until map[string]int64) *viewerSet {
	return &viewerSet{until: until, groups: slices.DeleteFunc(slices.Sorted(maps.Keys(until)), isUser)}
}

// within returns a set's users and groups under their own names, and under each group that is above them now.
func (w *writer) within(s *viewerSet) map[string][]string {
	return memo(&w.access.within, s, func() map[string][]string { return w.newAudience(slices.Sorted(maps.Keys(s.until))...).within })
}

// readers is the viewers that reach a place, by the document or folder that has them.
type readers []*viewerSet

// ownViewers returns those that a document or folder has by its own rows.
func (w *writer) ownViewers(object string) *viewerSet {
	return memo(&w.access.viewers, object, func() *viewerSet {
		until := map[string]int64{}
		for _, viewer := range w.targets(object, keys.Viewer) {
			until[viewer] = w.endOfGrant(object, keys.ViewerEnd, viewer)
		}
		return newViewerSet(until)
	})
}

// viewersAmong is ownViewers for an object's slots, which may stand otherwise than the stored ones.
func (w *writer) viewersAmong(own []*slot) *viewerSet {
	until := map[string]int64{}
	for _, s := range own {
		if s.present && s.fact.Relation == keys.Viewer {
			until[string(s.fact.Target)] = noEnd
		}
	}
	for _, s := range own {
		if viewer := string(s.fact.Target); w.comparesEnds() && s.fact.Relation == keys.ViewerEnd && until[viewer] > 0 && s.shown().present {
			until[viewer] = keys.ParseEnd(s.shown().target)
		}
	}
	return newViewerSet(until)
}

func (w *writer) endOfGrant(owner string, end keys.Relation, target string) int64 {
	if !w.comparesEnds() {
		return noEnd
	}
	return w.until(keys.FactKey(owner, end, target))
}

// grantPath returns a folder, which may be nil, and those above it as far as it inherits.
func (w *writer) grantPath(in *folder) (path []string) {
	for f := range w.tree.chain(in) {
		if path = append(path, f.name); !w.inherits(f.name) {
			break
		}
	}
	return path
}

func (w *writer) readersOf(path ...string) (r readers) {
	for _, object := range path {
		if own := w.ownViewers(object); len(own.until) > 0 {
			r = append(r, own)
		}
	}
	return r
}

// viewers returns those of a folder and of all above it, as far as it inherits.
func (w *writer) viewers(folder []byte) readers {
	return w.readersOf(w.grantPath(w.tree.folder(folder))...)
}

// grantees returns a user or group, and the groups whose grants it has, each with the time up to which it has them.
// A walls-only membership gives none.
func (w *writer) grantees(principal string) map[string]int64 {
	return memo(&w.access.grantees, principal, func() map[string]int64 {
		has := map[string]int64{principal: noEnd}
		for queue := []string{principal}; len(queue) > 0; queue = queue[1:] {
			member := queue[0]
			for _, in := range w.grantingGroups(member) {
				if end := min(has[member], in.until); end > has[in.group] {
					has[in.group], queue = end, append(queue, in.group)
				}
			}
		}
		return has
	})
}

type membership struct {
	group string
	until int64
}

// grantingGroups returns those that a user or group is directly in, but not for walls only.
func (w *writer) grantingGroups(member string) []membership {
	return memo(&w.access.granting, member, func() (all []membership) {
		for _, group := range w.targets(member, keys.MemberOf) {
			if w.load(keys.FactKey(member, keys.MemberOf, group)).grants() {
				all = append(all, membership{group, w.endOfGrant(member, keys.MemberEnd, group)})
			}
		}
		return all
	})
}

// readsUntil returns the time up to which some viewers let a user or a whole group in, or 0.
func (w *writer) readsUntil(principal string, r readers) (until int64) {
	for name, end := range w.grantees(principal) {
		for _, viewers := range r {
			until = max(until, min(end, viewers.until[name]))
		}
	}
	return until
}

// gains reports whether one of a new place's viewers would read for longer than before.
func (w *writer) gains(viewer string, before readers, after *viewerSet) bool {
	return w.readsUntil(viewer, before) < after.until[viewer]
}

// hasOtherReaders reports whether a folder may be read by somebody at a time at which some viewers don't let them in.
func (w *writer) hasOtherReaders(folder []byte, allowed readers) bool {
	return slices.ContainsFunc(w.viewers(folder), func(after *viewerSet) bool {
		gains := func(viewer string) bool { return w.gains(viewer, allowed, after) }
		return !slices.Contains(allowed, after) && slices.ContainsFunc(slices.Sorted(maps.Keys(after.until)), gains)
	})
}

// An accessCache is what one command has read about who is let in and who is excluded.
type accessCache struct {
	viewers    map[string]*viewerSet
	grantees   map[string]map[string]int64
	granting   map[string][]membership
	exclusions map[string]*viewerSet
	origins    map[string][]string
	keptOut    map[string][]string
	within     map[*viewerSet]map[string][]string
	past       map[pastSet]*viewerSet
	// overlaps is by a set of exclusions and a set of viewers.
	overlaps map[[2]*viewerSet][]overlap
}

// forget follows a change of a slot.
func (c *accessCache) forget(fact keys.Fact) {
	switch fact.Relation {
	case keys.MemberOf, keys.MemberEnd:
		*c = accessCache{}
	case keys.Viewer, keys.ViewerEnd:
		delete(c.viewers, fact.Name())
		delete(c.exclusions, fact.Name())
	case keys.Blocked:
		delete(c.keptOut, fact.Name())
	default:
	}
}
