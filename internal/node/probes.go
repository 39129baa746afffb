package node

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	// readyTimeout is how long a probe gives a node to catch up. Kubernetes waits a second for an answer by default.
	readyTimeout = 700 * time.Millisecond
	// readyEvery is the least time between two looks at the node. Anybody may probe, and a look can cost the stores a call.
	readyEvery = 50 * time.Millisecond
)

// probes answers an orchestrator. They need no credential, so they give no reasons.
type probes struct {
	// check is nil until the node's role has begun.
	check  atomic.Pointer[func(context.Context) bool]
	checks singleflight.Group
}

func (p *probes) setCheck(check func(context.Context) bool) { p.check.Store(&check) }

// livez passes whenever the process answers. A node that needs a restart exits by itself, and a restart would only
// set back one that waits for its peers or its disk.
func livez(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "alive\n") }

func (p *probes) readyz(w http.ResponseWriter, r *http.Request) {
	if !p.isReady(r.Context()) {
		http.Error(w, "not ready: see picket status", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ready\n")
}

// isReady shares one check among the probes that arrive together.
func (p *probes) isReady(ctx context.Context) bool {
	check := p.check.Load()
	if check == nil {
		return false
	}
	ready, _, _ := p.checks.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readyTimeout)
		defer cancel()
		time.Sleep(readyEvery)
		return (*check)(ctx), nil
	})
	return ready == true
}

// reaches reports whether picket status would call the node ready, given a goal.
func (p *process) reaches(ctx context.Context, goal status.Revisions) bool {
	own := status.Answer{Node: p.self, Status: &wire.NodeStatus{}}
	if p.server.CallLocal(ctx, wire.MethodStatus, &wire.Empty{}, own.Status) != nil {
		return false
	}
	return status.Judge([]status.Answer{own}, goal).Nodes[0].State == status.Ready
}

// storeIsReady needs no goal, since a replica calls itself ready only once it has caught up with its leader.
func (p *process) storeIsReady(ctx context.Context) bool { return p.reaches(ctx, status.Revisions{}) }

// indexCatchesUp waits until an index node has all that the stores have now. One that starts from its own disk
// can search its whole shard well before that, and a rolling restart that went on would leave only stale replicas.
func (p *process) indexCatchesUp(ctx context.Context, stores [2]*store.Client) bool {
	var fences [2]*wire.Point
	for i, client := range stores {
		var err error
		if fences[i], err = client.Fence(ctx); err != nil {
			return false
		}
	}
	goal := status.Revisions{Permissions: fences[token.Permissions].Revision, Versions: fences[token.Versions].Revision}
	for !p.reaches(ctx, goal) {
		if !clock.Sleep(ctx, readyEvery) {
			return false
		}
	}
	return true
}
