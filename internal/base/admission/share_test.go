package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A gateway is a regulator whose callers' demand and searches a test dictates.
type gateway struct {
	regulator
	reads, bulk *Lane
}

func newGateway() *gateway {
	reads := NewLane(Limits{Open: 4096, Busy: 2048, Cost: 2048, Share: 2048, Least: 2, Headroom: 5})
	bulk := NewLane(Limits{Open: 4096, Busy: 2048, Cost: 2048, Share: 2048, Least: 3})
	return &gateway{regulator{lanes: []*Lane{reads, bulk}}, reads, bulk}
}

// keep leaves n requests of a caller under way.
func (g *gateway) keep(t *testing.T, caller string, n int) {
	for range n {
		_, err := mustOpen(t, g.reads, caller).enqueue(1)
		require.NoError(t, err)
	}
}

// run makes some adjustments, between which the callers' searches take this long.
func (g *gateway) run(adjustments int, took time.Duration, full bool, callers ...string) {
	for range adjustments {
		g.reads.searchers = append(g.reads.searchers, callers...)
		g.reads.searches = durations{count: 100, sum: 100 * took}
		g.adjust(full)
	}
}

func (g *gateway) share(caller string) int { return g.reads.shareOf(g.reads.accounts[caller]) }

func TestOnlyTheFloodIsCutAndOnlyWhileSearchesAreSlow(t *testing.T) {
	g := newGateway()
	g.keep(t, "honest", 30)
	g.run(5, 5*time.Millisecond, false, "honest", "flood")
	g.keep(t, "flood", 1000)
	g.run(12, 50*time.Millisecond, true, "honest", "flood")
	require.LessOrEqual(t, g.share("flood"), 16)
	require.GreaterOrEqual(t, g.share("honest"), firstShare)

	g.run(200, 5*time.Millisecond, true, "honest", "flood")
	require.Greater(t, g.share("flood"), 1000)
}

func TestBulkWorkIsCutBeforeReadsAndKeepsItsLeast(t *testing.T) {
	g := newGateway()
	g.run(5, 5*time.Millisecond, false, "honest", "heavy")
	g.keep(t, "heavy", 500)
	for range 1100 {
		_, err := mustOpen(t, g.bulk, "heavy").enqueue(1)
		require.NoError(t, err)
	}
	g.run(15, 10*time.Millisecond, false, "honest", "heavy")
	require.Equal(t, 3, g.bulk.shareOf(g.bulk.accounts["heavy"]))
	require.GreaterOrEqual(t, g.share("heavy"), 500)

	g.run(200, 5*time.Millisecond, false, "honest", "heavy")
	require.Equal(t, 2048, g.bulk.shareOf(g.bulk.accounts["heavy"]))
}

func TestTheRegulatorLearnsOfSearchesFromTheirTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGateway()
		ticket := mustOpen(t, g.reads, "honest")
		ticket.MarkSearch()
		require.NoError(t, ticket.Begin(t.Context(), 1))
		time.Sleep(8 * time.Millisecond)
		ticket.Close()
		g.adjust(false)
		require.Equal(t, "honest", g.protected[0])
		require.InDelta(t, 0.008, g.latest, 1e-6)
	})
}

func TestAHeavyCallerKeepsSeveralTimesWhatItUsuallyNeeds(t *testing.T) {
	g := newGateway()
	g.keep(t, "heavy", 30)
	g.run(400, 5*time.Millisecond, false, "heavy", "light")
	for range 100 {
		g.run(1, 50*time.Millisecond, true, "heavy", "light")
		require.Greater(t, g.share("heavy"), 4*30)
	}
}

func TestALoneCallerIsNeverCut(t *testing.T) {
	g := newGateway()
	g.run(5, 5*time.Millisecond, false, "flood")
	g.keep(t, "flood", 1000)
	g.run(100, 100*time.Millisecond, true, "flood")
	require.Equal(t, 2048, g.share("flood"))

	g.run(30, 100*time.Millisecond, true, "flood", "late")
	require.Less(t, g.share("flood"), 10, "the flood did not become normal")
}

func TestSlownessThatCutsDoNotCureBecomesNormal(t *testing.T) {
	g := newGateway()
	g.run(5, 5*time.Millisecond, false, "heavy", "light")
	g.keep(t, "heavy", 500)
	g.run(300, 50*time.Millisecond, true, "heavy", "light")
	require.GreaterOrEqual(t, g.share("heavy"), 500)
}

func TestAFloodThatWasThereFirstDoesNotPassForNormal(t *testing.T) {
	g := newGateway()
	g.run(1, 30*time.Millisecond, true, "honest", "flood")
	g.keep(t, "flood", 1000)
	took := func() time.Duration { return 4*time.Millisecond + time.Duration(g.share("flood"))*100*time.Microsecond }
	var slowest time.Duration
	for i := range 2 * probeEvery {
		g.run(1, took(), true, "honest", "flood")
		if i > 3*probeFor {
			slowest = max(slowest, took())
		}
	}
	require.Less(t, slowest, 8*time.Millisecond)
	require.Greater(t, slowest, 5*time.Millisecond, "the flood still gets work done")
}

func TestOneSlowMomentInTenDoesNotStarveBulkWork(t *testing.T) {
	g := newGateway()
	g.run(40, 5*time.Millisecond, false, "honest")
	for range 1000 {
		_, err := mustOpen(t, g.bulk, "loader").enqueue(1)
		require.NoError(t, err)
	}
	for range 20 {
		g.run(9, 5*time.Millisecond, false, "honest")
		g.run(1, 10*time.Millisecond, false, "honest")
	}
	require.Greater(t, g.bulk.shareOf(g.bulk.accounts["loader"]), firstShare)
}

func TestAFloodLeavesABusyCallerNearItsUsualTime(t *testing.T) {
	g := newGateway()
	g.keep(t, "honest", 20)
	g.run(40, 5*time.Millisecond, false, "honest")
	g.keep(t, "flood", 1000)
	took := func() time.Duration { return 5*time.Millisecond + time.Duration(g.share("flood"))*100*time.Microsecond }
	for range 100 {
		g.run(1, took(), false, "honest", "flood")
	}
	require.InDelta(t, 7*time.Millisecond, took(), float64(time.Millisecond))
}

func TestAnHonestStepInLoadIsNotCutForALightCaller(t *testing.T) {
	g := newGateway()
	g.run(40, 3*time.Millisecond, false, "console")
	g.keep(t, "application", 50)
	for range 400 {
		g.run(1, 6*time.Millisecond, true, "console", "application")
		require.GreaterOrEqual(t, g.share("application"), 50)
	}
}

func TestACallerThatAFloodHasHeldUpIsNotTakenForTheFlood(t *testing.T) {
	g := newGateway()
	g.run(5, 5*time.Millisecond, true, "honest", "flood")
	g.keep(t, "flood", 300)
	g.run(2, 50*time.Millisecond, true, "honest", "flood")
	g.keep(t, "honest", 3000)
	g.run(15, 50*time.Millisecond, true, "honest", "flood")
	require.Less(t, g.share("flood"), 10)
	require.Greater(t, g.share("honest"), 1000)
}

func TestAFloodsFirstMomentDoesNotBecomeItsUsualNeed(t *testing.T) {
	g := newGateway()
	g.run(5, 5*time.Millisecond, false, "flood")
	g.keep(t, "flood", 500)
	g.run(1, 5*time.Millisecond, false, "flood", "honest")
	g.keep(t, "flood", 500)
	g.run(20, 50*time.Millisecond, false, "flood", "honest")
	require.LessOrEqual(t, g.share("flood"), 2)
}
