package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A revocation may reach an object by many routes, each with other viewers, and a user stays out if any route kept her
// out. So an object keeps an exclusion only in those of its departures that no other is as strict as. That is exact,
// but routes that admit different viewers can still multiply. Past mostRoutes they become one, which admits
// only the viewers that all of them do: never those that some do.

// mostRoutes bounds an object's departures with one holder's revocations, or with its ends. Tests lower it.
var mostRoutes = 32

// A route is a departure that an object has for certain, and that can't be lifted apart from its lines.
type route struct {
	slot *slot
	*wire.Departure
}

// A cause is a holder's revocations, its ends, or its revoked parent.
type cause struct {
	holder              string
	isEnd, isOfEveryone bool
}

// borne is the departures of one object.
type borne struct {
	routes map[cause][]*route
	// others are present, and no routes.
	others []*wire.Departure
}

func (s *frozenStore) causeOf(exclusions string) cause {
	return memo(&s.causes, exclusions, func() cause {
		rules := s.rules(exclusions)
		if len(rules.GetRules()) == 0 {
			return cause{}
		}
		return cause{rules.Holder, !areRevocations(rules), rules.Find(keys.Everyone) != nil}
	})
}

func (s *frozenStore) causesOf(d *wire.Departure) (causes []cause) {
	for _, name := range d.GetExclusions() {
		if c := s.causeOf(name); !slices.Contains(causes, c) {
			causes = append(causes, c)
		}
	}
	return causes
}

// borneBy stands until one of the object's departures is stored by another than giveRoute.
func (s *frozenStore) borneBy(object string) *borne {
	return memo(&s.borne, object, func() *borne {
		b := &borne{routes: map[cause][]*route{}}
		for _, has := range s.w.departureSlots(object) {
			s.addSlot(b, has)
		}
		return b
	})
}

func (s *frozenStore) addSlot(b *borne, has *slot) {
	departure := s.record(string(has.fact.Target)).GetDeparture()
	switch {
	case !has.present || departure == nil:
	case has.pin.SizeVT() > 0:
		b.others = append(b.others, departure)
	default:
		r := &route{has, departure}
		for _, c := range s.causesOf(departure) {
			b.routes[c] = append(b.routes[c], r)
		}
	}
}

// unborne returns a departure less the exclusions that an object has in one as strict, or nil if none is left.
func (s *frozenStore) unborne(object string, wanted *wire.Departure) *wire.Departure {
	b := s.borneBy(object)
	if slices.ContainsFunc(b.others, func(other *wire.Departure) bool { return hasSameRecords(other, wanted) }) {
		return nil
	}
	for _, c := range s.causesOf(wanted) {
		for _, r := range b.routes[c] {
			if wanted = s.beyond(wanted, r.Departure); wanted == nil {
				return nil
			}
		}
	}
	return wanted
}

// hasSameRecords reports whether a departure's names alone show that it is as strict as another.
func hasSameRecords(strict, other *wire.Departure) bool {
	return strict.GetEpoch() <= other.Epoch && isSubset(other.Exclusions, strict.GetExclusions()) && isSubset(strict.GetViewers(), other.Viewers)
}

// giveRoute gives an object a departure that unborne has returned, and takes from its others what that makes needless.
func (s *frozenStore) giveRoute(object string, wanted *wire.Departure) {
	b := s.borneBy(object)
	causes := s.causesOf(wanted)
	for _, c := range causes {
		s.trim(object, b, c, func(d *wire.Departure) *wire.Departure { return s.beyond(d, wanted) })
	}
	s.addRoute(object, b, wanted)
	for _, c := range causes {
		if len(b.routes[c]) > mostRoutes {
			joined := s.join(c, b.routes[c])
			s.trim(object, b, c, func(d *wire.Departure) *wire.Departure {
				return withoutExclusions(d, func(name string) bool { return s.causeOf(name) == c })
			})
			s.addRoute(object, b, joined)
		}
	}
	s.borne[object] = b
}

func (s *frozenStore) addRoute(object string, b *borne, departure *wire.Departure) {
	if stored, isNew := s.storeDeparture(object, departure); isNew {
		s.addSlot(b, stored)
	}
}

// trim replaces each route of a cause with what is left of it, which may be nil.
func (s *frozenStore) trim(object string, b *borne, of cause, left func(*wire.Departure) *wire.Departure) {
	for _, r := range slices.Clone(b.routes[of]) {
		rest := left(r.Departure)
		if rest == r.Departure {
			continue
		}
		for _, c := range s.causesOf(r.Departure) {
			b.routes[c] = slices.DeleteFunc(b.routes[c], func(other *route) bool { return other == r })
		}
		before := s.w.load(r.slot.key)
		s.w.store(before, &slot{key: before.key, fact: before.fact, provisional: before.provisional})
		if rest != nil {
			s.addRoute(object, b, rest)
		}
	}
}

// withoutExclusions returns the departure itself if it drops none, and nil if it drops all.
func withoutExclusions(d *wire.Departure, isDropped func(name string) bool) *wire.Departure {
	if !slices.ContainsFunc(d.Exclusions, isDropped) {
		return d
	}
	rest := slices.DeleteFunc(slices.Clone(d.Exclusions), isDropped)
	if len(rest) == 0 {
		return nil
	}
	return &wire.Departure{Exclusions: rest, Viewers: d.Viewers, Epoch: d.Epoch}
}

