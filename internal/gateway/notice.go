package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
)

const (
	// noticePeriod lets a balancer fail three health checks that are two seconds apart, with time to spare.
	noticePeriod = 10 * time.Second
	// longestLapse is how long a gateway may be unable to serve before it cuts its notice short.
	longestLapse = time.Second
	// balancerGoneAfter is how long after its last health check a balancer is taken to be gone.
	balancerGoneAfter = time.Minute
)

// notices warn load balancers that the gateway will refuse reads. Their clients can't turn to another by themselves.
type notices struct {
	lastCheck atomic.Pointer[time.Time]
	standing  atomic.Int32
}

func (n *notices) noteBalancer() { n.lastCheck.Store(new(time.Now())) }

// giveNotice fails the health check until withdraw is called. It returns once a balancer has had time to turn to another gateway,
// or once this one can't serve anyway, as when the whole cluster stops.
func (g *gateway) giveNotice(ctx context.Context) (withdraw func()) {
	g.notices.standing.Add(1)
	last := g.notices.lastCheck.Load()
	isBalanced := last != nil && time.Since(*last) < balancerGoneAfter && len(g.Cluster.Config().ByRole(cluster.Gateway)) > 1
	if isBalanced && g.health.Load().Ready {
		g.Log.Info("serving on until the load balancer has turned away", "for", noticePeriod.String())
		g.serveOn(ctx)
	}
	return func() { g.notices.standing.Add(-1) }
}

func (g *gateway) serveOn(ctx context.Context) {
	began, lastReady := time.Now(), time.Now()
	for time.Since(began) < noticePeriod && time.Since(lastReady) < longestLapse && clock.Sleep(ctx, noticePeriod/100) {
		if g.health.Load().Ready {
			lastReady = time.Now()
		}
	}
}
