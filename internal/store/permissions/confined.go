package permissions

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
)

// ConfinedProtocol is the first in which the store knows the write of a confined key.
const ConfinedProtocol = 7

// isOthers reports whether a folder lies outside a confined caller's prefixes and folders.
func (w *writer) isOthers(f *folder) bool {
	for above := range w.tree.chain(f) {
		if slices.Contains(w.own.Folders, strings.TrimPrefix(above.name, "folder:")) {
			return false
		}
	}
	return !keys.IsNamedAsOwn(w.own, f.name)
}

// chainLeft returns those that something leaves on its way from one to another, from the lowest up.
func (w *writer) chainLeft(from, to *folder) []*folder {
	remaining := slices.Collect(w.tree.chain(to))
	return slices.DeleteFunc(slices.Collect(w.tree.chain(from)), func(f *folder) bool { return slices.Contains(remaining, f) })
}

// othersFolderLeft returns the lowest folder that a confined caller's move leaves, and to which its scope lift doesn't
// reach: another's, or its own if that has kept something from another's. It returns nil if there is none.
func (w *writer) othersFolderLeft(object string, from, to *folder) *folder {
	if !w.confined {
		return nil
	}
	for _, left := range w.chainLeft(from, to) {
		if w.isOthers(left) || w.othersLevelAbove(w.load(keys.FactKey(left.name, keys.Level, "")), 0) != "" {
			return left
		}
		for _, wall := range w.wallsAndLimits(left) {
			if w.countWall(object); w.err != nil || w.othersOrigin(w.load(wall.keyAt(left.name))) != "" {
				return left
			}
		}
	}
	return nil
}

func (w *writer) wallsAndLimits(f *folder) []folderFact {
	return w.limitsIn(f.name, keys.Blocked, keys.NoInherit, keys.Requires)
}

// keepFromOthers keeps another's restrictions as that other's, where they would pass for those of a confined caller's own
// folders: one that the object leaves has kept them, or one that it enters or stays in has the same.
func (w *writer) keepFromOthers(object string, others, to *folder, owner, source string) {
	if others == nil {
		return
	}
	for _, left := range w.chainLeft(others, to) {
		for _, wall := range w.wallsAndLimits(left) {
			if origin := w.othersOrigin(w.load(wall.keyAt(left.name))); origin != "" && w.err == nil {
				w.keepWall(wall.keyAt(object), origin, source)
			}
		}
	}
	var beyondReach *folder // the lowest with none of the caller's own at or above it
	for f := range w.tree.chain(to) {
		if !w.isOthers(f) {
			beyondReach = nil
		} else if beyondReach == nil {
			beyondReach = f
		}
	}
	if beyondReach != to {
		w.keep(object, w.restrictionsUncovered(object, others, to, beyondReach, owner), source)
	}
}

// carryOrigins follows the copy of a restriction to a new id, which must not make it a confined key's own.
func (w *writer) carryOrigins(original *slot, key []byte, source string) {
	w.addKeptLevels(key, original.pin.GetKeptLevels())
	if !w.confined {
		return
	}
	if origin := w.othersOrigin(original); origin != "" && w.othersOrigin(w.load(key)) == "" {
		w.keepWall(key, origin, source)
	}
}

// checkLiftsOwn keeps a confined caller from lifting a wall, level or limit that was kept from another's folder.
func (w *writer) checkLiftsOwn(before, after *slot) error {
	var origin string
	switch {
	case !w.confined:
	case before.fact.Relation == keys.Level:
		origin = w.othersLevelAbove(before, after.strength())
	case !after.has(keys.Kept):
		origin = w.othersOrigin(before)
	}
	if origin == "" {
		return nil
	}
	return refusal.New(connect.CodePermissionDenied, refusal.NoRight,
		"a confined key may not lift what %.200q has kept from %.200q", before.fact.Name(), origin)
}

// othersOrigin returns another's folder from which a wall or limit was kept, or "".
func (w *writer) othersOrigin(s *slot) string {
	for _, origin := range s.pin.GetKeptFrom() {
		if origin, _ = cutExcludedAt(origin); s.has(keys.Kept) && w.namesOthers(origin) {
			return origin
		}
	}
	return ""
}

func (w *writer) namesOthers(origin string) bool {
	id, ok := strings.CutPrefix(origin, "folder:")
	return ok && id != "" && w.isOthers(w.tree.folder([]byte(id)))
}
