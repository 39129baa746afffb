package credential

import (
	"context"

	"larkmoor.example/picket/internal/schema/wire"
)

// RevocationsOf returns the writes that revoke the keys of some users. read reads the permission store.
func RevocationsOf(
	ctx context.Context, read func(context.Context, *wire.GetRequest) ([]*wire.Op, error), isLeaver func(user string) bool,
) (writes []*wire.RawWrite_Entry, _ error) {
	stored, err := read(ctx, &wire.GetRequest{Prefixes: [][]byte{keyRecord("")}})
	if err != nil {
		return nil, err
	}
	for _, op := range stored {
		var key wire.KeyRecord
		if key.UnmarshalVT(op.Value) != nil || key.Revoked || key.User == "" || !isLeaver(key.User) {
			continue // a damaged record lets nobody in
		}
		key.Revoked = true
		value, err := key.MarshalVT()
		if err != nil {
			return nil, err
		}
		writes = append(writes, &wire.RawWrite_Entry{Key: op.Key, Value: value, Expected: op.Value})
	}
	return writes, nil
}
