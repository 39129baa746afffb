package permissions

import (
	"bytes"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/store"
)

// saveNote replaces what a source keeps for its next load.
func saveNote(tx store.Txn, req *picketv1.WritePermissionsRequest) error {
	key := slices.Concat(keys.NotePrefix, []byte(req.Source))
	stored, _, err := tx.Get(key)
	if err != nil {
		return err
	}
	if req.ExpectedSourceNote != nil && !bytes.Equal(stored, req.ExpectedSourceNote) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "another load has changed the note of %q", req.Source)
	}
	return tx.Set(key, req.SourceNote)
}

// followExport refuses the rest of a load that has stalled while its source began a later one.
func followExport(tx store.Txn, req *picketv1.WritePermissionsRequest) error {
	if len(req.SourceNote) > 0 {
		return tx.Set(keys.ExportKey(req.Source), []byte(req.ExportId))
	}
	latest, _, err := tx.Get(keys.ExportKey(req.Source))
	if err == nil && string(latest) != req.ExportId {
		return refusal.New(connect.CodeFailedPrecondition, refusal.Overtaken, "the source %q has begun to load another export", req.Source)
	}
	return err
}
