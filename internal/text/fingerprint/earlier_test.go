package fingerprint

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin is a retraction made today.
func TestEarlierMarksHoldBackWhateverTodaysWould(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	served := texts("The premises were inspected on a dry morning.", "C100 | Open | The roof has been mended.")
	layouts := append([]string{"ID | LABEL | Commercial property | STATE | REMARK", "We met on Monday. REMARK"}, fieldLayouts...)
	held := 0
	for range 2000 {
		secret := pick(r, aRemark(r), "Müller lied.", "Müller absconded", "Müller and Bénédicte Lefèvre forged the receipts.")
		retracted := aRow(r, secret, layouts)
		secret = pick(r, secret, unaccented(secret), umlautsSpeltOut(secret), strings.Repeat("we hear again that ", 9)+secret)
		later := texts(aRow(r, secret, layouts), served[0].Text)
		marks := markAsEarlier(retracted)
		found, _ := marks.Find(later)
		found = append(found, marks.Doubted(later, served)...)
		require.NotContains(t, found, uint32(1))
		if today, _ := Mark(texts(retracted), served).Find(later); len(today) > 0 {
			held++
			require.Contains(t, found, uint32(0), "%q as %q", retracted, later[0].Text)
		}
	}
	require.Greater(t, held, 1000)
}

func TestNewFiguresAndStatesInServedRowsAreNotDoubted(t *testing.T) {
	marks, served := markAsEarlier("The adjuster suspects arson."), texts("Hail damage | Open | 250", "4.1 Theft must be reported.")
	require.Empty(t, marks.Doubted(texts("4.2 Theft must be reported.\n\nHail damage | Under investigation | 300"), served))
}

func TestTextThatIsServedAgainLeavesNoDoubt(t *testing.T) {
	left := markAsEarlier("The excess is 250 for each claim.") // as 0.1.2 spelt it without its currency
	require.False(t, Union(left, left.SettledBy(texts("The excess is £250 for each claim."))).LackParts())
	require.Empty(t, left.SettledBy(texts("The excess is £500 for each claim.")))
}

func TestAnUnchangedChunkEndsTheDoubtOfItsEarlierLayouts(t *testing.T) {
	const clause = "This Agreement shall terminate (i) on the next day, (ii) at noon or (iii) on the removal of the Agent."
	for release, bare := range map[string]string{
		"0.1.1": "This Agreement shall terminate (i) on the next day, at noon or (iii) on the removal of the Agent.",
		"0.1.2": "This Agreement shall terminate on the next day, at noon or (iii) on the removal of the Agent.",
	} {
		marks := Union(markAsEarlier(clause), markAsEarlier(bare))
		require.False(t, Union(marks, marks.Missing(texts(clause), "")).LackParts(), release)
	}
}
