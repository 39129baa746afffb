package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/bench/model"
)

func TestCostsAreSplitByCause(t *testing.T) {
	const span = 10 * time.Second
	// Two replicas each have 100 segments a second when idle, 3 more for each write, and 2 more for each read.
	metering := func(writes, reads float64) Metering {
		before := []Usage{{Node: "a", Role: "versions", Counts: Counts{SegmentsOut: 7000}}, {Node: "b", Role: "versions"}}
		after := []Usage{before[0], before[1], {Node: "silent before", Role: "versions", Counts: Counts{SegmentsOut: 1e9}}}
		for i := range before {
			after[i].SegmentsOut += span.Seconds() * (100 + 3*writes + 2*reads)
		}
		after[1].SegmentsIn = 10
		return meteringOf(before, after, span)
	}
	start := time.Unix(1000, 0)
	phaseOf := func(m Metering) phase { return phase{Metering: m, start: start, end: start.Add(span)} }
	r := &run{idle: phaseOf(metering(0, 0)), reading: phaseOf(metering(0, 200)), writing: phaseOf(metering(50, 0))}
	for range 500 {
		r.puts.add(start, 0)
	}
	for range 2000 {
		r.log.Add(model.Answer{Due: start.UnixNano()}, nil)
	}
	costs := r.costs()[0]
	require.InDelta(t, 200, costs.IdleSecond.SegmentsOut, 1e-6)
	require.InDelta(t, 6, costs.Write.SegmentsOut, 1e-6)
	require.InDelta(t, 4, costs.Read.SegmentsOut, 1e-6)

	s := &Stage{Start: start, End: start.Add(span), Metering: metering(50, 200), Window: Window{All: Latency{Count: 2000}}}
	s.apportion()
	role := s.Roles[0]
	require.InDelta(t, 2*650.0/200, role.SegmentsOut, 1e-6)
	require.Equal(t, "b", s.BusiestStore)
	require.InDelta(t, 651, s.StoreSegments, 1e-6)
}

func TestARestartedNodeCountsFromItsStartAndItsMachineDoesNot(t *testing.T) {
	before := Usage{Node: "a", Started: 100, CPU: time.Second, Counts: Counts{IOCalls: 900, MachineSegments: 5000}}
	after := Usage{Node: "a", Started: 200, CPU: 2 * time.Second, Counts: Counts{IOCalls: 30, MachineSegments: 5070}}
	used := meteringOf([]Usage{before}, []Usage{after}, time.Second).Roles[0].eachSecond
	require.Equal(t, Cost{CPU: 2000, Counts: Counts{IOCalls: 30, MachineSegments: 70}}, used)
}

func TestOnlyANodeWithItsOwnMachineIsGivenThatMachinesSegments(t *testing.T) {
	nodes := []cluster.Node{
		{Name: "alone", Addr: "one.example:1"}, {Name: "a", Addr: "two.example:1"}, {Name: "b", Addr: "two.example:2"},
		{Name: "local", Addr: "127.0.0.2:1"},
	}
	values := map[string]float64{"picket_node_host_tcp_segments_in_total": 3, "picket_node_host_tcp_segments_out_total": 4}
	for i, want := range []float64{7, 0, 0, 0} {
		require.InDelta(t, want, usageOf(nodes[i], values, hasOwnHost(nodes[i], nodes)).MachineSegments, 0, nodes[i].Name)
	}
}
