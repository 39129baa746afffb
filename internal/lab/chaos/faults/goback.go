package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/load"
)

// heldFor is how long clients knock at a store that went back.
const heldFor = 4 * time.Second

// A Loss is a store whose disks have been copied, so that it can lose what is written afterwards.
type Loss struct {
	*turn
	kinds    []string
	replicas []*node
	putBack  []func()
	// planted is open in the copies and in the backup, and is closed only after the release.
	planted load.Planted
}

// PrepareLoss copies the disks of one store. The run's other kinds of fault decide what else the loss will involve.
func (r *Rig) PrepareLoss(seed uint64, kinds []string) *Loss {
	l := &Loss{turn: r.lastTurn(GoBack, seed), kinds: kinds, planted: r.clients.Plant(8)}
	l.replicas = l.store()
	each(l.replicas, (*node).kill)
	for _, n := range l.replicas {
		l.putBack = append(l.putBack, l.copyDisk(n))
	}
	each(l.replicas, (*node).start)
	return l
}

// GoBack puts the copies back, has the clients knock, and releases the store.
// A new admin key, a backup and erased chunks are among the things that happened in the lost time.
func (l *Loss) GoBack() error {
	rotates := slices.Contains(l.kinds, "rotate")
	if rotates {
		if err := l.rotateAdminKey(); err != nil {
			return err
		}
	}
	if slices.Contains(l.kinds, CatchUp) {
		if err := l.insistOnBackup(); err != nil {
			return err
		}
	}
	l.eraseChunks()
	l.loseWrites()
	if err := l.releaseUntilWell(); err != nil {
		return err
	}
	// A cluster that says that it is well has the content of every live document.
	dir := filepath.Join(l.picket.Dir, "backups", "released")
	if _, err := l.picket.Run(l.ctx, "backup", dir); err != nil {
		return err
	}
	if rotates {
		l.tryOldAdminKeys()
	}
	return nil
}

// eraseChunks retracts some, and restarts the index, which then erases their text at once.
func (l *Loss) eraseChunks() {
	l.clients.RetractSomeChunks()
	l.must(Recover(l.ctx, l.picket.Dir, l.recorder))
	each(l.role(cluster.Index), (*node).reboot)
	l.must(Recover(l.ctx, l.picket.Dir, l.recorder))
	l.hold(time.Second)
}

// releaseUntilWell repeats the release, as picket status asks if an index node was not up for the first.
func (l *Loss) releaseUntilWell() error {
	// The rig has ended every process that was replaced.
	if err := l.picket.Insist(l.ctx, l.r, nil, "accept-loss", "--hosts-off", "127.0.0.1"); err != nil {
		return err
	}
	if err := l.release(); err != nil {
		return err
	}
	if waitReady(l.ctx, l.picket.Dir) != nil {
		_, _ = l.picket.Run(l.ctx, "release") // the wait below says whether it helped
	}
	return Recover(l.ctx, l.picket.Dir, l.recorder)
}

func (l *Loss) loseWrites() {
	// Only every node going back together may pass unnoticed, so the others may all have restarted.
	down, emptied := oneOf(l.r, l.replicas, l.all()), oneOf(l.r, nil, majority(l.replicas))
	if slices.ContainsFunc(l.replicas, (*node).mayBeDamaged) {
		emptied = nil // the one that is left might be unreadable
	}
	l.announce(l.replicas, "to older disks, of which %d are empty, while %d nodes are killed", len(emptied), len(down))
	each(down, (*node).kill)
	window := l.recorder.Start(history.WentBack)
	window.Message = fmt.Sprint("the loss of writes to the ", l.replicas[0].Role, " store")
	for _, put := range l.putBack {
		put()
	}
	each(emptied, func(n *node) { l.must(os.RemoveAll(n.DataDir)) })
	// Most witnesses may boot late. The store must wait for them, and then need no command to find the loss.
	var late []*node
	if len(down) > len(l.replicas) && l.coin() {
		late = slices.Concat(l.role(cluster.Index), l.rank(l.role(cluster.Gateway))[1:])
	}
	each(slices.DeleteFunc(slices.Clone(down), func(n *node) bool { return slices.Contains(late, n) }), (*node).start)
	var booting sync.WaitGroup
	booting.Go(func() {
		l.hold(heldFor / 2)
		each(late, (*node).start)
	})

	knocking, cancel := context.WithTimeout(l.ctx, heldFor)
	defer cancel()
	l.clients.Knock(knocking)
	booting.Wait()
	window.End = history.Now()
	l.recorder.Add(window)
	l.clients.Wait()
}

// tryOldAdminKeys leaves restarted gateways with only the store that went back to ask.
func (l *Loss) tryOldAdminKeys() {
	gateways := l.role(cluster.Gateway)
	other := l.where(func(n *node) bool {
		return (n.Role == cluster.Permissions || n.Role == cluster.Versions) && !slices.Contains(l.replicas, n)
	})
	each(slices.Concat(other, gateways), (*node).kill)
	each(gateways, (*node).start)
	l.hold(2 * time.Second)
	l.clients.TryOldAdminKey()
	each(other, (*node).start)
}

// CatchUpAcross closes cases in the store's new history, and then has them
// closed in a restore of the backup from the lost time. The clients must have stopped writing.
func (l *Loss) CatchUpAcross(seed uint64) error {
	l.clients.Close(l.planted)
	return l.restore(seed, history.Stores{Permissions: true, Versions: true}, func(clients *load.Restored) error {
		return clients.LookAt(l.planted)
	})
}
