package mirror

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// allowed returns each user and document that the twin admits.
func (w *shapes) allowed() map[[2]string]bool {
	pairs := map[[2]string]bool{}
	for _, user := range w.users {
		for _, doc := range w.docs {
			if w.admits(user, doc) {
				pairs[[2]string{strings.TrimPrefix(user, "user:"), strings.TrimPrefix(doc, "doc:")}] = true
			}
		}
	}
	return pairs
}

// regrade changes a level or a suspension.
func (w *shapes) regrade() *wire.Op {
	name := w.pick(slices.Concat(w.users, w.users, w.docs[:1], w.folders[:1]))
	if strings.HasPrefix(name, "user:") && w.r.IntN(3) == 0 {
		w.suspended[name] = !w.suspended[name]
		return &wire.Op{Key: keys.FactKey(name, keys.Suspended, ""), Deleted: !w.suspended[name]}
	}
	level := w.r.IntN(3)
	w.levels[name] = uint32(level)
	return &wire.Op{Key: keys.FactKey(name, keys.Level, ""), Value: []byte{byte(level)}, Deleted: level == 0}
}

// onlyIn counts the users and the documents of the pairs that the second set lacks.
func onlyIn(one, other map[[2]string]bool) (people, documents, pairs uint64) {
	users, docs := map[string]bool{}, map[string]bool{}
	for pair := range one {
		if !other[pair] {
			users[pair[0]], docs[pair[1]], pairs = true, true, pairs+1
		}
	}
	return uint64(len(users)), uint64(len(docs)), pairs
}

func TestListingsAndPreviewsMatchTheTwin(t *testing.T) {
	s := seeded().state
	w := &shapes{
		users: crowded(&s.principals, "user:", 5), groups: crowded(&s.principals, "group:", 12),
		folders: typed("folder:", crowded(&s.folders, "", 5)), docs: typed("doc:", crowded(&s.documents, "", 8)),
	}
	var gains, losses uint64
	for seed := range uint64(firstLimitedSeed + 15) {
		m := w.loadSideBySide(t, w.begin(seed))
		w.levels, w.suspended = map[string]uint32{}, map[string]bool{}
		for range 60 {
			frozen, err := m.Freeze(t.Context(), token.Token{})
			require.NoError(t, err)
			before := w.allowed()
			ops := slices.Concat(w.change(), w.change())
			if w.r.IntN(2) == 0 {
				ops = append(ops, w.regrade())
			}
			write(t, m, token.Permissions, ops...)

			impact, err := frozen.Impact(t.Context(), ops)
			require.NoError(t, err)
			var gained, lost uint64
			for _, p := range impact.Places {
				gained, lost = gained+p.Documents*uint64(p.PeopleGaining), lost+p.Documents*uint64(p.PeopleLosing)
			}
			people, documents, pairs := onlyIn(w.allowed(), before)
			require.Equal(t, [3]uint64{people, documents, pairs}, [3]uint64{impact.PeopleGaining, impact.DocumentsGained, gained})
			people, documents, pairs = onlyIn(before, w.allowed())
			require.Equal(t, [3]uint64{people, documents, pairs}, [3]uint64{impact.PeopleLosing, impact.DocumentsLost, lost})
			gains, losses = gains+gained, losses+lost

			byUser, byDocument := map[[2]string]bool{}, map[[2]string]bool{}
			for _, user := range frozen.state.users() {
				for _, doc := range frozen.CanSee(user) {
					byUser[[2]string{user, string(doc.ID)}] = true
				}
			}
			for doc := range maps.Keys(w.twin.docs) {
				users, err := frozen.WhoCan(t.Context(), doc)
				require.NoError(t, err)
				for _, user := range users {
					byDocument[[2]string{user, doc}] = true
				}
			}
			require.Equal(t, before, byUser, "neither the write nor the preview touches the copy")
			require.Equal(t, before, byDocument)
		}
	}
	require.Greater(t, min(gains, losses), uint64(200))
}

// Each write moves a grant from one document to another, so any one snapshot has the same number.
func TestAFreezeBesideWritesIsOfOneSnapshot(t *testing.T) {
	const documents, granted = 300_000, 100
	m := New()
	require.NoError(t, m.Load(token.Versions, opsOf(documents, func(i int) *wire.Op { return put(nth("d", i)) })))
	grant := func(i int) *wire.Op { return edge(nth("doc:d", i%documents), keys.Viewer, "user:ana") }
	write(t, started(m), token.Permissions, opsOf(granted, grant)...)
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		defer close(done)
		for i := range 20_000 {
			write(t, m, token.Permissions, deleted(grant(i)), grant(i+granted))
		}
	})
	defer writer.Wait()
	for running := true; running; {
		frozen, err := m.Freeze(t.Context(), token.Token{})
		require.NoError(t, err)
		require.Len(t, frozen.CanSee("ana"), granted)
		select {
		case <-done:
			running = false
		default:
		}
	}
}

// BenchmarkQuestions has 45,000 people, of whom 30,000 are in a group that a tenth of the folders admit.
func BenchmarkQuestions(b *testing.B) {
	m, r := largeMirror(b, 20_000), rand.New(rand.NewPCG(2, 2))
	write(b, m, token.Permissions, opsOf(45_000*60, func(i int) *wire.Op {
		return edge(nth("user:", i/60), keys.MemberOf, nth("group:", r.IntN(6000)))
	})[:maxHeld-1]...)
	wide := opsOf(30_000, func(i int) *wire.Op { return edge(nth("user:", i), keys.MemberOf, "group:wide") })
	write(b, m, token.Permissions, wide...)
	write(b, m, token.Permissions, opsOf(2000, func(i int) *wire.Op { return edge(nth("folder:f", 10*i), keys.Viewer, "group:wide") })...)
	frozen, _ := m.Freeze(b.Context(), token.Token{})
	removal := opsOf(len(wide), func(i int) *wire.Op { return deleted(wide[i]) })
	for name, ask := range map[string]func() int{
		"freeze":  func() int { f, _ := m.Freeze(b.Context(), token.Token{}); return len(f.state.documents.shards) },
		"who-can": func() int { users, _ := frozen.WhoCan(b.Context(), "d7"); return len(users) },
		"can-see": func() int { return len(frozen.CanSee("ana")) },
		"preview": func() int { impact, _ := frozen.Impact(b.Context(), removal); return int(impact.Total) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(ask()), "rows")
			}
		})
	}
}
