package shard

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// fill puts documents prefix0, prefix1... of four chunks in a folder.
func (w *twin) fill(prefix string, n int, folder func(i int) string) {
	var updates []Update
	for i := range n {
		w.set(fmt.Sprint("doc:", prefix, i), keys.Parent, folder(i), true)
		updates = append(updates, w.put(fmt.Sprint(prefix, i), 4, nil))
	}
	w.flush()
	w.update(updates...)
}

func in(folder string) func(int) string { return func(int) string { return folder } }

func (w *twin) grant(object, principal string) {
	w.set(object, keys.Viewer, principal, true)
	w.flush()
}

func (w *twin) count(principals ...string) int {
	hits, _ := w.check(w.query(1000, principals...))
	return len(hits)
}

// planned returns what a query would hand to the engine.
func (w *twin) planned(query *query) (runs, rows int) {
	v, q := w.shard.acquire(), newSearcher(w.shard)
	defer v.release()
	q.start(v, query.ShardSearchRequest)
	for i := range v.parts {
		q.part = &v.parts[i]
		plan := q.plan()
		runs, rows = runs+len(plan), rows+nearest.CountRows(plan)
	}
	return runs, rows
}

func TestOnlyTheFarthestAreVisible(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	var updates []Update
	for i := range 40_000 {
		w.set(fmt.Sprint("doc:", i), keys.Parent, "all", true)
		updates = append(updates, w.put(fmt.Sprint(i), 1, nil))
	}
	w.grant("folder:all", "user:auditor")
	w.update(updates...)
	everything, sparse := w.query(10, "user:auditor"), w.query(10, "user:ana")
	sparse.Vector = everything.Vector
	for _, h := range w.visible(everything)[40_000-20:] {
		w.grant("doc:"+h.Key.Doc, "user:ana")
	}
	_, best := w.check(sparse)
	require.Equal(t, 10, best)
	_, rows := w.planned(sparse)
	require.Equal(t, 20, rows)
}

func TestLargeCounts(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	w.fill("d", 2, func(i int) string { return []string{"elsewhere", "f0"}[i] })
	var groups []string
	for i := range 70_000 {
		w.set("doc:d0", keys.Viewer, fmt.Sprint("user:", i), true)
		w.set(fmt.Sprint("folder:f", i), keys.Parent, fmt.Sprint("f", i+1), true)
	}
	for i := range 10_000 {
		groups = append(groups, fmt.Sprint("group:", i))
	}
	w.grant("folder:f70000", "user:top")
	require.Equal(t, 4, w.count("user:69999"))
	require.Equal(t, 4, w.count("user:top"))
	require.Zero(t, w.count("user:70000"))
	require.Zero(t, w.count())

	require.Empty(t, w.shard.Search(w.query(10, groups...).ShardSearchRequest))
	w.grant("doc:d0", "group:9999")
	require.Len(t, w.shard.Search(w.query(10, groups...).ShardSearchRequest), 4)

	w.set("doc:d0", keys.Viewer, "user:69999", false)
	w.set("folder:f35000", keys.Blocked, "user:top", true)
	w.flush()
	require.Zero(t, w.count("user:69999", "user:top"))
}

func TestWideUserStillMeetsWalls(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	for i := range 9000 {
		w.set(fmt.Sprint("folder:f", i), keys.Parent, "root", true)
		w.set(fmt.Sprint("folder:f", i), keys.Blocked, "user:ana", i%5 == 0)
	}
	w.grant("folder:root", "user:ana")
	w.fill("d", 9000, func(i int) string { return fmt.Sprint("f", i) })
	w.awaitMerges()
	runs, _ := w.planned(w.query(10, "user:ana"))
	require.Equal(t, 1, runs)
	require.Equal(t, 1000, w.count("user:ana"))
}

func TestLevelsOfDocumentsNarrowTheScan(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	w.grant("folder:f", "user:ana")
	for i := 1; i < 1000; i++ {
		w.set(fmt.Sprint("doc:d", i), keys.Level, "\x02", true)
	}
	w.fill("d", 1000, in("f"))
	w.set("doc:d7", keys.Level, "\x01", true)
	w.flush()
	q := w.query(100, "user:ana")
	q.Level = 1
	hits, _ := w.check(q)
	require.Equal(t, []int{8, 8}, []int{len(hits), w.scanned(q).rows})
}

func TestPassingFolderCycle(t *testing.T) {
	alwaysReorder := small
	alwaysReorder.graftWork = 0
	testPassingFolderCycle(t, newTwin(t, 1, small))
	testPassingFolderCycle(t, newTwin(t, 1, alwaysReorder))
}

func testPassingFolderCycle(t *testing.T, w *twin) {
	w.set("folder:leaf", keys.Parent, "a", true)
	w.fill("d", 2, in("leaf"))
	w.set("folder:a", keys.Parent, "b", true)
	w.set("folder:b", keys.Parent, "a", true)
	w.set("folder:self", keys.Parent, "self", true)
	w.grant("folder:a", "user:ana")
	require.Len(t, w.shard.Search(w.query(10, "user:ana").ShardSearchRequest), 8)
	w.set("folder:a", keys.Parent, "", false)
	w.grant("folder:b", "user:bo")
	require.Equal(t, 8, w.count("user:ana"))
	require.Zero(t, w.count("user:bo"))
}

