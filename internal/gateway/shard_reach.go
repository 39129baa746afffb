package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway that can't reach a shard answers partial. If another gateway would answer more fully, it steps aside: it
// calls itself not ready, and still serves whoever asks. It yields only to one that serves, reaches every shard that
// it does, and reaches one more. That order has no cycles, so some gateway always stays, and all stay when a shard is
// down for everybody.

const (
	compareReachEvery = 500 * time.Millisecond
	askReachTimeout   = 2 * time.Second
	// reachRounds is how many rounds in a row must agree, since gateways notice a shard's fall and return at different
	// moments. Rounds are counted rather than timed, so a pause of this gateway is no evidence.
	reachRounds = 6
)

// A reachVerdict is what a gateway has concluded from the rounds so far.
type reachVerdict struct {
	unreached []uint32
	// better names a gateway that did better in the latest round.
	better string
	// cutRounds counts the rounds in a row with an unreached shard, and worseRounds those with a better gateway.
	cutRounds, worseRounds int
}

// next takes one round: the shards that this gateway can't reach, and the same for each other one that serves.
func (v reachVerdict) next(unreached []uint32, others map[string][]uint32) reachVerdict {
	if len(unreached) == 0 {
		return reachVerdict{}
	}
	next := reachVerdict{unreached: unreached, cutRounds: v.cutRounds + 1}
	for name, theirs := range others {
		if len(theirs) < len(unreached) && !lacksAnother(theirs, unreached) && (next.better == "" || name < next.better) {
			next.better, next.worseRounds = name, v.worseRounds+1
		}
	}
	return next
}

func lacksAnother(theirs, unreached []uint32) bool {
	return slices.ContainsFunc(theirs, func(shard uint32) bool { return !slices.Contains(unreached, shard) })
}

func (v reachVerdict) stepsAside() bool { return v.worseRounds >= reachRounds }

func (v reachVerdict) String() string {
	var shards []string
	for _, shard := range v.unreached {
		shards = append(shards, fmt.Sprint("shard ", shard))
	}
	return "this gateway reaches no replica of " + strings.Join(shards, " or ")
}

func (g *gateway) shardReach() reachVerdict {
	if verdict := g.reach.Load(); verdict != nil {
		return *verdict
	}
	return reachVerdict{}
}

func (g *gateway) slowness() paceVerdict {
	if verdict := g.slow.Load(); verdict != nil {
		return *verdict
	}
	return paceVerdict{}
}

// watchShardReach compares paces too. It asks the other gateways nothing while this one is quick and reaches every shard.
func (g *gateway) watchShardReach(ctx context.Context) {
	var meter hostMeter
	var heard peerAnswers
	g.measurePace(&meter)
	clock.Every(ctx, compareReachEvery, func() {
		var unreached []uint32
		if layout, err := g.CurrentLayout(ctx); err == nil {
			unreached = layout.Unreached()
		}
		pace := g.measurePace(&meter)
		g.pace.Store(pace)
		maybeSlow := delayOf(pace) >= slowDelay || g.slowness().stepsAside()
		if maybeSlow {
			g.audit.ProbeIfIdle()
		}
		reaches, paces := map[string][]uint32{}, []*wire.GatewayPace{}
		var answers peerAnswers
		if len(unreached) > 0 || maybeSlow {
			answers = g.askShardReach(ctx)
		}
		if !g.shardReach().stepsAside() && !g.slowness().stepsAside() {
			heard = nil
		}
		for name, theirs := range answers.orElse(heard) {
			reaches[name] = theirs.Unreached
			if theirs.Pace != nil && !lacksAnother(theirs.Unreached, unreached) {
				paces = append(paces, theirs.Pace)
			}
		}
		heard = answers
		g.reach.Store(new(g.shardReach().next(unreached, reaches)))
		was, is := g.slowness(), g.slowness().next(pace, paces, func() float64 { return g.tryHost(&meter) })
		g.slow.Store(&is)
		if was.stepsAside() != is.stepsAside() {
			g.Log.Info("readiness changed", "ready", !is.stepsAside(), "problem", is.why)
		}
	})
}

// peerAnswers has one round's answers, by gateway.
type peerAnswers map[string]*wire.ShardReach

// orElse falls back on the round before, if nobody has answered. A gateway that has stepped aside is often the cause of that itself.
func (a peerAnswers) orElse(earlier peerAnswers) peerAnswers {
	if len(a) == 0 {
		return earlier
	}
	return a
}

// askShardReach returns the answer of each other gateway that serves.
func (g *gateway) askShardReach(ctx context.Context) peerAnswers {
	ctx, cancel := context.WithTimeout(ctx, askReachTimeout)
	defer cancel()
	others := peerAnswers{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range g.Cluster.Config().ByRole(cluster.Gateway) {
		if node.Name == g.Node.Name {
			continue
		}
		asking.Go(func() {
			var theirs wire.ShardReach
			if g.Peers.To(node.Name).Call(ctx, wire.MethodShardReach, &wire.Empty{}, &theirs) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			others[node.Name] = &theirs
			if len(theirs.Unreached) == 0 { // none can reach more, so a silent one isn't waited for long
				time.AfterFunc(compareReachEvery/2, cancel)
			}
		})
	}
	asking.Wait()
	return others
}

// tellShardReach returns the handler of wire.MethodShardReach. It refuses once serving has ended, and whenever the
// gateway is not ready, since nobody may step aside for a gateway that gets no traffic.
func (g *gateway) tellShardReach(serving context.Context) func(context.Context, *wire.Empty) (*wire.ShardReach, error) {
	return func(ctx context.Context, _ *wire.Empty) (*wire.ShardReach, error) {
		if serving.Err() != nil || !g.isReady() {
			return nil, refusal.Unavailable(refusal.CatchingUp, "%s is not ready", g.Node.Name)
		}
		layout, err := g.CurrentLayout(ctx)
		if err != nil {
			return nil, err
		}
		g.audit.ProbeIfIdle()
		return &wire.ShardReach{Unreached: layout.Unreached(), Pace: g.pace.Load()}, nil
	}
}

// checkShardReach says why the gateway has stepped aside for one that reaches more, if it has.
func (g *gateway) checkShardReach() error {
	if v := g.shardReach(); v.stepsAside() {
		return fmt.Errorf("%v, and has stepped aside for %s, which reaches more: mend the network between them", v, v.better)
	}
	return nil
}

// reportShardReach covers the gateway that stays, as when it can't reach the other gateways either.
func (g *gateway) reportShardReach(status *wire.NodeStatus) {
	if v := g.shardReach(); v.cutRounds >= reachRounds && !v.stepsAside() {
		status.Faults = append(status.Faults, v.String()+", so its searches are partial: start one, or mend the network between them")
	}
}

// announceSteppingAside tells our clients, which check the health of a gateway only once they have cause to.
func (g *gateway) announceSteppingAside(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.shardReach().stepsAside() || g.slowness().stepsAside() {
			w.Header().Set(header.Avoid, "1")
		}
		next.ServeHTTP(w, r)
	})
}
