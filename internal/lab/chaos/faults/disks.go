package faults

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

// onDisk plans a fault of n's disk, unless a damaged disk in its group has to be replaced first.
func (t *turn) onDisk(n *node, fault func(*node) plan) plan {
	for _, peer := range t.group(n) {
		if peer.mayBeDamaged() {
			peer.damaged.Store(false)
			t.skip("a damaged disk is emptied instead")
			t.name, n, fault = "empty-disk", peer, t.emptyDisk
		}
	}
	p := fault(n)
	p.badDisks = []*node{n}
	run := p.run
	p.run = func() {
		defer t.loseDisk(n)()
		run()
	}
	return p
}

func (t *turn) emptyDisk(n *node) plan {
	nodes := []*node{n}
	if t.r.IntN(4) == 0 {
		nodes = t.group(n)
	}
	return plan{nodes: nodes, run: func() {
		t.announce([]*node{n}, "while %d of its group are killed", len(nodes))
		each(nodes, (*node).kill)
		t.must(os.RemoveAll(n.DataDir))
		n.ailing.Store(false)
		each(nodes, (*node).start)
	}}
}

// manyDisks brings one replica of each store and of each shard back with an empty or an older disk, all at once.
func (t *turn) manyDisks() plan {
	var nodes []*node
	for _, n := range t.rank(t.others(t.role(cluster.Gateway)...)) {
		taken := func(peer *node) bool { return peer.mayBeDamaged() || slices.Contains(nodes, peer) }
		if !slices.ContainsFunc(t.group(n), taken) {
			nodes = append(nodes, n)
		}
	}
	empty := t.coin()
	return plan{nodes: nodes, badDisks: nodes, run: func() { t.setDisksBack(nodes, empty) }}
}

// setDisksBack brings nodes back at once, with empty disks or with those of a while ago.
func (t *turn) setDisksBack(nodes []*node, empty bool) {
	t.announce(nodes, "empty: %v", empty)
	var putBack []func()
	each(nodes, (*node).kill)
	for _, n := range nodes {
		defer t.loseDisk(n)()
		if empty {
			t.must(os.RemoveAll(n.DataDir))
		} else {
			putBack = append(putBack, t.copyDisk(n))
		}
	}
	each(nodes, (*node).start)
	if empty {
		return
	}
	t.hold(t.awhile())
	each(nodes, (*node).kill)
	for _, put := range putBack {
		put()
	}
	each(nodes, (*node).start)
}

// lostTrail takes a gateway's disk from a cluster that is otherwise well, and at once audits what it had shown.
func (t *turn) lostTrail() plan {
	t.running.Wait()
	gateway := t.one(cluster.Gateway)
	return plan{nodes: t.all(), run: func() {
		if !t.must(Recover(t.Rig.ctx, t.picket.Dir, t.recorder)) {
			return
		}
		t.announce([]*node{gateway}, "")
		lost := t.loseDisk(gateway)
		gateway.kill()
		t.must(os.RemoveAll(gateway.DataDir))
		gateway.start()
		lost()
		if t.must(Recover(t.Rig.ctx, t.picket.Dir, t.recorder)) {
			t.must(t.clients.Audit(8))
		}
	}}
}

// copyDisk saves the disk of a node that is not running, and returns how to put the copy back.
func (t *turn) copyDisk(n *node) (restore func()) {
	saved := n.DataDir + ".old"
	t.must(os.MkdirAll(n.DataDir, 0o750))
	t.must(os.CopyFS(saved, os.DirFS(n.DataDir)))
	return func() { t.must(errors.Join(os.RemoveAll(n.DataDir), os.Rename(saved, n.DataDir))) }
}

