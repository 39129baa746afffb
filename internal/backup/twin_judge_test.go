package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// The judge knows by brute force who may read what. Restrictions belong to true versions and their descendants.
// It has none of the rules for ids or departures.

type timedGrant struct {
	viewer string
	until  int
}

func admits(grants []timedGrant, principals map[string]bool, night int) bool {
	return slices.ContainsFunc(grants, func(g timedGrant) bool { return principals[g.viewer] && night < g.until })
}

// An exclusion is an end. A revocation is one at night 0.
type exclusion struct {
	edge
	end int
}

// A closing of a version is a wall against a user, the retraction of a sentence, or with neither of all its text from some night on.
type closing struct {
	version, sentence, from int
	user                    string
}

// A shutOut is a user whom an exclusion kept from a version when it moved. The rest says what may excuse a reading.
type shutOut struct {
	version    int
	user       string
	nights     []int
	viewers    []timedGrant
	isPersonal bool
	cameAlong  []string
	// byID says that the move was to another id, and so is none of the rest of a split.
	byID  bool
	night int
}

type postponement struct {
	exclusion
	night int
}

type judge struct {
	now int
	feedRows
	ends    map[edge]int
	revoked map[edge]bool
	told    map[feedMove]bool
	// latest has the last true version that each id has been sent, and sent has all.
	latest    map[string]int
	sent      map[int]bool
	closed    []closing
	held      []int
	shut      []*shutOut
	excused   map[*shutOut]bool
	postponed []postponement
	// onLeaving has the exclusions that something had as it went into no folder.
	onLeaving map[string][]exclusion
	// named has the users whom any exclusion has ever named.
	named map[string]bool
}

func newJudge() *judge {
	return &judge{
		feedRows: feedRows{map[string]string{}, map[edge]int{}, map[edge]bool{}},
		ends:     map[edge]int{}, revoked: map[edge]bool{}, told: map[feedMove]bool{}, latest: map[string]int{}, sent: map[int]bool{},
		excused: map[*shutOut]bool{}, onLeaving: map[string][]exclusion{}, named: map[string]bool{},
	}
}

func (j *judge) clone() *judge {
	c := *j // the rows are replaced, and never changed
	c.ends, c.revoked, c.told, c.latest, c.sent = maps.Clone(j.ends), maps.Clone(j.revoked), maps.Clone(j.told), maps.Clone(j.latest), maps.Clone(j.sent)
	c.excused, c.onLeaving, c.named = maps.Clone(j.excused), maps.Clone(j.onLeaving), maps.Clone(j.named)
	c.closed, c.held, c.shut, c.postponed = slices.Clip(j.closed), slices.Clip(j.held), slices.Clip(j.shut), slices.Clip(j.postponed)
	return &c
}

func (j *judge) principals(user string) map[string]bool {
	found := map[string]bool{user: true}
	for size := 0; size < len(found); {
		size = len(found)
		for row := range j.members {
			if found[row.from] {
				found[row.to] = true
			}
		}
	}
	return found
}

func (j *judge) endOf(row edge) int { return cmp.Or(j.ends[row], never) }

func (j *judge) grants(objects []string) (found []timedGrant) {
	for row := range j.viewers {
		if slices.Contains(objects, row.from) && !j.revoked[row] {
			found = append(found, timedGrant{row.to, j.endOf(row)})
		}
	}
	return found
}

func (j *judge) exclusions(isWanted func(object string) bool) (found []exclusion) {
	for row, end := range j.ends {
		if isWanted(row.from) && !j.revoked[row] {
			found = append(found, exclusion{row, end})
		}
	}
	for row := range j.revoked {
		if isWanted(row.from) {
			found = append(found, exclusion{row, 0})
		}
	}
	return found
}

func (j *judge) keepOut(id string, cameAlong []string, judged []exclusion) {
	version, isSent := j.latest[id]
	if !isSent {
		return
	}
	path := pathIn(j.parents, id)
	all, grants := j.exclusions(func(object string) bool { return slices.Contains(path, object) }), j.grants(path)
	all = slices.DeleteFunc(all, func(e exclusion) bool { return slices.Contains(judged, e) })
	for _, user := range twinUsers {
		mine, s := j.principals(user), &shutOut{version: version, user: user, viewers: grants, cameAlong: cameAlong, night: j.now}
		s.isPersonal = slices.ContainsFunc(all, func(e exclusion) bool { return e.to == user && e.end == 0 })
		for night := j.now; night < twinNights+4; night++ {
			if slices.ContainsFunc(all, func(e exclusion) bool { return mine[e.to] && e.end <= night }) && !admits(grants, mine, night) {
				s.nights = append(s.nights, night)
			}
		}
		if len(s.nights) > 0 {
			j.shut = append(j.shut, s)
		}
	}
}

