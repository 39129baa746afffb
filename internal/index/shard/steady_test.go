package shard

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// harmlessWrites each change one document, or all, in a way that leaves ana reading every one. They count rounds from 1.
var harmlessWrites = map[string]func(w *twin, doc string, round int) []Update{
	"a move to a new folder": func(w *twin, doc string, round int) []Update {
		w.set(fmt.Sprint("folder:new", round), keys.Parent, "f", true)
		w.set("doc:"+doc, keys.Parent, fmt.Sprint("new", round), true)
		return nil
	},
	"a grant that moves between a folder and its documents": func(w *twin, doc string, round int) []Update {
		w.set("folder:f", keys.Viewer, "user:ana", round%2 == 0)
		w.set("doc:"+doc, keys.Viewer, "user:ana", round%2 == 1)
		return nil
	},
	"a grant in place of inheritance": func(w *twin, doc string, round int) []Update {
		w.set("doc:"+doc, keys.NoInherit, "", round%2 == 1)
		w.set("doc:"+doc, keys.Viewer, "user:ana", round%2 == 1)
		return nil
	},
	"a title that is withheld or cleared": func(w *twin, doc string, round int) []Update {
		return []Update{{doc, &wire.Version{Content: w.versions[doc].Content, Chunks: 4, TitleCheck: &wire.TitleCheck{Retracted: round%2 == 1}}}}
	},
	"a new version": func(w *twin, doc string, _ int) []Update { return []Update{w.put(doc, 4, nil)} },
}

const steadyDocuments = 1500

// eachHarmlessWrite gives a test a shard, and a function that makes the next round of one kind of write to all its documents.
func eachHarmlessWrite(t *testing.T, test func(t *testing.T, w *twin, write func())) {
	for name, change := range harmlessWrites {
		t.Run(name, func(t *testing.T) {
			w, round := newTwin(t, 1, defaultTuning), 0
			w.grant("folder:f", "user:ana")
			w.fill("d", steadyDocuments, in("f"))
			test(t, w, func() {
				round++
				var updates []Update
				for i := range steadyDocuments {
					updates = append(updates, change(w, fmt.Sprint("d", i), round)...)
				}
				w.flush()
				w.update(updates...)
			})
		})
	}
}

func TestAWriteInTheMiddleOfASearchHidesNothing(t *testing.T) {
	eachHarmlessWrite(t, func(t *testing.T, w *twin, write func()) {
		for range 2 {
			written := false
			hits := w.shard.SearchInTurns(w.query(8*steadyDocuments, "user:ana").ShardSearchRequest, yielding{yield: func() bool {
				if !written {
					written = true
					write()
				}
				return true
			}})
			require.True(t, written)
			require.Equal(t, 4*steadyDocuments, len(hits))
		}
	})
}

func TestListingsBesideWritesAreWhole(t *testing.T) {
	eachHarmlessWrite(t, func(t *testing.T, w *twin, write func()) {
		var readers sync.WaitGroup
		var done atomic.Bool
		defer readers.Wait()
		defer done.Store(true)
		for range 3 {
			req := w.query(2*steadyDocuments, "user:ana").ShardSearchRequest
			req.Listing = &wire.ListingRequest{}
			readers.Go(func() {
				for assert.Equal(t, steadyDocuments, len(w.shard.List(req, onlyTurn{}, nil).Contents)) && !done.Load() {
					continue
				}
			})
		}
		for range 10 {
			write()
		}
	})
}

// A wide search of long vectors asks one searcher about rows from several goroutines.
func TestHelpersOfOneSearchAgreeOnLimitedFolders(t *testing.T) {
	w := newTwin(t, 1, defaultTuning)
	w.set("folder:closed", keys.Requires, "group:trained", true)
	w.grant("folder:closed", "user:ana")
	w.grant("folder:open", "user:ana")
	w.fill("d", 2, func(i int) string { return []string{"closed", "open"}[i] })
	v, q := w.shard.acquire(), newSearcher(w.shard)
	defer v.release()
	q.start(v, w.query(10, "user:ana").ShardSearchRequest)
	q.part = &v.parts[0]
	q.plan()
	var helpers sync.WaitGroup
	var wrong atomic.Int64
	for row := range uint32(q.part.Rows()) {
		key, _ := q.part.ChunkAt(row)
		helpers.Go(func() {
			for range 500_000 {
				if q.allows(row) != (key.Doc == "d1") {
					wrong.Add(1)
				}
			}
		})
	}
	helpers.Wait()
	require.Zero(t, wrong.Load())
}

func TestAChangeWaitsForASearchButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s steadiness
		s.init()
		change := func() time.Duration {
			began := time.Now()
			s.beginChange()
			s.endChange()
			return time.Since(began)
		}
		require.Zero(t, change())
		s.running.Add(1)
		time.AfterFunc(14*time.Millisecond, s.endSearch)
		require.Equal(t, 14*time.Millisecond, change())

		time.Sleep(time.Second)
		s.running.Add(1) // and from now on some search always runs
		require.Equal(t, longestDelay, change())
		var waited time.Duration
		for range 1000 {
			time.Sleep(time.Millisecond) // the change's own work
			waited += change()
		}
		require.InDelta(t, time.Second/delayRest, waited, float64(longestDelay))
	})
}
