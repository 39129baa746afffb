package write

import (
	"context"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// askSettingsTimeout is how long the first record waits for a replica that a majority can do without.
const askSettingsTimeout = time.Second

// recordRetention writes each store's record of how long things are kept, and lengthens it if this host's file
// asks for more. Gateways may race: each write expects the old value.
func (svc *Service) recordRetention(ctx context.Context) {
	clock.Every(ctx, 100*time.Millisecond, func() {
		m, err := svc.Follower.Mirror()
		if err != nil {
			return
		}
		for _, s := range token.Stores {
			stored := m.Control(s, keys.RetentionKey)
			if wanted, err := svc.retentionOver(ctx, s, stored); err == nil && string(wanted.Encode()) != string(stored) {
				svc.SwapControl(ctx, s, keys.RetentionKey, stored, wanted.Encode())
			}
		}
	})
}

// retention returns what the version store's record says, or is about to.
func (svc *Service) retention(ctx context.Context) (cluster.Retention, error) {
	stored, _, err := svc.Control(ctx, token.Versions, keys.RetentionKey)
	if err != nil {
		return cluster.Retention{}, err
	}
	return svc.retentionOver(ctx, token.Versions, stored)
}

// freshRetention is retention as it was after the request arrived.
func (svc *Service) freshRetention(ctx context.Context) (cluster.Retention, error) {
	stored, err := svc.FreshControl(ctx, token.Versions, keys.RetentionKey)
	if err != nil {
		return cluster.Retention{}, err
	}
	return svc.retentionOver(ctx, token.Versions, stored)
}

// retentionOver returns what a store's record should be, given what it is.
func (svc *Service) retentionOver(ctx context.Context, s token.Store, stored []byte) (record cluster.Retention, err error) {
	if len(stored) == 0 {
		record, err = svc.firstRetention(ctx, s)
	} else {
		record, err = cluster.ParseRetention(stored)
	}
	return record.Lengthened(svc.Cluster.Config().Settings.Retention()), err
}

// firstRetention returns the longest that a majority of a store's replicas ask for. A cluster that has just been
// upgraded has history and no record, and one host's file must not decide what becomes of that.
func (svc *Service) firstRetention(ctx context.Context, s token.Store) (longest cluster.Retention, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askSettingsTimeout)
	defer cancel()
	roles := [2]cluster.Role{token.Permissions: cluster.Permissions, token.Versions: cluster.Versions}
	replicas := svc.Cluster.Config().ByRole(roles[s])
	answers := make(chan *wire.Retention, len(replicas))
	for _, replica := range replicas {
		go func() {
			var status wire.NodeStatus
			_ = svc.Peers.To(replica.Name).Call(ctx, wire.MethodStatus, &wire.Empty{}, &status) // one that fails asks for nothing
			answers <- status.Retention
		}()
	}
	heard := 0
	for range replicas {
		if asked := <-answers; asked != nil {
			longest, heard = longest.Lengthened(cluster.RetentionOf(asked)), heard+1
		}
	}
	if 2*heard <= len(replicas) {
		return longest, refusal.Unavailable(refusal.NoMajority, "no majority of the %s says how long versions and history are kept", s)
	}
	return longest, nil
}

// reportRetention warns of a file that says otherwise than the stores do.
func (svc *Service) reportRetention(status *wire.NodeStatus) {
	m, err := svc.Follower.Mirror()
	if err != nil {
		return
	}
	asked := cluster.RetentionOf(svc.Cluster.Config().Settings.Retention().Wire())
	for _, s := range token.Stores {
		stored := m.Control(s, keys.RetentionKey)
		record, err := cluster.ParseRetention(stored)
		kept := record.Lengthened(asked)
		if err != nil || kept.HistoryKeep == asked.HistoryKeep && kept.KeepSuperseded == asked.KeepSuperseded {
			continue
		}
		status.Warnings = append(status.Warnings, fmt.Sprintf("the cluster keeps history for %v and replaced versions for %v, "+
			"although cluster.json on this host says %v and %v: set them with picket settings, and copy the file to every host",
			kept.HistoryKeep, kept.KeepSuperseded, asked.HistoryKeep, asked.KeepSuperseded))
		return
	}
}