// oldDisk brings a node back with a copy of its disk from a crash, or from a
// clean stop, whose proof of a clean stop has been used once already.
func (t *turn) oldDisk(n *node) plan {
	how, end, age := "crash", (*node).kill, t.between(3*time.Second, 12*time.Second)
	if t.coin() {
		how, end = "clean stop", (*node).stop
	}
	return plan{nodes: []*node{n}, run: func() {
		t.announce([]*node{n}, "from a %s %v earlier", how, age)
		end(n)
		restore := t.copyDisk(n)
		n.start()
		t.hold(age)
		end(n)
		restore()
		n.start()
	}}
}

// forgottenWrite has a bare majority commit writes that the rest miss. Then the
// majority dies, and one of it comes back with a disk from before those writes,
// where it could make a majority that never heard of them.
func (t *turn) forgottenWrite() plan {
	replicas := t.store()
	knowing, missing := majority(replicas), replicas[len(majority(replicas)):]
	forgetful := knowing[len(knowing)-1]
	return t.onDisk(forgetful, func(*node) plan {
		return plan{nodes: replicas, run: func() {
			t.announce(knowing, "commit without the rest and die; %s returns first, with an older disk", forgetful.Name)
			forgetful.kill()
			restore := t.copyDisk(forgetful)
			forgetful.start()
			t.hold(2 * time.Second)
			lift := t.network.Impose(true, proxy.BothWays(proxy.Condition{From: names(missing), To: names(t.others(missing...)), Cut: true})...)
			t.hold(3 * time.Second)
			each(knowing, (*node).kill)
			restore()
			lift()
			forgetful.start()
			t.hold(5 * time.Second)
			each(knowing[:len(knowing)-1], (*node).start)
		}}
	})
}

// damagedFile spoils a file after a crash, after a clean stop, or under a running node.
func (t *turn) damagedFile(n *node) plan {
	n.damaged.Store(true)
	when, before, after, running := "after a crash", (*node).kill, (*node).start, false
	switch t.r.IntN(3) {
	case 0:
		when, before = "after a clean stop", (*node).stop
	case 1:
		when, before, after, running = "while it runs", (*node).pause, (*node).resume, true
	}
	return plan{nodes: []*node{n}, run: func() {
		n.ailing.Store(true)
		before(n)
		time.Sleep(settleTime)
		what, err := t.damage(n.DataDir, !running && t.r.IntN(4) == 0)
		t.must(err)
		t.announce([]*node{n}, "%s %s", what, when)
		after(n)
	}}
}

// damage flips a few bits in one of the files under dir, and may cut its end off.
func (t *turn) damage(dir string, shorten bool) (what string, err error) {
	var files []string
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, name)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(files) == 0 {
		return "has no file yet", nil
	} else if err != nil {
		return "", err
	}
	name := files[t.r.IntN(len(files))]
	data, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		return "", err
	}
	if what = "has bits flipped in "; shorten {
		what, data = "loses the end of ", data[:t.r.IntN(len(data))]
	}
	for range min(len(data), 4) {
		data[t.r.IntN(len(data))] ^= 1 << t.r.IntN(8)
	}
	return what + name, os.WriteFile(filepath.Join(dir, name), data, 0o600)
}

// fullDisk makes the node's writes to files fail, by limiting their size.
func (t *turn) fullDisk(n *node) plan {
	d := t.awhile()
	return plan{nodes: []*node{n}, run: func() {
		t.announce([]*node{n}, "for %v", d)
		n.ailing.Store(true)
		// A node that exits is started again, so the limit has to be set again.
		for end := time.Now().Add(d); time.Now().Before(end) && t.hold(20*time.Millisecond); {
			n.limitFiles(true)
		}
		n.limitFiles(false)
		t.hold(2 * restartDelay) // it may still exit for a write that has already failed
		n.ailing.Store(t.ctx.Err() != nil)
	}}
}

func (n *node) limitFiles(full bool) {
	n.with(func(p *supervise.Process) error {
		select {
		case <-p.Done(): // its id may be another process's by now
			return nil
		default:
			return limitFiles(p.PID(), full)
		}
	})
}
