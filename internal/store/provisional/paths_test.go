package provisional

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func releaseOf(hops []Hop) Answer {
	sent := &wire.Answer{Release: true}
	for _, hop := range hops {
		sent.Hops = append(sent.Hops, hop.Wire())
	}
	return AnswerOf(sent)
}

// The twin is the graph itself: a wall is owed wherever unreleased hops lead from its first holder.
func TestCutPathsOnlyCloseMoreAndGoWithTheirHolder(t *testing.T) {
	const files = 40
	cut := 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		held := map[string]Paths{}
		var hops []Hop
		for step := range 8 * files {
			to := 1 + step/8
			from := max(0, to-1-r.IntN(6))
			if r.IntN(10) == 0 && from > 0 && step%8 > 0 { // text goes back, too
				from, to = to, from
			}
			hop := Hop{Giver: fmt.Sprint(from), Taker: fmt.Sprint(to)}
			if from > 0 && (from+to)%5 == 0 {
				hop.Kind = wire.Hop_KIND_SURE
			}
			paths := held[hop.Giver].Then(hop)
			if had, ok := held[hop.Taker]; ok {
				paths = had.Or(paths)
			}
			held[hop.Taker], hops = paths, append(hops, hop)
			require.NotEmpty(t, paths, "seed %d: the wall became permanent", seed)
			require.True(t, paths.countHops() <= mostHopsInAll || !slices.ContainsFunc(paths, func(p *wire.Path) bool { return len(p.Hops) > 2 }))
		}
		released := slices.DeleteFunc(slices.Clone(hops), func(Hop) bool { return r.IntN(2+int(seed%5)) > 0 })
		isOwed := map[string]bool{"0": true}
		for _, hop := range hops {
			isOwed[hop.Taker] = isOwed[hop.Taker] || isOwed[hop.Giver] && !slices.Contains(released, hop)
		}
		for holder, paths := range held {
			_, stands := releaseOf(released).Apply(paths)
			require.True(t, stands || !isOwed[holder], "seed %d: %s lost its wall", seed, holder)
			if stands && !isOwed[holder] {
				cut++
			}
			_, stands = releaseOf(slices.DeleteFunc(slices.Clone(hops), func(h Hop) bool { return h.Taker != holder })).Apply(paths)
			require.False(t, stands, "seed %d: %s outlasts its own release", seed, holder)
		}
	}
	require.Positive(t, cut, "no history passed the bounds")
}

func TestOnlyPathsWithAllHopsOfAnotherAreLeftOut(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		paths := make(Paths, 1+r.IntN(12))
		for i := range paths {
			paths[i] = &wire.Path{}
			for _, giver := range r.Perm(6)[:1+r.IntN(4)] {
				paths[i].Hops = append(paths[i].Hops, &wire.Hop{Giver: fmt.Sprint(giver)})
			}
		}
		var want Paths
		for i, path := range paths {
			isLonger := false
			for j, other := range paths {
				isLonger = isLonger || isWithin(other.Hops, path.Hops) && (j < i || len(other.Hops) < len(path.Hops))
			}
			if !isLonger {
				want = append(want, path)
			}
		}
		require.Equal(t, want, withoutLonger(paths), "seed %d", seed)
	}
}
