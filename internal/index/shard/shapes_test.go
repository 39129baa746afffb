package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/access"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestMakingAndMovingFoldersSeldomOrdersThemAll(t *testing.T) {
	f, orders := access.NewFolders(defaultTuning.graftWork), map[*access.Order]bool{}
	for key := range uint64(200_000) {
		f.SetParent(f.ID(key+100), f.ID(key%100))
	}
	f.Tree()
	for i := range uint64(1000) {
		f.SetParent(f.ID(200_000+i/2*7), f.ID(i%100))
		orders[f.Tree().Order] = true
	}
	require.LessOrEqual(t, len(orders), 5)
}

// effort is what a search asked of the engine and of the rule.
type effort struct {
	rows      int // in the runs that were scanned to their end
	asked     int // rows that the engine asked about
	documents int // that the index did not know to be hidden
}

func (w *twin) scanned(q *query) effort { return effortOf(w.shard, q.ShardSearchRequest) }

func effortOf(s *Shard, req *wire.ShardSearchRequest) (done effort) {
	v, q := s.acquire(), newSearcher(s)
	defer v.release()
	q.filter.Allow = func(row uint32) bool {
		done.asked++
		return q.allows(row)
	}
	q.start(v, req)
	q.engine.Start(req.Vector, int(req.Limit), req.Floor)
	for i := range v.parts {
		q.part, q.slots = &v.parts[i], nil
		q.searchPart(uint32(i))
		done.rows += nearest.CountRows(q.filter.Runs)
		for _, s := range q.slots {
			done.documents += int(s.End - s.Start)
		}
	}
	return done
}

// A hiding hides a document of four chunks, or shows it again. It queues rules, and returns any update.
type hiding func(w *twin, doc int, hidden bool) []Update

func byRule(relation keys.Relation, target func(doc int) string) hiding {
	return func(w *twin, doc int, hidden bool) []Update {
		w.set(fmt.Sprint("doc:d", doc), relation, target(doc), hidden)
		return nil
	}
}

func byVersion(hide func(*wire.Version)) hiding {
	return func(w *twin, doc int, hidden bool) []Update {
		name := fmt.Sprint("d", doc)
		version := &wire.Version{Content: w.versions[name].Content, Chunks: 4}
		if hidden {
			hide(version)
		}
		return []Update{{name, version}}
	}
}

func TestHiddenRowsAreNotScanned(t *testing.T) {
	const documents, every = 3000, 20
	groups := []string{"group:0", "group:1", "group:2", "group:3", "group:4"}
	ways := map[string]hiding{
		"walls":     byRule(keys.Blocked, func(doc int) string { return groups[doc%len(groups)] }),
		"levels":    byRule(keys.Level, func(doc int) string { return string(rune(1 + doc%3)) }),
		"retracted": byVersion(func(v *wire.Version) { v.RetractedChunks = []uint32{0, 1, 2, 3} }),
		"expired with no write at that time": byVersion(func(v *wire.Version) {
			v.Expires = new(time.Now().Add(time.Second).UnixMicro())
		}),
	}
	single := slices.Sorted(maps.Keys(ways))
	ways["all in turn"] = func(w *twin, doc int, hidden bool) []Update {
		return ways[single[doc%len(single)]](w, doc, hidden)
	}
	for name, hide := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTwin(t, 1, defaultTuning)
			w.grant("folder:f", "group:0")
			w.fill("d", documents, in("f"))
			var updates []Update
			for doc := range documents {
				updates = append(updates, hide(w, doc, doc%every != 0)...)
			}
			w.flush()
			w.update(updates...)
			q := w.query(10, groups...)
			q.Time = time.Now().Add(time.Hour).UnixMicro()
			w.check(q)
			require.Eventually(t, func() bool {
				done := w.scanned(q)
				return done.documents <= documents/every+defaultTuning.backlog/2 && done.rows == 4*documents/every
			}, time.Minute, time.Millisecond)

			w.update(append(hide(w, 1, false), hide(w, 2, false)...)...)
			w.flush()
			q.Limit = 1000
			hits, _ := w.check(q)
			require.Len(t, hits, 4*documents/every+8)
		})
	}
}

func TestRowsThatNoIndexListsAreNotScanned(t *testing.T) {
	ways := map[string]func(w *twin){
		"most chunks retracted": func(w *twin) {
			for i := range 20 {
				w.set(fmt.Sprint("doc:long", i), keys.Parent, "f", true)
				u := w.put(fmt.Sprint("long", i), 500, nil)
				for chunk := range uint32(499) {
					u.Version.RetractedChunks = append(u.Version.RetractedChunks, chunk)
				}
				w.update(u)
			}
		},
		"own viewers in a walled folder": func(w *twin) {
			w.set("folder:walled", keys.Blocked, "user:ana", true)
			for i := range 3000 {
				w.set(fmt.Sprint("doc:d", i), keys.Viewer, "user:ana", true)
			}
			w.fill("d", 3000, in("walled"))
		},
		"superseded": func(w *twin) {
			w.fill("others", 20_000, in("elsewhere"))
			w.fill("d", 3000, in("f"))
			w.awaitMerges()
			var updates []Update
			for i := 5; i < 3000; i++ {
				updates = append(updates, Update{fmt.Sprint("d", i), nil})
			}
			w.update(updates...)
		},
	}
	for name, hide := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTwin(t, 1, defaultTuning)
			w.grant("folder:f", "user:ana")
			hide(w)
			w.flush()
			q := w.query(10, "user:ana")
			hits, best := w.check(q)
			require.Len(t, hits, best)
			require.Less(t, w.scanned(q).asked, 1500)
		})
	}
}

func TestASearchTouchesOnlyTheFoldersThatItMaySee(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	for i := range 50_000 {
		w.set(fmt.Sprint("folder:claim", i), keys.Parent, fmt.Sprint("desk", i%500), true)
	}
	w.fill("d", 3, in("claim7"))
	w.grant("folder:desk7", "user:ana")
	w.shard.mu.Lock()
	w.shard.folders.Reorder()
	w.shard.mu.Unlock()
	w.fill("moved", 1, in("claim8"))
	w.set("folder:claim8", keys.Parent, "desk7", true)
	w.flush()
	require.Equal(t, 16, w.count("user:ana"))

	v, q := w.shard.acquire(), newSearcher(w.shard)
	defer v.release()
	q.start(v, w.query(10, "user:ana").ShardSearchRequest)
	require.Len(t, q.openFolders(), 2, "the desk, and the claim that has moved there")
	require.Equal(t, q.open, slices.Concat(q.granted.Spans, q.walled.Spans))
}
