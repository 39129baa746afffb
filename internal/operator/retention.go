package operator

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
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

// firstRecordTimeout is far longer than a gateway that has just started needs to write the first records.
const firstRecordTimeout = 5 * time.Second

// AwaitRetention returns once both stores have their record. Until then only the hosts' files know what is kept, and
// a record that was made from this directory's file alone could shorten that unasked.
func (s *Session) AwaitRetention(ctx context.Context) error {
	giveUp := time.Now().Add(firstRecordTimeout)
	for _, of := range token.Stores {
		for {
			_, stored, err := s.StoredRetention(ctx, of)
			if err != nil {
				return err
			}
			if len(stored) > 0 {
				break
			}
			if time.Now().After(giveUp) || !clock.Sleep(ctx, 100*time.Millisecond) {
				return errors.New("the stores have yet to record what the hosts' files ask for: start a gateway, and run this again")
			}
		}
	}
	return nil
}
