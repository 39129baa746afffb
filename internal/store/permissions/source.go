package permissions

import (
	"bytes"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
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
	guardNote(tx, req)
	return tx.Set(key, req.SourceNote)
}

// followExport refuses the rest of a load that has stalled while its source began a later export.
// It reports whether a later load that may run beside it has begun.
func followExport(tx store.Txn, req *picketv1.WritePermissionsRequest) (overtaken bool, _ error) {
	if err := followSeries(tx, req); err != nil {
		return false, err
	}
	if len(req.SourceNote) > 0 {
		return false, tx.Set(keys.ExportKey(req.Source), []byte(req.ExportId))
	}
	latest, _, err := tx.Get(keys.ExportKey(req.Source))
	theirs, _, _ := strings.Cut(string(latest), "/")
	if ours, _, _ := strings.Cut(req.ExportId, "/"); err == nil && theirs != ours {
		return true, errOvertaken(req.Source)
	}
	return string(latest) != req.ExportId, err
}

// followSeries refuses the rest of a load once a later edition of the same file has begun. Their ids differ only after a "#".
func followSeries(tx store.Txn, req *picketv1.WritePermissionsRequest) error {
	_, own, _ := strings.Cut(req.ExportId, "/")
	series, edition, inSeries := strings.Cut(own, "#")
	if !inSeries || tx.Protocol() < 4 {
		return nil
	}
	key := keys.ExportKey(req.Source + "/" + series)
	if len(req.SourceNote) > 0 {
		return tx.Set(key, []byte(edition))
	}
	latest, _, err := tx.Get(key)
	if err == nil && string(latest) != edition {
		return errOvertaken(req.Source)
	}
	return err
}

func errOvertaken(source string) error {
	return refusal.New(connect.CodeFailedPrecondition, refusal.Overtaken, "the source %q has begun to load another export", source)
}

// mayUndoALoad reports whether a change could reopen what a load of the same source has closed, which leaves no pin.
func mayUndoALoad(before, after *slot) bool {
	switch before.fact.Relation {
	case keys.Suspended:
		return before.present && !after.present
	case keys.Level:
		return !before.fact.Restricts() && after.strength() > before.strength()
	case keys.ViewerEnd, keys.MemberEnd:
		return after.strength() < before.strength()
	case keys.Parent:
		return before.present && !after.sameFact(before)
	default:
		return false
	}
}
