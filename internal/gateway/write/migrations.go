package write

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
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
