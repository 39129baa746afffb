package shard

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// A world draws random changes and searches from a fixed number of names.
type world struct {
	*twin
	docs, folders, people int
	classified            bool // most documents have a level of their own
}

func (w world) name(prefix string, n int) string { return fmt.Sprint(prefix, w.rng.IntN(n)) }
func (w world) oneIn(n int) bool                 { return w.rng.IntN(n) == 0 }

func (w world) changeRule() {
	object := w.name("doc:d", w.docs)
	if w.oneIn(3) {
		object = w.name("folder:f", w.folders)
	}
	switch n := w.rng.IntN(20); {
	case w.departures && w.oneIn(3):
		w.changeDeparture(object)
	case w.limits && w.oneIn(3):
		w.changeLimit(object)
	case n < 8:
		w.set(object, keys.Viewer, w.name("group:g", w.people), !w.oneIn(3))
	case n < 10:
		w.set(object, keys.Blocked, w.name("group:g", w.people), w.oneIn(4))
	case n < 12:
		w.set(object, keys.Level, string(rune(1+w.rng.IntN(3))), w.oneIn(3) != (w.classified && object[0] == 'd'))
	default:
		parent := w.name("f", w.folders)
		switch above, _ := w.chain("folder:" + parent); {
		case slices.Contains(above, object):
		case w.wallsOnly && w.oneIn(2):
			w.setWallsOnlyParent(object, parent)
		default:
			w.set(object, keys.Parent, parent, !w.oneIn(8))
		}
	}
}

func (w world) changeLimit(object string) {
	switch group := w.name("group:g", w.people); w.rng.IntN(6) {
	case 0:
		w.set(object, keys.Requires, group, w.oneIn(6))
	case 1:
		w.set(object, keys.NoInherit, keys.InheritSubject, w.oneIn(2))
	default:
		w.set(object, keys.ViewerEnd, group, !w.oneIn(3))
		w.pending[len(w.pending)-1].Value = keys.EndValue(w.rng.Int64N(5))
	}
}

func (w world) changeVersion() Update {
	name := w.name("d", w.docs)
	if w.versions[name] == nil || w.oneIn(2) {
		return w.put(name, 1+w.rng.IntN(6), map[string]string{"kind": w.name("", 3), "desk": w.name("", 2)})
	}
	v := proto.CloneOf(w.versions[name])
	switch w.rng.IntN(6) {
	case 0:
		v = nil
	case 1:
		v.Retracted = true
	case 2:
		v.Expires = nil
	case 3:
		v.Expires = new(w.rng.Int64N(5))
	default:
		v.RetractedChunks = append(v.RetractedChunks, w.rng.Uint32N(v.Chunks))
		slices.Sort(v.RetractedChunks)
		v.RetractedChunks = slices.Compact(v.RetractedChunks)
		switch (uint32(len(v.RetractedChunks)) + v.Chunks) % 3 { // otherwise the title is in doubt
		case 0:
			cleared(v)
		case 1:
			cleared(v).TitleCheck.Retracted = true
		}
	}
	return Update{name, v}
}

func (w world) change() {
	size := 1 + w.rng.IntN(1<<w.rng.IntN(8))
	if w.oneIn(2) {
		for range size {
			w.changeRule()
		}
		w.flush()
		return
	}
	var updates []Update
	for range 1 + size/2 {
		updates = append(updates, w.changeVersion())
	}
	w.update(updates...)
}

func (w world) randomQuery() *query {
	var names []string
	for range w.rng.IntN(w.people) {
		names = append(names, w.name("group:g", w.people))
	}
	q := w.query([]uint32{1, 5, 1000}[w.rng.IntN(3)], names...)
	q.Level, q.Time = w.rng.Uint32N(5), w.rng.Int64N(5)
	for w.departures && w.oneIn(3) {
		q.hasLeft(w.name("group:g", w.people), w.rng.Int64N(3))
	}
	if w.oneIn(4) {
		q.require("kind", w.name("", 4))
	}
	if w.oneIn(4) {
		q.require("desk", w.name("", 2))
	}
	if w.limits && q.Selection == nil && w.oneIn(3) {
		q.Selection = &wire.Selection{Folders: [][]byte{[]byte(w.name("f", w.folders))}}
	}
	if w.oneIn(3) {
		for _, h := range w.visible(q) {
			if w.oneIn(10) {
				q.Skip = append(q.Skip, h.Key.ID)
			} else if w.oneIn(4) {
				q.SkipChunks = append(q.SkipChunks, &wire.ChunkRef{Document: h.Key.Doc, Content: h.Key.ID, Chunk: h.Chunk})
			}
		}
	}
	return q
}

func TestAgreesWithNaiveTwin(t *testing.T) {
	for run := range uint64(96) {
		seed, tuning := run/2, small
		if run%2 == 1 {
			tuning.largePostings = 2000 // so that even new segments' postings go to the disk
		}
		var isFinal atomic.Bool // a third of the worlds are upgraded halfway
		isFinal.Store(seed%3 > 0)
		tuning.inForce = func(protocol uint32) bool { return protocol < wire.RulesProtocol || isFinal.Load() }
		t.Run(fmt.Sprint(seed, "-", tuning.largePostings), func(t *testing.T) {
			t.Parallel()
			space := embed.DefaultSpace
			if seed >= 24 && seed < 30 {
				space = longSpace
			}
			twin := newTwinIn(t, space, seed, tuning)
			twin.wallsOnly, twin.limits = seed >= 30 && seed < 42, seed >= 38
			twin.departures = seed%5 < 2
			w := world{twin, 20 << (seed % 4), 3 + int(seed%3)*40, 3 + int(seed%5)*3, seed%7 < 3}
			found, best := 0, 0
			search := func() {
				q := w.randomQuery()
				hits, n := w.check(q)
				w.checkPassages(hits[:min(len(hits), 8)], seed%3 > 0)
				if len(hits)%2 == 1 { // about half of the searches that find something
					require.True(t, w.shard.hasWords(), "a segment lacks its postings")
					w.checkWords(q)
				}
				found, best = found+len(hits), best+n
			}
			for step := range 300 {
				isFinal.CompareAndSwap(false, step >= 150)
				w.change()
				if step%25 == 0 {
					w.shard.Erase()
				}
				if w.oneIn(40) {
					w.restart(func() {})
					search()
					w.change()
					w.shard.Settle()
				}
				if w.oneIn(20) {
					w.awaitMerges()
				}
				search()
				search()
			}
			require.Greater(t, found, 500, "too few hits to show anything")
			require.Greater(t, float64(best), 0.98*float64(found))
		})
	}
}
