package operator

import (
	"context"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// StoredRetention returns a store's record of how long things are kept, and its encoding. Both are empty until the
// first gateway has started.
func (s *Session) StoredRetention(ctx context.Context, of token.Store) (cluster.Retention, []byte, error) {
	found, err := s.Read(ctx, of, &wire.GetRequest{Keys: [][]byte{keys.RetentionKey}})
	if err != nil {
		return cluster.Retention{}, nil, err
	}
	stored := found.Values[string(keys.RetentionKey)]
	record, err := cluster.ParseRetention(stored)
	return record, stored, err
}

// Retention returns how long the cluster keeps things, whatever this directory's file may have fallen behind.
func (s *Session) Retention(ctx context.Context) (cluster.Retention, error) {
	record, _, err := s.StoredRetention(ctx, token.Versions)
	return record.Lengthened(s.Cluster.Config().Settings.Retention()), err
}
