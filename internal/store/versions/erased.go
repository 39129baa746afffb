package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// isPartlyErased follows a hold. It reports whether that has reached a version that isn't kept whole.
func (w *writer) isPartlyErased(r *wire.VersionCommand_Retention) bool {
	return r.GetHold() != nil && slices.ContainsFunc(append(w.held, r.Id), func(id string) bool { return !w.isKeptWhole(id) })
}

// isKeptWhole reports whether a document's latest version has a copy with all of its chunks.
func (w *writer) isKeptWhole(id string) bool {
	kept := w.kept(keys.KeptKey(id, w.load(id).Number))
	if kept == nil {
		return false
	}
	var stored wire.Version
	if value, ok := w.get(keys.VersionKey(kept.Copy)); ok && w.err == nil {
		w.err = stored.UnmarshalVT(value)
	}
	return stored.Number > 0 && len(stored.RetractedChunks) == 0
}
