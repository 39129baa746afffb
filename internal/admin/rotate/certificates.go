package rotate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// installTimeout bounds one call to a node, which may have to sync a few files.
const installTimeout = 5 * time.Second

// A CAStage is one of the two commands that replace the CA. Between them, clients are given the new ca.pem.
type CAStage string

// The stages.
const (
	KeepCA   CAStage = ""
	BeginCA  CAStage = "begin"
	FinishCA CAStage = "finish"
)

// Certificates replaces the certificates of every node and of the operator, and revokes the old ones:
//
//  1. Each node gets its new certificate, for new connections. Old and new both count.
//  2. Every connection is replaced, while the calls on the old one finish.
//  3. The old certificates are revoked.
//
// A new CA is trusted everywhere before step 1, and the old one is dropped after step 3.
// Each step leaves a cluster that works, so the command may be interrupted and run again.
//
// With skipUnreachable it doesn't wait for nodes that don't answer. Their old certificates
// still count, since they may only be out of the operator's reach.
func Certificates(ctx context.Context, s *operator.Session, stage CAStage, skipUnreachable bool) error {
	if !slices.Contains([]CAStage{KeepCA, BeginCA, FinishCA}, stage) {
		return fmt.Errorf("--ca must be %s or %s, not %q", BeginCA, FinishCA, stage)
	}
	for {
		if err := rotateOnce(ctx, s, stage, skipUnreachable); !errors.Is(err, errRepaired) {
			return err
		}
		s.Say("A spare has taken a node's place, so the rotation begins again.")
	}
}

var errRepaired = errors.New("a spare has taken a node's place")

func rotateOnce(ctx context.Context, s *operator.Session, stage CAStage, skipUnreachable bool) error {
	return s.Edit(ctx, func(config *cluster.Config) (err error) {
		r := &certificateRotation{session: s, config: config, nodes: config.Processes(),
			skipUnreachable: skipUnreachable}
		if r.ca, err = config.Authority(); err != nil {
			return err
		}
		if err := config.CheckBalancerIsApart(); err != nil {
			return err
		}
		switch stage {
		case BeginCA:
			err = r.beginCA(ctx)
		case FinishCA:
			err = r.finishCA(ctx)
		default:
			err = r.replaceAll(ctx)
		}
		if len(r.skipped) > 0 {
			s.Say("Not reached, and not revoked: %s. Run this again once they answer.", strings.Join(r.skipped, ", "))
			s.Say("One whose certificate no longer works needs a restart, with a new bundle if it runs from one.")
		}
		return err
	})
}

type certificateRotation struct {
	session         *operator.Session
	config          *cluster.Config
	ca              cluster.Authority
	skipUnreachable bool
	// nodes are those that haven't been skipped.
	nodes   []cluster.Node
	skipped []string
}

func (r *certificateRotation) beginCA(ctx context.Context) error {
	if err := r.trustNextCA(ctx); err != nil {
		return err
	}
	r.session.Say("The nodes now trust a new CA beside the old one. Give the new keys/ca.pem to every client, " +
		"and then run: picket rotate certificates --ca finish")
	if len(r.config.Balancers) > 0 {
		r.session.Say("The load balancer is one of those clients.")
	}
	return nil
}

func (r *certificateRotation) trustNextCA(ctx context.Context) error {
	if err := r.config.TrustNextAuthority(); err != nil {
		return err
	}
	return r.shareAuthorities(ctx)
}

func (r *certificateRotation) finishCA(ctx context.Context) (err error) {
	if !r.config.HasNextAuthority() && !r.config.TrustsSeveralAuthorities() {
		// Nodes that share this directory write its ca.pem, so it can be ahead of some of them.
		if err := r.shareAuthorities(ctx); err != nil {
			return err
		}
		return errors.New("no change of CA is under way: any earlier one is finished, and --ca begin starts another")
	}
	if r.config.HasNextAuthority() {
		if err := r.trustNextCA(ctx); err != nil { // in case begin was interrupted
			return err
		}
	} else if err := r.shareAuthorities(ctx); err != nil {
		return err
	}
	// Only a cluster that is wholly stopped can change its CA without its nodes.
	r.skipUnreachable = false
	if len(r.skipped) > 0 && len(r.nodes) > 0 {
		return errors.New(
			"a new CA would cut off the nodes that don't answer: start them, or replace them with picket move")
	}
	if r.config.HasNextAuthority() {
		if err := r.config.PromoteNextAuthority(); err != nil {
			return err
		}
	}
	if r.ca, err = r.config.Authority(); err != nil {
		return err
	}
	if err := r.replaceAll(ctx); err != nil {
		return err
	}
	if len(r.skipped) > 0 { // they may be running, out of the operator's reach, and then only the old CA vouches for them
		return errors.New("no node has answered, so the old CA is still trusted beside the new one")
	}
	// The nodes come first. While this directory still trusts two CAs, the command can be run again.
	req, err := r.ca.TrustRequest(r.ca.Certificate())
	if err != nil {
		return err
	}
	if err := r.installEverywhere(ctx, req); err != nil {
		return err
	}
	if err := r.config.TrustOnly(r.ca); err != nil {
		return err
	}
	r.session.Say(
		"The old CA is no longer trusted. Give clients keys/ca.pem once more, so that they stop trusting it too.")
	if len(r.config.Balancers) > 0 {
		r.session.Say("Before that, %s.", cluster.BalancerAdvice)
	}
	return nil
}

