package mirror

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// crowded returns names that all lie in one shard of a table, so that they take over each other's ids.
func crowded[Row comparable](t *table[Row], prefix string, n int) (names []string) {
	for i := 0; len(names) < n; i++ {
		if name := nth(prefix, i); t.number(t.hash([]byte(name))) == 0 {
			names = append(names, name)
		}
	}
	return names
}

func typed(kind string, ids []string) (names []string) {
	for _, id := range ids {
		names = append(names, kind+id)
	}
	return names
}

func seeded() *Mirror {
	m := New()
	m.state = newState(1)
	return m
}

// shapes makes wide rules, deep chains and users in many groups, and takes them apart again.
type shapes struct {
	*twin
	r                            *rand.Rand
	users, groups, folders, docs []string
}

// firstLimitedSeed is the first whose history has required groups, ends and "inherit false".
const firstLimitedSeed = 10

// begin empties the twin, and returns the puts of its documents.
func (w *shapes) begin(seed uint64) []*wire.Op {
	w.r, w.twin = rand.New(rand.NewPCG(seed, 1)), &twin{tuples: map[[3]string]bool{}, docs: map[string]*twinDoc{}}
	if w.wallsOnly = map[[3]string]bool{}; seed >= firstLimitedSeed {
		w.ends = map[[3]string]int64{}
	}
	return opsOf(len(w.docs), func(i int) *wire.Op {
		doc := strings.TrimPrefix(w.docs[i], "doc:")
		w.twin.docs[doc] = &twinDoc{content: 1}
		return put(doc)
	})
}

func (w *shapes) pick(names []string) string { return names[w.r.IntN(len(names))] }

func (w *shapes) opOf(t [3]string) *wire.Op {
	op := grantingOp(t)
	if w.wallsOnly[t] {
		op.Value = keys.WallsOnlyValue(op.Value, []string{keys.ByHand})
	}
	if until, ok := w.ends[t]; ok {
		op.Value = keys.FactValue(keys.EndValue(until), []string{keys.ByHand})
	}
	return op
}

func grantingOp(t [3]string) *wire.Op {
	switch t[1] {
	case "member":
		return edge(t[2], keys.MemberOf, t[0])
	case "parent":
		return parent(t[0], strings.TrimPrefix(t[2], "folder:"))
	case "member_until":
		return edge(t[2], keys.MemberEnd, t[0])
	case "viewer_until":
		return edge(t[0], keys.ViewerEnd, t[2])
	case "requires":
		return edge(t[0], keys.Requires, t[2])
	case "inherit":
		return edge(t[0], keys.NoInherit, t[2])
	case "blocked":
		return edge(t[0], keys.Blocked, t[2])
	}
	return edge(t[0], keys.Viewer, t[2])
}

// add may repeat a relationship, as a store does when its sources change.
func (w *shapes) add(t [3]string) *wire.Op {
	if t[1] == "parent" {
		maps.DeleteFunc(w.tuples, func(old [3]string, _ bool) bool { return old[0] == t[0] && old[1] == t[1] })
	}
	w.tuples[t], w.wallsOnly[t] = true, (t[1] == "member" || t[1] == "parent") && w.r.IntN(6) == 0
	return w.opOf(t)
}

func (w *shapes) sorted() [][3]string {
	return slices.SortedFunc(maps.Keys(w.tuples), func(a, b [3]string) int { return slices.Compare(a[:], b[:]) })
}

// remove takes away that share of the relationships.
func (w *shapes) remove(share float64) (ops []*wire.Op) {
	for _, t := range w.sorted() {
		if w.r.Float64() < share {
			delete(w.tuples, t)
			ops = append(ops, deleted(grantingOp(t)))
		}
	}
	w.r.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
	return ops
}

