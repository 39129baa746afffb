package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// mirrored loads both stores as a gateway does. Without moves, each id is judged by its own rules alone.
func (s *site) mirrored(withMoves bool) *mirror.Mirror {
	m, records := mirror.New(), s.Keys(keys.Through(keys.Partitions-1))
	for _, op := range records {
		var v wire.Version
		if require.NoError(s.t, v.UnmarshalVT(op.Value)); !withMoves {
			v.PresentIds = nil
			op.Value, _ = v.MarshalVT()
		}
	}
	require.NoError(s.t, m.Load(token.Permissions, s.permissions.Keys(keys.Through(keys.Principals))))
	require.NoError(s.t, m.Load(token.Versions, records))
	at := &wire.Position{Point: &wire.Point{History: 1, Revision: 1}}
	m.Start([2]*wire.Position{at, at})
	return m
}

func (s *site) presentIDs() map[string][]string {
	all := map[string][]string{}
	for _, op := range s.Keys(keys.Through(keys.Partitions - 1)) {
		var v wire.Version
		require.NoError(s.t, v.UnmarshalVT(op.Value))
		all[string(keys.Name(op.Key))] = v.PresentIds
	}
	return all
}

// readable returns those of some ids that a user may read.
func (s *site) readable(m *mirror.Mirror, user string, ids ...string) []string {
	found := []string{}
	require.NoError(s.t, m.Read(token.Token{}, user, func(snap *mirror.Snapshot) {
		for _, id := range ids {
			if _, ok := snap.Latest(id); ok {
				found = append(found, id)
			}
		}
	}))
	return found
}

func (s *site) reads(user, id string) bool { return len(s.readable(s.mirrored(true), user, id)) > 0 }

func (s *site) unrelate(object, relation, subject string) {
	remove := &picketv1.PermissionChange_Remove{Remove: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}}
	_, err := s.permissions.WritePermissions(s.t.Context(),
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: remove}}, AllowUnknown: true})
	require.NoError(s.t, err)
}

// whereabouts is a naive twin. It has, by id, the ids that now have the document which that one serves.
type whereabouts map[string][]string

// move takes simultaneous moves, by the id that each leaves.
func (w whereabouts) move(moves map[string][]string) {
	for id, places := range w {
		w[id] = nil
		for _, place := range places {
			at, isEdited := strings.CutSuffix(place, edited)
			next, hasMoved := moves[at]
			if !hasMoved {
				w[id] = append(w[id], place)
			} else if w[id] = append(w[id], next...); isEdited {
				w[id] = append(w[id], at+mayBeRest)
			}
		}
	}
	for _, places := range moves {
		for _, id := range places {
			if slices.Contains(moves[id], id) {
				w[id] = list(id)
			} else if !strings.HasSuffix(id, mayBeRest) {
				w.give(id)
			}
		}
	}
}

// edited follows an id that has had a line since the document came, which may be that of a coming split's rest.
const edited = "!"

func (w whereabouts) edit(id string) {
	for other, places := range w {
		for i, place := range places {
			if place == id && other != id {
				places[i] += edited
			}
		}
	}
}

// mayBeRest follows an old id that has had a line of its own, and so may have kept some of the document.
const mayBeRest = "?"

func (w whereabouts) give(id string) {
	for other := range w {
		w[other] = slices.DeleteFunc(w[other], func(place string) bool { return place == id+mayBeRest })
	}
	w[id] = list(id)
}

// night returns the lines of one random change to a feed's ids.
func (w whereabouts) night(r *rand.Rand, day int) []record {
	var present, old []string
	for _, id := range slices.Sorted(maps.Keys(w)) {
		if slices.Equal(w[id], list(id)) {
			present = append(present, id)
		} else {
			old = append(old, id)
		}
	}
	a, b, fresh, free := present[r.IntN(len(present))], present[r.IntN(len(present))], fmt.Sprint("n", day), fmt.Sprint("m", day)
	if len(old) > 0 && r.IntN(2) == 0 {
		free = old[r.IntN(len(old))]
	}
	line := func(id string, from ...string) record {
		return record{id: id, text: list(fmt.Sprint(id, "of", day)), from: from, day: day}
	}
	switch kind := r.IntN(9); {
	case kind == 0: // a split that leaves the id
		w.move(map[string][]string{a: {fresh, free}})
		return []record{line(fresh, a), line(free, a)}
	case kind == 1: // one that keeps it
		w.move(map[string][]string{a: {a, free}})
		w.edit(a)
		return []record{line(a, a), line(free, a)}
	case kind == 2: // a newcomer
		w.give(free)
		return []record{line(free)}
	case kind == 3: // a rename, with a line for the old id too
		w.move(map[string][]string{a: {fresh, a + mayBeRest}})
		return []record{{id: a, text: list("stale")}, line(fresh, a)}
	case kind == 4 && a != b: // a merge
		w.edit(b)
		w.move(map[string][]string{a: {b}})
		return []record{line(b, a, b)}
	case kind == 5 && a != b: // a swap
		w.move(map[string][]string{a: {b}, b: {a}})
		return []record{line(a, b), line(b, a)}
	case kind == 6 && a != b: // a shift
		w.move(map[string][]string{a: {b}, b: {free}})
		return []record{line(b, a), line(free, b)}
	}
	w.move(map[string][]string{a: {free}})
	return []record{line(free, a)}
}