func (r *certificateRotation) shareAuthorities(ctx context.Context) error {
	trusted, err := r.config.Authorities()
	if err != nil {
		return err
	}
	req, err := r.ca.TrustRequest(trusted)
	if err != nil {
		return err
	}
	return r.installEverywhere(ctx, req)
}

func (r *certificateRotation) replaceAll(ctx context.Context) error {
	generation := r.config.NextGeneration()
	if err := r.config.IssueAdmin(r.ca, generation); err != nil {
		return err
	}
	if err := r.shareAuthorities(ctx); err != nil { // in case a command was interrupted at that
		return err
	}
	requests := map[string]*wire.InstallRequest{}
	for _, node := range r.config.Processes() {
		req, err := r.config.Issue(r.ca, node, generation)
		if err != nil {
			return err
		}
		requests[node.Name] = req
	}
	if err := r.onEveryNode(ctx, func(ctx context.Context, peer *transport.Peer) error {
		return peer.Call(ctx, wire.MethodInstall, requests[peer.Name()], &wire.Empty{})
	}); err != nil {
		return err
	}
	if err := r.replaceConnections(ctx); err != nil {
		return err
	}
	if err := r.revokeBelow(ctx, generation); err != nil {
		return err
	}
	r.session.Say("%d nodes and this directory have new certificates, and the old ones are revoked. "+
		"Any other operator needs a new bundle.", len(r.nodes))
	return nil
}

func (r *certificateRotation) replaceConnections(ctx context.Context) error {
	if err := r.installEverywhere(ctx, &wire.InstallRequest{Redial: true}); err != nil {
		return err
	}
	return r.onEveryNode(ctx, func(ctx context.Context, peer *transport.Peer) error {
		var status wire.NodeStatus
		err := peer.Call(ctx, wire.MethodStatus, &wire.Empty{}, &status)
		if err == nil && status.OldConnections > 0 {
			return refusal.Unavailable(refusal.CatchingUp, "calls are still under way on old connections")
		}
		return err
	})
}

func (r *certificateRotation) revokeBelow(ctx context.Context, generation uint64) error {
	names := []string{cluster.Admin}
	for _, node := range r.nodes {
		names = append(names, node.ProcessName(), node.Name) // the host that a spare has replaced has a certificate too
	}
	if err := r.config.Revoke(r.ca, generation, names...); err != nil {
		return err
	}
	if err := r.config.Save(); err != nil {
		return err
	}
	return r.onEveryNode(ctx, func(ctx context.Context, peer *transport.Peer) error {
		return peer.Call(ctx, wire.MethodRevocations, r.config.Revocations(), &wire.Revocations{})
	})
}

func (r *certificateRotation) installEverywhere(ctx context.Context, req *wire.InstallRequest) error {
	return r.onEveryNode(ctx, func(ctx context.Context, peer *transport.Peer) error {
		return peer.Call(ctx, wire.MethodInstall, req, &wire.Empty{})
	})
}

// onEveryNode repeats a call to each node until it succeeds there, or fails for good.
func (r *certificateRotation) onEveryNode(ctx context.Context,
	call func(context.Context, *transport.Peer) error) error {
	left := cluster.Names(r.nodes)
	return r.session.Await(ctx, func() (string, error) {
		if len(r.session.Cluster.Config().Spent) > len(r.config.Spent) { // a name would lead to another process
			return "", errRepaired
		}
		failures := make([]error, len(left))
		brief, cancel := context.WithTimeout(ctx, installTimeout)
		defer cancel()
		var calls errgroup.Group
		for i, name := range left {
			calls.Go(func() error {
				failures[i] = call(brief, r.session.Peer(name))
				if refusal.MayPass(failures[i]) || brief.Err() != nil {
					return nil
				}
				return failures[i]
			})
		}
		if err := calls.Wait(); err != nil {
			return "", err
		}
		var again, reasons []string
		for i, name := range left {
			switch failure := failures[i]; {
			case failure == nil:
			case r.skipUnreachable && ctx.Err() == nil && refusal.ReasonOf(failure) != refusal.CatchingUp:
				r.skip(name)
			default:
				again = append(again, name)
				reasons = append(reasons, name+" ("+refusal.Message(failure)+")")
			}
		}
		left = again
		return strings.Join(reasons, ", "), nil
	})
}

func (r *certificateRotation) skip(name string) {
	r.skipped = append(r.skipped, name)
	r.nodes = slices.DeleteFunc(r.nodes, func(node cluster.Node) bool { return node.Name == name })
}
