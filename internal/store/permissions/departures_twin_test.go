package permissions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/rule"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

var (
	nightUsers   = []string{"user:ana", "user:ben", "user:cy", "user:di"}
	nightGroups  = []string{"group:g", "group:h", "group:all"}
	nightFolders = []string{"folder:0", "folder:1", "folder:2", "folder:3", "folder:4"}
)

// nights is one seeded history of a feed that sends its whole file, in a small world that is dense with revocations.
type nights struct {
	fixture
	r *rand.Rand
	// stepsAtOnce is the size of a large load's writes, or 0 for loads of one write.
	stepsAtOnce int
	file        map[string]rules.Rule
	docs        []string
	story       []string
	model       model
	// owed has the users whom a revocation or an end kept from a document when that itself moved, and their groups then.
	owed    map[pair]map[string]bool
	counted map[string]int
}

func (n *nights) object() string { return pick(n.r, slices.Concat(n.docs, nightFolders)...) }

func (n *nights) principal() string { return pick(n.r, slices.Concat(nightUsers, nightGroups)...) }

func (n *nights) toggle(object string, relation rules.Relation, subject string) {
	key := fmt.Sprint(object, relation, subject)
	if _, has := n.file[key]; has {
		delete(n.file, key)
	} else if object != subject {
		n.file[key] = rules.Rule{Object: object, Relation: relation, Subject: subject}
	}
}

func (n *nights) place(object, folder string) {
	for above := folder; above != ""; above = n.file[above].Subject {
		if above == object {
			return
		}
	}
	n.file[object] = rules.Rule{Object: object, Relation: rules.Parent, Subject: folder}
}

func (n *nights) someRow(relation rules.Relation) (key string) {
	all := slices.DeleteFunc(slices.Sorted(maps.Keys(n.file)), func(key string) bool { return n.file[key].Relation != relation })
	return pick(n.r, append(all, "")...)
}

func (n *nights) edit() {
	switch roll := n.r.IntN(20); {
	case roll < 6:
		n.place(n.object(), pick(n.r, nightFolders...))
	case roll < 7:
		delete(n.file, n.object())
	case roll < 11:
		n.toggle(n.object(), rules.Viewer, n.principal())
	case roll < 12:
		delete(n.file, n.someRow(rules.Viewer))
	case roll < 16:
		n.toggle(pick(n.r, nightGroups...), rules.Member, n.principal())
	case roll < 19:
		if v, ok := n.file[n.someRow(rules.Viewer)]; ok {
			v.Relation, v.Until = rules.ViewerEnd, pick[int64](n.r, 3, 7, 12, 20)
			n.file[fmt.Sprint(v.Object, v.Relation, v.Subject)] = v
		}
	case n.r.IntN(2) == 0:
		n.toggle(pick(n.r, nightFolders...), rules.Blocked, n.principal())
	}
}

func (n *nights) listing() listing {
	page, err := n.ListPermissions(n.t.Context(), &picketv1.ListPermissionsRequest{WithSources: true})
	require.NoError(n.t, err)
	var revoked []rules.Rule
	for _, change := range page.Revoked {
		if r, _ := rules.Listed(change); r.Relation == rules.Viewer {
			revoked = append(revoked, r)
		}
	}
	return listingOf(n.state(), revoked)
}

func (n *nights) load() {
	wanted := &rules.Set{}
	for _, key := range slices.Sorted(maps.Keys(n.file)) {
		if r := n.file[key]; r.Relation != rules.ViewerEnd || n.file[fmt.Sprint(r.Object, rules.Viewer, r.Subject)].Object != "" {
			wanted.Put(r)
		}
	}
	diff, err := rules.Compare(n.state(), wanted, "hr", rules.Drop)
	require.NoError(n.t, err)
	n.story = append(n.story, fmt.Sprint(diff.Steps))
	steps, size := diff.AtOnce(), 10_000
	if n.stepsAtOnce > 0 {
		steps, size = diff.Plan(n.docs[:1]).Steps(), n.stepsAtOnce
	}
	for some := range slices.Chunk(steps, size) {
		req := &request{Source: "hr", AllowUnknown: true}
		for _, step := range some {
			req.Changes = append(req.Changes, step.Change())
		}
		n.write(req)
	}
}

