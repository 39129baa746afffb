package fingerprint

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarksFindASentenceHoweverItIsDecorated(t *testing.T) {
	const plain = "The insurer waives the excess for every flood claim of an officer, whatever the outcome."
	forms := []string{plain}
	for _, number := range []string{"4.2 ", "(a) ", "1. ", "iv) ", "**4.2.1** ", "4.2. ", "- (b) ", "7 "} {
		forms = append(forms, number+plain)
	}
	for _, claim := range []string{
		"[flood claim](https://x.example/a_(b))", "[flood claim][terms]", "flood claim[^fees]", "flood claim[3]",
		"flood claim¹²", "flood claim,⁵", "<b>flood</b>&nbsp;claim", "flood claim ![a logo](logo.png)",
	} {
		forms = append(forms, strings.Replace(plain, "flood claim", claim, 1))
	}
	for _, retracted := range forms {
		marks := Mark(chunks(retracted), chunks("Fire is covered."))
		for _, later := range forms {
			positions, _ := marks.Find(chunks("Fire is covered.|" + later + "|So is hail."))
			require.Equal(t, []uint32{1}, positions, "%q as %q", retracted, later)
		}
	}
}

func TestMarksFindASentenceAcrossAFooter(t *testing.T) {
	const clause = "The insurer waives the excess for every flood claim of an officer, whatever the outcome."
	marks := Mark(chunks("4.2 "+clause), nil)
	for cut, r := range clause {
		if r != ' ' {
			continue
		}
		pages := "Fire is covered. " + clause[:cut] + "\n\n1 See the schedule.|Larkmoor Mutual, page 1|Home policy\n\n" +
			clause[cut:] + "|So is hail."
		positions, _ := marks.Find(chunks(pages))
		require.Equal(t, []uint32{0, 2}, positions, pages)
		positions, _ = marks.Sure().Find(chunks(strings.Replace(pages, "outcome", "cost", 1)))
		require.Empty(t, positions, pages)
	}
}

func TestDecorationsHoldBackNothingElse(t *testing.T) {
	const shared = "See the [schedule](schedule.md) for your limits."
	marks := Mark(chunks("The excess for a flood is: 100. Cover is that of tier1 only. "+shared), chunks("Fire. "+shared))
	positions, _ := marks.Sure().Find(chunks("The excess for a flood is: 250. Cover is that of tier2 only. " +
		shared + "|Fire. " + shared))
	require.Empty(t, positions)
}
