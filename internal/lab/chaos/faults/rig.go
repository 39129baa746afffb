// Package faults runs a local cluster whose processes, links, disks and clocks
// it can break, breaks them on a seeded schedule, and plays the cluster's operator.
package faults

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/lab/chaos/load"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

const (
	// recoveryLimit is how long a healed cluster has to catch up.
	recoveryLimit = 2 * time.Minute
	// recoveryRound is how long one reading of cluster.json is waited on, since shards may come and go.
	recoveryRound = 5 * time.Second
)

// Rig is a running cluster with a proxy between every two nodes.
type Rig struct {
	// ctx ends only when the run is abandoned, or the rig closed.
	ctx      context.Context
	stop     func()
	abandon  context.CancelCauseFunc
	picket   command.Runner
	recorder *history.Recorder
	network  *proxy.Network
	cores    *coreDealer
	// lastPort is the highest port that is set aside for the cluster.
	lastPort int
	// earlierBinary, if set, runs the nodes that haven't been upgraded, until finalizing is set.
	earlierBinary         string
	finalizing, finalized atomic.Bool
	// accounted has the kinds of fault that have been run or skipped. Only the scheduling goroutine uses it.
	accounted map[string]bool

	// following is held while the nodes are brought in line with the operator's directory.
	following sync.Mutex
	routes    map[[2]string]string // proxies' addresses, by the dialler's name and the real address
	lives     map[string]int       // how many directories each name has had
	spares    map[string]*node     // also those that have since been given a place

	mu      sync.Mutex
	config  *cluster.Config
	nodes   []*node
	former  []*node // replaced, retired and cloned nodes that may still be running
	clients *load.Load
	backup  *backup // the latest
	// planted is open in every backup, for revoking during a restore.
	planted load.Planted
}

// Start makes a cluster in dir and runs every node. Each gets a directory of its
// own under the cluster's, in which its peers have their proxies' addresses.
// The operator may take up to sparePorts more ports. The rig calls abandon if it later
// fails to do something to a node.
func Start(
	ctx context.Context, abandon context.CancelCauseFunc, picket command.Runner, shape Shape, sparePorts int,
) (*Rig, error) {
	var err error
	shape.BasePort, err = cluster.FreeBasePort(shape.Ports() + sparePorts)
	for err != nil && sparePorts > 4*portsKeptFree { // a busy machine has only shorter runs of free ports
		sparePorts = sparePorts * 3 / 4
		shape.BasePort, err = cluster.FreeBasePort(shape.Ports() + sparePorts)
	}
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(picket.Dir, 0o750); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(picket.Dir, "commands.log"))
	if err != nil {
		return nil, err
	}
	picket.Log = log
	r := &Rig{
		abandon: abandon, picket: picket, recorder: picket.Recorder, network: proxy.New(), earlierBinary: shape.UpgradeFrom,
		cores:    &coreDealer{count: shape.NodeCores, dealt: map[string]string{}},
		lastPort: shape.BasePort + shape.Ports() + sparePorts - 1,
		routes:   map[[2]string]string{}, lives: map[string]int{}, spares: map[string]*node{}, accounted: map[string]bool{},
	}
	var cancel context.CancelFunc
	var follower sync.WaitGroup
	r.ctx, cancel = context.WithCancel(ctx)
	r.stop = func() {
		cancel()
		follower.Wait()
		_ = log.Close() // it is only for people
	}
	if err = shape.init(ctx, picket); err == nil {
		err = r.follow()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	follower.Go(r.keepFollowing)
	return r, nil
}

// Close ends every node.
func (r *Rig) Close() {
	r.stop()
	each(slices.Concat(r.all(), r.formerNodes(), slices.Collect(maps.Values(r.spares))), (*node).end)
	r.network.Close()
}

func (r *Rig) must(err error) bool {
	if err != nil {
		r.abandon(fmt.Errorf("a fault or a job of the operator failed: %w", err))
	}
	return err == nil
}

// Recover waits for a cluster with no fault in force to catch up, and records
// whether it did.
func Recover(ctx context.Context, dir string, recorder *history.Recorder) error {
	e := &history.Event{Kind: history.Recovery, Start: history.Now()}
	err := waitReady(ctx, dir)
	for err != nil && ctx.Err() == nil && history.Now().Sub(e.Start) < recoveryLimit {
		err = waitReady(ctx, dir)
	}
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

func waitReady(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryRound)
	defer cancel()
	config, err := cluster.Load(dir)
	if err == nil {
		err = status.WaitReady(ctx, config)
	}
	if err != nil {
		<-ctx.Done()
	}
	return err
}

func (r *Rig) all() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.nodes)
}

func (r *Rig) formerNodes() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.former)
}

func (r *Rig) currentConfig() *cluster.Config {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.config
}

func (r *Rig) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(r.all(), func(n *node) bool { return !keep(n) })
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
	checker, err := status.NewChecker(r.currentConfig())
	if err != nil {
		return nil // the certificates are being rotated
	}
	defer checker.Close()
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	for _, answer := range checker.Ask(ctx) {
		if answer.Status.GetLeader() {
			leaders = append(leaders, answer.Node.Name)
		}
	}
	return leaders
}
