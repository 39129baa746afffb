package traces_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

func chunks(texts ...string) (all []*picketv1.Chunk) {
	for _, text := range texts {
		all = append(all, &picketv1.Chunk{Text: text})
	}
	return all
}

func of(texts ...string) traces.Text { return traces.OfText(chunks(texts...)) }

func TestTracesAreAStoredFormat(t *testing.T) {
	require.Equal(t, traceset.Set{0xe00eafc7c7f512f2}, of("Staff may take twenty days of leave in a year.").All)
}

func TestASentenceIsKnownInAnyLayoutButNotWithAnotherWord(t *testing.T) {
	const sentence = "The insurer pays 40% of the cost of drying the cellar after a flood."
	wanted := of(sentence).All
	require.Len(t, wanted, 1)
	for _, same := range []string{
		"7.2 " + sentence, "- **The insurer** pays 40% of the cost of\ndrying the cellar after a flood", "Before it. " + sentence + " After it.",
		"| C-17 | " + sentence + " | open |",
	} {
		require.True(t, of(same).All.HasExactly(wanted[0]), same)
	}
	for _, other := range []string{
		"The insurer pays 45% of the cost of drying the cellar after a flood.", "The insurer pays 40% of the cost of drying the attic after a flood.",
	} {
		require.Zero(t, of(other).All.Count(wanted), other)
	}
}

func TestACellOfTwelveLettersIsATrace(t *testing.T) {
	shared := func(cell string) traceset.Set {
		return of("| 1037 | " + cell + " | fire |").All.Among(of("Claim B\t" + cell).All)
	}
	require.Len(t, shared("Quillon Marsh"), 1)
	require.Empty(t, shared("Quillon Mars"))
	require.Equal(t, shared("Quillon Marsh"), of("| Quillon Marsh | x |").Short.Among(shared("Quillon Marsh")))
}

func TestShortTracesHaveUnderFortyLettersWithoutTheirNumber(t *testing.T) {
	require.Empty(t, of("Aaaaaaaaaa bbbbbbbbbb cccccccccc dddddddddd.").Short)
	text := of("12.3.4 Aaaaaaaaaa bbbbbbbbbb cccccccccc ddddddddd.")
	require.Equal(t, text.All, text.Short)
}

func TestEveryPassageOfAnEarlierReleaseIsTheLowHalfOfATrace(t *testing.T) {
	text := chunks("# Cover\n\n1. We pay for flood damage, up to $5,000.[1] See Mr.Quillon for the rest of it.", "a | The café burnt down on Monday | b",
		"Note: nothing is paid for wear. -5 degrees is frost.\n\n- one item of a list\n- another item of that list")
	_, passages := fingerprint.Outline(text)
	all := traces.OfText(text).All
	require.Greater(t, len(passages), 6)
	require.Equal(t, len(passages), all.Count(traceset.OfPassages(passages)))

	var printed []traceset.Trace
	for _, source := range traces.SourcesOfText(text) {
		printed = append(printed, source.Trace)
	}
	require.Len(t, printed, len(all))
	require.Equal(t, all, traceset.NewSet(printed...))
}

func TestSetsAgreeWithANaiveTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (some []traceset.Trace) {
		for range random.IntN(8) {
			some = append(some, traceset.Trace(random.Uint64N(3)<<32|(1+random.Uint64N(5))))
		}
		return some
	}
	for range 2000 {
		a, b := traceset.NewSet(draw()...), draw()
		among, without := traceset.Set{}, traceset.Set{}
		for _, x := range a {
			if slices.ContainsFunc(b, func(y traceset.Trace) bool { return uint32(x) == uint32(y) && (x == y || x>>32 == 0 || y>>32 == 0) }) {
				among = append(among, x)
			} else {
				without = append(without, x)
			}
			require.Equal(t, x>>32 != 0 && slices.Contains(b, x), traceset.NewSet(b...).HasExactly(x))
		}
		require.ElementsMatch(t, among, a.Among(traceset.NewSet(b...)))
		require.ElementsMatch(t, without, a.Without(traceset.NewSet(b...)))
		require.ElementsMatch(t, a, traceset.OfTransfer(a.Transfer("from", "to")))
	}
}