// limit narrows some grants.
func (w *shapes) limit() (ops []*wire.Op) {
	switch object := w.pick(slices.Concat(w.docs, w.folders[:len(w.folders)/2])); w.r.IntN(4) {
	case 0:
		return []*wire.Op{w.add([3]string{object, "requires", w.pick(w.groups)})}
	case 1:
		return []*wire.Op{w.add([3]string{object, "inherit", "false"})}
	}
	for _, t := range w.sorted() {
		if (t[1] == "viewer" || t[1] == "member") && w.r.IntN(3) == 0 {
			t[1] += "_until"
			w.ends[t] = []int64{0, 1, 0xff}[w.r.IntN(3)] // the last looks like the mark before a value's sources
			ops = append(ops, w.add(t))
		}
	}
	return ops
}

func (w *shapes) change() (ops []*wire.Op) {
	if w.ends != nil && w.r.IntN(4) == 0 {
		return w.limit()
	}
	object, member := w.pick(w.folders), w.pick(w.users)
	if w.r.IntN(4) == 0 {
		object = w.pick(w.docs)
	}
	many := 1 + w.r.IntN([]int{3, 3, 3 * narrow}[w.r.IntN(3)])
	switch w.r.IntN(10) {
	case 0:
		return w.remove(w.r.Float64())
	case 1: // a folder's parent comes later in the list, so there are no cycles
		for i := w.r.IntN(len(w.folders)); i+1 < len(w.folders); i++ {
			ops = append(ops, w.add([3]string{w.folders[i], "parent", w.folders[i+1]}))
		}
	case 2, 3:
		for range 4 {
			ops = append(ops, w.add([3]string{w.pick(w.docs), "parent", w.pick(w.folders)}))
		}
	case 4, 5:
		for range many {
			ops = append(ops, w.add([3]string{w.pick(w.groups), "member", member}))
		}
		ops = append(ops, w.add([3]string{w.pick(w.groups), "member", w.pick(w.groups)}))
	case 6:
		for range many {
			ops = append(ops, w.add([3]string{object, "blocked", w.pick(w.groups)}))
		}
	default:
		for range many {
			ops = append(ops, w.add([3]string{object, "viewer", w.pick(w.groups)}))
		}
		ops = append(ops, w.add([3]string{object, "viewer", member}))
	}
	return ops
}

// compare checks all that a snapshot says against the twin, and counts the recheck's answers.
func (w *shapes) compare(t *testing.T, m *Mirror, user string, answers map[bool]int) {
	hinted, principals, grantees := map[string]bool{}, w.principals(user), w.granting().principals(user)
	for tuple := range w.tuples {
		for _, name := range []string{tuple[0], tuple[2]} {
			if principals[name] && tuple[1] != "viewer_until" {
				hinted[map[bool]string{false: "!"}[grantees[name]]+name] = true
			}
		}
	}
	require.NoError(t, m.Read(token.Token{}, strings.TrimPrefix(user, "user:"), func(snap *Snapshot) {
		var hints []string
		for _, name := range snap.Hints().Principals {
			hints = append(hints, string(name))
		}
		slices.Sort(hints)
		require.Equal(t, slices.Sorted(maps.Keys(hinted)), hints)
		for _, object := range w.docs {
			doc := strings.TrimPrefix(object, "doc:")
			snap.Warm(1, func(int) string { return doc })
			_, got := snap.Recheck(doc, access.Chunk{Content: 1})
			require.Equal(t, w.visible(user, doc, access.Chunk{Content: 1}, 0), got, "%s, %s", user, doc)
			answers[got]++
		}
	}))
}

// loadSideBySide returns a mirror of the same facts, loaded as the parts of a scan are.
func (w *shapes) loadSideBySide(t *testing.T, versions []*wire.Op) *Mirror {
	m := seeded()
	var loaders sync.WaitGroup
	loaders.Go(func() { _ = m.Load(token.Versions, versions) })
	for part := range slices.Chunk(w.sorted(), 50) {
		loaders.Go(func() {
			ops := opsOf(len(part), func(i int) *wire.Op { return w.opOf(part[i]) })
			if err := m.Load(token.Permissions, ops); err != nil {
				t.Error(err)
			}
		})
	}
	loaders.Wait()
	return started(m)
}

