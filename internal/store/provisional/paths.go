// Package provisional is the rule of the review queue, which both stores follow.
//
// A restriction passes from one document or folder to another in hops. A hop is either sure, or a question. Each
// provisional restriction records every path of hops by which it has come, and the rule is:
//
//	A restriction stands as long as one of its paths has no released hop.
//	It is permanent once one of them has no open question after its last kept hop.
//
// So a release undoes all that has come over its hops, however far that has passed on, and nothing that also came another way.
package provisional

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// Paths are the ways by which a restriction has come. Nil stands for a permanent one. They are never changed in place.
type Paths []*wire.Path

// Paths multiply where files take text from each other, and every entry of a log that touches a restriction works
// through all of them. So past these bounds each is cut down to its last question. A release of an earlier one then
// leaves the restriction standing, and listed. All that still grows is the number of its last questions.
const (
	mostHopsInAll  = 128
	mostHopsInEach = 32
)

// A Hop is a wire.Hop that can be compared.
type Hop struct {
	Giver, Taker string
	Kind         wire.Hop_Kind
}

// HopOf returns a stored hop.
func HopOf(h *wire.Hop) Hop { return Hop{h.GetGiver(), h.GetTaker(), h.GetKind()} }

// Sure returns a hop that is no question.
func Sure(giver, taker string) Hop { return Hop{giver, taker, wire.Hop_KIND_SURE} }

// Wire undoes HopOf.
func (h Hop) Wire() *wire.Hop { return &wire.Hop{Giver: h.Giver, Taker: h.Taker, Kind: h.Kind} }

func isQuestion(h *wire.Hop) bool { return h.Kind != wire.Hop_KIND_SURE }

func has(hops []*wire.Hop, hop *wire.Hop) bool {
	return slices.ContainsFunc(hops, func(h *wire.Hop) bool { return HopOf(h) == HopOf(hop) })
}

// Then returns the paths of a restriction that has passed on over a hop.
func (p Paths) Then(hop Hop) Paths {
	return p.Along(Paths{{Hops: []*wire.Hop{hop.Wire()}}})
}

// Along returns the paths of a restriction that has passed on by any of some others.
func (p Paths) Along(next Paths) Paths {
	if len(next) == 0 {
		return p
	}
	if len(p) == 0 {
		return normalize(next)
	}
	// Joining each with each would pass the bound, and the last questions are all among the next.
	if len(p) > 1 && len(next) > 1 && len(p)*len(next) > mostHopsInAll {
		return normalize(next)
	}
	var all Paths
	for _, first := range p {
		for _, second := range next {
			// A hop that is taken twice counts at its later place, so that a path always ends at its holder.
			earlier := slices.DeleteFunc(slices.Clone(first.Hops), func(h *wire.Hop) bool { return has(second.Hops, h) })
			all = append(all, &wire.Path{Hops: slices.Concat(earlier, second.Hops)})
		}
	}
	return normalize(all)
}

// Or returns the paths of a restriction that has come both ways.
func (p Paths) Or(other Paths) Paths {
	if len(p) == 0 || len(other) == 0 {
		return nil
	}
	return normalize(slices.Concat(p, other))
}

// normalize leaves out each path that has all the hops of another, since it can't outlast that one.
func normalize(paths Paths) Paths {
	if slices.ContainsFunc(paths, func(p *wire.Path) bool { return !slices.ContainsFunc(p.Hops, isQuestion) }) {
		return nil
	}
	kept := withoutLonger(paths)
	tooMany, isCut := kept.countHops() > mostHopsInAll, false
	for i, path := range kept {
		if tooMany || len(path.Hops) > mostHopsInEach {
			kept[i], isCut = shorten(path), true
		}
	}
	if isCut {
		return withoutLonger(kept)
	}
	return kept
}

func (p Paths) countHops() (n int) {
	for _, path := range p {
		n += len(path.Hops)
	}
	return n
}

