package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/command"
)

// Upgrade is the job that takes a cluster from an earlier build to the rig's own. It needs Shape.UpgradeFrom.
const Upgrade = "upgrade"

// Shape describes a rig's cluster.
type Shape struct {
	cluster.Options
	// UpgradeFrom, if set, is an earlier build of picket, which makes the cluster and at first runs every node.
	UpgradeFrom string
	// NodeCores, if set, is how many of the machine's first cores are dealt to the nodes.
	NodeCores int
}

func (s Shape) init(ctx context.Context, picket command.Runner) error {
	if s.UpgradeFrom == "" {
		_, err := cluster.Init(picket.Dir, s.Options)
		return err
	}
	var flags []string
	for flag, count := range map[string]int{
		"shards": s.Shards, "replicas": s.Replicas, "copies": s.Copies, "store-replicas": s.StoreReplicas,
		"gateways": s.Gateways, "base-port": s.BasePort, "dimensions": s.Settings.Embedding.Dimensions,
	} {
		if count != 0 {
			flags = append(flags, fmt.Sprintf("--%s=%d", flag, count))
		}
	}
	if keep := s.Settings.HistoryKeep; keep != 0 {
		flags = append(flags, "--history-keep="+keep.String())
	}
	if s.Hosts != nil {
		path := filepath.Join(picket.Dir, "hosts")
		if err := os.WriteFile(path, []byte(s.hostsFile()), 0o600); err != nil {
			return err
		}
		flags = append(flags, "--hosts="+path)
	}
	picket.Binary = s.UpgradeFrom
	if _, err := picket.Run(ctx, "init", flags...); err != nil || s.Settings.LogKeep == 0 {
		return err
	}
	config, err := cluster.Load(picket.Dir)
	if err != nil {
		return err
	}
	config.Settings.StagingEpoch, config.Settings.LogKeep = s.Settings.StagingEpoch, s.Settings.LogKeep // which have no flags
	return config.Save()
}

func (s Shape) hostsFile() string {
	var lines strings.Builder
	for _, role := range cluster.Roles {
		for _, host := range s.Hosts[role] {
			fmt.Fprintln(&lines, role, host, s.Zones[host])
		}
	}
	return lines.String()
}

// bundle writes a host's directory. While its node may go back, the earlier build does, since that may lack a file otherwise.
func (r *Rig) bundle(config *cluster.Config, listed cluster.Node, dir string) error {
	if r.earlierBinary == "" || r.finalizing.Load() {
		return config.Bundle(dir, []cluster.Node{listed}, false)
	}
	earlier := r.picket
	earlier.Binary = r.earlierBinary
	_, err := earlier.Run(r.ctx, "bundle", "--name", listed.ProcessName(), "--out", dir)
	return err
}

// binary returns the build that the node runs from its next start.
func (n *node) binary() string {
	if n.rig.earlierBinary != "" && !n.upgraded.Load() && !n.rig.finalizing.Load() {
		return n.rig.earlierBinary
	}
	return n.rig.picket.Binary
}

// RollOut upgrades a healthy cluster as the manual says, one node at a time. Every node goes forward, back and
// forward again, and then the upgrade is finalized.
func (r *Rig) RollOut(ctx context.Context) error {
	for _, upgraded := range []bool{true, false, true} {
		for _, n := range r.all() {
			n.upgraded.Store(upgraded)
			n.stop()
			n.start()
			if err := Recover(ctx, r.picket.Dir, r.recorder); err != nil {
				return fmt.Errorf("after starting %s as %s: %w", n.binary(), n.Name, err)
			}
		}
	}
	_, err := r.picket.Run(ctx, "upgrade finalize")
	return err
}

// finalize leaves everything untraced unless the history is whole, and a move then closes what the checker's model opens.
// So the operator lifts that before anything moves, and the checker excuses nothing.
func (t *turn) finalize() error {
	finalize := func() error { return t.picket.Insist(t.Rig.ctx, t.r, nil, "upgrade finalize") }
	if t.clients == nil || t.clients.KeepsHistoryFor(10*time.Minute) { // longer than a command is repeated
		return finalize()
	}
	return t.clients.WithoutMoves(func() error {
		err := finalize()
		for _, folder := range t.clients.Folders() { // nothing else is ever held back under these names
			if err == nil {
				err = t.picket.Insist(t.Rig.ctx, t.r, command.Says("no such change is held back"), "lift", folder)
			}
		}
		return err
	})
}

// upgrade restarts a node with the other build, one time in four the earlier. Once none runs that, it finalizes.
func (t *turn) upgrade() error {
	if t.earlierBinary == "" {
		return errors.New("there is no earlier build to upgrade from")
	}
	if t.finalizing.Load() {
		return nil
	}
	if !slices.ContainsFunc(t.all(), func(n *node) bool { return !n.upgraded.Load() }) {
		t.finalizing.Store(true)
		defer t.finalized.Store(true)
		t.announce(nil, "is finalized")
		return t.finalize()
	}
	forward := t.r.IntN(4) > 0
	nodes := t.rank(t.where(func(n *node) bool { return n.upgraded.Load() != forward }))
	if len(nodes) == 0 {
		return nil
	}
	n, end := nodes[0], oneOf(t.r, (*node).stop, (*node).stop, (*node).kill)
	p := plan{nodes: nodes[:1], run: func() {
		n.upgraded.Store(forward)
		t.announce(nodes[:1], "to %s", n.binary())
		end(n)
		n.start()
	}}
	if t.claim(p, true) {
		t.carryOut(p, t.recorder.Start(t.severity(p)))
	}
	return nil
}
