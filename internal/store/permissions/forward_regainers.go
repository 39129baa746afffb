package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// Who would regain moved text is worked out once for a request, and shared by all the files that it moves.

// A revokedCache is what one command has learned about the folders that its copies leave and enter.
type revokedCache struct {
	folders   map[*folder]*audience
	filedAway map[*folder]bool
	// audiences has the viewers of each folder, and each user or group alone, by name.
	audiences map[string]*audience
	grantees  map[string][]string
	// limits is limitsLost's, by the folders that are left and entered.
	limits map[[2]*folder][]folderFact
}

// forget follows the change of a fact.
func (c *revokedCache) forget(name string, relation keys.Relation) {
	if !isDocument(name) {
		c.limits = nil
	}
	switch relation {
	case keys.MemberOf:
		*c = revokedCache{}
	case keys.Viewer:
		delete(c.audiences, name)
	default:
	}
}

func memo[K comparable, V any](cache *map[K]V, key K, find func() V) V {
	value, known := (*cache)[key]
	if !known {
		if value = find(); *cache == nil {
			*cache = map[K]V{}
		}
		(*cache)[key] = value
	}
	return value
}

// An audience is some viewers.
type audience struct {
	viewers map[string]bool
	// within has them under their own names, and under each group above them.
	within map[string][]string
	// regainers is by the folder that is left. Those that are filed away share nil.
	regainers map[*folder]*regainers
}

func (w *writer) newAudience(viewers ...string) *audience {
	a := &audience{viewers: map[string]bool{}, within: map[string][]string{}}
	for _, viewer := range viewers {
		a.viewers[viewer] = true
		for principal := range w.principals(viewer) {
			a.within[principal] = append(a.within[principal], viewer)
		}
	}
	return a
}

// audiencesOf is viewers, folder by folder. None is empty.
func (w *writer) audiencesOf(first *folder, except ...*folder) (found []*audience) {
	for f := range w.tree.chain(first) {
		a := memo(&w.revoked.audiences, f.name, func() *audience { return w.newAudience(w.targets(f.name, keys.Viewer)...) })
		if len(a.viewers) > 0 && !slices.Contains(except, f) {
			found = append(found, a)
		}
		if !w.inherits(f.name) {
			break
		}
	}
	return found
}

// sharedKeys takes as long as the smaller map is large. Their order is random.
func sharedKeys[A, B any](a map[string]A, b map[string]B) (shared []string) {
	if len(b) < len(a) {
		return sharedKeys(b, a)
	}
	for key := range a {
		if _, ok := b[key]; ok {
			shared = append(shared, key)
		}
	}
	return shared
}

// regainersOf returns those whom some readers let in, and whom a folder's revocations touch.
func (w *writer) regainersOf(f *folder, readers *audience) *regainers {
	if w.isFiledAway(f) {
		f = nil
	}
	grantees := func(name string) []string {
		return memo(&w.revoked.grantees, name, func() []string { return slices.Sorted(maps.Keys(w.grantees(name))) })
	}
	return memo(&readers.regainers, f, func() *regainers {
		r := &regainers{}
		if f == nil {
			for reader := range readers.viewers {
				r.add(grantees(reader))
			}
			return r
		}
		revoked := w.revokedFrom(f)
		for _, viewer := range sharedKeys(revoked.viewers, readers.within) {
			for _, reader := range readers.within[viewer] {
				r.add(grantees(reader))
			}
		}
		for _, reader := range sharedKeys(readers.viewers, revoked.within) {
			for _, viewer := range revoked.within[reader] {
				r.add(slices.Compact(slices.Sorted(slices.Values(slices.Concat(grantees(reader), grantees(viewer))))))
			}
		}
		return r
	})
}

// regainers would regain a text, unless they could read it anyway.
type regainers struct {
	// each has, for each of them, the names by which they could. bearers counts those, by name.
	each    [][]string
	bearers map[string]int
	// atMost bounds how many an audience lets in, and rest has those that it doesn't.
	atMost map[*audience]int
	rest   map[*audience]*regainers
}

func (r *regainers) add(names []string) {
	if r.each = append(r.each, names); r.bearers == nil {
		r.bearers = map[string]int{}
	}
	for _, name := range names {
		r.bearers[name]++
	}
}

// anyOutside reports whether one of them is in none of some audiences. It takes out the widest
// first, which files have in common, and only counts the narrow ones, in which they differ.
func (r *regainers) anyOutside(had []*audience) bool {
	if len(r.each) == 0 {
		return false
	}
	total := 0
	for _, a := range had {
		total += memo(&r.atMost, a, func() (n int) {
			for _, name := range sharedKeys(a.viewers, r.bearers) {
				n += r.bearers[name]
			}
			return n
		})
	}
	if total < len(r.each) {
		return true
	}
	widest := slices.MaxFunc(had, func(a, b *audience) int { return r.atMost[a] - r.atMost[b] })
	return memo(&r.rest, widest, func() *regainers {
		rest := &regainers{}
		for _, names := range r.each {
			if !slices.ContainsFunc(names, func(name string) bool { return widest.viewers[name] }) {
				rest.add(names)
			}
		}
		return rest
	}).anyOutside(had)
}
