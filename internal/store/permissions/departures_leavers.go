package permissions

import (
	"encoding/binary"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Leaving a group that a departure names frees nobody, and nor does a new name. The leaver keeps a marker with the
// epoch of that, and counts as a member in the departures of that epoch and earlier ones.

// markLeavers also takes those that another cluster has had.
func (d *departureWriter) markLeavers(given []*wire.Leaver) {
	w, epoch, isMarked := d.w, d.epoch, false
	mark := func(member, group string, epoch int64) {
		key := keys.FactKey(member, keys.Leaver, group)
		if value, exists := w.get(key); !exists || w.parse(key, value).Until < epoch {
			w.set(key, keys.FactValue(keys.EndValue(epoch), []string{keys.ByHand}))
			isMarked = true
		}
	}
	keep := func(member string, had []string) {
		has := w.stillIn(member)
		for _, lost := range had {
			if has(lost) {
				continue
			}
			if isUser(lost) || w.has(indexKey(excludedPrefix, lost, "")) {
				mark(member, lost, epoch())
			}
			for _, earlier := range w.targets(lost, keys.Leaver) {
				mark(member, earlier, w.until(keys.FactKey(lost, keys.Leaver, earlier)))
			}
		}
	}
	if len(d.leavers)+len(d.renames) > 0 && w.hasPrefix(keys.AllFrozenPrefix) {
		for _, member := range slices.Sorted(maps.Keys(d.leavers)) {
			keep(member, d.markedBefore(member))
		}
		for _, name := range slices.Sorted(maps.Keys(d.renames)) {
			for _, earlier := range d.renames[name] {
				keep(name, d.markedBefore(earlier))
			}
		}
	}
	for _, leaver := range given {
		if !isPrincipal(leaver.Member) || !isPrincipal(leaver.Group) {
			w.fail(refusal.Invalid("%.200q can't have left %.200q", leaver.Member, leaver.Group))
		}
		mark(leaver.Member, leaver.Group, epoch())
	}
	if isMarked {
		w.set(keys.Derived.Key(epochKey), binary.AppendVarint(nil, epoch()+1))
	}
}
