package backup

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// Whatever leaves a folder or a group keeps its walls and level. What has left one in this cluster has kept only those
// of the backup, so leavers gives it those that the old cluster has added since, and that it would have kept too.
type leavers struct {
	// edited must have been read after the survivor's restrictions were applied.
	edited       *edits
	ours, theirs factReader
	// presentIDs returns the ids that something has now in this cluster.
	presentIDs func(name string) []string
	// eachTheirs gives take all of the survivor's facts.
	eachTheirs func(take func(*wire.Op)) error
	out        batcher[restriction]
	// given names the restrictions, and newWalls has, by principal, the objects of those that are walls.
	given    map[string]bool
	newWalls map[string][]string
	levels   map[string]uint8
}

// A storedFact is a fact with its record.
type storedFact struct {
	keys.Fact
	op *wire.Op
}

// A factReader returns each name's facts, as they were when it was first asked for them. It keeps its first error.
type factReader struct {
	get   versions.Getter
	known map[string][]storedFact
	err   error
}

func (r *factReader) of(name string) []storedFact {
	if facts, ok := r.known[name]; ok || r.err != nil {
		return facts
	}
	ops, err := r.get(nil, [][]byte{keys.FactPrefix(name)})
	var facts []storedFact
	for _, op := range ops {
		fact, parseErr := keys.ParseFact(op.Key, op.Value)
		facts, err = append(facts, storedFact{fact, op}), cmp.Or(err, parseErr)
	}
	if r.known == nil {
		r.known = map[string][]storedFact{}
	}
	r.known[name], r.err = facts, err
	return facts
}

// above returns a name and the folders or groups that it is in. Each has whether a new link leads to it.
func (r *factReader) above(name string, isNew func(storedFact) bool) map[string]bool {
	found := map[string]bool{name: false}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		for _, f := range r.of(queue[0]) {
			if !isLink(f.Fact) {
				continue
			}
			next, byNewLink := containerOf(f.Fact), found[queue[0]] || isNew != nil && isNew(f)
			if had, seen := found[next]; !seen || byNewLink && !had {
				found[next], queue = byNewLink, append(queue, next)
			}
		}
	}
	return found
}

func containerOf(link keys.Fact) string {
	if link.Relation == keys.Parent {
		return "folder:" + string(link.Target)
	}
	return string(link.Target)
}

func (l *leavers) isNew(f storedFact) bool {
	return l.edited.isTheirNews(pair{key: f.op.Key, theirs: f.op})
}

// mayHaveNews reports whether a catch-up has written anything about a name, or may have brought a wall or level
// to what the survivor has it in.
func (l *leavers) mayHaveNews(name string) bool {
	if l.edited.caughtUp == nil || l.edited.caughtUp[name] {
		return true
	}
	mayRestrict := func(f storedFact) bool { return (f.Restricts() || isLink(f.Fact)) && l.isNew(f) }
	for place, byNewLink := range l.theirs.above(name, l.isNew) {
		if l.edited.caughtUp[place] && (byNewLink || len(l.given) > 0 || slices.ContainsFunc(l.theirs.of(place), mayRestrict)) {
			return true
		}
	}
	return false
}

func (l *leavers) run() error {
	l.given, l.newWalls, l.levels = map[string]bool{}, map[string][]string{}, map[string]uint8{}
	var memberships []keys.Fact
	for _, key := range slices.Sorted(maps.Keys(l.edited.before)) {
		before := l.edited.before[key]
		link, err := keys.ParseFact([]byte(key), before.GetValue())
		if err != nil || before == nil || !isLink(link) { // it is no fact, or no link that the backup had
			continue
		}
		isStillTheirs := slices.ContainsFunc(l.theirs.of(link.Name()), func(f storedFact) bool {
			return f.Relation == link.Relation && string(f.Target) == string(link.Target)
		})
		if isStillTheirs && link.Relation == keys.MemberOf {
			memberships = append(memberships, link)
		} else if isStillTheirs {
			if err := l.leaveFolder(link); err != nil {
				return err
			}
		}
	}
	return cmp.Or(l.leaveGroups(memberships), l.ours.err, l.theirs.err, l.out.flush())
}

func (l *leavers) leaveFolder(link keys.Fact) error {
	folders := l.theirs.above(containerOf(link), l.isNew)
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		for _, f := range l.theirs.of(folder) {
			if !f.Restricts() || !folders[folder] && !l.isNew(f) || isTemporary(f.Fact) {
				continue
			}
			for _, id := range l.presentIDs(link.Name()) {
				if !l.has(id, f.Fact) {
					if err := l.give(id, f.Fact); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// isTemporary reports whether a wall is one that a large load had put up while it wrote.
func isTemporary(wall keys.Fact) bool {
	return strings.HasPrefix(string(wall.Target), keys.HoldPrefix)
}

// has reports whether a document or folder is under a wall or level here.
func (l *leavers) has(object string, r keys.Fact) bool {
	for name := range l.ours.above(object, nil) {
		for _, f := range l.ours.of(name) {
			if f.Relation == r.Relation && (string(f.Target) == string(r.Target) || r.Relation == keys.Level && f.Level() > r.Level()) {
				return true
			}
		}
	}
	return false
}

// give puts a wall or level on an object.
func (l *leavers) give(object string, r keys.Fact) error {
	key, value, name := keys.FactKey(object, r.Relation, string(r.Target)), []byte(nil), object+" blocked "+string(r.Target)
	if r.Relation == keys.Level {
		key, value, name = keys.FactKey(object, r.Relation, ""), r.Target, object+" level "+strconv.Itoa(int(r.Level()))
		if l.levels[object] >= r.Level() {
			return nil
		}
		l.levels[object] = r.Level()
	} else {
		l.newWalls[string(r.Target)] = append(l.newWalls[string(r.Target)], object)
	}
	fact, err := keys.ParseFact(key, value)
	if err != nil || l.given[strconv.Quote(name)] {
		return err
	}
	l.given[strconv.Quote(name)] = true
	return l.out.add(restriction{change: fact.Change(true)})
}

// leaveGroups comes last, since a wall that has just been given may be against one of the groups.
func (l *leavers) leaveGroups(memberships []keys.Fact) error {
	if len(memberships) == 0 {
		return nil
	}
	allWalls := map[string][]string{}
	err := l.eachTheirs(func(op *wire.Op) {
		if f, err := keys.ParseFact(op.Key, op.Value); err == nil && f.Relation == keys.Blocked && !isTemporary(f) {
			group := string(f.Target)
			if allWalls[group] = append(allWalls[group], f.Name()); l.isNew(storedFact{f, op}) {
				l.newWalls[group] = append(l.newWalls[group], f.Name())
			}
		}
	})
	for _, link := range memberships {
		groups := l.theirs.above(containerOf(link), l.isNew)
		for _, member := range l.presentIDs(link.Name()) {
			remaining := l.ours.above(member, nil)
			for _, group := range slices.Sorted(maps.Keys(groups)) {
				objects := l.newWalls[group]
				if _, isStillIn := remaining[group]; isStillIn {
					continue
				} else if groups[group] {
					objects = slices.Concat(objects, allWalls[group])
				}
				for _, object := range objects {
					err = cmp.Or(err, l.give(object, keys.Fact{Relation: keys.Blocked, Target: []byte(member)}))
				}
			}
		}
	}
	return err
}
