package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	roundEvery = time.Second
	// PingTimeout is how long a node has to give a sign of life.
	PingTimeout   = time.Second
	askTimeout    = 3 * time.Second
	roundTimeout  = time.Minute
	surveyTimeout = 20 * time.Second
)

// MembershipKey holds the membership in the version store, in the format of cluster.json. No backup has it.
var MembershipKey = keys.Control.Key("membership")

// A Live is a running cluster, as one replica of the version store reaches it. It implements Cluster.
type Live struct {
	Name   string
	Config *cluster.Live
	Stores [2]*store.Client
	Server *transport.Server
	Peers  *transport.Peers
	Log    *slog.Logger

	// recorded is the digest of the membership that the store is known to have, or 0.
	recorded uint64
	notes    atomic.Pointer[[]string]
}

// Run controls the cluster whenever this replica leads, until ctx ends.
func (l *Live) Run(ctx context.Context) {
	controller, last := &Controller{Cluster: l}, time.Now()
	clock.Every(ctx, roundEvery, func() {
		elapsed := time.Since(last)
		last = time.Now()
		switch config := l.Config.Config(); {
		case !l.leads(ctx):
			controller, l.recorded = &Controller{Cluster: l}, 0
			l.notes.Store(nil)
		case repairs(config) || config.ChangesDigest() != l.recorded:
			round, cancel := context.WithTimeout(ctx, roundTimeout)
			defer cancel()
			l.report(controller.Round(round, elapsed))
		}
	})
}

func (l *Live) leads(ctx context.Context) bool {
	var own wire.NodeStatus
	return l.Server.CallLocal(ctx, wire.MethodStatus, &wire.Empty{}, &own) == nil && own.Leader
}

func (l *Live) report(plan Plan, err error) {
	switch {
	case err != nil && !refusal.MayPass(err) && refusal.ReasonOf(err) != refusal.Conflict:
		plan.Notes = append(plan.Notes, "the membership can't be recorded: "+refusal.Message(err))
	case err == nil && plan.Next != nil:
		l.Log.Warn("gave a node's place to a spare", "place", plan.Next.Node.Name, "from", plan.Next.Node.Addr, "spare", plan.Next.Spare.Name)
	}
	l.notes.Store(&plan.Notes)
}

// Notes returns the account of the latest round, if this replica is the controller.
func (l *Live) Notes() []string {
	if notes := l.notes.Load(); notes != nil {
		return *notes
	}
	return nil
}

// Read implements Cluster. It first records whatever this node knows and the store doesn't: an operator's change, or
// the whole cluster.json of a cluster that is new or has just been upgraded.
func (l *Live) Read(ctx context.Context) (record Record, err error) {
	found, revision, err := l.get(ctx, token.Versions, MembershipKey)
	if err != nil {
		return record, err
	}
	record.Revision = revision
	if l.recorded = 0; len(found) > 0 {
		record.Stored = found[0].Value
		if l.recorded, err = l.Config.Recall(record.Stored); err != nil && !errors.Is(err, cluster.ErrForeign) {
			return record, err
		}
	}
	if err := l.Config.ShareHostsFile(); err != nil {
		return record, err
	}
	config, latest := l.Config.Membership()
	config = config.Clone()
	config.RepairAfter = l.Config.Config().RepairAfter // an edit of this host's file holds here, as for any setting
	if record.Config = config; latest.Digest == l.recorded {
		return record, nil
	}
	return Record{config, latest.Encoded, revision}, l.Swap(ctx, record, config)
}

// Swap implements Cluster. No node hears of the change until it is committed.
func (l *Live) Swap(ctx context.Context, old Record, next *cluster.Config) error {
	encoded, err := next.Encode()
	if err != nil {
		return err
	}
	entry := &wire.RawWrite_Entry{Key: MembershipKey, Value: encoded, Expected: append([]byte{}, old.Stored...)}
	body, _ := (&wire.VersionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{entry}}}).MarshalVT() // bytes always encode
	if _, err := l.Stores[token.Versions].Write(ctx, &wire.Command{Author: l.Name, Stamp: &wire.Point{}, Body: body}); err != nil {
		return err
	}
	if err := l.Config.Learn(encoded); err != nil {
		return err
	}
	l.recorded = next.ChangesDigest()
	l.Config.Publish(ctx, l.Peers)
	return nil
}

// get returns those of the keys that exist, no older than a fence, and that fence's revision.
func (l *Live) get(ctx context.Context, of token.Store, wanted ...[]byte) ([]*wire.Op, uint64, error) {
	fence, err := l.Stores[of].Fence(ctx)
	if err != nil {
		return nil, 0, err
	}
	found, err := l.Stores[of].Get(ctx, &wire.GetRequest{Keys: wanted, AtLeast: fence.Revision})
	return found.GetOps(), fence.Revision, err
}

// StoresProblem implements Cluster.
func (l *Live) StoresProblem(ctx context.Context) string {
	for _, of := range token.Stores {
		switch holds, _, err := l.get(ctx, of, keys.LossKey, keys.UncheckedLossKey, keys.HoldKey); {
		case err != nil:
			return fmt.Sprintf("the %s doesn't serve", of)
		case len(holds) > 0:
			return "the cluster awaits picket release"
		}
	}
	return ""
}

// IdleShards implements Cluster.
func (l *Live) IdleShards(ctx context.Context, shards []int) []int {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	found, _, err := l.get(ctx, token.Versions, keys.PlacementKey)
	if err != nil || len(found) == 0 {
		return nil
	}
	placement, err := keys.ParsePlacement(found[0].Value)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return slices.Contains(placement.Owner, uint32(shard)) })
}