// withoutLonger keeps the order, and the first of equal paths. A path can only lie within those that have its rarest
// hop, so it is compared with no others.
func withoutLonger(paths Paths) (kept Paths) {
	if len(paths) == 1 {
		return Paths{paths[0]}
	}
	having := map[Hop][]int{}
	for i, path := range paths {
		for _, hop := range path.Hops {
			having[HopOf(hop)] = append(having[HopOf(hop)], i)
		}
	}
	isLonger := make([]bool, len(paths))
	for i, path := range paths {
		if isLonger[i] {
			continue
		}
		rarest := slices.MinFunc(path.Hops, func(a, b *wire.Hop) int { return len(having[HopOf(a)]) - len(having[HopOf(b)]) })
		for _, j := range having[HopOf(rarest)] {
			isLonger[j] = isLonger[j] || j != i && isWithin(path.Hops, paths[j].Hops)
		}
	}
	for i, path := range paths {
		if !isLonger[i] {
			kept = append(kept, path)
		}
	}
	return kept
}

func isWithin(some, all []*wire.Hop) bool {
	return len(some) <= len(all) && !slices.ContainsFunc(some, func(h *wire.Hop) bool { return !has(all, h) })
}

// shorten keeps a path's last question, and its last hop, by which the holder alone is released.
func shorten(path *wire.Path) *wire.Path {
	last := len(path.Hops) - 1
	for i, hop := range slices.Backward(path.Hops) {
		if isQuestion(hop) && i < last {
			return &wire.Path{Hops: []*wire.Hop{hop, path.Hops[last]}}
		} else if isQuestion(hop) {
			break
		}
	}
	return &wire.Path{Hops: path.Hops[last:]}
}

// Outlasts reports whether no answers to questions can end these paths while the others stand.
func (p Paths) Outlasts(others Paths) bool {
	if len(p) == 0 || len(others) == 0 {
		return len(p) == 0
	}
	return !slices.ContainsFunc(others, func(other *wire.Path) bool {
		return !slices.ContainsFunc(p, func(path *wire.Path) bool {
			return !slices.ContainsFunc(path.Hops, func(h *wire.Hop) bool { return isQuestion(h) && !has(other.Hops, h) })
		})
	})
}

// Equal reports whether two normalized lists have the same paths.
func (p Paths) Equal(other Paths) bool {
	return slices.EqualFunc(p, other, func(a, b *wire.Path) bool { return len(a.Hops) == len(b.Hops) && isWithin(a.Hops, b.Hops) })
}

// An Answer is a person's word on some hops.
type Answer struct {
	*wire.Answer
	hops map[Hop]bool
}

// AnswerOf prepares an answer that a store has been sent.
func AnswerOf(sent *wire.Answer) Answer {
	a := Answer{Answer: sent, hops: map[Hop]bool{}}
	for _, hop := range sent.GetHops() {
		a.hops[HopOf(hop)] = true
	}
	return a
}

func (a Answer) covers(hop *wire.Hop) bool { return a.hops[HopOf(hop)] }

// Touches reports whether any of the paths has one of the answer's hops.
func (a Answer) Touches(paths Paths) bool {
	return slices.ContainsFunc(paths, func(path *wire.Path) bool { return slices.ContainsFunc(path.Hops, a.covers) })
}

// Apply returns what is left of some paths, and whether their restriction stands.
func (a Answer) Apply(paths Paths) (_ Paths, stands bool) {
	if !a.Touches(paths) {
		return paths, true
	}
	var rest Paths
	for _, path := range paths {
		if !a.Release {
			rest = append(rest, a.keep(path))
		} else if !slices.ContainsFunc(path.Hops, a.covers) {
			rest = append(rest, path)
		}
	}
	return normalize(rest), len(rest) > 0
}

// keep returns the rest of a path after its last answered hop. The person has confirmed the restriction that far,
// however it came. The questions after it are about other takers, and stay open.
func (a Answer) keep(path *wire.Path) *wire.Path {
	for i, hop := range slices.Backward(path.Hops) {
		if a.covers(hop) {
			return &wire.Path{Hops: path.Hops[i+1:]}
		}
	}
	return path
}