func (j *judge) noteMoves(parents map[string]string) {
	for _, id := range sortedNames(j.latest) {
		path := pathIn(j.parents, id)
		i := slices.IndexFunc(path, func(object string) bool { return j.parents[object] != parents[object] })
		if len(path) == 1 || i < 0 {
			continue
		}
		var judged []exclusion
		if i == len(path)-1 { // a move by way of no folder is one move
			judged = j.onLeaving[path[i]]
		}
		j.keepOut(id, path[:i+min(i, 1)], judged)
	}
	for name := range j.parents {
		if parents[name] == "" {
			j.onLeaving[name] = j.exclusions(func(object string) bool { return slices.Contains(pathIn(j.parents, object), name) })
		}
	}
}

func (j *judge) sync(rows feedRows) {
	withFirst, moved := maps.Clone(rows.parents), maps.Clone(rows.parents)
	maps.Copy(withFirst, j.parents)
	j.noteMoves(withFirst)
	for row, end := range rows.viewers {
		if end < j.endOf(row) {
			j.ends[row] = end
		}
	}
	maps.DeleteFunc(moved, func(object, _ string) bool { return j.parents[object] == "" })
	j.noteMoves(moved)
	for row, end := range rows.viewers {
		if slices.Contains(twinFolders, row.from) && j.endOf(row) < end && end < never {
			j.postponed, j.ends[row] = append(j.postponed, postponement{exclusion{row, end}, j.now}), end
		}
	}
	j.feedRows = rows
}

func (j *judge) load(w *world, versions []int) {
	for _, number := range versions {
		for v := w.versions[number]; len(v.movedFrom) > 0; v.movedFrom = v.movedFrom[1:] {
			if v.movedFrom[0] != v.id {
				j.tell(feedMove{v.movedFrom[0], v.id, v.movedAt})
			}
		}
	}
	for _, number := range versions {
		id := w.versions[number].id
		j.latest[id], j.sent[number] = max(number, j.latest[id]), true
	}
}

