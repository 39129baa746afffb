package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

const seeds = 150

// runHistories returns the first violation, and how many replacements it has checked. A second controller runs
// whole rounds between any two calls of the first.
func runHistories(t *testing.T) (replaced int, _ error) {
	config := threeZones(t, strings.Repeat("abcd", 3))
	for _, host := range []string{"index0", "index1", "gateway0", "spare0", "spare1"} {
		_, err := config.Add(config.NewSpare(host))
		require.NoError(t, err)
	}
	for seed := range uint64(seeds) {
		r, m := rand.New(rand.NewPCG(seed, 0)), newModel(config)
		first, second := &Controller{Cluster: m}, &Controller{Cluster: m}
		m.meanwhile = func() {
			for range 3 {
				m.disturb(r)
			}
			if len(m.roundsBegan) == 1 && r.IntN(8) == 0 {
				m.round(second)
			}
		}
		for range 50 {
			m.round(first)
		}
		if replaced += len(m.config.Spent); m.violation != nil {
			return replaced, fmt.Errorf("seed %d: %w", seed, m.violation)
		}
	}
	return replaced, nil
}

func TestTwoControllersLoseNothingUnderFaults(t *testing.T) {
	replaced, err := runHistories(t)
	require.NoError(t, err)
	require.Greater(t, replaced, 3*seeds)
	t.Log(replaced, "replacements")
}

func requireWhole(t *testing.T, m *model) {
	t.Helper()
	require.Empty(t, m.settle())
	require.NoError(t, m.violation)
	require.Equal(t, m.config.Nodes, filter(m.config.Nodes, m.isCurrent))
}

func TestALostZoneGoesToAFourthIfThatHasSpares(t *testing.T) {
	m := newModel(threeZones(t, strings.Repeat("bcd", 8)))
	m.setZone("a", true)
	requireWhole(t, m)
	require.Empty(t, m.config.Risks())
}

func TestTwoZonesAreCrowdedOnlyWhileTheThirdIsLost(t *testing.T) {
	m := newModel(threeZones(t, strings.Repeat("abc", 5)))
	m.setZone("a", true)
	requireWhole(t, m)
	require.Len(t, m.config.Risks(), 4)
	require.False(t, slices.ContainsFunc(m.config.Risks(), func(risk cluster.Risk) bool { return !risk.ByRepair }))

	m.setZone("a", false)
	requireWhole(t, m)
	require.Empty(t, m.config.Risks())
}

func TestScarceSparesGoToTheStoresFirst(t *testing.T) {
	m := newModel(threeZones(t, "dd"))
	m.setZone("a", true)
	require.Contains(t, m.settle(), "versions-0 is not replaced, since no free spare answers")
	store := m.config.ByRole(cluster.Permissions)
	require.Equal(t, store, filter(store, m.isCurrent))
}

func TestOnlyAFewIndexNodesLoadAtOnce(t *testing.T) {
	config, err := cluster.Init(t.TempDir(), cluster.Options{RepairAfter: cluster.LeastRepairAfter, AcceptRisk: true, Hosts: cluster.Hosts{
		cluster.Permissions: {"h"}, cluster.Versions: {"h"}, cluster.Gateway: {"g"},
		cluster.Index: slices.Repeat([]string{"h"}, 30), cluster.Spare: slices.Repeat([]string{"h"}, 10),
	}})
	require.NoError(t, err)
	m := newModel(config)
	for _, shard := range config.Shards() {
		m.of(config.Shard(shard)[0]).down = true
	}
	c := &Controller{Cluster: m}
	for range 20 {
		m.round(c)
	}
	require.Len(t, m.config.Spent, 3)
	requireWhole(t, m)
}

func TestWhatIsLeftToTheOperator(t *testing.T) {
	kill := func(names ...string) func(*model) {
		return func(m *model) {
			for _, name := range names {
				m.machines[name].down = true
			}
		}
	}
	for why, fault := range map[string]func(*model){
		"only 1 of the 3 voters of the versions store": kill("versions-1", "versions-2"),
		"zone b would have most of the voters":         kill("versions-0"),
		"no free spare answers":                        kill("versions-1", "spare-0", "spare-1"),
		"no gateway is ready": func(m *model) {
			m.keepers["gateway-0"] = "versions-0"
			kill("gateway-0", "gateway-1", "gateway-2")(m)
		},
		"has its audit trail": func(m *model) {
			delete(m.keepers, "gateway-0")
			kill("gateway-0")(m)
		},
		"gateway-1 is not replaced, since it may have the last copy of the audit trail of gateway-0": kill("gateway-0", "gateway-1"),
		"versions-1 is not replaced, since it may have the last copy": func(m *model) {
			m.keepers["gateway-0"] = "versions-1"
			kill("gateway-0", "versions-1")(m)
		},
		"the only witness": func(m *model) {
			m.unheard = []string{"gateway-1"}
			kill("gateway-1")(m)
		},
		"doesn't serve": func(m *model) {
			m.hearingDue = true
			kill("gateway-0")(m)
		},
		"other nodes still reach it": func(m *model) { m.cutOff = []string{"versions-1"} },
		"": func(m *model) {
			m.config.RepairAfter = cluster.NeverRepair
			kill("versions-1")(m)
		},
	} {
		m := newModel(threeZones(t, "bb"))
		fault(m)
		require.Contains(t, m.settle(), why)
		require.Empty(t, m.config.Spent, why)
	}
}

