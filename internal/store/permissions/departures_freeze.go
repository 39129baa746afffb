package permissions

import (
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/provisional"
)

// A freezer makes the departures of paths. It reads each folder once, however many things leave it.
type freezer struct {
	*frozenStore
	// view is the store before the request, and live the store after it.
	view, live *writer

	exclusions map[reading][]exclusions
	viewers    map[reading]string
	remainders map[string]string
	taken      map[string][]*slot
	barriers   map[string]bool
	heads      map[string]*wire.FrozenHead
}

func newFreezer(s *frozenStore, before store.Txn, live *writer) *freezer {
	k := newRecords(before, nil)
	return &freezer{frozenStore: s, live: live, view: &writer{records: k, req: live.req, tree: newTree(k), groups: map[string][]string{}}}
}

// A scope says which revocations and ends count.
type scope struct {
	// withNew counts those that the request has brought.
	withNew bool
	// owner is an authoritative source, whose own ends don't count.
	owner string
	// placer gives something its first parent. Ends of that source that have come ahead of their grants don't count,
	// and if it has announced the move, nor does any that it has brought since.
	placer      string
	isAnnounced bool
}

type reading struct {
	holder string
	scope
}

// exclusions is the frozen revocations, or the frozen ends, of one holder.
type exclusions struct {
	holder, name string
	// paths is set for one that is only suspected.
	paths provisional.Paths
}

// pathOf returns an object and all the folders above it.
func (f *freezer) pathOf(object string) []string {
	path := []string{object}
	for above := range f.view.tree.chain(f.view.folderOf(object)) {
		path = append(path, above.name)
	}
	return path
}

// freeze returns the departures of a path's first object. It leaves out what is covered, and adds the rest to that.
// Only those of the holders count that isWanted picks by their position.
//
// The viewers above a folder that doesn't inherit are no readers of what is in it. So each stretch of the path between
// such folders has a departure of its own, with the viewers at and below it.
func (f *freezer) freeze(path []string, isWanted func(int) bool, in scope, covered coverage) (drafts []*wire.DraftDeparture) {
	for i := 0; i < len(path); {
		end := f.endOfStretch(path, i)
		sure := &wire.Departure{Epoch: f.epoch()}
		for ; i < end; i++ {
			if !isWanted(i) {
				continue
			}
			for _, e := range f.exclusionsAt(path, i, in) {
				if e.paths != nil {
					suspected := &wire.Departure{Exclusions: []string{e.name}, Viewers: f.viewersOf(path[:end], in), Epoch: sure.Epoch}
					drafts = append(drafts, &wire.DraftDeparture{Departure: suspected, Paths: e.paths, Giver: e.holder})
				} else if name := f.uncovered(e.name, covered[e.holder]); name != "" {
					sure.Exclusions, covered[e.holder] = append(sure.Exclusions, name), append(covered[e.holder], name)
				}
			}
		}
		if len(sure.Exclusions) > 0 {
			sure.Viewers = f.viewersOf(path[:end], in)
			drafts = append(drafts, &wire.DraftDeparture{Departure: sure, Giver: path[0]})
		}
	}
	return drafts
}

func everyHolder(int) bool   { return true }
func firstHolder(i int) bool { return i == 0 }

// endOfStretch returns the position after the last folder whose viewers reach the one at start.
func (f *freezer) endOfStretch(path []string, start int) int {
	for i := start; i < len(path)-1; i++ {
		if i == 0 && len(f.view.load(noInheritKey(path[0])).others(keys.Kept)) > 0 || i > 0 && f.isBarrier(path[i]) {
			return i + 1
		}
	}
	return len(path)
}

func (f *freezer) isBarrier(folder string) bool {
	return memo(&f.barriers, folder, func() bool { return f.view.isPrivate(folder) || !f.view.load(parentKey(folder)).shown().grants() })
}

// exclusionsAt returns those of one holder in a path. A folder whose parent is revoked excludes everyone.
func (f *freezer) exclusionsAt(path []string, i int, in scope) []exclusions {
	holder := path[i]
	if i == 0 && !f.mayHaveExclusions(holder, in) {
		return nil
	}
	all := memo(&f.exclusions, reading{holder, in}, func() []exclusions { return f.readExclusions(holder, in) })
	if i == 0 { // to place it ends the revocation of its own parent
		return slices.DeleteFunc(slices.Clone(all), func(e exclusions) bool { return f.rules(e.name).Find(keys.Everyone) != nil })
	}
	return all
}

