package upgrade

import (
	"context"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
)

// RaiseToOldest brings the stores of an earlier release than the last to the oldest protocol that this binary speaks.
// That needs no operator and no promises: a node that lacks the protocol can't run beside this one.
//
// The version store rises last, so its protocol says that the earlier moves have been noted. The call may thus be
// interrupted, repeated, or made twice at once. If a store must rise, ready is called first.
func RaiseToOldest(ctx context.Context, s *operator.Session, ready func(context.Context) error) error {
	earliest, _, err := s.Protocols(ctx)
	if err != nil || earliest >= protocol.Own.Oldest {
		return err
	}
	if err := ready(ctx); err != nil {
		return err
	}
	if err := raiseStore(ctx, s, token.Permissions, protocol.Own.Oldest); err != nil {
		return err
	}
	if err := unlessClosed(ctx, s, recoverOrigins); err != nil {
		return err
	}
	return raiseStore(ctx, s, token.Versions, protocol.Own.Oldest)
}

func raiseStore(ctx context.Context, s *operator.Session, of token.Store, to uint32) error {
	w := operator.RaiseProtocol(to)
	w.Author = Author
	_, err := s.Write(ctx, of, w)
	return err
}
