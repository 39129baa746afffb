// Package status asks every node how it is, and judges whether the cluster is up and caught up.
package status

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	statusTimeout = 2 * time.Second
	checkEvery    = 50 * time.Millisecond
	syncEvery     = time.Second
)

const otherConfig = "it runs by another cluster.json than this one: restart it if log_keep or the embedding has " +
	"changed, and otherwise copy the current file to its host"

// Checker asks nodes how they are.
type Checker struct {
	live     *cluster.Live
	follows  bool
	syncedAt time.Time
	syncErr  error
	peers    *transport.Peers
	keyring  *cluster.Keyring // if the Checker has its own
}

// NewChecker returns a Checker of every node, which asks as Admin. Close it after use.
func NewChecker(config *cluster.Config) (*Checker, error) {
	live := cluster.Fixed(config)
	keyring, err := cluster.OpenKeyring(live, cluster.Admin)
	if err != nil {
		return nil, err
	}
	return &Checker{live: live, peers: transport.NewPeers(keyring.Peer), keyring: keyring}, nil
}

// CheckerOver is NewChecker with connections of the caller's making.
func CheckerOver(config *cluster.Config, dial func(name string) *transport.Peer) *Checker {
	return &Checker{live: cluster.Fixed(config), peers: transport.NewPeers(dial)}
}

// FollowConfig has each round follow cluster.json and the cluster's membership, so that a wait sees the nodes that
// are added, moved, replaced and retired meanwhile.
func (c *Checker) FollowConfig() { c.follows = true }

// Config returns the configuration of the latest round.
func (c *Checker) Config() *cluster.Config { return c.live.Config() }

// Close ends the Checker's connections.
func (c *Checker) Close() { c.peers.Close() }

// Ask returns what each node says now, in the configuration's order.
func (c *Checker) Ask(ctx context.Context) []Answer {
	if c.follows {
		if c.live.Reload(); time.Since(c.syncedAt) > syncEvery {
			c.syncErr = c.live.Sync(ctx)
			c.syncedAt = time.Now()
		}
	}
	config := c.Config()
	return c.ask(ctx, config, config.Nodes)
}

// CheckSpares adds the spares to a report. The cluster is whole without them, so their problems are warnings.
func (c *Checker) CheckSpares(ctx context.Context, report *Report) {
	config := c.Config()
	for _, answer := range c.ask(ctx, config, config.Spares) {
		spare := NodeReport{Answer: answer, State: Ready}
		if answer.Status == nil {
			spare.State, spare.Problem = judgeNode(answer, Revisions{})
		}
		report.Spares = append(report.Spares, spare)
	}
	report.Warnings = slices.Concat(report.Warnings, complaints(report.Spares, false),
		byText(report.Spares, NodeReport.faults), byText(report.Spares, NodeReport.warnings))
}

func (c *Checker) ask(ctx context.Context, config *cluster.Config, nodes []cluster.Node) []Answer {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	answers := make([]Answer, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			answer := Answer{Node: node, Status: &wire.NodeStatus{}}
			if answer.Err = c.peers.To(node.Name).Call(ctx, wire.MethodStatus, &wire.Empty{}, answer.Status); answer.Err != nil {
				answer.Status = nil
			} else if theirs := answer.Status.Config; theirs != 0 && theirs != config.Digest() {
				answer.Status.Warnings = append(answer.Status.Warnings, otherConfig)
			}
			answers[i] = answer
		})
	}
	asking.Wait()
	return answers
}

// Wait asks until nothing is wrong or ctx ends, and returns its last report.
//
// Caught up means at the revisions that the stores had when the wait began, so
// that a cluster that takes writes can be caught up too. Until every store
// replica is ready those revisions aren't known, and the goal still moves.
func (c *Checker) Wait(ctx context.Context) Report {
	var goal Revisions
	settled := false
	for {
		// A round is never cut short: that would report live nodes as down.
		answers := c.Ask(context.WithoutCancel(ctx))
		if !settled {
			goal, settled = StoreRevisions(answers)
		}
		report := Judge(answers, goal)
		c.judgeOwnCertificate(&report)
		if c.syncErr != nil {
			report.Problems = append(report.Problems, c.syncErr.Error())
		}
		if report.Healthy() {
			return report
		}
		if !clock.Sleep(ctx, checkEvery) {
			return report
		}
	}
}

func (c *Checker) judgeOwnCertificate(report *Report) {
	if c.keyring == nil {
		return
	}
	own := c.keyring.DescribeOperator()
	report.Problems = append(own.Faults, report.Problems...)
	report.Warnings = append(own.Warnings, report.Warnings...)
}

// WaitReady waits until every node is up and caught up. If ctx ends first, the
// error says what is wrong.
func WaitReady(ctx context.Context, config *cluster.Config) error {
	checker, err := NewChecker(config)
	if err != nil {
		return err
	}
	defer checker.Close()
	if report := checker.Wait(ctx); !report.Healthy() {
		return fmt.Errorf("the cluster is not ready (%w):\n  %s", context.Cause(ctx), strings.Join(report.Problems, "\n  "))
	}
	return nil
}