func TestAMissingTrailHoldsUpNothingElseInItsZone(t *testing.T) {
	m := newModel(threeZones(t, strings.Repeat("d", 8)))
	delete(m.keepers, "gateway-0")
	m.setZone("a", true)
	require.Equal(t, "gateway-0 is not replaced, since no node that answers has its audit trail", m.settle())
}

func TestVotersAreNotSpreadAgainWhileAGatewayIsSilent(t *testing.T) {
	m := newModel(threeZones(t, strings.Repeat("abc", 5)))
	m.setZone("a", true)
	requireWhole(t, m)
	crowding, _ := m.config.Node("versions-0")
	m.keepers["gateway-1"], m.machines["gateway-1"].down, m.unheard = crowding.Holder, true, []string{"gateway-1"}
	m.setZone("a", false)
	m.settle()
	require.Contains(t, m.config.Nodes, crowding)
}

func TestAnAnswerStartsTheDelayAgain(t *testing.T) {
	m := newModel(threeZones(t, "a"))
	c := &Controller{Cluster: m}
	for round := range 40 {
		m.machines["versions-0"].down = round%4 != 0
		m.round(c)
	}
	require.Empty(t, m.config.Spent)
	require.NotNil(t, m.round(c).Next)
}

// BenchmarkARoundAfterAZoneIsLost has the reference cluster's 76 nodes. The store's leader pays this once a second.
func BenchmarkARoundAfterAZoneIsLost(b *testing.B) {
	config := layout(b, map[cluster.Role]string{
		cluster.Permissions: "aabbc", cluster.Versions: "aabbc", cluster.Index: strings.Repeat("abc", 20),
		cluster.Gateway: "abcabc", cluster.Spare: strings.Repeat("abc", 13),
	})
	o := Observation{Config: config, Health: map[string]Health{}}
	for _, node := range config.Processes() {
		isUp := config.Zones[node.Host()] != "a"
		o.Health[node.Name] = Health{Answers: isUp, Sound: isUp, For: config.RepairDelay()}
	}
	for b.Loop() {
		require.NotNil(b, Decide(o).Next)
	}
}

func TestTheTrailOfARemovedGatewayIsNotGivenUp(t *testing.T) {
	m := newModel(threeZones(t, "abc"))
	m.config.Revoked = append(m.config.Revoked, cluster.Revocation{Name: "gateway-9", Below: 1<<53 - 1})
	m.keepers["gateway-9"] = "permissions-4" // the other copy is on permissions-0, in another zone
	m.machines["permissions-0"].down, m.machines["permissions-4"].down = true, true
	require.Contains(t, m.settle(), "permissions-0 is not replaced, since it may have the last copy of the audit trail of gateway-9")
	require.Empty(t, m.config.Spent)

	delete(m.keepers, "gateway-9")
	m.machines["permissions-4"].down = false
	m.settle()
	require.Len(t, m.config.Spent, 1, "one zone can't have had both copies, so a trail that was lost long ago stops no repair")
}

func TestAVoterKeepsItsPlaceWhileAnotherShardMayLackContent(t *testing.T) {
	m := newModel(threeZones(t, "abc"))
	for _, node := range append(m.config.Shard(0), m.config.Voters(1)[0]) {
		m.of(node).down = true
	}
	require.Contains(t, m.settle(), "index-1-0 is not replaced, since no replica of shard 0 is sound")
	require.Empty(t, m.config.Spent)
	for _, node := range m.config.Shard(0) {
		m.of(node).down = false
	}
	requireWhole(t, m)
}

func TestAShardThatOwnsNothingHoldsUpNoRepair(t *testing.T) {
	m := newModel(threeZones(t, "abc"))
	m.idle = []int{0}
	for _, node := range append(m.config.Shard(0), m.config.Voters(1)[0]) {
		m.of(node).down = true
	}
	m.settle()
	require.NotEmpty(t, m.config.Voters(1)[0].Holder)
	require.NoError(t, m.violation)
}

func TestRepairsLeaveNoOldMajorityThatCouldServe(t *testing.T) {
	m := newModel(layout(t, map[cluster.Role]string{
		cluster.Permissions: "abc", cluster.Versions: "abc", cluster.Index: "abcabc", cluster.Gateway: "c", cluster.Spare: "ddddeeee",
	}))
	m.setZone("a", true)
	requireWhole(t, m)
	m.setZone("b", true)
	require.Contains(t, m.settle(), "permissions-1 is not replaced, since most of a store's replicas would then have left")
	require.False(t, m.config.HasMoved("permissions-1") || m.config.HasMoved("versions-1"))
	m.config.AffirmOff(slices.Clone(m.config.Vacated))
	requireWhole(t, m)
}

func TestARoundThatHasOutlastedItsTimeDecidesNothing(t *testing.T) {
	m := newModel(threeZones(t, "a"))
	m.machines["versions-0"].down = true
	late, cancel := context.WithDeadline(t.Context(), time.Unix(0, 0))
	defer cancel()
	c := &Controller{Cluster: m}
	for range 10 {
		_, err := c.Round(late, time.Second)
		require.NoError(t, err)
	}
	require.Empty(t, m.config.Spent)
	require.NotNil(t, m.round(c).Next)
}
