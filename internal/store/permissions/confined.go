package permissions

import (
	"bytes"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// ConfinedProtocol is the first in which the store knows the write of a confined key.
const ConfinedProtocol = 7

// ErrMovedMeanwhile refuses a write whose premises no longer hold. Its repeat is judged anew.
func ErrMovedMeanwhile() error {
	return refusal.Unavailable(refusal.CatchingUp, "nothing was done, since something that the confined key names has just moved: send it again")
}

func checkPremises(tx store.Txn, premises []*wire.RawWrite_Entry) error {
	for _, premise := range premises {
		if value, _, err := tx.Get(premise.Key); err != nil {
			return err
		} else if !bytes.Equal(value, premise.Expected) {
			return ErrMovedMeanwhile()
		}
	}
	return nil
}

// noteUnfiler lets a confined key keep what its own load takes out of a folder, as a move in two steps does.
// That ends when the object is filed again, or a person takes it out too.
func (w *writer) noteUnfiler(before, after *slot, source string) {
	switch {
	case after.fact.Relation != keys.Parent:
	case w.inFolders && before.present && !after.present && w.req.Source != "":
		after.ensurePin().UnfiledBy = w.req.Source
	case after.pin != nil && (after.present || source == keys.ByHand):
		after.pin.UnfiledBy = ""
	}
}

// isOthers reports whether a folder lies outside a confined caller's prefixes and folders.
func (w *writer) isOthers(f *folder) bool {
	for above := range w.tree.chain(f) {
		if slices.Contains(w.own.Folders, strings.TrimPrefix(above.name, "folder:")) {
			return false
		}
	}
	return !keys.IsNamedAsOwn(w.own, f.name)
}

// leavesOthersFolder reports whether a confined caller's move leaves a folder to which its scope lift doesn't reach.
func (w *writer) leavesOthersFolder(from, to *folder) bool {
	if !w.confined {
		return false
	}
	remaining := slices.Collect(w.tree.chain(to))
	for left := range w.tree.chain(from) {
		if slices.Contains(remaining, left) {
			break
		}
		if w.isOthers(left) {
			return true
		}
	}
	return false
}

// checkLiftsOwn keeps a confined caller from lifting a wall or limit that was kept from such a folder.
func (w *writer) checkLiftsOwn(before, after *slot) error {
	if !w.confined || !before.has(keys.Kept) || after.has(keys.Kept) {
		return nil
	}
	for _, origin := range before.pin.GetKeptFrom() {
		if id, ok := strings.CutPrefix(strings.TrimPrefix(origin, excludedAt), "folder:"); ok && id != "" && w.isOthers(w.tree.folder([]byte(id))) {
			return refusal.New(connect.CodePermissionDenied, refusal.NoRight,
				"a confined key may not lift what %.200q has kept from %.200q", before.fact.Name(), "folder:"+id)
		}
	}
	return nil
}
