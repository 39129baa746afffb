// Package faults runs a local cluster whose processes, links, disks and clocks
// it can break, and breaks them on a seeded schedule.
package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/chaos/history"
	"larkmoor.example/picket/internal/chaos/proxy"
	"larkmoor.example/picket/internal/cluster"
)

// recoveryLimit is how long a healed cluster has to catch up.
const recoveryLimit = 2 * time.Minute

// Rig is a running cluster with a proxy between every two nodes.
type Rig struct {
	binary   string
	config   *cluster.Config
	recorder *history.Recorder
	abandon  context.CancelCauseFunc
	network  *proxy.Network
	checker  *cluster.Checker
	nodes    []*node
}

// Start runs every node of a cluster. Each gets a directory of its own under
// the cluster's, in which its peers have their proxies' addresses. The rig calls
// abandon if it later fails to do something to a node.
func Start(binary string, config *cluster.Config, recorder *history.Recorder, abandon context.CancelCauseFunc) (*Rig, error) {
	checker, err := cluster.NewChecker(config)
	if err != nil {
		return nil, err
	}
	r := &Rig{binary: binary, config: config, recorder: recorder, abandon: abandon, network: proxy.New(), checker: checker}
	for _, n := range config.Nodes {
		if err := r.add(n); err != nil {
			r.Close()
			return nil, err
		}
	}
	each(r.nodes, (*node).start)
	return r, nil
}

func (r *Rig) add(self cluster.Node) error {
	dir := filepath.Join(r.config.Dir, "nodes", self.Name)
	if err := r.config.Bundle(dir, []cluster.Node{self}, false); err != nil {
		return err
	}
	own, err := cluster.Load(dir)
	if err != nil {
		return err
	}
	for i, peer := range own.Nodes {
		if peer.Name == self.Name {
			r.nodes = append(r.nodes, &node{Node: peer, rig: r, dir: dir})
		} else if own.Nodes[i].Addr, err = r.network.Route(self.Name, peer.Name, peer.Addr); err != nil {
			return err
		}
	}
	return own.Save()
}

// Close ends every node.
func (r *Rig) Close() {
	each(r.nodes, (*node).kill)
	r.network.Close()
	r.checker.Close()
}

func (r *Rig) must(err error) bool {
	if err != nil {
		r.abandon(fmt.Errorf("injecting a fault: %w", err))
	}
	return err == nil
}

// Recover waits for a cluster with no fault in force to catch up, and records
// whether it did.
func Recover(ctx context.Context, config *cluster.Config, recorder *history.Recorder) error {
	e := &history.Event{Kind: history.Recovery, Start: history.Now()}
	limited, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err := cluster.WaitReady(limited, config)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		err = fmt.Errorf("not caught up after %v: %w", recoveryLimit, err)
		e.Message = err.Error()
	}
	e.End = history.Now()
	recorder.Add(e)
	return err
}

func (r *Rig) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !keep(n) })
}

func (r *Rig) role(role cluster.Role) []*node {
	return r.where(func(n *node) bool { return n.Role == role })
}

// group returns the replicas of n's store or shard, or all the gateways.
func (r *Rig) group(n *node) []*node {
	return r.where(func(other *node) bool { return other.Role == n.Role && other.Shard == n.Shard })
}

func (r *Rig) others(nodes ...*node) []*node {
	return r.where(func(n *node) bool { return !slices.Contains(nodes, n) })
}

// leaders returns the names of the replicas that say that they lead.
func (r *Rig) leaders(ctx context.Context) (leaders []string) {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	for _, answer := range r.checker.Ask(ctx) {
		if answer.Status.GetLeader() {
			leaders = append(leaders, answer.Node.Name)
		}
	}
	return leaders
}
