package write

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/migrate"
	"larkmoor.example/picket/internal/schema/wire"
)

// migrations gives package migrate this gateway's way to the version store.
func (svc *Service) migrations() migrate.Versions {
	write := func(ctx context.Context, raw *wire.RawWrite) error {
		_, err := svc.ownWrite().commit(ctx, &wire.VersionCommand{Raw: raw}, &wire.VersionResult{})
		return err
	}
	return migrate.Versions{Client: svc.Stores[token.Versions], Read: loadBackend{svc}.Read, Write: write}
}

func (svc *Service) migrateRetractions(ctx context.Context) {
	svc.migrations().RecoverRetractions(ctx, svc.Log, &svc.migrating)
}

// migrateErasures waits for the protocol, and then tries until it has done or ctx ends.
func (svc *Service) migrateErasures(ctx context.Context) {
	var left []string
	// The pause also lets the other gateways learn of the protocol, and end the retractions that they planned without it.
	for wasInForce := false; clock.Sleep(ctx, erasuresPause); wasInForce = protocol.InForce(wire.RulesProtocol) {
		m, err := svc.Follower.Mirror()
		if err != nil || !wasInForce {
			continue
		}
		if left == nil {
			left = m.WithErasableValues()
		}
		if left, err = svc.migrations().EraseInChunks(ctx, left, svc.eraseWithheld); err == nil {
			return
		}
		svc.Log.Debug("erasing withheld values from chunks will be tried again", "documents", len(left), "cause", err)
	}
}

const erasuresPause = 5 * time.Second

func (svc *Service) eraseWithheld(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, lanes.WriteTimeout)
	defer cancel()
	ticket, err := svc.Lanes.Marking.Open(svc.Node.Name)
	if err != nil {
		return err
	}
	defer ticket.Close()
	note, err := svc.Loading().EraseWithheld(context.WithValue(ctx, lanes.TicketKey{}, ticket), id)
	if note == nil {
		return err
	}
	_, err = svc.ownWrite().commit(ctx, &wire.VersionCommand{Notes: []*wire.VersionCommand_Note{note}}, &wire.VersionResult{})
	return err
}
