package reshard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	askTimeout = 2 * time.Second
	noAnswer   = "no answer: "
)

// awaitCover waits until, under the placement and at its revision or
// later, every replica of each shard covers that shard's partitions, and the
// gateways can use them. A serving copy that is down holds nothing up, unless
// its shard is new and has yet to show that it can take the traffic.
func awaitCover(
	ctx context.Context, s *operator.Session, placed operator.Placed, partitions map[int][]keys.Bucket,
) error {
	return s.Await(ctx, func() (string, error) {
		config := s.Cluster.Config()
		nodes := config.ByRole(cluster.Gateway)
		for _, shard := range slices.Sorted(maps.Keys(partitions)) {
			if len(config.Shard(shard)) == 0 {
				return fmt.Sprintf("shard %d to be in cluster.json", shard), nil
			}
			nodes = append(nodes, config.Shard(shard)...)
		}
		inService := Count(placed.Placement.Owner)
		waitingFor := whoHoldsUp(cluster.Names(nodes), func(i int) string {
			node := nodes[i]
			why := holdsUp(ctx, s, node, placed.At, partitions[node.Shard])
			if node.Copy && inService[node.Shard] > 0 && strings.HasPrefix(why, noAnswer) {
				return ""
			}
			return why
		})
		now, err := s.ReadPlacement(ctx)
		if err == nil && now.Placement.Generation != placed.Placement.Generation {
			err = errRaced
		}
		return waitingFor, err
	})
}

// awaitReady waits until some new nodes have caught up, and fails if another command removes one.
func awaitReady(ctx context.Context, s *operator.Session, names []string) error {
	return s.Await(ctx, func() (string, error) {
		if i := slices.IndexFunc(names, s.Cluster.Config().IsRetired); i >= 0 {
			return "", fmt.Errorf("another command has retired %s meanwhile", names[i])
		}
		return whoHoldsUp(names, func(i int) string { return notReady(ctx, s, names[i]) }), nil
	})
}

// whoHoldsUp asks about all the nodes at once, and lists the first few for which there is a reason.
func whoHoldsUp(names []string, reason func(i int) string) string {
	reasons := make([]string, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if why := reason(i); why != "" {
				reasons[i] = name + " (" + why + ")"
			}
		})
	}
	asking.Wait()
	reasons = slices.DeleteFunc(reasons, func(why string) bool { return why == "" })
	if most := 3; len(reasons) > most {
		reasons = append(reasons[:most], fmt.Sprintf("%d more", len(reasons)-most))
	}
	return strings.Join(reasons, ", ")
}

func askStatus(ctx context.Context, s *operator.Session, name string) (*wire.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status := &wire.NodeStatus{}
	return status, s.Peer(name).Call(ctx, wire.MethodStatus, &wire.Empty{}, status)
}

// notReady returns why a node is not ready, or "" if it is.
func notReady(ctx context.Context, s *operator.Session, name string) string {
	switch status, err := askStatus(ctx, s, name); {
	case err != nil:
		return noAnswer + refusal.Message(err)
	case status.Ready:
		return ""
	default:
		return cmp.Or(status.Problem, "catching up")
	}
}

// holdsUp returns why a node must still be waited for, if it must.
func holdsUp(
	ctx context.Context, s *operator.Session, node cluster.Node, at *wire.Point, partitions []keys.Bucket,
) string {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status, err := askStatus(ctx, s, node.Name)
	if node.Role == cluster.Gateway {
		// One that is down learns the placement before it serves again.
		if err == nil && status.Problem == "" && status.Versions < at.Revision {
			return "catching up"
		}
		return status.Problem
	}
	var progress wire.Progress
	if err == nil {
		err = s.Peer(node.Name).Call(ctx, wire.MethodProgress, &wire.ProgressRequest{}, &progress)
	}
	lacks := func(b keys.Bucket) bool { return !keys.Set(progress.Covers).Has(b) }
	reached := progress.VersionsHistory == at.History && progress.Versions >= at.Revision
	switch {
	case err != nil:
		return noAnswer + refusal.Message(err)
	case reached && !slices.ContainsFunc(partitions, lacks):
		return ""
	case status.Problem != "":
		return status.Problem
	}
	return "catching up"
}
