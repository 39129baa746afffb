package chaos

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/faults"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/load"
)

const (
	// phaseLimit bounds each phase, beyond the time for which it is meant to load the cluster.
	phaseLimit = 5 * time.Minute
	// afterRelease is the part of the run's duration for which a store that went back is driven again.
	afterRelease = 6
	// auditedFiles is how many files the last audit asks about.
	auditedFiles = 120
)

// run is one run under way.
type run struct {
	Options
	terms    history.Terms
	recorder *history.Recorder

	ctx     context.Context
	abandon context.CancelCauseFunc
	rig     *faults.Rig // nil if the cluster is not the run's own
	clients *load.Load
}

func (r *run) injects(fault string) bool { return slices.Contains(r.terms.Faults, fault) }

// drive goes through the phases, and returns why the run was cut short, if it was.
func (r *run) drive(ctx context.Context) (err error) {
	r.ctx, r.abandon = context.WithCancelCause(ctx)
	defer r.abandon(nil)
	if r.ownCluster() {
		if r.rig, err = r.startRig(); err != nil {
			return err
		}
		defer r.rig.Close()
	}
	r.loadAndBreak(r.Duration, r.terms.Faults)
	r.restore()
	if !r.injects(faults.GoBack) || r.ctx.Err() != nil {
		r.readBack()
		return context.Cause(r.ctx)
	}

	// The read-back's writes are the ones that the store loses.
	loss := r.rig.PrepareLoss(r.Seed, r.terms.Faults)
	r.readBack()
	r.phase("the release of the store that went back", 0, loss.GoBack)
	if r.ctx.Err() == nil {
		r.recorder.Note(history.Restart, "")
	}
	r.Seed++
	r.loadAndBreak(r.Duration/afterRelease, slices.DeleteFunc(slices.Clone(r.terms.Faults), faults.IsJob))
	if r.injects(faults.CatchUp) {
		r.phase("the catch-up across the loss", 0, func() error { return loss.CatchUpAcross(r.Seed) })
	}
	r.readBack()
	return context.Cause(r.ctx)
}

// restore tries a plain restore, and a catch-up from both stores. Runs of a minute and of two add one from each alone.
func (r *run) restore() {
	var survivors []history.Stores
	if r.injects(faults.Restore) {
		survivors = append(survivors, history.Stores{})
	}
	if r.injects(faults.CatchUp) {
		kinds := []history.Stores{{Permissions: true, Versions: true}, {Permissions: true}, {Versions: true}}
		survivors = append(survivors, kinds[:min(len(kinds), 1+int(r.Duration/time.Minute))]...)
	}
	for i, stores := range survivors {
		r.phase("a restore", 0, func() error { return r.rig.Restore(r.Seed+uint64(i), stores) })
	}
}

func (r *run) startRig() (*faults.Rig, error) {
	shape := r.Shape
	// Short enough that clean-ups and state transfers happen between faults.
	shape.Settings.StagingEpoch, shape.Settings.LogKeep = 3*time.Second, 300
	// Moves and new shards take ports, and stop when these run out.
	sparePorts := min(128+6*int(r.Duration/r.Gap), 2048)
	picket := command.Runner{Binary: r.Binary, Dir: r.Dir, Recorder: r.recorder}
	return faults.Start(r.ctx, r.abandon, picket, faults.Shape{Options: shape, UpgradeFrom: r.UpgradeFrom}, sparePorts)
}

// phase does nothing once the run has been abandoned, and abandons it if do fails or hangs.
func (r *run) phase(name string, planned time.Duration, do func() error) {
	if r.ctx.Err() != nil {
		return
	}
	limit := planned + phaseLimit
	timer := time.AfterFunc(limit, func() { r.abandon(fmt.Errorf("%s took more than %v", name, limit)) })
	defer timer.Stop()
	if err := do(); err != nil {
		r.abandon(fmt.Errorf("%s: %w", name, err))
	}
	if r.clients != nil {
		r.clients.Wait()
	}
}

func (r *run) catchUp() error { return faults.Recover(r.ctx, r.Dir, r.recorder) }

// loadAndBreak makes a new company, and drives it under faults.
func (r *run) loadAndBreak(duration time.Duration, kinds []string) {
	r.phase("starting", 0, r.catchUp)
	r.phase("the first load", 0, r.populate)
	r.phase("indexing the first load", 0, r.catchUp)
	r.phase("the load and the wait for its outcomes", duration, func() error {
		busy, cancel := context.WithTimeout(r.ctx, duration)
		defer cancel()
		healed := make(chan struct{})
		go func() {
			defer close(healed)
			if err := r.inject(busy, kinds); err != nil {
				r.abandon(err)
			}
		}()
		r.clients.Run(busy)
		<-healed
		if r.rig == nil {
			r.clients.AskEachGateway()
		}
		return nil
	})
	r.phase("the audit", 0, func() error { return r.clients.Audit(auditedFiles) })
	if r.injects("verify") {
		r.phase("the audit", 0, r.rig.VerifyAll)
	}
}

// inject breaks the cluster until ctx ends, and then waits for it to catch up.
func (r *run) inject(ctx context.Context, kinds []string) error {
	if r.rig == nil {
		<-ctx.Done()
	} else if err := r.rig.Run(ctx, r.Seed, r.Gap, kinds); err != nil {
		return err
	}
	return r.catchUp()
}

// followGateways tells the clients of moves that are made by hand, until the run ends.
func (r *run) followGateways(clients *load.Load, urls map[string]string) {
	clock.Every(r.ctx, cluster.WatchEvery, func() {
		config, err := cluster.Load(r.Dir)
		if err != nil {
			return // the wait for the cluster to catch up reports that
		}
		if now := faults.Gateways(config); !maps.Equal(now, urls) {
			urls = now
			clients.SetGateways(urls)
		}
	})
}

func (r *run) readBack() {
	r.phase("recovering", 0, r.catchUp)
	r.phase("the read-back", 0, r.clients.ReadBack)
}

func (r *run) populate() error {
	config, err := cluster.Load(r.Dir)
	if err != nil {
		return err
	}
	c := load.Config{
		Gateways: faults.Gateways(config), HistoryKeep: r.terms.HistoryKeep,
		Space: config.Settings.Embedding.Space,
		Seed:  r.Seed, Documents: r.Documents, Queries: r.Queries, Writes: r.Writes,
	}
	if config.CAFile() != "" {
		pem, err := os.ReadFile(config.CAFile())
		if err != nil {
			return err
		}
		c.Trust = &tls.Config{RootCAs: x509.NewCertPool()}
		c.Trust.RootCAs.AppendCertsFromPEM(pem)
	}
	if c.Key, err = config.AdminKey(); err != nil {
		return err
	}
	r.clients = load.New(r.ctx, r.abandon, c, r.recorder)
	if r.rig != nil {
		r.rig.Serve(r.clients)
	} else {
		go r.followGateways(r.clients, c.Gateways)
	}
	if r.injects(faults.Restore) {
		r.rig.PlantGrants()
	}
	return r.clients.Populate()
}