// rename gives a document a new id in the file, and returns the copy that a feed's move sends.
func (n *nights) rename(i int) *copying {
	old, next := n.docs[i], fmt.Sprint("doc:", len(n.story), "-", i)
	for key, r := range maps.Clone(n.file) {
		if r.Object == old {
			delete(n.file, key)
			r.Object = next
			n.file[next+strings.TrimPrefix(key, old)] = r
		}
	}
	for _, user := range nightUsers {
		if groups, isOwed := n.owed[pair{old, user}]; isOwed {
			n.owed[pair{next, user}] = groups
		}
	}
	n.docs[i], n.story = next, append(n.story, old+" becomes "+next)
	return &copying{From: old, To: next, Vacated: true, Guessed: n.r.IntN(2) == 0, Declared: true}
}

func (n *nights) person() {
	if v, ok := n.file[n.someRow(rules.Viewer)]; ok && n.r.IntN(2) == 0 {
		n.write(&request{AllowUnknown: true}, "-"+v.String())
		n.story = append(n.story, "revoke "+v.String())
	}
	lines := slices.DeleteFunc(n.state().Wishes, func(w rules.Wish) bool { return w.Relation != rules.Departure })
	if len(lines) > 0 && n.r.IntN(8) == 0 {
		line := pick(n.r, lines...)
		n.write(&request{Lift: true, Changes: []*picketv1.PermissionChange{line.Change()}})
		n.model.lift(pair{line.Object, line.Subject})
		n.story = append(n.story, "lift "+line.Rule.String())
		clear(n.owed)
	}
}

// pass reports false once a new id has been withheld, which the model doesn't know of.
func (n *nights) pass() bool {
	n.person()
	start := n.listing()
	for range 1 + n.r.IntN(6) {
		n.edit()
	}
	for _, doc := range n.docs {
		if n.file[doc].Subject != start.parents[doc] && start.parents[doc] != "" {
			n.noteOwed(start, doc)
		}
	}
	var copied *copying
	if i := n.r.IntN(4 * len(n.docs)); i < len(n.docs) {
		n.noteOwed(start, n.docs[i])
		copied = n.rename(i)
		n.model.rename(start, copied.From, copied.To)
		_, err := n.tryLinks("hr", copied)
		require.NoError(n.t, err)
	}
	before := n.listing()
	n.load()
	if copied != nil {
		copied.Placed = true
		_, err := n.tryLinks("hr", copied)
		require.NoError(n.t, err)
	}
	if slices.ContainsFunc(n.rows(), func(row string) bool { return strings.Contains(row, keys.ParentWalls) }) {
		return false
	}
	after := n.listing()
	n.model.sync(before, after, slices.Concat(n.docs, nightFolders), slices.Concat(nightUsers, nightGroups))
	if copied != nil {
		n.model.arrive(after, start.path(copied.From), copied.To)
	}
	for p, was := range before.ends {
		if after.ends[p] > was {
			clear(n.owed)
		}
	}
	n.check(after)
	return true
}

func (n *nights) noteOwed(l listing, doc string) {
	for _, user := range nightUsers {
		mine := l.principals(user)
		isNamed := slices.ContainsFunc(l.exclusions(l.path(doc)...), func(e exclusion) bool { return mine[e.principal] && e.from <= afterEnds })
		if isNamed && l.parents[doc] != "" && !admits(l.grants(l.path(doc)...), mine, afterEnds) {
			n.owed[pair{doc, user}] = mine
		}
	}
}

func (n *nights) check(l listing) {
	stored, story := n.Rules(), strings.Join(n.story, "\n")
	for _, doc := range n.docs {
		for _, user := range nightUsers {
			for _, at := range []int64{5, afterEnds, 15} {
				require.Equal(n.t, n.model.reads(l, user, doc, at), stored.Reads(user, doc, at), "%s, %s at %d, after\n%s", user, doc, at, story)
			}
			then, isOwed := n.owed[pair{doc, user}]
			hasJoined := slices.ContainsFunc(nightGroups, func(group string) bool { return l.principals(user)[group] && !then[group] })
			if isOwed && !hasJoined && admits(l.grants(l.path(doc)...), l.principals(user), afterEnds) {
				n.counted["kept out"]++
				require.False(n.t, stored.Reads(user, doc, afterEnds), "%s reads %s after\n%s", user, doc, story)
			}
		}
	}
}