// which tests all the nodes at once, and returns those that pass in time.
func which(ctx context.Context, timeout time.Duration, nodes []cluster.Node, test func(context.Context, cluster.Node) bool) []cluster.Node {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	passed := make([]bool, len(nodes))
	var tests sync.WaitGroup
	for i, node := range nodes {
		tests.Go(func() { passed[i] = test(ctx, node) })
	}
	tests.Wait()
	return filter(nodes, func(node cluster.Node) bool { return passed[slices.Index(nodes, node)] })
}

// Ping reports whether a node or spare answers.
func Ping(ctx context.Context, peer *transport.Peer) bool {
	return peer.Call(ctx, wire.MethodReach, &wire.ReachRequest{}, &wire.ReachResponse{}) == nil
}

// Answering implements Cluster.
func (l *Live) Answering(ctx context.Context, nodes []cluster.Node) []cluster.Node {
	return which(ctx, PingTimeout, nodes, func(ctx context.Context, node cluster.Node) bool {
		return node.Name == l.Name || Ping(ctx, l.Peers.To(node.Name)) // behind a port mapping a process may be unable to dial itself
	})
}

// Sound implements Cluster.
func (l *Live) Sound(ctx context.Context, nodes []cluster.Node, through uint64) []cluster.Node {
	return which(ctx, askTimeout, nodes, func(ctx context.Context, node cluster.Node) bool {
		status := &wire.NodeStatus{}
		return l.call(ctx, node, wire.MethodStatus, &wire.Empty{}, status) == nil && showsSound(node, status, through)
	})
}

func showsSound(node cluster.Node, status *wire.NodeStatus, through uint64) bool {
	if node.Role == cluster.Spare {
		return !status.DiskUnfit
	}
	if node.Role == cluster.Index { // one that hears from no store is still ready
		return status.Ready && status.Versions >= through
	}
	return status.Ready && (node.Role == cluster.Gateway || status.HasData && !status.Damaged)
}

// ReachedByOthers implements Cluster. It keeps a fault of the controller's own network from using up the spares.
func (l *Live) ReachedByOthers(ctx context.Context, nodes []cluster.Node) []cluster.Node {
	return which(ctx, askTimeout, nodes, func(ctx context.Context, silent cluster.Node) bool {
		if silent.Role == cluster.Gateway && l.stillPolls(ctx, silent) {
			return true
		}
		others := filter(l.Config.Config().ByRole(cluster.Versions), func(node cluster.Node) bool {
			return node.Name != l.Name && node.Name != silent.Name
		})
		reaching := which(ctx, PingTimeout, others, func(ctx context.Context, other cluster.Node) bool {
			var told wire.ReachResponse
			return l.Peers.To(other.Name).Call(ctx, wire.MethodReach, &wire.ReachRequest{Name: silent.Name}, &told) == nil && told.Reached
		})
		return 2*len(reaching) > len(others)
	})
}

// stillPolls reports whether a gateway reaches a store, and so may be serving. It alone has the end of its trail then.
func (l *Live) stillPolls(ctx context.Context, gateway cluster.Node) bool {
	config := l.Config.Config()
	replicas := slices.Concat(config.ByRole(cluster.Permissions), config.ByRole(cluster.Versions))
	return len(which(ctx, PingTimeout, replicas, func(ctx context.Context, replica cluster.Node) bool {
		var told wire.ReachResponse
		return l.call(ctx, replica, wire.MethodHasHeard, &wire.ReachRequest{Name: gateway.Name}, &told) == nil && told.Reached
	})) > 0
}

// OnlyTrails implements Cluster. Only gateways may read trails, so it asks them.
func (l *Live) OnlyTrails(ctx context.Context, gateways, asked []cluster.Node) []cluster.Node {
	return which(ctx, roundTimeout, gateways, func(ctx context.Context, gateway cluster.Node) bool {
		return len(l.affirming(ctx, surveyTimeout, asked, wire.MethodFindTrail, &wire.ListTrailRequest{Gateway: gateway.Name})) == 0
	})
}

// Unheard implements Cluster.
func (l *Live) Unheard(ctx context.Context, gateways, replicas []cluster.Node) []cluster.Node {
	return which(ctx, roundTimeout, gateways, func(ctx context.Context, gateway cluster.Node) bool {
		stores := map[cluster.Role]bool{}
		for _, replica := range l.affirming(ctx, askTimeout, replicas, wire.MethodHasHeard, &wire.ReachRequest{Name: gateway.Name}) {
			stores[replica.Role] = true
		}
		return len(stores) < len(token.Stores)
	})
}

// affirming returns those of the nodes that answer a call without an error.
func (l *Live) affirming(ctx context.Context, timeout time.Duration, nodes []cluster.Node, m wire.Method, req transport.Message) []cluster.Node {
	return which(ctx, timeout, nodes, func(ctx context.Context, node cluster.Node) bool {
		return l.call(ctx, node, m, req, &wire.Empty{}) == nil
	})
}

// call doesn't dial this process, which may be unable to do that from behind a port mapping.
func (l *Live) call(ctx context.Context, node cluster.Node, m wire.Method, req, resp transport.Message) error {
	if node.Name == l.Name {
		return l.Server.CallLocal(ctx, m, req, resp)
	}
	return l.Peers.To(node.Name).Call(ctx, m, req, resp)
}