// beyond returns a departure without the exclusions by which it keeps out nobody whom another doesn't.
func (s *frozenStore) beyond(d, other *wire.Departure) *wire.Departure {
	if other.Epoch > d.Epoch {
		return d
	}
	rest := withoutExclusions(d, func(name string) bool { return s.isAmong(name, other.Exclusions) })
	if rest == d || slices.ContainsFunc(other.Viewers, func(name string) bool { return !s.areAdmitted(name, d.Viewers) }) {
		return d
	}
	return rest
}

// isAmong reports whether one of some exclusions names all whom another does, as early, and is lifted by the same lines.
func (s *frozenStore) isAmong(name string, all []string) bool {
	return slices.ContainsFunc(all, func(other string) bool {
		return name == other || s.causeOf(name) == s.causeOf(other) && memo(&s.contained, [2]string{name, other}, func() bool {
			wider := s.layers(other)
			return !slices.ContainsFunc(rulesBeyond(s.layers(name), wider), func(rule *wire.FrozenRule) bool {
				return !isAsStrict(wider.Find(rule.Principal), rule)
			})
		})
	})
}

// isAsStrict compares two revocations or ends of one principal. The first may be nil.
func isAsStrict(strict, other *wire.FrozenRule) bool {
	theirs := &wire.FrozenRules{Rules: other.Grantees}
	return strict != nil && strict.Until <= other.Until && (len(strict.Grantees) == 0) == (len(other.Grantees) == 0) &&
		!slices.ContainsFunc(strict.Grantees, func(then *wire.FrozenRule) bool { return then.Until > theirs.Find(then.Principal).GetUntil() })
}

// areAdmitted reports whether some frozen viewers are all among others, for good or until the very same time.
// A postponement finds an end by its time, and must not open the stricter of two departures alone.
func (s *frozenStore) areAdmitted(name string, by []string) bool {
	return slices.Contains(by, name) || !slices.ContainsFunc(s.viewersBeyond(name, by), func(viewer *wire.FrozenRule) bool {
		return !slices.ContainsFunc(by, func(other string) bool { return admitsAlike(s.layers(other), viewer) })
	})
}

func admitsAlike(viewers wire.Layers, viewer *wire.FrozenRule) bool {
	until := viewers.Find(viewer.Principal).GetUntil()
	return until == viewer.Until || until == noEnd
}

// viewersBeyond returns at least those of some frozen viewers that none of some others admits alike. Many are compared
// with the nearest of the others, once in a request.
func (s *frozenStore) viewersBeyond(name string, others []string) []*wire.FrozenRule {
	viewers, nearest := s.layers(name), ""
	if sizeOf(viewers) >= leastForHead {
		for _, other := range others {
			if shareBase(viewers, s.layers(other)) {
				nearest = other
				break
			} else if sizeOf(s.layers(other)) > sizeOf(s.layers(nearest)) {
				nearest = other
			}
		}
	}
	return memo(&s.surplus, [2]string{name, nearest}, func() []*wire.FrozenRule {
		near := s.layers(nearest)
		return slices.DeleteFunc(rulesBeyond(viewers, near), func(viewer *wire.FrozenRule) bool { return admitsAlike(near, viewer) })
	})
}

// join returns one departure that keeps out all whom the routes do for a cause.
func (s *frozenStore) join(c cause, routes []*route) *wire.Departure {
	joined := &wire.Departure{Epoch: routes[0].Epoch}
	for _, r := range routes {
		joined.Epoch = min(joined.Epoch, r.Epoch)
		for _, name := range r.Exclusions {
			if s.causeOf(name) == c && !s.isAmong(name, joined.Exclusions) {
				joined.Exclusions = append(slices.DeleteFunc(joined.Exclusions, func(other string) bool { return s.isAmong(other, []string{name}) }), name)
			}
		}
	}
	for _, name := range routes[0].Viewers {
		joined.Viewers = append(joined.Viewers, s.admittedByAll(name, routes[1:]))
	}
	joined.Exclusions, joined.Viewers = nameSet(joined.Exclusions), nameSet(joined.Viewers)
	return joined
}

// admittedByAll returns some frozen viewers, each for as long as all of some routes admit it too.
func (s *frozenStore) admittedByAll(name string, routes []*route) string {
	until := map[string]int64{}
	for _, r := range routes {
		for _, viewer := range s.viewersBeyond(name, r.Viewers) {
			var admitted int64
			for _, other := range r.Viewers {
				admitted = max(admitted, s.layers(other).Find(viewer.Principal).GetUntil())
			}
			until[viewer.Principal] = min(admitted, memo(&until, viewer.Principal, viewer.GetUntil))
		}
	}
	return s.amend(name, "", slices.Collect(maps.Keys(until)), func(viewer string, _ *wire.FrozenRule) *wire.FrozenRule {
		if until[viewer] == 0 {
			return nil
		}
		return &wire.FrozenRule{Principal: viewer, Until: until[viewer]}
	})
}