func movesInOrder(moves map[feedMove]bool) []feedMove {
	return slices.SortedFunc(maps.Keys(moves), func(a, b feedMove) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
}

func (j *judge) tell(move feedMove) {
	if j.told[move] {
		return
	}
	j.told[move] = true
	if j.parents[move.from] != "" {
		earlier := len(j.shut)
		j.keepOut(move.from, nil, nil)
		for _, s := range j.shut[earlier:] {
			s.byID = true
		}
	}
	own, onward := j.exclusions(func(object string) bool { return object == move.from }), []feedMove{move}
	for i := 0; i < len(onward); i++ {
		for _, e := range own {
			if row := (edge{onward[i].to, e.to}); e.end == 0 {
				j.revoked[row] = true
			} else {
				j.ends[row] = min(e.end, j.endOf(row))
			}
		}
		for _, next := range movesInOrder(j.told) {
			if next.from == onward[i].to && next.at >= onward[i].at && !slices.Contains(onward, next) {
				onward = append(onward, next)
			}
		}
	}
}

func (j *judge) catchUp(old, backup *judge) {
	old = old.clone()
	old.noteMoves(j.parents)
	ours, theirs := movesInOrder(j.told), movesInOrder(old.told)
	for _, move := range ours {
		old.tell(move)
	}
	for _, move := range theirs {
		j.tell(move)
	}
	j.closed, j.held, j.shut = slices.Concat(j.closed, old.closed), slices.Concat(j.held, old.held), slices.Concat(j.shut, old.shut)
	maps.Copy(j.excused, old.excused)
	maps.Copy(j.named, old.named)
	maps.Copy(j.revoked, old.revoked)
	for id, version := range old.latest {
		j.latest[id] = max(version, j.latest[id])
	}
	for row, end := range old.ends {
		if end != backup.ends[row] {
			j.ends[row] = min(end, j.endOf(row))
		}
	}
}

func (j *judge) ancestors(w *world, version int, onlyTold bool) []int {
	found := []int{version}
	for i := 0; i < len(found); i++ {
		for _, source := range w.versions[found[i]].sources {
			if !slices.Contains(found, source.version) && (!onlyTold || source.move == feedMove{} || j.told[source.move]) {
				found = append(found, source.version)
			}
		}
	}
	return found
}

// hasChangedID reports whether some of an earlier version's text has come to a version by way of another id.
func (j *judge) hasChangedID(w *world, version, earlier int) bool {
	return slices.ContainsFunc(w.versions[version].sources, func(s versionSource) bool {
		return s.move != feedMove{} && slices.Contains(j.ancestors(w, s.version, false), earlier) || j.hasChangedID(w, s.version, earlier)
	})
}

// isExcused lets in whoever has since joined the old viewers, been granted what moved, or had their end postponed.
func (j *judge) isExcused(s *shutOut, id string) bool {
	mine, path := j.principals(s.user), pathIn(j.parents, id)
	cameAlong := slices.DeleteFunc(slices.Clone(path), func(object string) bool { return !slices.Contains(s.cameAlong, object) })
	return !s.isPersonal && admits(s.viewers, mine, j.now) || admits(j.grants(cameAlong), mine, j.now) ||
		slices.ContainsFunc(j.postponed, func(p postponement) bool {
			return slices.Contains(path, p.from) && mine[p.to] && p.night >= s.night && j.now < p.end
		})
}

// shutFrom returns what keeps a user from a version's text now, whether or not that has been excused.
func (j *judge) shutFrom(w *world, user string, version int) (found []*shutOut) {
	ancestors := j.ancestors(w, version, false)
	for _, s := range j.shut {
		if s.user != user || !slices.Contains(ancestors, s.version) || s.byID && !j.hasChangedID(w, version, s.version) {
			continue
		}
		if j.isExcused(s, w.versions[version].id) {
			j.excused[s] = true
		}
		if slices.Contains(s.nights, j.now) {
			found = append(found, s)
		}
	}
	return found
}

// leak says why a user may not read some sentences of a version, or returns "". Text whose move is yet to be declared is no leak.
func (j *judge) leak(w *world, user string, version int, text []int) string {
	told := j.ancestors(w, version, true)
	isTold := func(sentence int) bool {
		return !slices.ContainsFunc(w.itineraries[sentence], func(m feedMove) bool { return !j.told[m] })
	}
	for _, c := range j.closed {
		if c.user != "" && c.user != user || c.from > j.now {
			continue
		}
		isShared := slices.ContainsFunc(text, func(sentence int) bool {
			isClosed := sentence == c.sentence || c.sentence == 0 && slices.Contains(w.versions[c.version].text, sentence)
			return isClosed && (isTold(sentence) || slices.Contains(told, c.version))
		})
		isRetraction := c.user == "" && c.from == 0 // which closes only the text that was there
		if isShared || !isRetraction && slices.Contains(told, c.version) {
			return fmt.Sprintf("past %+v of %s", c, w.versions[c.version].id)
		}
	}
	for _, s := range j.shutFrom(w, user, version) {
		if slices.Contains(told, s.version) && !j.excused[s] {
			return fmt.Sprintf("past %+v of %s", *s, w.versions[s.version].id)
		}
	}
	return ""
}

// owes reports whether a live version's place admits a user, and nothing that the judge knows of keeps them out.
func (j *judge) owes(w *world, user string, version int) bool {
	ancestors := j.ancestors(w, version, false)
	isClosed := slices.ContainsFunc(j.closed, func(c closing) bool {
		return slices.Contains(ancestors, c.version) && (c.user == "" || c.user == user)
	})
	return !isClosed && admits(j.grants(pathIn(j.parents, w.versions[version].id)), j.principals(user), j.now) && len(j.shutFrom(w, user, version)) == 0
}

func (j *judge) noteNamed() {
	for _, e := range j.exclusions(func(string) bool { return true }) {
		for _, user := range twinUsers {
			if j.principals(user)[e.to] {
				j.named[user] = true
			}
		}
	}
}
