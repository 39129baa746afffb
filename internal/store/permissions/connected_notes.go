package permissions

import (
	"bytes"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A connected source's note dates its lease, orders its openings, and says whose turn it is to write. So only a connector
// writes one, and each of its writes replaces the note that it has last seen. See journal/a-connector-writes-in-its-turn.md.

// checkConnectorsRight refuses what only a connector may ask for.
func checkConnectorsRight(cmd *wire.PermissionCommand, req *picketv1.WritePermissionsRequest) error {
	isOwn := len(req.NoteSwaps) > 0 || slices.ContainsFunc(req.Changes, validate.FollowsUser) && keys.IsConnectorsSource(req.Source)
	writesNote := len(req.SourceNote) > 0 && req.Source != keys.ConnectSource
	if cmd.LacksConnect && (isOwn || writesNote) || isOwn && (!cmd.MayLift || cmd.Confined) {
		return refusal.New(connect.CodePermissionDenied, refusal.NoRight, "speaking for a connected source needs the scope lift and the scope connect")
	}
	return nil
}

func swapNotes(tx store.Txn, swaps []*picketv1.NoteSwap) error {
	for _, swap := range swaps {
		key := slices.Concat(keys.NotePrefix, []byte(swap.Source))
		stored, _, err := tx.Get(key)
		if err != nil {
			return err
		}
		if !bytes.Equal(stored, swap.Expected) {
			return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "another connector has changed the note of %q", swap.Source)
		}
		if err := tx.Set(key, swap.Note); err != nil {
			return err
		}
	}
	return nil
}