func TestAnOldIDIsReadOnlyByThoseWhoMayReadItsDocumentWhereItIsNow(t *testing.T) {
	var closedByMoves int
	for seed := range uint64(40) {
		r, s, twin := rand.New(rand.NewPCG(seed, 17)), newSite(t), whereabouts{"a": {"a"}, "b": {"b"}, "c": {"c"}}
		s.importRecords(folderViewers+"doc:a,viewer,user:ana\ndoc:b,parent,folder:intranet\ndoc:c,parent,folder:legal\n",
			record{id: "a", text: list("a")}, record{id: "b", text: list("b")}, record{id: "c", text: list("c")})
		pick := func(from ...string) string { return from[r.IntN(len(from))] }
		var nights [][]record
		for day := 1; day <= 8; day++ {
			nights = append(nights, twin.night(r, day))
			s.importRecords("", nights[day-1]...)
			ids, folder := slices.Sorted(maps.Keys(twin)), fmt.Sprint("folder:f", day)
			s.relate(folder, "viewer", "user:ana")
			s.relate(folder, "viewer", "user:lee")
			s.relate("doc:"+nights[day-1][len(nights[day-1])-1].id, "parent", folder)
			switch object, user := pick("doc:"+pick(ids...), fmt.Sprint("folder:f", 1+r.IntN(day))), pick("user:ana", "user:lee"); r.IntN(8) {
			case 0, 1:
				s.relate(object, "blocked", user)
			case 2, 3:
				s.unrelate(object, "viewer", user)
			case 4:
				s.relate(object, "requires", "group:cleared")
			default:
				s.relate(object, "viewer", user)
			}
			m, byOwnRules := s.mirrored(true), s.mirrored(false)
			for _, user := range list("ana", "lee") {
				own := s.readable(byOwnRules, user, ids...)
				want := slices.DeleteFunc(slices.Clone(own), func(id string) bool {
					return slices.ContainsFunc(twin[id], func(present string) bool { return !slices.Contains(own, strings.TrimRight(present, mayBeRest+edited)) })
				})
				require.Equal(t, want, s.readable(m, user, ids...), "seed %d, %s: %v", seed, user, nights)
				require.NoError(t, m.Read(token.Token{}, user, func(snap *mirror.Snapshot) { require.Len(t, snap.ClosedOldIDs(), len(own)-len(want)) }))
				if closedByMoves += len(own) - len(want); day == 8 {
					requireListingsAgree(t, m, user, ids, want)
				}
			}
		}
	}
	require.Greater(t, closedByMoves, 100)
}

func requireListingsAgree(t *testing.T, m *mirror.Mirror, user string, ids, readable []string) {
	for _, id := range ids[:3] {
		frozen, err := m.Freeze(t.Context(), token.Token{}, id)
		require.NoError(t, err)
		users, err := frozen.WhoCan(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, slices.Contains(readable, id), slices.Contains(users, user))
		require.Equal(t, slices.Contains(readable, id), slices.ContainsFunc(frozen.CanSee(user), func(v mirror.Visible) bool { return string(v.ID) == id }))
	}
}

