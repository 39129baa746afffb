package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A confined key may lower a level only as far as it is its own. So a level's pin names the folders that it was kept from,
// whatever is set over it later. Only lowering the level takes anything from that list.

// mostKeptLevels bounds the list. The folders past it are named unknownFolder, which is no key's own.
const (
	mostKeptLevels = 16
	unknownFolder  = "an earlier folder"
)

// noteUnknownLevel precedes a move. It lists a level that was kept from no named folder, or those now left would pass for its origin.
func (w *writer) noteUnknownLevel(object string) {
	if w.tx.Protocol() < ConfinedProtocol || w.ownLevel(object) == 0 {
		return
	}
	s := w.load(keys.FactKey(object, keys.Level, ""))
	level := uint32(s.keptLevel())
	if level > 0 && !slices.ContainsFunc(s.pin.GetKeptLevels(), func(one *wire.PermissionPin_KeptLevel) bool { return one.Level >= level }) {
		w.addKeptLevels(s.key, []*wire.PermissionPin_KeptLevel{{Folder: unknownFolder, Level: level}})
	}
}

// noteKeptLevels follows a move that has kept the restrictions of the folders that it left.
func (w *writer) noteKeptLevels(object string, from, to *folder) {
	if w.tx.Protocol() < ConfinedProtocol {
		return
	}
	var levels []*wire.PermissionPin_KeptLevel
	for _, left := range w.chainLeft(from, to) {
		if level := w.ownLevel(left.name); level > 0 {
			levels = append(levels, &wire.PermissionPin_KeptLevel{Folder: left.name, Level: uint32(level)})
			levels = append(levels, w.load(keys.FactKey(left.name, keys.Level, "")).pin.GetKeptLevels()...)
		}
	}
	if len(levels) > 0 && w.ownLevel(object) > 0 {
		w.addKeptLevels(keys.FactKey(object, keys.Level, ""), levels)
	}
}

func (w *writer) addKeptLevels(key []byte, levels []*wire.PermissionPin_KeptLevel) {
	if len(levels) == 0 {
		return
	}
	before := w.load(key)
	after := before.clone()
	after.ensurePin().KeptLevels = levels
	w.store(before, after)
}

// takeKeptLevels adds those of the slot's earlier state, and lowers all to its level.
func (s *slot) takeKeptLevels(earlier *slot) {
	all := slices.Concat(earlier.pin.GetKeptLevels(), s.pin.GetKeptLevels())
	if len(all) == 0 {
		return
	}
	levels := map[string]uint32{}
	for _, one := range all {
		folder := one.Folder
		if levels[folder] == 0 && len(levels) >= mostKeptLevels {
			folder = unknownFolder
		}
		if level := min(one.Level, uint32(s.strength())); level > levels[folder] {
			levels[folder] = level
		}
	}
	s.ensurePin().KeptLevels = nil
	for _, folder := range slices.Sorted(maps.Keys(levels)) {
		s.pin.KeptLevels = append(s.pin.KeptLevels, &wire.PermissionPin_KeptLevel{Folder: folder, Level: levels[folder]})
	}
}

// othersLevelAbove returns a folder that isn't known to be the caller's, and from which a slot has kept a higher level, or "".
func (w *writer) othersLevelAbove(s *slot, level int) string {
	explained := level
	for _, one := range s.pin.GetKeptLevels() {
		if int(one.Level) > level && (one.Folder == unknownFolder || w.namesOthers(one.Folder)) {
			return one.Folder
		}
		explained = max(explained, int(one.Level))
	}
	if s.keptLevel() > explained { // earlier protocols named no folder
		return unknownFolder
	}
	return ""
}

// keptLevel returns the highest that the slot has from a folder, also beneath its own.
func (s *slot) keptLevel() (level int) {
	if s.has(keys.Kept) {
		return s.strength()
	}
	for _, claim := range s.pin.GetBeneath() {
		if claim.Source == keys.Kept || reason(claim.Reason) == kept {
			level = max(level, keys.Strength(claim.Target))
		}
	}
	return level
}
