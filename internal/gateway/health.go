package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/grpchealth"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// watchHealth finds out, again and again, whether a query would be served.
func (g *gateway) watchHealth(ctx context.Context) {
	wait := indexWait{until: time.Now().Add(indexGrace)}
	indexHas := func(need token.Pair) bool {
		layout, _ := g.CurrentLayout(ctx)
		return layout != nil && layout.Reachable(need)
	}
	clock.Every(ctx, 100*time.Millisecond, func() {
		began, probe := time.Now(), g.Gate.BeginProbe()
		err := probe.AwaitFence(ctx)
		if err == nil {
			err = g.secrets.Check(ctx)
		}
		if err == nil {
			err = probe.At(ctx, func(*gate.Snapshot) {})
		}
		if err == nil {
			err = g.CheckUnfenced(ctx)
		}
		if err == nil {
			err = g.audit.Ready()
		}
		if err != nil {
			wait.noteFailure(began)
		} else if !wait.isOver(time.Now(), probe.Bound().Pair, indexHas) {
			err = refusal.Unavailable(refusal.CatchingUp, "waiting for the index nodes")
		}
		if err == nil {
			err = g.checkShardReach()
		}
		health := &wire.NodeStatus{Ready: err == nil, UncertaintyMicros: probe.ClockUncertainty().Microseconds()}
		if err != nil {
			health.Problem = refusal.Message(err)
		}
		if old := g.health.Swap(health); old.Ready != health.Ready && ctx.Err() == nil {
			g.Log.Info("readiness changed", "ready", health.Ready, "problem", health.Problem)
		}
	})
}

func (g *gateway) status(ctx context.Context, _ *wire.Empty) (*wire.NodeStatus, error) {
	health := g.health.Load()
	status := &wire.NodeStatus{Ready: health.Ready, Problem: health.Problem, UncertaintyMicros: health.UncertaintyMicros, Clock: g.Clock.Now().UnixMicro()}
	status.SearchBuckets, status.ReadsRefused = g.metrics.searchBuckets(), g.metrics.readsRefused.Load()
	g.Cluster.Reload() // the asker may just have removed a node that had copies of a trail
	status.Faults = append(status.Faults, g.audit.Faults(ctx)...)
	if err := g.auth.ReportAdminKeys(status); err != nil {
		status.Faults = append(status.Faults, refusal.Message(err))
	} else if len(status.AdminKeys) > 1 {
		status.Warnings = append(status.Warnings, "more than one admin key works, until picket rotate admin-key --end-old")
	}
	if cluster.HasHash(status.AdminKeys, g.Cluster.Config().StrayAdminKey()) {
		status.Warnings = append(status.Warnings, "its host holds an admin key that works, as older bundles do: run picket rotate admin-key")
	}
	if err := g.audit.ArchiveFailure(); err != nil {
		status.Warnings = append(status.Warnings, "its audit trail isn't reaching the archive, and stays on the nodes: "+refusal.Message(err))
	}
	if v := g.slowness(); v.stepsAside() { // its answers are whole, and it returns if another gateway stops
		status.Warnings = append(status.Warnings, v.why)
	}
	g.reportShardReach(status)
	g.reportRelaying(status)
	g.ReportEndpoint(status)
	g.writes.Report(ctx, status)
	reportSources(g.sourceAges(), status)
	if m, err := g.Follower.Mirror(); err == nil {
		at := m.Progress().Closed
		status.Permissions, status.Versions = at[token.Permissions].Revision, at[token.Versions].Revision
		if layout, err := g.CurrentLayout(ctx); err == nil && !layout.Whole() {
			status.Problem = "cluster.json on this host lacks a shard of the placement: copy the new one here"
		}
	}
	return status, nil
}

// isReady says whether a balancer should use the gateway. It asks the trail afresh, so that a gateway that refuses
// reads for want of it never says yes.
func (g *gateway) isReady() bool {
	return g.health.Load().Ready && g.notices.standing.Load() == 0 && !g.slowness().stepsAside() && (g.audit == nil || g.audit.Ready() == nil)
}

func (g *gateway) readyz(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(header.FailsOver) == "" {
		g.notices.noteBalancer()
	}
	if g.Endpoint != nil {
		w.Header().Set(header.Embeds, "1")
	}
	if g.Follower != nil && g.Follower.Fencer.Stalled() {
		w.Header().Set(header.Stalled, "1")
	}
	if g.isReady() {
		_, _ = w.Write([]byte("ready\n"))
	} else { // it needs no credential, so it names no node
		http.Error(w, "not ready: see picket status", http.StatusServiceUnavailable)
	}
}

// healthChecker implements grpchealth.Checker.
type healthChecker struct{ g *gateway }

func (h healthChecker) Check(context.Context, *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	h.g.notices.noteBalancer()
	if h.g.isReady() {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
}

// Watch implements grpchealth.Watcher, which sends only changes.
func (healthChecker) Watch(ctx context.Context, _ *grpchealth.CheckRequest, check func()) (stop func(), _ error) {
	ctx, stop = context.WithCancel(ctx)
	go clock.Every(ctx, 250*time.Millisecond, check)
	return stop, nil
}
