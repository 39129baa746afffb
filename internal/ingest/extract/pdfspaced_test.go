package extract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// spacedOut draws a line that begins with letters a space apart.
func spacedOut(letters, rest string) string {
	return "BT /F 11 Tf 72 700 Td [(" + strings.Join(strings.Split(letters, ""), ") -300 (") + ") " + rest + "] TJ ET\n"
}

func TestPDFJoinsAWordsSpacedLetters(t *testing.T) {
	prose := at(600, "", "We do not pay for any loss that comes of a flood or of a storm.") +
		at(587, "", "Nor do we pay for any loss that comes of a war or of a riot.")
	for page, want := range map[string]string{
		spacedOut("EXCLUDED", "-900 (are floods.)"):       "EXCLUDED are floods.",
		spacedOut("Excluded", "-900 (are floods.)"):       "Excluded are floods.",
		spacedOut("EXCLUDED", "") + prose:                 "EXCLUDED",
		spacedOut("EXCLUDED PERILS", "") + prose:          "EXCLUDED PERILS",
		spacedOut("2750", "-900 (are floods.)") + prose:   "2 7 5 0 are floods.",
		spacedOut("ABCD", "-900 (are plans.)") + prose:    "A B C D are plans.",
		spacedOut("EXCLUDED", "(:)") + prose:              "EXCLUDED:",
		spacedOut("WORTH", "-300 (LE) -300 (SS)") + prose: "W O R T H LE SS",
		spacedOut("NOT", "-900 (covered are floods.)"):    "NOT covered are floods.",
		spacedOut("ABC", "-900 (are the plans.)"):         "A B C are the plans.",
		spacedOut("YNNY", "") + prose:                     "Y N N Y",
		spacedOut("MTWTF", "") + prose:                    "M T W T F",
		spacedOut("FACE", "-300 (are) -300 (notes.)"):     "F A C E are notes.",
		at(700, "", "F A C E") + prose:                    "F A C E",
	} {
		require.Equal(t, "1 "+want, shown(PDF(pdfOf("", "", page)))[0])
	}
}

func TestJoinedLettersAreTracedToWhatOlderReleasesRead(t *testing.T) {
	text, err := PDF(pdfOf("", "", spacedOut("EXCLUDED", "-900 (are floods.)")))
	require.NoError(t, err)
	joined := text.Paragraphs[0]
	require.Equal(t, "EXCLUDED are floods.", joined.Text)
	require.Equal(t, "E X C L U D E D are floods.", text.Previous.Paragraphs[joined.Previous[0]].Text)
	require.Equal(t, "E X C L U D E D are floods.", text.Earlier.Paragraphs[joined.Earlier[0]].Text)
}

func TestPDFLeavesOutASentenceWhoseSpacedLettersAreInDoubt(t *testing.T) {
	prose := at(600, "", "We do not pay for any loss that comes of a flood or of a storm.")
	for _, page := range []string{
		strings.Replace(spacedOut("THERAPID", ""), "(E) -300", "(E) -400", 1),
		strings.Replace(spacedOut("NOWHERE", "-900 (is it covered.)"), "(W) -300", "(W) -550", 1),
		spacedOut("NOT", ""),
	} {
		text, err := PDF(pdfOf("", "", page+prose))
		require.Equal(t, []string{"1 We do not pay for any loss that comes of a flood or of a storm."}, shown(text, err), page)
		require.Equal(t, []string{spacedLetters + " is left out, first on page 1"}, text.Doubts)
	}
}