// mayHaveExclusions spares most documents all but one read.
func (f *freezer) mayHaveExclusions(object string, in scope) bool {
	return slices.ContainsFunc(f.states(in), func(w *writer) bool {
		if !f.live.exclusionsIndexed {
			return w.belongsInIndex(object)
		}
		return w.isUsed(belowKeys) && w.isIndexedIn(w.folderOf(object), object)
	})
}

func (f *freezer) states(in scope) []*writer {
	if in.withNew {
		return []*writer{f.view, f.live}
	}
	return []*writer{f.view}
}

func (f *freezer) readExclusions(holder string, in scope) (all []exclusions) {
	if in.placer == "" {
		if head := f.headOf(holder); head != nil {
			return f.exclusionsByHead(holder, head, in)
		}
	}
	revoked, ends, isCutOff := map[string]int64{}, map[string]int64{}, false
	for _, w := range f.states(in) {
		isCutOff = isCutOff || !isDocument(holder) && w.excludesOthers(holder)
		for _, viewer := range slices.Sorted(maps.Keys(w.exclusionsOf(holder).until)) {
			grant, end := w.load(keys.FactKey(holder, keys.Viewer, viewer)), w.load(keys.FactKey(holder, keys.ViewerEnd, viewer))
			if grant.isRevoked() {
				revoked[viewer] = 0
			}
			if until, isKnown := ends[viewer]; end.present && !in.spares(w, end) && (!isKnown || keys.ParseEnd(end.target) < until) {
				ends[viewer] = keys.ParseEnd(end.target)
			}
			all = append(all, slices.Concat(f.suspectedExclusions(grant), f.suspectedExclusions(end))...)
		}
	}
	for _, some := range []map[string]int64{revoked, ends} {
		if len(some) > 0 {
			all = append(all, exclusions{holder: holder, name: f.freezeExclusions(holder, some)})
		}
	}
	if isCutOff {
		all = append(all, f.everyoneAt(holder))
	}
	return all
}

// suspectedExclusions returns the provisional revocations of a viewer's slot, or the provisional ends of an end's.
func (f *freezer) suspectedExclusions(s *slot) (all []exclusions) {
	for _, r := range s.provisional {
		holder := s.fact.Name()
		all = append(all, exclusions{holder, f.freezeExclusions(holder, map[string]int64{string(s.fact.Target): r.Number}), r.Paths})
	}
	return all
}

func (f *freezer) everyoneAt(folder string) exclusions {
	return exclusions{holder: folder, name: f.freezeExclusions(folder, map[string]int64{keys.Everyone: 0})}
}

// spares reports whether an end makes no departure.
func (in scope) spares(w *writer, end *slot) bool {
	if in.placer != "" && end.has(in.placer) && !end.has(keys.ExportedEnds) {
		awaitsGrant := w.has(indexKey(awaitsPrefix, end.fact.Name(), string(end.fact.Target)))
		if awaitsGrant || in.isAnnounced && len(end.others(in.placer)) == 0 {
			return true
		}
	}
	return w.isOwnedBy(in.owner, end.key)
}

func (f *freezer) freezeExclusions(holder string, until map[string]int64) string {
	rules := frozenRules(until)
	for _, rule := range rules {
		f.withGrantees(rule)
	}
	return f.putRules(&wire.FrozenRules{Holder: holder, Rules: rules})
}

// withGrantees gives a user who is revoked by name the groups that they are in, so that joining another frees nothing.
func (f *freezer) withGrantees(rule *wire.FrozenRule) *wire.FrozenRule {
	if rule.Until == 0 && isUser(rule.Principal) && rule.Principal != keys.Everyone {
		rule.Grantees = frozenRules(f.view.grantees(rule.Principal))
	}
	return rule
}

func frozenRules(until map[string]int64) (rules []*wire.FrozenRule) {
	for _, principal := range slices.Sorted(maps.Keys(until)) {
		rules = append(rules, &wire.FrozenRule{Principal: principal, Until: until[principal]})
	}
	return rules
}

