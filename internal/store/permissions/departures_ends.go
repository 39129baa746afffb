package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Whoever may postpone an end also postpones it in the departures at and below its holder. Those of what has left the
// holder stay as they are.

// mostPostponed bounds the departures that one holder's postponement rewrites, since revocations wait meanwhile.
// If there are more, all keep their ends until those are lifted.
const mostPostponed = 10_000

func (d *departureWriter) postpone() {
	if len(d.postponed) == 0 || !d.w.isUsed(bearerKeys) {
		return
	}
	below := d.bearingsAtAndBelow()
	for _, holder := range slices.Sorted(maps.Keys(d.postponed)) {
		later := map[string]string{}
		changed := slices.DeleteFunc(slices.Clone(below[holder]), func(b *bearing) bool {
			return memo(&later, b.departure, func() string { return d.postponeIn(b.departure, holder) }) == b.departure
		})
		if len(changed) > mostPostponed {
			continue
		}
		for _, b := range changed {
			d.replace(b, later[b.departure])
		}
	}
}

// bearingsAtAndBelow returns, by the holder of a postponed end, at least the departures that may have that end.
// Nothing says what lies in a folder, so for a folder's end it reads all the frozen records.
func (d *departureWriter) bearingsAtAndBelow() map[string][]*bearing {
	below, viewers, hasEnd := map[string][]*bearing{}, map[string]int64{}, map[string]bool{}
	for _, ends := range d.postponed {
		maps.Copy(viewers, ends)
	}
	holders := slices.Sorted(maps.Keys(d.postponed))
	if !slices.ContainsFunc(holders, isFolder) {
		for _, doc := range holders {
			for _, name := range d.w.targets(doc, keys.Departure) {
				below[doc] = append(below[doc], &bearing{doc, name})
			}
		}
		return below
	}
	names := slices.Collect(maps.Keys(viewers))
	isPostponed := func(rule *wire.FrozenRule) bool {
		_, isNamed := viewers[rule.Principal]
		return isNamed && rule.Until < noEnd
	}
	hasPostponed := func(frozen string) bool {
		all := d.layers(frozen)
		if sizeOf(all) < len(viewers) {
			return slices.ContainsFunc(all.Flat().Rules, isPostponed)
		}
		return slices.ContainsFunc(names, func(viewer string) bool { return all.Find(viewer) != nil && isPostponed(all.Find(viewer)) })
	}
	for _, name := range d.all() {
		if !slices.ContainsFunc(d.record(name).GetDeparture().GetViewers(), func(frozen string) bool {
			return memo(&hasEnd, frozen, func() bool { return hasPostponed(frozen) })
		}) {
			continue
		}
		for _, object := range d.w.suffixes(indexKey(bearerPrefix, name, "")) {
			b := &bearing{object, name}
			below[object] = append(below[object], b)
			for above := range d.w.tree.chain(d.w.folderOf(object)) {
				below[above.name] = append(below[above.name], b)
			}
		}
	}
	return below
}

// A bearing is one departure of one object.
type bearing struct{ object, departure string }

// postponeIn returns the name of a departure that admits a holder's viewers until their new ends. An end in the
// departure is the holder's if it has the same time, which it keeps under a new id, or if it names the holder.
func (d *departureWriter) postponeIn(name, holder string) string {
	departure, until := d.record(name).Departure, map[string]int64{}
	for _, viewer := range slices.Sorted(maps.Keys(d.postponed[holder])) {
		isOwn := slices.ContainsFunc(departure.Exclusions, func(exclusions string) bool {
			all := d.layers(exclusions)
			return all.Holder() == holder && (all.Find(viewer) != nil || len(all) == 1 && all[0].Find(viewer) != nil) // it may be lifted
		})
		was, is := d.postponed[holder][viewer], d.w.viewerRule(holder, viewer).GetUntil()
		if slices.ContainsFunc(departure.Viewers, func(viewers string) bool {
			frozen := d.layers(viewers).Find(viewer).GetUntil()
			return frozen < is && (frozen == was || frozen > was && isOwn)
		}) {
			until[viewer] = is
		}
	}
	if len(until) > 0 {
		name, _ = d.put(&wire.Frozen{Departure: d.withViewers(name, []string{d.putViewers(until)})})
	}
	return name
}

func (d *departureWriter) replace(b *bearing, name string) {
	old, before := d.w.load(keys.FactKey(b.object, keys.Departure, b.departure)), d.w.load(keys.FactKey(b.object, keys.Departure, name))
	after := before.clone()
	if old.present && !after.present {
		after.put(nil, old.sources...)
		after.pin = old.pin
	}
	for _, r := range old.provisional {
		after.provisional = after.provisional.Add(r, d.w.now)
	}
	d.w.store(before, after)
	d.w.store(old, &slot{key: old.key, fact: old.fact})
	b.departure = name
}
