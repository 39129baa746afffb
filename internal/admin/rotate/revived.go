package rotate

import (
	"context"
	"encoding/hex"
	"errors"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ErrRevivedAdminKey is the refusal of RefuseRevivedAdminKey.
var ErrRevivedAdminKey = errors.New("this cluster has an admin key that the old one had replaced: run picket rotate admin-key first")

func endedKey(hash []byte) []byte {
	return keys.Under(keys.EndedAdminKeysPrefix, hex.EncodeToString(hash))
}

// RefuseRevivedAdminKey returns an error if a restored cluster accepts an admin key that the one before it had ended.
func RefuseRevivedAdminKey(ctx context.Context, s *operator.Session) error {
	_, record, err := readAdminKeys(ctx, s, token.Versions)
	if err != nil {
		return err
	}
	accepted := record.GetValid()
	if record == nil {
		accepted, _ = askGateways(ctx, s)
		if key, err := s.Cluster.Config().AdminKey(); err == nil { // a gateway that is down may have the same
			accepted = append(accepted, cluster.HashKey(key))
		}
	}
	req := &wire.GetRequest{}
	for _, hash := range accepted {
		req.Keys = append(req.Keys, endedKey(hash))
	}
	ended, err := s.Read(ctx, token.Permissions, req)
	if err == nil && len(ended.Values) > 0 {
		return ErrRevivedAdminKey
	}
	return err
}