func TestAClosedFolderClosesOldIDsWhoseLinesComeInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		r, s, ids := rand.New(rand.NewPCG(seed, 18)), newSite(t), list("a", "b", "c", "d")
		s.importRecords(folderViewers + "doc:d,parent,folder:legal\n")
		for _, i := range r.Perm(len(ids)) {
			s.importRecords("", record{id: ids[i], text: list(fmt.Sprint("secret", r.IntN(2))), from: ids[max(i-1, 0):i], day: i * int(seed%2)})
			if s.relate("doc:"+ids[i], "viewer", "user:lee"); i < 3 {
				s.relate("doc:"+ids[i], "viewer", "user:ana")
			}
		}
		m := s.mirrored(true)
		require.Empty(t, s.readable(m, "ana", ids...), "seed %d", seed)
		require.Equal(t, ids, s.readable(m, "lee", ids...), "seed %d", seed)
	}
}

func TestADocumentThatReturnsWithoutATimeIsAtItsFirstID(t *testing.T) {
	for _, text := range list("secret", "edited") {
		s := newSite(t)
		s.importRecords("doc:a,viewer,user:ana\n", record{id: "a", text: list("secret")})
		s.importRecords("doc:b,viewer,user:ana\ndoc:b,viewer,user:lee\n", record{id: "b", text: list("secret"), from: list("a")})
		s.importRecords("", record{id: "a", text: list(text), from: list("b")})
		s.relate("doc:a", "viewer", "user:ben")
		require.True(t, s.reads("ben", "a") && s.reads("ana", "b"), text)
		require.False(t, s.reads("lee", "b"), text)
	}
}

func TestWhoeverIsKeptFromAFeedsDocumentIsKeptFromItsOldIDs(t *testing.T) {
	for name, keepAnaOut := range map[string]func(*site){
		"a wall":       func(s *site) { s.relate("doc:c", "blocked", "user:ana") },
		"a feed's row": func(s *site) { s.importRecords("doc:c,blocked,user:ana\n") },
		"a folder":     func(s *site) { s.relate("doc:c", "parent", "folder:legal") },
	} {
		s := newSite(t)
		s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("secret")})
		s.importRecords("doc:b,parent,folder:intranet\ndoc:c,parent,folder:intranet\n",
			record{id: "b", text: list("secret"), from: list("a"), day: 1}, record{id: "c", text: list("secret"), from: list("b"), day: 2})
		require.Equal(t, list("a", "b", "c"), s.readable(s.mirrored(true), "ana", "a", "b", "c"), name)
		keepAnaOut(s)
		require.Empty(t, s.readable(s.mirrored(true), "ana", "a", "b", "c"), name)
		require.Empty(t, s.heldByGiver(), name)

		s.importRecords("", record{id: "a", text: list("newcomer"), day: 3})
		require.Equal(t, list("a"), s.readable(s.mirrored(true), "ana", "a", "b", "c"), name)
		require.Empty(t, s.heldByGiver(), name)
	}
}

func TestAnOldIDWithALineOfItsOwnIsClosedAndListedUntilAPersonAnswers(t *testing.T) {
	for text, verdict := range map[string]picketv1.Verdict{"annex": picketv1.Verdict_VERDICT_KEEP, "main": picketv1.Verdict_VERDICT_RELEASE} {
		s, rest := newSite(t), record{id: "claim", text: list(text)}
		annex := record{id: "annex", text: list("annex"), from: list("claim"), day: 1}
		s.importRecords("doc:claim,viewer,user:ana\n", record{id: "claim", text: list("main", "annex")})
		s.importRecords("doc:annex,viewer,user:ana\n", rest, annex)
		require.True(t, s.reads("ana", "claim"))
		require.Empty(t, s.heldByGiver())

		s.relate("doc:annex", "blocked", "user:ana")
		require.False(t, s.reads("ana", "claim"))
		require.Equal(t, map[string][]string{"doc:annex": {"doc:claim"}}, s.heldByGiver())
		_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:claim", Verdict: verdict})
		require.NoError(t, err)
		s.importRecords("", rest, annex)
		require.Equal(t, verdict == picketv1.Verdict_VERDICT_RELEASE, s.reads("ana", "claim"))
		require.False(t, s.reads("ana", "annex"))
		require.Empty(t, s.heldByGiver())
	}
}

