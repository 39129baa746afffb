package mirror

import (
	"cmp"
	"iter"
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An end in a departure closes what has moved, although the place that was left may have lost that end since.

// findFrozenEnds adds each as an end of the documents and folders that have the departure.
func (d *dueSearch) findFrozenEnds() {
	s, isAnyDue := d.mirror.state, false
	for number := range departureShards {
		d.mirror.mu.RLock()
		isAnyDue = isAnyDue || d.hasFrozenEnd(number)
		d.mirror.mu.RUnlock()
	}
	ends := map[string][]*wire.FrozenRule{}
	for number := 0; isAnyDue && number < departureShards && len(d.found) <= d.limit; number++ {
		d.mirror.mu.RLock()
		for owner, taken := range s.departures[number].Taken {
			for _, name := range taken {
				if _, isKnown := ends[name]; !isKnown {
					departure, _, _ := s.departures.resolve(name)
					ends[name] = d.endsIn(departure)
				}
				for _, end := range ends[name] {
					d.found = append(d.found, Due{Time: end.Until, Name: slices.Concat([]byte(owner), []byte{byte(keys.ViewerEnd)}, []byte(end.Principal))})
				}
			}
		}
		d.mirror.mu.RUnlock()
	}
}

func (d *dueSearch) isDue(time int64) bool { return d.after < time && time <= d.through }

// hasFrozenEnd reports whether an end comes due in some record of one shard.
func (d *dueSearch) hasFrozenEnd(number int) bool {
	shard, known := &d.mirror.state.departures[number], &d.mirror.state.frozenLulls[number]
	if l := known.Load(); l != nil && l.changes == shard.changes && l.last <= d.after && d.through < l.next {
		return false
	}
	around := lull{changes: shard.changes, next: access.Never}
	for _, record := range shard.Frozen {
		for _, rule := range withGrantees(slices.Values(record.GetRules().GetRules())) {
			if rule.Until > d.through {
				around.next = min(around.next, rule.Until)
			} else {
				around.last = max(around.last, rule.Until)
			}
		}
	}
	known.Store(&around)
	return around.last > d.after
}

// withGrantees returns the rules that stand, and as further rules of a user the ends of their frozen memberships.
func withGrantees(rules iter.Seq[*wire.FrozenRule]) (all []*wire.FrozenRule) {
	for rule := range rules {
		if rule.Lifted {
			continue
		}
		all = append(all, rule)
		for _, then := range rule.Grantees {
			all = append(all, &wire.FrozenRule{Principal: rule.Principal, Until: then.Until})
		}
	}
	return all
}

// endsIn returns a departure's ends that come due, less those that have been postponed.
func (d *dueSearch) endsIn(departure access.Departure) (ends []*wire.FrozenRule) {
	if !slices.ContainsFunc(departure.Exclusions, func(rules wire.Layers) bool { return len(withGrantees(rules.All())) > 0 }) {
		return nil
	}
	for _, rules := range slices.Concat(departure.Exclusions, departure.Viewers) {
		ends = append(ends, withGrantees(rules.All())...)
	}
	ends = slices.DeleteFunc(ends, func(end *wire.FrozenRule) bool {
		isLater := func(viewers wire.Layers) bool { return viewers.Find(end.Principal).GetUntil() > end.Until }
		return !d.isDue(end.Until) || slices.ContainsFunc(departure.Viewers, isLater)
	})
	slices.SortFunc(ends, func(a, b *wire.FrozenRule) int { return cmp.Compare(a.Principal, b.Principal) })
	return slices.CompactFunc(ends, func(a, b *wire.FrozenRule) bool { return a.Principal == b.Principal && a.Until == b.Until })
}
