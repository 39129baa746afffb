package operator

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// Protocols returns those that are in force in the two stores, which rise one after the other.
func (s *Session) Protocols(ctx context.Context) (earliest, latest uint32, _ error) {
	var reached [len(token.Stores)]uint32
	for _, of := range token.Stores {
		fence, err := s.Fence(ctx, of)
		if err != nil {
			return 0, 0, err
		}
		if err := Retry(ctx, func() error {
			resp, err := s.Stores[of].Get(ctx, &wire.GetRequest{AtLeast: fence.Revision})
			reached[of] = resp.GetPosition().ProtocolInForce()
			return err
		}); err != nil {
			return 0, 0, err
		}
	}
	return min(reached[0], reached[1]), max(reached[0], reached[1]), nil
}

// AwaitUpgradedRecords returns once the version store has taken the steps that its protocol allows, for all that it has.
func (s *Session) AwaitUpgradedRecords(ctx context.Context) error {
	fence, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	isDone := func(replica string) bool {
		const patience = 2 * time.Second
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		var status wire.NodeStatus
		err := s.Peer(replica).Call(brief, wire.MethodStatus, &wire.Empty{}, &status)
		return err == nil && status.Ready && status.Versions >= fence.Revision && !status.Upgrading
	}
	return s.Await(ctx, func() (string, error) {
		for _, n := range s.Cluster.Config().Nodes {
			if n.Role == cluster.Versions && isDone(n.Name) {
				return "", nil
			}
		}
		return "the version store to upgrade its records of moves", nil
	})
}