func TestMovesChainByTheirTimes(t *testing.T) {
	line := func(id string, day int, from ...string) record {
		return record{id: id, text: list("text"), from: from, day: day}
	}
	for name, c := range map[string]struct {
		lines        []record
		old          string
		judge, spare string
	}{
		"a late return":      {[]record{line("a", 0), line("b", 1, "a"), line("c", 3, "a"), line("a", 2, "b")}, "b", "c", "b"},
		"a move made twice":  {[]record{line("a", 0), line("b", 1, "a"), line("c", 2, "b"), line("b", 4, "a"), line("a", 3, "c")}, "c", "b", "c"},
		"a late newcomer":    {[]record{line("a", 0), line("b", 0), line("m", 1, "a"), line("n", 3, "a"), line("a", 2, "b")}, "b", "n", "m"},
		"a newcomer's split": {[]record{line("a", 0), line("b", 1, "a"), line("c", 2, "b"), line("b", 3), line("b", 4, "b"), line("e", 5, "c")}, "a", "e", "b"},
	} {
		s := newSite(t)
		for _, line := range c.lines {
			s.importRecords("", line)
		}
		assert.Contains(t, s.presentIDs()[c.old], c.judge, name)
		assert.NotContains(t, s.presentIDs()[c.old], c.spare, name)
	}
}

func TestTheReleaseOfANewIDOpensNoOldOne(t *testing.T) {
	for _, text := range list("secret", "edited") {
		for _, isWalled := range []bool{false, true} { // without a wall, ana merely has no grant on b
			s := newSite(t)
			s.importRecords("doc:a,viewer,user:ana\n", record{id: "a", text: list("secret")})
			s.importRecords("doc:b,viewer,user:ben\n", record{id: "b", text: list(text), from: list("a"), day: 1})
			s.relate("doc:a", "blocked", "user:ben")
			if isWalled {
				s.relate("doc:b", "blocked", "user:ana")
			}
			s.releaseDocument("b")
			require.True(t, s.reads("ben", "b"), text)
			require.False(t, s.reads("ana", "a"), text)
			if text == "secret" {
				require.Empty(t, s.heldByGiver())
				s.importRecords("", record{id: "a", text: list("another")})
				require.False(t, s.reads("ana", "a"))
			}
			require.Equal(t, map[string][]string{"doc:b": {"doc:a"}}, s.heldByGiver(), text)
			s.releaseDocument("a")
			require.True(t, s.reads("ana", "a"), text)
		}
	}
}

func TestAnEarlierIDLeadsThroughAReleasedMoveWhoseOldIDIsReused(t *testing.T) {
	s := newSite(t)
	s.importRecords("doc:a,viewer,user:ana\n", record{id: "a", text: list("secret")})
	s.importRecords("doc:b,viewer,user:ana\n", record{id: "b", text: list("secret"), from: list("a"), day: 1})
	s.importRecords("doc:c,viewer,user:ben\n", record{id: "c", text: list("secret"), from: list("b"), day: 2})
	s.relate("doc:b", "blocked", "user:ben")
	s.releaseDocument("c")
	s.importRecords("", record{id: "b", text: list("newcomer"), day: 3})
	require.Equal(t, list("b"), s.readable(s.mirrored(true), "ana", "a", "b", "c"))
}

func TestAPreviewCountsOldIDsAsReadsDo(t *testing.T) {
	s := newSite(t)
	s.importRecords(folderViewers+"doc:a,parent,folder:intranet\n", record{id: "a", text: list("secret")})
	s.importRecords("", record{id: "b", text: list("secret"), from: list("a"), day: 1})
	s.relate("doc:b", "parent", "folder:legal")
	frozen, err := s.mirrored(true).Freeze(t.Context(), token.Token{})
	require.NoError(t, err)
	for key, gainedAndLost := range map[string][2]uint64{
		string(keys.FactKey("folder:legal", keys.Viewer, "user:ana")):    {2, 0},
		string(keys.FactKey("folder:legal", keys.Blocked, "user:lee")):   {0, 2},
		string(keys.FactKey("doc:b", keys.Viewer, "user:ana")):           {2, 0},
		string(keys.FactKey("doc:a", keys.Blocked, "user:lee")):          {0, 1},
		string(keys.FactKey("folder:intranet", keys.Viewer, "user:ben")): {0, 0},
	} {
		impact, err := frozen.Impact(t.Context(), []*wire.Op{{Key: []byte(key)}})
		require.NoError(t, err)
		assert.Equal(t, gainedAndLost, [2]uint64{impact.DocumentsGained, impact.DocumentsLost}, "%q", key)
	}
}

func TestAnEarlierIDIsJudgedByARestWhoseLineCameBeforeTheSplit(t *testing.T) {
	for moved, want := range map[string][]string{"annex": {"b", "c"}, "main": {"c"}} { // the second is a plain rename
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("main", "annex")})
		s.importRecords("", record{id: "b", text: list("main", "annex"), from: list("a"), day: 1})
		s.importRecords("", record{id: "b", text: list("main")})
		s.importRecords("", record{id: "c", text: list(moved), from: list("b"), day: 2})
		require.Equal(t, want, s.presentIDs()["a"])
		s.importRecords("", record{id: "b", text: list("newcomer"), day: 3})
		require.Equal(t, list("c"), s.presentIDs()["a"])
	}
}

