package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/schema/wire"
)

func everyCallTakes(d time.Duration) func(*fakeNode) {
	return func(n *fakeNode) { n.delay = func(wire.Method, string) time.Duration { return d } }
}

func TestQueueingIsWhatWorkAndTheBareRoundTripDoNotExplain(t *testing.T) {
	const ms, unreported = time.Millisecond, time.Duration(-1)
	searchesTake := func(d time.Duration) func(*fakeNode) { return func(n *fakeNode) { n.delay = slowSearches(d, "") } }
	for name, c := range map[string]struct {
		fault       func(all [][]*fakeNode)
		least, most time.Duration
	}{
		"one shard is full":   {func(all [][]*fakeNode) { change(all[1], searchesTake(90*ms)) }, 85 * ms, 90 * ms},
		"one replica is full": {func(all [][]*fakeNode) { change(all[1][:1], searchesTake(90*ms)) }, 0, ms},
		"the index is far":    {func(all [][]*fakeNode) { change(slices.Concat(all...), everyCallTakes(60*ms)) }, 0, ms},
		"searches are costly": {func(all [][]*fakeNode) {
			change(slices.Concat(all...), searchesTake(90*ms))
			change(slices.Concat(all...), func(n *fakeNode) { n.worked = 50 * ms })
		}, 0, ms},
		"a shard runs an earlier release": {func(all [][]*fakeNode) {
			change(all[1], func(n *fakeNode) { n.worked = 0 })
		}, unreported, unreported},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 4, 3, func(s *script) {
				change(slices.Concat(s.nodes...), func(n *fakeNode) { n.worked = ms / 4 })
				c.fault(s.nodes)
				time.Sleep(5 * time.Second)
				reports := slices.Repeat([]time.Duration{unreported}, 51)
				for i := range reports {
					s.search(Caller{OnRound: func(r admission.Round) {
						if r.Timed {
							reports[i] = max(0, r.Queueing)
						}
					}}, 10)
				}
				slices.Sort(reports)
				require.GreaterOrEqual(s.t, reports[25], c.least)
				require.LessOrEqual(s.t, reports[25], c.most)
			})
		})
	}
}

func TestWordOfAPressedCallerGoesToTheShardsAndBack(t *testing.T) {
	runScript(t, 2, 1, func(s *script) {
		for _, pressed := range []bool{true, false} {
			heard := !pressed
			s.search(Caller{Pressed: pressed, OnRound: func(r admission.Round) { heard = r.Pressed }}, 10)
			require.Equal(s.t, pressed, heard)
		}
	})
}
