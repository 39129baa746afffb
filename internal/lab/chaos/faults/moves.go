package faults

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

// portsKeptFree leaves room for commands that run at once, and for a clone at the very top.
const portsKeptFree = 32

const noPorts = "no ports left"

// hasSparePorts reports whether a command may give out more ports.
func (r *Rig) hasSparePorts() bool {
	config := r.currentConfig()
	for _, port := range config.PortsUsed {
		if port+portsKeptFree > r.lastPort {
			return false
		}
	}
	return !slices.ContainsFunc(config.Nodes, func(n cluster.Node) bool {
		_, text, _ := net.SplitHostPort(n.MetricsAddr)
		port, _ := strconv.Atoi(text) // the configuration has been checked
		return port+portsKeptFree > r.lastPort
	})
}

// move replaces a frozen machine with picket move, and then the machine wakes.
// It also held a gateway, which still has the old cluster.json.
func (t *turn) move(n *node) plan {
	stale := t.rank(slices.DeleteFunc(t.role(cluster.Gateway), func(g *node) bool { return g == n }))
	switch {
	case len(stale) == 0:
		return t.skip("no other gateway")
	case !t.hasSparePorts():
		return t.skip(noPorts)
	}
	stale = stale[:1]
	return plan{nodes: slices.Concat(t.group(n), stale), run: func() {
		t.announce([]*node{n}, "while frozen; it wakes, and %s keeps the old cluster.json", stale[0].Name)
		defer stale[0].fallOutOfReach()()
		defer n.fallOutOfReach()()
		n.pause()
		t.hangUp(n)

		removed := func(error) bool { // by the operator's other job, which leaves nothing to move
			config, err := cluster.Load(t.picket.Dir)
			return err == nil && config.IsRetired(n.Name)
		}
		// A move that is killed or repeated may leave more than one former node.
		t.must(t.picket.Insist(t.Rig.ctx, t.r, removed, "move", "--name", n.Name, "--host", "127.0.0.1",
			"--hosts-off", "127.0.0.1"))
		t.must(t.follow())
		former := slices.DeleteFunc(t.formerNodes(), func(old *node) bool { return old.Name != n.Name })
		t.hold(t.between(2*time.Second, 5*time.Second))
		each(former, oneOf(t.r, (*node).resume, (*node).resume, (*node).reboot))
		t.tempt(stale[0], n)
		each(former, t.endReplaced)
	}}
}

// moveTwo moves replicas of both stores at once. Each command that exits with 0 must have had its effect.
func (t *turn) moveTwo() plan {
	nodes := []*node{t.one(cluster.Permissions), t.one(cluster.Versions)}
	damagedReplica := func(n *node) bool { return n.mayBeDamaged() && n.Role != cluster.Index }
	switch {
	case !t.hasSparePorts():
		return t.skip(noPorts)
	case slices.ContainsFunc(t.all(), damagedReplica):
		return t.skip("a replica is damaged")
	}
	return plan{nodes: nodes, badDisks: nodes, run: func() {
		t.announce(nodes, "at once, after both are killed")
		var moves sync.WaitGroup
		for _, n := range nodes {
			moves.Go(func() {
				defer t.loseDisk(n)()
				n.kill()
				before, _ := t.currentConfig().Node(n.Name)
				for t.Rig.ctx.Err() == nil {
					_, err := t.picket.Run(t.Rig.ctx, "move", "--name", n.Name, "--host", "127.0.0.1", "--hosts-off", "127.0.0.1")
					if err == nil {
						break
					}
					time.Sleep(restartDelay)
				}
				time.Sleep(settleTime)
				t.must(t.follow())
				if after, _ := t.currentConfig().Node(n.Name); after.Addr == before.Addr {
					t.recorder.Note(history.Undone, "picket move exited with 0, but "+n.Name+" has its old address")
					n.start()
				}
			})
		}
		moves.Wait()
	}}
}

// clone starts a copy of a running node on other ports, and a gateway takes the copy for the node.
func (t *turn) clone(n *node) plan {
	gateway := t.one(cluster.Gateway)
	return plan{nodes: append(t.group(n), gateway), exclusive: true, run: func() {
		t.announce([]*node{n}, "runs twice, and %s calls the copy", gateway.Name)
		defer gateway.fallOutOfReach()()
		twin, err := t.copyNode(n, gateway)
		if !t.must(err) {
			return
		}
		t.keepFormer(twin)
		twin.start()
		t.network.Impose(true, proxy.BothWays(proxy.Condition{From: []string{gateway.Name}, To: []string{n.Name}})...)()
		t.hold(2 * time.Second)
		t.tempt(gateway, n)
		t.endFormer(twin)
	}}
}

