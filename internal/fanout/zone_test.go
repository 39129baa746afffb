package fanout

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// spreadOverZones puts each replica of the one shard in a zone of its own, and the gateway in the first's.
func (s *script) spreadOverZones() {
	s.stop()
	config := s.config().Clone()
	config.Zones = cluster.Zones{}
	for i := range config.Nodes {
		config.Nodes[i].Addr = fmt.Sprintf("host%d:1", i)
		config.Zones[fmt.Sprint("host", i)] = fmt.Sprint("zone", i)
	}
	config.Nodes = append(config.Nodes, cluster.Node{Name: "gateway", Role: cluster.Gateway, Addr: "host0:2"})
	s.config = func() *cluster.Config { return config }
	s.PreferZoneOf("gateway")
	s.run()
	time.Sleep(time.Second)
}

// ownShare searches for a while, and returns the share of the calls that the first replica got.
func (s *script) ownShare(callers int, rest time.Duration) float64 {
	change(s.nodes[0], func(n *fakeNode) { clear(n.calls) })
	var searching sync.WaitGroup
	for range callers {
		searching.Go(func() {
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(rest) {
				s.search(Caller{}, 1)
			}
		})
	}
	searching.Wait()
	var calls []float64
	change(s.nodes[0], func(n *fakeNode) { calls = append(calls, float64(n.calls[wire.MethodSearch])) })
	return calls[0] / (calls[0] + calls[1] + calls[2])
}

func TestSearchesPreferTheirOwnZoneWhileItIsNoSlower(t *testing.T) {
	for name, c := range map[string]struct {
		own         time.Duration
		callers     int
		rest        time.Duration
		least, most float64
	}{
		"few searches":        {own: 3 * time.Millisecond, callers: 1, rest: 200 * time.Millisecond, least: 0.9, most: 1},
		"one after another":   {own: 3 * time.Millisecond, callers: 1, least: 0.7, most: 1},
		"the own one is slow": {own: 9 * time.Millisecond, callers: 1, most: 0.1},
		"a crowd spreads out": {own: 3 * time.Millisecond, callers: 40, least: 0.3, most: 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 1, 3, func(s *script) {
				change(s.nodes[0], func(n *fakeNode) {
					n.delay = func(wire.Method, string) time.Duration { return 3 * time.Millisecond }
				})
				change(s.nodes[0][:1], func(n *fakeNode) { n.delay = func(wire.Method, string) time.Duration { return c.own } })
				s.spreadOverZones()
				share := s.ownShare(c.callers, c.rest)
				t.Logf("%.0f%% of the calls stayed in the zone", 100*share)
				require.GreaterOrEqual(t, share, c.least)
				require.LessOrEqual(t, share, c.most)

				pause(s.nodes[0][0])
				time.Sleep(2 * time.Second)
				require.Zero(t, s.ownShare(1, time.Second), "no zone outweighs silence")
			})
		})
	}
}
