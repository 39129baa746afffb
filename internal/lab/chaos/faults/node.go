package faults

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/store/notepad"
)

// restartDelay is how long the supervisor leaves a node that exited by itself.
const restartDelay = time.Second

// node is a supervised process: like a service manager, the rig starts it again
// if it exits. Only the fault that has claimed a node may act on it.
type node struct {
	cluster.Node
	rig *Rig
	dir string // its own cluster directory, with the proxies' addresses
	// ailing is set while its disk is full or damaged, when it may exit.
	ailing  atomic.Bool
	damaged atomic.Bool
	// retired is set once it is no longer one of the cluster's nodes, when it may exit for good.
	retired atomic.Bool
	// unreachable is set while the operator can't copy files to it.
	unreachable atomic.Bool
	// upgraded is set while it is to run the later of two builds.
	upgraded atomic.Bool
	// view is the cluster.json that it was last given. It needs rig.following.
	view *cluster.Config

	mu      sync.Mutex
	process *supervise.Process // nil while it is meant to be down
	offset  time.Duration
	ended   bool
}

func (n *node) start() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.launch()
}

// launch needs n.mu.
func (n *node) launch() {
	if n.ended {
		return
	}
	process, err := supervise.StartThrough(n.rig.cores.command(n), n.dir, n.ProcessName(), "--clock-offset="+n.offset.String())
	if n.rig.must(err) {
		n.process = process
		go n.supervise(process)
	}
}

func (n *node) supervise(process *supervise.Process) {
	err := process.Wait()
	if err == nil || n.Role == cluster.Spare && n.foundPlaceGone() {
		time.Sleep(restartDelay) // a node may learn that it is retired before the rig does
		if n.rig.hasRetired(n.Name) || n.Role == cluster.Spare && n.rig.hasLostPlace(n.Name) {
			return
		}
	}
	if n.wasReplaced(process) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != process || n.retired.Load() {
		return
	}
	if !n.ailing.Load() {
		n.rig.recorder.Note(history.Crash, fmt.Sprintf("%s exited (%v): see %s", n.Name, err, cluster.LogFile(n.dir, n.ProcessName())))
	}
	time.AfterFunc(restartDelay, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.process == process {
			n.launch()
		}
	})
}

// with calls act on the process, if there is one.
func (n *node) with(act func(*supervise.Process) error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.rig.must(act(n.process))
	}
}

func (n *node) pause()  { n.with((*supervise.Process).Pause) }
func (n *node) resume() { n.with((*supervise.Process).Resume) }

func (n *node) kill() {
	n.with(func(p *supervise.Process) error {
		n.process = nil
		return p.Kill()
	})
}

// cutPower is kill, and the node also loses what it kept in its machine's memory. Unsynced writes stay.
func (n *node) cutPower() {
	n.kill()
	n.rig.must(notepad.Erase(n.DataDir))
}

// mayBeDamaged reports whether a fault has damaged a file that the node may not have read since.
// Its disk counts as bad until it has been emptied.
func (n *node) mayBeDamaged() bool { return n.damaged.Load() }

// reboot is what a service manager does to a node that nobody has disabled.
func (n *node) reboot() {
	n.with(func(p *supervise.Process) error {
		err := p.Kill()
		n.launch()
		return err
	})
}

// end kills the node for good.
func (n *node) end() {
	n.mu.Lock()
	n.ended = true
	n.mu.Unlock()
	n.kill()
}

// leaveBehind hands the node's process and directory over to a former node, which it returns.
func (n *node) leaveBehind() *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	former := &node{Node: n.Node, rig: n.rig, dir: n.dir, process: n.process}
	former.retired.Store(true)
	n.process, n.view = nil, nil
	return former
}

// settleIn gives the node a new machine.
func (n *node) settleIn(dir string, listed cluster.Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dir, n.Addr, n.URL, n.DataDir, n.Holder = dir, listed.Addr, listed.URL, listed.DataDir, listed.Holder
	n.ailing.Store(false)
	n.damaged.Store(false)
}

// fallOutOfReach keeps changes of cluster.json from the node, until undo is called.
func (n *node) fallOutOfReach() (undo func()) {
	n.unreachable.Store(true)
	return func() { n.unreachable.Store(false) }
}

// stop asks the node to stop. A node that can't reach its peers may fail to do
// so cleanly, which is then just a crash.
func (n *node) stop() {
	n.with(func(p *supervise.Process) error {
		n.process = nil
		_ = p.Stop()
		return nil
	})
}

// jump restarts the node with its clock off by offset.
func (n *node) jump(offset time.Duration) {
	n.stop()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.offset = offset
	n.launch()
}

// each acts on all the nodes at once.
func each(nodes []*node, act func(*node)) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(func() { act(n) })
	}
	group.Wait()
}

func names(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
