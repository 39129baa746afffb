package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/load"
)

// The faults that follow the load, since each ends the history that the checker knows.
const (
	Restore = "restore"
	CatchUp = "catch-up"
	GoBack  = "go-back"
)

func (r *Rig) lastTurn(name string, seed uint64) *turn {
	return &turn{schedule: newSchedule(r, 0), ctx: r.ctx, r: rand.New(rand.NewPCG(seed, uint64(len(name)))), name: name}
}

// Restore loads the latest backup into a cluster of another shape, while its
// nodes crash and clients knock. If some stores survive, it stops this cluster for a while,
// and brings the new one up to date from their disks. The clients must have stopped writing.
func (r *Rig) Restore(seed uint64, survivors history.Stores) error {
	return r.restore(seed, survivors, func(clients *load.Restored) error {
		return errors.Join(clients.Inspect(), clients.PutAgain())
	})
}

// restore calls inspect once the new cluster has been released.
func (r *Rig) restore(seed uint64, survivors history.Stores, inspect func(*load.Restored) error) error {
	name, catchUp := Restore, survivors.Any()
	if catchUp {
		name = CatchUp
	}
	picket := r.picket
	r.following.Lock()
	picket.Dir = r.newDir("restored")
	r.following.Unlock()
	shape := cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 3, Gateways: 2}
	shape.Settings.Embedding = r.currentConfig().Settings.Embedding
	target, err := Start(r.ctx, r.abandon, picket, Shape{Options: shape}, 0)
	if err != nil {
		return err
	}
	defer target.Close()
	t := target.lastTurn(name, seed)
	t.announce(nil, "of the backup of %.12s, into %s", r.backup.Began, picket.Dir)
	secret, err := target.currentConfig().AdminKey()
	if err := errors.Join(err, Recover(r.ctx, picket.Dir, r.recorder)); err != nil {
		return err
	}
	stage := r.backup.Restored
	clients := r.clients.At(Gateways(target.currentConfig()), secret, stage)
	defer clients.Wait()

	held, stopKnocking := context.WithCancel(r.ctx)
	var knocking sync.WaitGroup
	defer knocking.Wait()
	defer stopKnocking()
	knocking.Go(func() { clients.Knock(held) })
	var revoked load.Planted
	if !catchUp {
		knocking.Go(func() { revoked = clients.RevokeMeanwhile(held, r.planted) })
	}
	err = t.loadBackup(r.backup.dir)
	if err == nil && catchUp {
		err = t.catchUp(r, survivors)
	}
	if err != nil {
		return err
	}
	// The hold outlasts a crash of every node.
	each(t.all(), (*node).kill)
	each(t.all(), (*node).start)
	for !clients.SaysHeld() && t.hold(100*time.Millisecond) {
	}
	stopKnocking()
	knocking.Wait()

	if err := errors.Join(t.release(), Recover(r.ctx, picket.Dir, r.recorder)); err != nil {
		return err
	}
	stage.CaughtUp, stage.Released = survivors, true
	clients.Reach(stage)
	return errors.Join(clients.LookAt(revoked), inspect(clients))
}

// loadBackup runs picket restore while nodes crash.
func (t *turn) loadBackup(dir string) error {
	restored := make(chan error)
	operator := rand.New(rand.NewPCG(t.r.Uint64(), 0))
	finished := command.Says("the cluster was restored from a backup")
	go func() { restored <- t.picket.Insist(t.ctx, operator, finished, "restore", dir) }()
	for range 3 {
		t.hold(t.between(0, 80*time.Millisecond))
		n := t.one()
		n.kill()
		n.start()
	}
	return <-restored
}

// catchUp stops the old cluster, and has picket catch-up read all replicas of each surviving store, or just one.
// If both stores are whole, the command must find all held text, and end with 0.
func (t *turn) catchUp(old *Rig, survivors history.Stores) error {
	if err := Recover(t.ctx, old.picket.Dir, t.recorder); err != nil {
		return err
	}
	each(old.all(), (*node).kill)
	defer each(old.all(), (*node).start)
	var disks []string
	whole := survivors.Permissions && survivors.Versions
	salvage := func(role cluster.Role) {
		replicas := t.rank(old.role(role))
		if t.coin() {
			whole, replicas = false, slices.DeleteFunc(replicas, (*node).mayBeDamaged)[:1]
		}
		for _, n := range replicas {
			disks = append(disks, n.DataDir)
			setAside, _ := filepath.Glob(filepath.Join(n.DataDir, "damaged-*")) // the pattern is sound
			whole = whole && len(setAside) == 0 && !n.mayBeDamaged()
		}
	}
	if survivors.Permissions {
		salvage(cluster.Permissions)
	}
	if survivors.Versions {
		salvage(cluster.Versions)
	}
	done := command.Says("all that could be read is applied") // it exits with 1 if it may have missed writes
	if whole {
		done = func(error) bool { return false }
	}
	// Text that a hold has kept since the backup is only on the index nodes' disks, and the command asks for them.
	lacksText, askedForText := command.Says("kept text is missing"), false
	err := t.picket.Insist(t.ctx, t.r, func(err error) bool {
		askedForText = lacksText(err)
		return askedForText || done(err)
	}, "catch-up", append(disks, "--allow-unrecovered")...)
	if err != nil || !askedForText {
		return err
	}
	for _, n := range old.role(cluster.Index) {
		disks = append(disks, n.DataDir)
	}
	return t.picket.Insist(t.ctx, t.r, done, "catch-up", append(disks, "--allow-unrecovered")...)
}

// release takes a cluster that serves as proof that a killed command had done its work.
func (t *turn) release() error {
	serves := func(error) bool {
		briefly, cancel := context.WithTimeout(t.ctx, time.Second)
		defer cancel()
		return waitReady(briefly, t.picket.Dir) == nil
	}
	return t.picket.Insist(t.ctx, t.r, serves, "release", "--accept-gap")
}