func TestRowsAreOrderedAgainAfterLateRules(t *testing.T) {
	for _, relation := range []keys.Relation{keys.Parent, keys.Viewer} {
		w := newTwin(t, 1, defaultTuning)
		w.fill("d", 1000, in("inbox"))
		for i := range 1000 {
			w.set(fmt.Sprint("doc:d", i), relation, fmt.Sprint("group:", i%10), true)
		}
		w.grant("folder:group:3", "group:3")
		require.Equal(t, 400, w.count("group:3"))
		require.Eventually(t, func() bool {
			runs, rows := w.planned(w.query(10, "group:3"))
			return runs == 1 && rows == 400
		}, time.Minute, time.Millisecond)
		require.Equal(t, 400, w.count("group:3"))
	}
}

func TestSupersededRowsAreReclaimed(t *testing.T) {
	w := newTwin(t, 1, small)
	w.fill("d", 200, in("f"))
	w.awaitMerges()
	w.fill("d", 150, in("f"))
	w.awaitMerges()
	stats := w.shard.Stats()
	require.Equal(t, [2]int{200, 800}, [2]int{stats.Documents, stats.Rows})
	require.LessOrEqual(t, stats.DeadRows, 800/4+small.saveRows)
}

func TestUnreadableContentHidesTheOldVersion(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:f", "user:ana")
	w.fill("d", 2, in("f"))
	u := w.put("d0", 3, nil)
	blob, _ := w.source.blobs.LoadAndDelete(u.content())
	require.Equal(t, []content.Key{u.content()}, w.shard.SetVersions([]Update{u}))
	delete(w.versions, "d0")
	require.Equal(t, 4, w.count("user:ana"))
	w.source.blobs.Store(u.content(), blob)
	w.update(u)
	require.Equal(t, 7, w.count("user:ana"))
}

func TestForget(t *testing.T) {
	w := newTwin(t, 1, small)
	require.NotEqual(t, keys.Partition("d0"), keys.Partition("d1"))
	w.set("doc:d0", keys.Blocked, "user:bo", true)
	w.grant("doc:d0", "user:ana")
	w.grant("doc:d1", "user:ana")
	w.grant("folder:f", "user:cy")
	w.fill("d", 2, in("f"))
	w.shard.Forget(keys.NewSet(keys.Partition("d0")))
	require.Equal(t, 1, w.shard.Stats().Documents)

	// It comes back with other rules, and no deletion of the old ones.
	for key, op := range w.facts {
		if keys.BucketOf(op.Key) == keys.Partition("d0") {
			delete(w.facts, key)
		}
	}
	w.grant("doc:d0", "user:bo")
	w.update(Update{"d0", w.versions["d0"]})
	require.Equal(t, []int{4, 4, 4}, []int{w.count("user:ana"), w.count("user:bo"), w.count("user:cy")})
}

func TestBadInput(t *testing.T) {
	w := newTwin(t, 1, small)
	w.fill("d", 1, in("f"))
	require.NoError(t, w.shard.ApplyRules([]*wire.Op{{Key: keys.HoldKey}}))
	require.ErrorContains(t, w.shard.ApplyRules([]*wire.Op{{Key: []byte{0}}}), "malformed")
	w.grant("folder:f", "user:ana")
	q := w.query(10, "user:ana")
	require.Len(t, w.shard.Search(q.ShardSearchRequest), 4)
	w.shard.Close()
	require.Empty(t, w.shard.Search(q.ShardSearchRequest))
	q.Vector = q.Vector[1:]
	require.Empty(t, w.shard.Search(q.ShardSearchRequest))
}

// Whatever happens to other documents, and however the rows are merged
// meanwhile, every search finds all of the untouched ones.
func TestSearchesDuringChanges(t *testing.T) {
	w := world{newTwin(t, 1, small), 100, 30, 8, true}
	w.set("folder:steady", keys.Viewer, "user:ana", true)
	w.set("doc:own0", keys.Viewer, "user:ana", true)
	w.fill("steady", 20, in("steady"))
	w.fill("own", 2, in("private"))
	q := w.query(1000, "user:ana")
	want, _ := w.check(q)
	require.Len(t, want, 84)
	chunks := func(hits []Hit) map[Hit]bool {
		set := map[Hit]bool{}
		for _, h := range hits {
			set[Hit{Key: h.Key, Chunk: h.Chunk}] = true
		}
		return set
	}

	done := make(chan struct{})
	var searchers sync.WaitGroup
	for range 2 {
		searchers.Go(func() {
			for assert.Equal(t, chunks(want), chunks(w.shard.Search(q.ShardSearchRequest))) {
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for range 1000 {
		w.change()
	}
	close(done)
	searchers.Wait()
}

func TestAPlanLeavesOutManySkippedDocuments(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	w.grant("folder:all", "user:ana")
	w.fill("d", 1000, in("all"))
	w.awaitMerges()
	query, kept := w.query(1000, "user:ana"), 0
	for _, h := range w.visible(query) {
		if strings.HasSuffix(h.Key.Doc, "7") {
			kept++
		} else if h.Chunk == 0 {
			query.Skip = append(query.Skip, h.Key.ID)
		}
	}
	_, rows := w.planned(query)
	require.Equal(t, kept, rows)
	hits, _ := w.check(query)
	require.Len(t, hits, kept)
}