// mergeTwo returns the line of a new id that two present ones are merged into, if there are two.
func (w whereabouts) mergeTwo(r *rand.Rand, day int) []record {
	present := slices.DeleteFunc(slices.Sorted(maps.Keys(w)), func(id string) bool { return !slices.Equal(w[id], list(id)) })
	if len(present) < 2 {
		return w.night(r, day)
	}
	order, fresh := r.Perm(len(present)), fmt.Sprint("n", day)
	a, b := present[order[0]], present[order[1]]
	w.move(map[string][]string{a: {fresh}, b: {fresh}})
	return []record{{id: fresh, text: list(fresh), from: list(a, b), day: day}}
}

func TestARetractionWithdrawsJustTheOldIDsWhoseDocumentHasComeToItsID(t *testing.T) {
	var withdrawn int
	for seed := range uint64(150) {
		r, s, twin := rand.New(rand.NewPCG(seed, 19)), newSite(t), whereabouts{"a": {"a"}, "b": {"b"}, "c": {"c"}}
		s.importRecords("", record{id: "a", text: list("a")}, record{id: "b", text: list("b")}, record{id: "c", text: list("c")})
		var nights [][]record
		for day := 1; day <= 2+int(seed%4); day++ {
			if r.IntN(3) == 0 {
				nights = append(nights, twin.mergeTwo(r, day))
			} else {
				nights = append(nights, twin.night(r, day))
			}
			s.importRecords("", nights[day-1]...)
		}
		last := nights[len(nights)-1]
		id := last[len(last)-1].id
		s.closeSomehow(0, id)
		live := s.live()
		for other, places := range twin {
			hasCome := slices.Contains(places, id) || slices.Contains(places, id+edited)
			if hasCome && other != id {
				withdrawn++
			}
			if hasCome || slices.Equal(places, list(other)) && !slices.Contains(last[len(last)-1].from, other) {
				require.Equal(t, hasCome, live[other] == nil, "seed %d, %s: %v", seed, other, nights)
			}
		}
	}
	require.Greater(t, withdrawn, 150)
}

func TestAMergeTakesTheDocumentThatAReusedIDHasThen(t *testing.T) {
	for _, day := range []int{0, 2} {
		for _, closed := range list("a", "c") {
			s := newSite(t)
			s.importRecords("", record{id: "a", text: list("other")})
			s.importRecords("", record{id: "b", text: list("other"), from: list("a"), day: 1}, record{id: "a", text: list("secret"), day: 1})
			s.importRecords("", record{id: "c", text: list("secret", "other"), from: list("a", "b"), day: day})
			require.Equal(t, list("c"), s.presentIDs()["a"])
			s.closeSomehow(0, closed)
			require.Subset(t, list("b other"), s.paragraphs())
		}
	}
}

func TestAPartThatIsSplitOffAgainClosesItsEarlierID(t *testing.T) {
	for _, day := range []int{0, 3} {
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("secret", "other")})
		s.importRecords("", record{id: "a", text: list("other"), from: list("a"), day: 1}, record{id: "b", text: list("secret"), from: list("a"), day: 1})
		s.importRecords("", record{id: "a", text: list("secret", "other"), from: list("a", "b"), day: 2})
		s.importRecords("", record{id: "c", text: list("secret"), from: list("a"), day: day}, record{id: "d", text: list("other"), from: list("a"), day: day})
		s.closeSomehow(0, "c")
		require.Equal(t, list("d other"), s.paragraphs())
	}
}

func TestARetractedPartIsWithdrawnUnderAnIDFromBeforeTheSplit(t *testing.T) {
	for _, way := range []int{0, 1} {
		s := newSite(t)
		s.importRecords("", record{id: "a", text: list("secret", "other")})
		s.importRecords("", record{id: "b", text: list("secret", "other"), from: list("a"), day: 1})
		s.importRecords("", record{id: "b", text: list("other"), from: list("b"), day: 2}, record{id: "c", text: list("secret"), from: list("b"), day: 2})
		s.closeSomehow(way, "c")
		require.Equal(t, list("b other"), s.paragraphs())
	}
}
