package faults

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
)

// repairAfter is how long a node must be silent to lose its place. Repair is on only while the rig wants one.
const repairAfter = "3s"

// Repair is the fault in which a spare takes a node's place.
const Repair = "repair"

// startSpares starts those that are new. It needs r.following.
func (r *Rig) startSpares(config *cluster.Config) error {
	for _, listed := range config.Spares {
		n, known := r.spares[listed.Name]
		if !known {
			n = &node{Node: listed, rig: r}
			n.upgraded.Store(true)
			if err := r.install(config, listed, n); err != nil {
				return err
			}
		}
		if err := r.copyConfig(config, n); err != nil {
			return err
		}
		if !known {
			r.spares[listed.Name] = n
			n.start()
		}
	}
	return nil
}

// hasLostPlace reports whether a spare was given a place that has been removed, perhaps before the rig heard of either.
func (r *Rig) hasLostPlace(spare string) bool {
	latest, err := cluster.LoadLatest(r.ctx, r.picket.Dir)
	return err == nil && slices.Contains(latest.FormerHolders(), spare)
}

// placeGone ends the log of a spare that starts again in its place, if that has been removed meanwhile.
var placeGone = regexp.MustCompile(`\npicket: .*(is retired|has lost the place that it had taken|has no node ").*\n$`)

func (n *node) foundPlaceGone() bool {
	log, err := os.ReadFile(cluster.LogFile(n.dir, n.ProcessName()))
	return err == nil && placeGone.Match(log)
}

// placeTaken ends the log of a node that finds a spare in its place.
var placeTaken = regexp.MustCompile(`([\w-]+) has taken the place of .*\n$`)

// wasReplaced reports whether the node's process has exited because the controller gave its place to a spare.
// The node may hear of that before the rig does. Asking the cluster brings cluster.json up to date, which the rig follows.
func (n *node) wasReplaced(process *supervise.Process) bool {
	n.mu.Lock()
	isCurrent, path := n.process == process, cluster.LogFile(n.dir, n.ProcessName())
	n.mu.Unlock()
	if !isCurrent {
		return false
	}
	log, err := os.ReadFile(path)
	said := placeTaken.FindSubmatch(log[max(0, len(log)-1024):])
	if err != nil || said == nil {
		return false
	}
	latest, err := cluster.LoadLatest(n.rig.ctx, n.rig.picket.Dir)
	return err == nil && slices.Contains(latest.Spent, string(said[1]))
}

// become makes a spare's process the node's.
func (n *node) become(spare *node, listed cluster.Node) {
	spare.mu.Lock()
	process := spare.process
	spare.process, spare.ended, listed.DataDir = nil, true, spare.DataDir
	spare.mu.Unlock()
	n.settleIn(spare.dir, listed)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process = process; process != nil {
		go n.supervise(process)
	}
}

// AddSparesFor adds as many spares as a zone has nodes, to the other zones in turn, and turns repair on.
func (r *Rig) AddSparesFor(ctx context.Context, zone int) error {
	var hosts []string
	for i := range r.zone(zone) {
		other := (zone + 1 + i%2) % Zones
		hosts = append(hosts, fmt.Sprintf("127.9.%d.%d=%s", other, 1+i, zoneNames[other]))
	}
	if _, err := r.picket.Run(ctx, "settings", "--repair-after", repairAfter); err != nil {
		return err
	}
	if _, err := r.picket.Run(ctx, "spare add", "--hosts", strings.Join(hosts, ",")); err != nil {
		return err
	}
	if err := r.follow(); err != nil {
		return err
	}
	return Recover(ctx, r.picket.Dir, r.recorder)
}

// LoseZoneForGood kills a zone, and returns once the cluster is whole again on its spares.
func (r *Rig) LoseZoneForGood(ctx context.Context, zone int) error {
	nodes, before := r.zone(zone), r.currentConfig()
	each(nodes, (*node).cutPower)
	if err := r.awaitSuccessors(ctx, before, nodes); err != nil {
		return err
	}
	return Recover(ctx, r.picket.Dir, r.recorder)
}