// copyNode copies n's whole directory, and gives the copy's address to a gateway.
func (r *Rig) copyNode(n, gateway *node) (*node, error) {
	r.following.Lock()
	defer r.following.Unlock()
	twin := &node{Node: n.Node, rig: r, dir: r.newDir(n.Name)}
	twin.retired.Store(true)
	twin.Addr = net.JoinHostPort("127.0.0.1", strconv.Itoa(r.lastPort))
	n.pause()
	err := os.CopyFS(twin.dir, os.DirFS(n.dir))
	n.resume()
	if err != nil {
		return nil, err
	}
	own, misled := n.view.Clone(), gateway.view.Clone()
	own.Dir = twin.dir
	for i := range own.Nodes {
		own.Nodes[i].DataDir = filepath.Join(twin.dir, "data", own.Nodes[i].ProcessName())
		if own.Nodes[i].Name == n.Name {
			own.Nodes[i].Addr, own.Nodes[i].MetricsAddr = twin.Addr, ""
		}
	}
	if i := slices.IndexFunc(misled.Nodes, func(peer cluster.Node) bool { return peer.Name == n.Name }); i >= 0 {
		if misled.Nodes[i].Addr, err = r.route(gateway.Name, twin.Node); err != nil {
			return nil, err
		}
	}
	if err := own.Save(); err != nil {
		return nil, err
	}
	gateway.view = misled
	return twin, misled.Save()
}

// hangUp ends a node's connections, as its peers' timeouts would.
func (t *turn) hangUp(n *node) {
	t.network.Impose(true, proxy.BothWays(proxy.Condition{From: []string{n.Name}, To: names(t.others(n))})...)()
}

// tempt leaves a gateway with only the false copy of a store's replica and with
// replicas that are cut off from the rest. They would make a majority that has
// missed the latest writes. For other nodes it only waits.
func (t *turn) tempt(gateway, n *node) {
	if n.Role == cluster.Permissions || n.Role == cluster.Versions {
		peers := slices.DeleteFunc(t.group(n), func(peer *node) bool { return peer == n })
		lagging, current := names(peers[:len(peers)/2]), names(peers[len(peers)/2:])
		t.hold(time.Second)
		defer t.network.Impose(true, slices.Concat(
			proxy.BothWays(proxy.Condition{From: lagging, To: append(slices.Clone(current), n.Name), Cut: true}),
			proxy.BothWays(proxy.Condition{From: []string{gateway.Name}, To: current, Cut: true}),
		)...)()
	}
	t.hold(t.between(3*time.Second, 6*time.Second))
}

// loseDisk records that a node's disk is lost between now and when done is called.
func (t *turn) loseDisk(n *node) (done func()) {
	kind := history.CopyLost
	if n.Role == cluster.Gateway {
		kind = history.TrailLost
	}
	e := t.recorder.Start(kind)
	return func() {
		e.Gateway, e.End = n.Name, history.Now()
		t.recorder.Add(e)
	}
}

// lateWrite delays writes past their callers, on each part of their way in turn.
func (t *turn) lateWrite() plan {
	gateway := t.one(cluster.Gateway)
	stores := slices.Concat(t.role(cluster.Permissions), t.role(cluster.Versions))
	return plan{nodes: []*node{gateway}, run: func() {
		t.announce([]*node{gateway}, "paused, then cut off from the stores; and behind a slow proxy")
		var routes sync.WaitGroup
		routes.Go(func() { t.must(t.clients.WriteThroughSlowProxy(true)) })
		routes.Go(func() { t.must(t.clients.WriteThroughSlowProxy(false)) })
		t.clients.WriteIntoStall(gateway.Name, func() func() {
			gateway.pause()
			return gateway.resume
		})
		t.clients.WriteIntoStall(gateway.Name, func() func() {
			return t.network.Impose(false, &proxy.Condition{From: []string{gateway.Name}, To: names(stores), Cut: true})
		})
		routes.Wait()
	}}
}