// checkReaders compares the gateway's rule, for one user and for all at once, and the audit's.
func (n *nights) checkReaders() {
	facts, stored, m := n.Keys(keys.Through(keys.Principals)), n.Rules(), mirror.New()
	version := &wire.Version{Number: 1, Chunks: 1, Content: 1}
	encoded, err := version.MarshalVT()
	require.NoError(n.t, err)
	require.NoError(n.t, m.Load(token.Permissions, facts))
	for _, doc := range n.docs {
		require.NoError(n.t, m.Load(token.Versions, []*wire.Op{{Key: keys.VersionKey(doc[len("doc:"):]), Value: encoded}}))
	}
	start := &wire.Position{Point: &wire.Point{History: 1, Revision: 1}}
	m.Start([2]*wire.Position{start, start})
	at := token.Token{Time: afterEnds}
	frozen, err := m.Freeze(n.t.Context(), at)
	require.NoError(n.t, err)
	objects := objectsOf(n.t, facts, slices.Concat(n.docs, nightUsers))
	for _, doc := range n.docs {
		id := doc[len("doc:"):]
		all, err := frozen.WhoCan(n.t.Context(), id)
		require.NoError(n.t, err)
		for _, user := range nightUsers {
			name, reads := user[len("user:"):], stored.Reads(user, doc, afterEnds)
			require.NoError(n.t, m.Read(at, name, func(snap *mirror.Snapshot) {
				_, ok := snap.Latest(id)
				require.Equal(n.t, reads, ok, "the mirror: %s, %s", user, doc)
			}))
			require.Equal(n.t, reads, slices.Contains(all, name), "who can: %s, %s", user, doc)
			var asker rule.Asker
			asker.Become(objects, 1, afterEnds, name)
			verdict := asker.Judge(id, version)
			require.Equal(n.t, reads, verdict.Explain().Allowed, "the audit: %s, %s", user, doc)
			if slices.Contains(verdict.Denials, picketv1.Denial_KIND_DEPARTURE) {
				n.counted["explained"]++
			}
		}
	}
}

func objectsOf(t *testing.T, facts []*wire.Op, names []string) past.Objects {
	objects := past.Objects{}
	object := func(name string) *past.Object {
		if objects[name] == nil {
			objects[name] = &past.Object{Name: name}
		}
		return objects[name]
	}
	for _, name := range names {
		object(name)
	}
	for _, op := range facts {
		stored, err := keys.ParseFact(op.Key, op.Value)
		require.NoError(t, err)
		f := past.Fact{Span: past.Span{Last: 2}, Relation: stored.Relation, Until: stored.Until, WallsOnly: stored.WallsOnly, Target: object(string(stored.Target)), Record: &wire.Frozen{}}
		if stored.Relation == keys.Parent {
			f.Target = object("folder:" + string(stored.Target))
		}
		require.NoError(t, f.Record.UnmarshalVT(stored.Record))
		object(stored.Name()).Facts = append(object(stored.Name()).Facts, f)
	}
	return objects
}

func TestLoadsOfAnySizeTakeTheDeparturesThatTheModelDoes(t *testing.T) {
	counted := map[string]int{}
	for seed := range uint64(200) {
		for _, stepsAtOnce := range []int{0, 1 + int(seed%4)} {
			t.Run(fmt.Sprint(seed, "by", stepsAtOnce), func(t *testing.T) {
				if seed%8 < 4 {
					permissions.WithSmallBounds(t)
				}
				n := &nights{
					fixture: newFixture(t), r: rand.New(rand.NewPCG(seed, 8)), stepsAtOnce: stepsAtOnce, file: map[string]rules.Rule{},
					docs: []string{"doc:a", "doc:b", "doc:c"}, owed: map[pair]map[string]bool{}, counted: counted,
					model: model{departures: map[string][]modelDeparture{}, covered: map[string][]exclusion{}, former: map[pair]int{}},
				}
				for _, doc := range n.docs {
					n.place(doc, pick(n.r, nightFolders...))
				}
				for range 25 {
					n.edit()
				}
				for night := 0; night < 8 && n.pass(); night++ {
					counted["nights"]++
				}
				if stepsAtOnce == 0 && seed%4 == 0 {
					n.checkReaders()
				}
				frozenRecords(n.fixture)
			})
		}
	}
	require.Greater(t, counted["nights"], 3000)
	require.Greater(t, counted["kept out"], 200)
	require.Greater(t, counted["explained"], 20)
}
