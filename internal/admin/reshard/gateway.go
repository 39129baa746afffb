package reshard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// drainTimeout is ample for a gateway to finish its requests and close its trail.
const drainTimeout = time.Minute

// anchorsTimeout is how long a move waits for the version store, which may be down until the move is made.
const anchorsTimeout = 10 * time.Second

// AddGateways adds a gateway on each host that has none, and returns once they serve.
func AddGateways(ctx context.Context, s *operator.Session, hosts []string) error {
	var names []string
	err := s.Edit(ctx, func(config *cluster.Config) (err error) {
		isGateway := func(node cluster.Node) bool { return node.Role == cluster.Gateway }
		names, err = addOrFind(s, config, hosts, isGateway, (*cluster.Config).NewGateway)
		return err
	})
	if err != nil {
		return err
	}
	if err := finishAdding(ctx, s, names); err != nil {
		return err
	}
	for _, name := range names {
		node, _ := s.Cluster.Config().Node(name)
		s.Say("%s serves at %s. Give that to your clients, or to their load balancer.", name, node.URL)
	}
	return nil
}

// RemoveGateway has a gateway finish its requests and close its audit trail, and retires it once no part of any trail
// is on its disk alone. One that is lost can do neither, and is retired at once.
func RemoveGateway(ctx context.Context, s *operator.Session, name string, lost bool) error {
	node, removed, err := findToRemove(ctx, s, name)
	if err != nil || removed {
		return err
	}
	if node.Role != cluster.Gateway {
		return fmt.Errorf("%s is not a gateway: see picket status", name)
	}
	// The lock keeps two commands from each leaving the other's gateway to serve.
	drain := func(config *cluster.Config) error { return drainGateway(ctx, s, config, name, lost) }
	if err := s.Edit(ctx, drain); err != nil {
		return err
	}
	if !lost {
		if err := spareTrails(ctx, s, node); err != nil {
			return err
		}
	}
	if err := s.Edit(ctx, func(config *cluster.Config) error {
		if err := drain(config); err != nil { // it may have been restarted meanwhile
			return err
		}
		return retireNodes(ctx, config, node)
	}); err != nil {
		return err
	}
	sayRetired(s, name, []cluster.Node{node})
	s.Say("Its host also holds the secret. If you can't erase it, " +
		"run picket rotate secret, and picket rotate admin-key if it had that key.")
	if advice := s.Cluster.Config().APICertificateAdvice(); advice != "" {
		s.Say("%s", advice)
	}
	return nil
}

func drainGateway(ctx context.Context, s *operator.Session, config *cluster.Config, name string, lost bool) error {
	if config.IsRetired(name) {
		return nil // by another command
	}
	// A lost gateway has no clients to hand over, and no other is ready while a store waits to hear from it.
	takesOver := func(other cluster.Node) bool {
		return other.Name != name && (lost || notReady(ctx, s, other.Name) == "")
	}
	if !slices.ContainsFunc(config.ByRole(cluster.Gateway), takesOver) {
		return errors.New("no other gateway is ready to take its clients: start one, or run picket gateway add. " +
			"If it is the only one and its machine is gone, picket move gives it another")
	}
	_, silent := askStatus(ctx, s, name)
	switch {
	case silent != nil && lost:
		return nil
	case silent != nil:
		return fmt.Errorf("%s does not answer (%s), and the end of its audit trail may be only on its disk: "+
			"start it, or add --lost if its machine is gone", name, refusal.Message(silent))
	case lost:
		return fmt.Errorf("%s answers, so it can close its audit trail: leave out --lost", name)
	}
	return askToDrain(ctx, s, name)
}

// DrainToMove lets a running gateway close its audit trail, which it can't once its certificate is revoked.
func DrainToMove(ctx context.Context, s *operator.Session, name, host string) error {
	config := s.Cluster.Config()
	if node, _ := config.Node(name); node.Role != cluster.Gateway {
		return nil
	}
	if _, err := config.Moved(name, host); err != nil {
		return err
	}
	if _, err := config.Authority(); err != nil { // the move needs it
		return err
	}
	if _, silent := askStatus(ctx, s, name); silent == nil && (askToDrain(ctx, s, name) != nil || !trailIsClosed(ctx, s, name)) {
		s.Say("%s could not record the end of its audit trail in the version store. "+
			"Take its data directory to the new host, or picket audit verify may report a gap.", name)
	}
	return ctx.Err()
}

// trailIsClosed reports whether the version store is known to have the end of each of a gateway's chains.
func trailIsClosed(ctx context.Context, s *operator.Session, gateway string) bool {
	ctx, cancel := context.WithTimeout(ctx, anchorsTimeout)
	defer cancel()
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	return err == nil && !anchors.AnyOpen(gateway)
}

func askToDrain(ctx context.Context, s *operator.Session, name string) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	return s.Peer(name).Call(ctx, wire.MethodDrain, &wire.Empty{}, &wire.Empty{})
}
