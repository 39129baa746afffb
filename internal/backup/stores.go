package backup

import (
	"context"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

type recordSource interface {
	Read(context.Context, token.Store, *wire.GetRequest) (operator.Records, error)
}

// stores are a restored cluster's, as a list of restrictions reaches them.
type stores interface {
	recordSource
	Fence(context.Context, token.Store) (*wire.Point, error)
	// ScanAll gives take all of a store's records, some at a time.
	ScanAll(ctx context.Context, of token.Store, take func([]*wire.Op) error) error
	Write(context.Context, token.Store, operator.Write) (*wire.Point, error)
	Send(context.Context, token.Store, operator.Write, transport.Message) (*wire.Point, error)
	Say(format string, args ...any)
}

type sessionStores struct{ *operator.Session }

func (s sessionStores) ScanAll(ctx context.Context, of token.Store, take func([]*wire.Op) error) error {
	at, err := s.Fence(ctx, of)
	if err != nil {
		return err
	}
	_, err = s.Stores[of].Scan(ctx, &wire.ScanRequest{AtLeast: at.Revision}, func(_ *wire.Position, ops []*wire.Op) error { return take(ops) })
	return err
}