func TestWideRulesDeepChainsAndReusedIDsMatchTheTwin(t *testing.T) {
	s := seeded().state
	w := &shapes{
		users:   crowded(&s.principals, "user:", 4),
		groups:  crowded(&s.principals, "group:", 8*narrow),
		folders: typed("folder:", crowded(&s.folders, "", 3*rememberEvery)),
		docs:    typed("doc:", crowded(&s.documents, "", 8)),
	}
	answers, meanings, reused := map[bool]int{}, map[id]string{}, 0
	for seed := range uint64(firstLimitedSeed + 3) {
		versions := w.begin(seed)
		m := w.loadSideBySide(t, versions)
		clear(meanings)
		for step := range 150 {
			write(t, m, token.Permissions, w.change()...)
			w.compare(t, m, w.pick(w.users), answers)
			if step%30 == 0 {
				w.compare(t, w.loadSideBySide(t, versions), w.pick(w.users), answers)
			}
			for _, name := range w.groups {
				if i := m.state.principals.find([]byte(name)); i != 0 && meanings[i] != name {
					reused += min(1, len(meanings[i]))
					meanings[i] = name
				}
			}
		}
		write(t, m, token.Permissions, w.remove(1)...)
		require.Empty(t, m.state.principals.shards[0].appendNames(nil), "a reference was not released")
		require.Empty(t, m.state.folders.shards[0].appendNames(nil), "a reference was not released")
	}
	require.Greater(t, min(answers[true], answers[false], reused), 500)
}

// Writes this large are shared among workers, and change the same facts again and again.
func TestLargeWritesMatchTheTwin(t *testing.T) {
	names := func(prefix string, n int) (all []string) {
		for i := range n {
			all = append(all, nth(prefix, i))
		}
		return all
	}
	w := &shapes{
		users: names("user:", 4), groups: names("group:", 8*narrow), folders: names("folder:", 24), docs: names("doc:", 16),
	}
	m, answers := w.loadSideBySide(t, w.begin(1)), map[bool]int{}
	for range 20 {
		var ops []*wire.Op
		for len(ops) < maxWorkers*changesPerWorker {
			ops = append(ops, w.change()...)
		}
		write(t, m, token.Permissions, ops...)
		for _, user := range w.users {
			w.compare(t, m, user, answers)
		}
	}
	require.Greater(t, min(answers[true], answers[false]), 50)
}

func TestNamesThatAreGoneTakeNoMemory(t *testing.T) {
	const names = 100_000
	grants := []func(i int) *wire.Op{
		func(i int) *wire.Op { return edge(nth("folder:case-", i), keys.Viewer, nth("group:team-", i)) },
		func(i int) *wire.Op { return edge("folder:all", keys.Blocked, nth("user:", i)) },
		func(i int) *wire.Op { return parent(nth("doc:", i), nth("box-", i)) },
	}
	for _, atOnce := range []int{1000, names} {
		m := started(New())
		before := liveHeap()
		for from := 0; from < names; from += atOnce {
			ops := opsOf(3*atOnce, func(i int) *wire.Op { return grants[i%3](from + i/3) })
			write(t, m, token.Permissions, ops...)
			write(t, m, token.Permissions, opsOf(len(ops), func(i int) *wire.Op { return deleted(ops[i]) })...)
		}
		require.Less(t, liveHeap()-before, int64(2<<20), "%d at once", atOnce)
		require.Empty(t, m.Similar(t.Context(), []string{"user:99999 ", "folder:Case-99999"}, func(string) bool { return true }))
	}
}

func TestAFolderCycleAdmitsNobody(t *testing.T) {
	m := started(New())
	write(t, m, token.Versions, put("d"))
	write(t, m, token.Permissions, parent("doc:d", "a"), edge("folder:a", keys.Viewer, "user:ana"),
		parent("folder:a", "b"), parent("folder:b", "c"), parent("folder:c", "a"))
	require.NoError(t, m.Read(token.Token{}, "ana", func(snap *Snapshot) {
		for range 2 {
			_, ok := snap.Recheck("d", access.Chunk{Content: 1})
			require.False(t, ok)
		}
	}))
}