// isOperatorsToMove reports whether the controller must leave a node in its place, even if every other answers.
func isOperatorsToMove(config *cluster.Config, n *node) bool {
	return config.OldMajorityMayReturn(n.Name, func() []string { return cluster.Names(config.Nodes) })
}

func staysPut(before, now *cluster.Config, n *node) bool {
	was, _ := before.Node(n.Name)
	is, listed := now.Node(n.Name)
	return listed && is.Addr == was.Addr
}

// awaitSuccessors returns once each of the nodes has left its place, or the controller has rightly said why it stays.
func (r *Rig) awaitSuccessors(ctx context.Context, before *cluster.Config, nodes []*node) error {
	var said []byte
	waits := func(n *node) bool {
		now := r.currentConfig()
		isRefused := strings.Contains(string(said), n.Name+" is not replaced, since most of a store's replicas would then have left")
		return staysPut(before, now, n) && (!isRefused || !isOperatorsToMove(now, n))
	}
	for slices.ContainsFunc(nodes, waits) {
		if !clock.Sleep(ctx, 500*time.Millisecond) {
			return fmt.Errorf("no spare has taken the place of one of %v: %w\n%s", names(nodes), context.Cause(ctx), said)
		}
		// This brings the operator's cluster.json up to date, and fails until the cluster is whole.
		if output, _ := r.picket.Run(ctx, "status"); len(output) > 0 {
			said = output
		}
	}
	return nil
}

// repair freezes or cuts off a node until the controller has given its place to a spare. Then the node is back.
func (t *turn) repair(n *node) plan {
	switch {
	case t.earlierBinary != "" && !t.finalized.Load():
		return t.skip("the upgrade isn't final")
	case !t.hasSparePorts():
		return t.skip(noPorts)
	case len(t.group(n)) == 1:
		return t.skip("no peer")
	}
	how, deposes := oneOf(t.r, Silent, Silent, Deaf, Mute), t.coin()
	// It claims every node, since the spare would go to any that another fault silenced first.
	return plan{nodes: t.all(), run: func() {
		t.announce([]*node{n}, "is %s until a spare has its place; the controller is deposed: %v", how, deposes)
		ctx, cancel := context.WithTimeout(t.Rig.ctx, recoveryLimit)
		defer cancel()
		if !t.must(Recover(ctx, t.picket.Dir, t.recorder)) ||
			!t.must(t.picket.Insist(ctx, t.r, nil, "settings", "--repair-after", repairAfter)) ||
			!t.must(t.picket.Insist(ctx, t.r, nil, "spare add", "--hosts", "127.0.0.1")) {
			return
		}
		before := t.currentConfig()
		undo := t.strike([]*node{n}, how)
		if deposes {
			t.deposeController(ctx, n)
		}
		t.must(t.awaitSuccessors(ctx, before, []*node{n}))
		now := t.currentConfig()
		if isOperatorsToMove(before, n) && isOperatorsToMove(now, n) && !staysPut(before, now, n) && !now.IsRetired(n.Name) {
			t.must(fmt.Errorf("a spare took the place of %s, though an old majority could then return", n.Name))
		}
		undo()
		// A command that was repeated may have added a second spare, which would take a place during some later fault.
		t.must(t.picket.Insist(ctx, t.r, nil, "settings", "--repair-after", "never"))
		former := slices.DeleteFunc(t.formerNodes(), func(old *node) bool { return old.Name != n.Name })
		each(former, oneOf(t.r, (*node).resume, (*node).reboot))
		t.hold(t.between(2*time.Second, 4*time.Second))
		each(former, t.endReplaced)
		// Its first links go by the spare's name, or past the proxies, so no later partition of the node would cut them.
		n.reboot()
	}}
}

// deposeController freezes it at about the moment of its decision, for long enough that another is elected and too
// briefly to lose its own place. If the lost node is of its store, only a minority is up meanwhile.
func (t *turn) deposeController(ctx context.Context, lost *node) {
	clock.Sleep(ctx, t.between(3*time.Second, 6*time.Second))
	if leader := t.leader(ctx, cluster.Versions); leader != nil && leader != lost {
		leader.pause()
		clock.Sleep(ctx, 2*time.Second)
		leader.resume()
	}
}
