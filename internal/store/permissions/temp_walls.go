package permissions

import (
	"encoding/binary"
	"slices"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
)

// tempWallPrefix, a temporary wall's group and a source, in the bucket keys.Derived, count the wall's rows that the source has.
const tempWallPrefix = "Temporary1/"

// countTempWall follows a change of a slot. A confined key may change the members of its own temporary walls, and of
// no other group. So it has no part in another source's, whose walls may stand anywhere.
func (w *writer) countTempWall(before, after *slot) {
	if !w.comparesEnds() || !before.isTempWall() && !after.isTempWall() {
		return
	}
	group := string(after.fact.Target)
	count := func(sources []string, delta int64) {
		for _, source := range sources {
			key := indexKey(tempWallPrefix, group, source)
			value, _ := w.get(key)
			if rows, _ := binary.Varint(value); rows+delta > 0 {
				w.set(key, binary.AppendVarint(nil, rows+delta))
			} else {
				w.delete(key)
			}
		}
	}
	joined := after.others(before.sources...)
	count(joined, 1)
	count(before.others(after.sources...), -1)
	if w.confined && slices.Contains(joined, w.req.Source) && len(w.suffixes(indexKey(tempWallPrefix, group, ""))) > 1 {
		w.fail(refusal.New(connect.CodePermissionDenied, refusal.NoRight,
			"%q is the temporary wall of another source's load, and a confined key may not change it", group))
	}
}