// viewersOf returns the names of the frozen viewers of some objects.
func (f *freezer) viewersOf(objects []string, in scope) (names []string) {
	in = scope{withNew: in.withNew}
	for _, object := range objects {
		names = append(names, memo(&f.viewers, reading{object, in}, func() string {
			if name := f.viewersByHead(object, in); name != "" {
				return name
			}
			until := maps.Clone(f.view.ownViewers(object).until)
			if len(until) == 0 && isFolder(object) {
				f.addViewersOfLaterNames(until, object)
			}
			if in.withNew && len(until) > 0 {
				for viewer, end := range f.live.exclusionsOf(object).until {
					until[viewer] = min(until[viewer], end)
				}
			}
			return f.putViewers(until)
		}))
	}
	return nameSet(names)
}

// addViewersOfLaterNames is for a folder with no viewer left. A feed may move its rows to the folder's new name before the files follow.
func (f *freezer) addViewersOfLaterNames(until map[string]int64, folder string) {
	for _, later := range f.live.reach(folder)[1:] {
		if later.isSame() {
			maps.Copy(until, f.view.ownViewers(later.name).until)
		}
	}
}

// nameSet sorts some names, and leaves out repeats and "".
func nameSet(names ...[]string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(names...)))), func(name string) bool { return name == "" })
}

// coverage has, by their holder, the names of the exclusions that have departed already.
type coverage map[string][]string

// uncovered returns the name of those of some exclusions that some others lack, or "" if there are none.
func (f *freezer) uncovered(name string, covered []string) string {
	if len(covered) == 0 {
		return name
	}
	return memo(&f.remainders, name+strings.Join(covered, ""), func() string {
		all := f.layers(name)
		isCovered := func(rule *wire.FrozenRule) bool {
			return slices.ContainsFunc(covered, func(other string) bool {
				earlier := f.layers(other).Find(rule.Principal)
				return earlier != nil && earlier.Until <= rule.Until
			})
		}
		if f.w.frozen == nil {
			return f.putRules(&wire.FrozenRules{Holder: all.Holder(), Rules: slices.DeleteFunc(all.Flat().Rules, isCovered)})
		}
		var inBoth []string
		for _, other := range covered {
			switch earlier := f.layers(other); {
			case shareBase(all, earlier):
				return f.putRules(&wire.FrozenRules{Holder: all.Holder(), Rules: slices.DeleteFunc(rulesBeyond(all, earlier), isCovered)})
			case sizeOf(earlier) < sizeOf(all):
				inBoth = append(inBoth, principalsOf(earlier)...)
			default:
				inBoth = append(inBoth, principalsOf(all)...)
			}
		}
		inBoth = slices.DeleteFunc(inBoth, func(principal string) bool { return all.Find(principal) == nil || !isCovered(all.Find(principal)) })
		if isEmpty(all) {
			return ""
		}
		return f.amend(name, all.Holder(), inBoth, func(string, *wire.FrozenRule) *wire.FrozenRule { return nil })
	})
}

// inherit returns copies of the departures of the folders in a path, but for those that are known, and adds to those.
// A folder's departure cuts off only the grants from above, so the copy admits the viewers at and below the folder.
func (f *freezer) inherit(path []string, in scope, known *[]string) (drafts []*wire.DraftDeparture) {
	if !f.live.isUsed(bearerKeys) && !f.live.isUsed(keys.WaitingKeys) {
		return nil
	}
	for i := 1; i < len(path); i++ {
		drafts = append(drafts, f.inheritWaiting(path[:i+1], in, known)...)
		for _, s := range memo(&f.taken, path[i], func() []*slot { return f.view.departureSlots(path[i]) }) {
			name := string(s.fact.Target)
			if slices.Contains(*known, name) || !f.stands(name) {
				continue
			}
			*known = append(*known, name)
			copied := f.withViewers(name, f.viewersOf(path[:i+1], in))
			if s.present {
				drafts = append(drafts, &wire.DraftDeparture{Departure: copied, Giver: path[i], Inherited: true})
			}
			for _, r := range s.provisional {
				drafts = append(drafts, &wire.DraftDeparture{Departure: copied, Paths: r.Paths, Giver: path[i], Inherited: true})
			}
		}
	}
	return drafts
}

func (w *writer) departureSlots(object string) (slots []*slot) {
	for _, name := range w.targets(object, keys.Departure) {
		slots = append(slots, w.load(keys.FactKey(object, keys.Departure, name)))
	}
	return slots
}
