// Package upgrade shows and raises the cluster's protocol.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// callTimeout bounds a call to one node.
const callTimeout = 5 * time.Second

// A node is what one node has said. Protocols is nil if it didn't answer.
type node struct {
	name string
	*wire.Protocols
	err error
}

func (n node) speaks() protocol.Range {
	return protocol.Range{Oldest: n.GetOldest(), Newest: n.GetNewest()}
}

// callAll makes one call to every node and spare at once.
func callAll(ctx context.Context, s *operator.Session, m wire.Method, req *wire.Protocols) []node {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	names := cluster.Names(s.Cluster.Config().Processes())
	nodes := make([]node, len(names))
	var calling sync.WaitGroup
	for i, name := range names {
		calling.Go(func() {
			said := &wire.Protocols{}
			err := s.Peer(name).Call(ctx, m, req, said)
			if err != nil {
				said = nil
			}
			nodes[i] = node{name, said, err}
		})
	}
	calling.Wait()
	return nodes
}

func askAll(ctx context.Context, s *operator.Session) []node {
	return callAll(ctx, s, wire.MethodProtocols, &wire.Protocols{})
}

// inForce returns the cluster's protocol, which is the lower of its stores'.
func inForce(ctx context.Context, s *operator.Session, nodes []node) (uint32, error) {
	for _, n := range nodes {
		if n.GetInForce() > protocol.Own.Newest { // the stores would refuse this command's reads
			return 0, protocol.Own.Check(n.InForce)
		}
	}
	earliest, _, err := s.Protocols(ctx)
	return earliest, err
}

// goal returns the newest protocol that any node speaks, and an error unless all do.
func goal(nodes []node) (newest uint32, _ error) {
	for _, n := range nodes {
		newest = max(newest, n.GetNewest(), n.GetPromised())
	}
	var silent, behind []string
	for _, n := range nodes {
		if n.err != nil {
			silent = append(silent, n.name)
		} else if !n.speaks().Has(newest) {
			behind = append(behind, n.name)
		}
	}
	switch {
	case len(silent) > 0:
		return 0, fmt.Errorf("no answer from %s: every node must be up, so start or replace each", strings.Join(silent, ", "))
	case len(behind) > 0:
		return 0, fmt.Errorf("protocol %d is too new for %s: restart each with the newer release", newest, strings.Join(behind, ", "))
	}
	return newest, nil
}

// Status shows what each node speaks, the cluster's protocol, and what is left to do.
func Status(ctx context.Context, s *operator.Session) error {
	nodes := askAll(ctx, s)
	const row = "%-20s %-8v %-5v %v"
	s.Say(row, "NODE", "SPEAKS", "USES", "CAN GO BACK TO")
	begun := uint32(0)
	for _, n := range nodes {
		if n.err != nil {
			s.Say("%-20s no answer: %s", n.name, refusal.Message(n.err))
			continue
		}
		s.Say(row, n.name, n.speaks(), n.InForce, n.Promised)
		begun = max(begun, n.Promised)
	}
	current, err := inForce(ctx, s, nodes)
	if err != nil {
		return err
	}
	s.Say("\nThe cluster's protocol is %d.", current)
	if begun > max(current, protocol.Own.Oldest) {
		s.Say("Raising it to %d has begun, and is unfinished.", begun)
	}
	if current < protocol.Own.Oldest {
		s.Say("Writes wait until a gateway has raised it to %d. If that lasts, see the gateways' logs.", protocol.Own.Oldest)
	}
	switch next, err := goal(nodes); {
	case err != nil:
		s.Say("It can't be raised now: %v.", err)
	case next > current:
		s.Say("Every node speaks %d. picket upgrade finalize raises it, and there is then no way back.", next)
	default:
		s.Say("There is nothing to finalize.")
	}
	return nil
}

// Finalize raises the cluster's protocol to the newest that its nodes speak, provided that all do. Each step only
// raises a number, so it may be interrupted, repeated, or run twice at once.
func Finalize(ctx context.Context, s *operator.Session) error {
	nodes := askAll(ctx, s)
	next, err := goal(nodes)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !protocol.Own.Has(next) {
		return fmt.Errorf("nothing was changed: the nodes speak protocol %d and this binary %v: run their release", next, protocol.Own)
	}
	current, err := inForce(ctx, s, nodes)
	if err != nil {
		return err
	}
	if current < wire.RulesProtocol && next >= wire.RulesProtocol { // before the raise, so that an interrupted run is made up for
		if err = renewMirrors(ctx, s); err == nil {
			err = noteEarlierExclusions(ctx, s)
		}
		if err != nil {
			return fmt.Errorf("the protocol is as it was, so run this again: %w", err)
		}
	}
	if next > current {
		if err := raise(ctx, s, next); err != nil {
			return fmt.Errorf("the upgrade is unfinished, so see picket upgrade status and run this again: %w", err)
		}
	}
	if err := awaitUse(ctx, s, next); err != nil {
		return err
	}
	if err := awaitMembership(ctx, s); err != nil {
		return err
	}
	if err := s.AwaitUpgradedRecords(ctx); err != nil {
		return err
	}
	if err := unlessClosed(ctx, s, NoteEarlierMoves); err != nil {
		return fmt.Errorf("the protocol is raised, but earlier moves are not all noted, so run this again: %w", err)
	}
	if err := s.Edit(ctx, (*cluster.Config).Guard); err != nil { // it may be read-only
		s.Say("This directory's cluster.json could not be given its checksum: %v", err)
	}
	s.Say("The cluster's protocol is %d, and every node uses it.", next)
	return nil
}

// awaitMembership returns once the version store has taken in cluster.json, and this directory knows of that.
func awaitMembership(ctx context.Context, s *operator.Session) error {
	return s.Await(ctx, func() (string, error) {
		if err := s.Cluster.Sync(ctx); err != nil || s.Cluster.Config().Shared {
			return "", err
		}
		return "the version store to record the membership", nil
	})
}

// raise has every node promise first. A node that has gone back since it was asked can't promise, and one that has
// promised can't go back, so the stores' writes leave none behind.
func raise(ctx context.Context, s *operator.Session, to uint32) error {
	var refused []error
	for _, n := range callAll(ctx, s, wire.MethodPromiseProtocol, &wire.Protocols{Promised: to}) {
		if n.err != nil {
			refused = append(refused, fmt.Errorf("%s: %s", n.name, refusal.Message(n.err)))
		}
	}
	if len(refused) > 0 {
		return errors.Join(refused...)
	}
	for _, of := range token.Stores {
		if err := raiseStore(ctx, s, of, to); err != nil {
			return err
		}
	}
	return nil
}

func awaitUse(ctx context.Context, s *operator.Session, raised uint32) error {
	return s.Await(ctx, func() (string, error) {
		for _, n := range askAll(ctx, s) {
			if n.GetInForce() < raised {
				return fmt.Sprintf("%s to learn that the cluster's protocol is now %d", n.name, raised), nil
			}
		}
		return "", nil
	})
}
