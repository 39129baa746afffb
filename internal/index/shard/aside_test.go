package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each job that runs outside the mutex calls between at every point where changes can get in.
var jobsAside = map[string]func(w world, between func()){
	"merge": func(w world, between func()) {
		s := w.shard
		inputs := slices.Clone(s.segments)
		for _, seg := range inputs {
			seg.busy = true
		}
		origins := s.survivors(inputs)
		merged, origins, err := s.build(w.t.Context(), inputs, origins)
		require.NoError(w.t, err)
		h := handover{shard: s, merged: merged, inputs: inputs, origins: origins}
		for _, step := range []func(){h.watch, h.prepare, h.install, h.readdress} {
			between()
			step()
		}
		require.Empty(w.t, s.forwarded)
	},
	"reorder": func(w world, between func()) {
		r := w.shard.beginReordering()
		between()
		r.prepare()
		between()
		r.install()
	},
	"reindex": func(w world, between func()) {
		seg := w.shard.segments[0]
		before, order := seg.index, w.shard.folders.Order
		between()
		next := w.shard.newIndex(seg, order)
		between()
		seg.index.replace(next, before)
		w.shard.publish()
	},
}

func TestChangesGoOnDuringBackgroundWork(t *testing.T) {
	for name, job := range jobsAside {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				w := world{newTwin(t, seed, small), 100, 30, 5, seed%2 == 0}
				w.shard.stop() // the test does the workers' jobs, a step at a time
				w.shard.workers.Wait()
				found := 0
				between := func() {
					for range 4 {
						hits, _ := w.check(w.randomQuery())
						found += len(hits)
					}
					w.change()
					w.change()
				}
				for w.shard.Stats().Documents < 30 {
					w.change()
				}
				for range 40 {
					job(w, between)
					between()
					jobsAside["merge"](w, func() {})
				}
				require.Greater(t, found, 500, "too few hits to show anything")
			})
		}
	}
}
