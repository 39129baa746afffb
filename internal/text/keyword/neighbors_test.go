package keyword

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAmountIsNoListUnlessAWordSaysSo(t *testing.T) {
	for _, amount := range []string{"250,750", "250,251", "250,500,750"} {
		for _, before := range []string{"", "USD ", "A fleet of ", "homepages ", "20 pages. ", "pages\n\n", "pages $"} {
			requireMissed(t, [][2]string{{"250", before + amount}, {amount[len(amount)-3:], before + amount}})
		}
		for _, before := range []string{"pages ", "See Pages\n", "(pp. ", "pp.", "Sections: ", "§§ ", "rooms\u00a0"} {
			requireFound(t, [][2]string{{"250", before + "[250]" + amount[3:]}})
		}
	}
}

func TestASignBetweenTwoNumbersGoesWithTheOneThatItTouches(t *testing.T) {
	for _, text := range []string{"4.10 € 500", "4.10 €500", "500 € 4.10", "500€ 4.10", "4.10\u00a0€\u00a0500"} {
		requireMissed(t, [][2]string{{"4.1", text}, {"4.10", strings.Replace(text, "4.10", "4.1", 1)}})
	}
	for _, text := range []string{"500 €[4.10]", "[4.10]€ 500", "€ [4.10] 500", "500 [4.10] €", "[4.10] €\n500", "$[4.10] $[4.10]"} {
		requireFound(t, [][2]string{{"4.1", text}})
	}
}

func TestAnIdentifierWithAnAtSignIsFoundInAFileName(t *testing.T) {
	for _, id := range []string{"ana@larkmoor.example", "ana@163.com", "lodash@4.17.21", "logo@2x"} {
		for _, after := range []string{".pst", ".PDF", ".tar.gz", ".png.", ".mbox.1", ".eml/2"} {
			requireFound(t, [][2]string{{id, "See [" + id + "]" + after}})
		}
	}
	requireFound(t, [][2]string{{"lodash@4.17.21", "[lodash@4.17.21].patch [lodash@4.17.21]-beta"}})
	requireMissed(t, [][2]string{
		{"ana@larkmoor.example", "jo.ana@larkmoor.example.pst ana@larkmoor.example.org.pst ana@larkmoor.example.pdf.org"},
		{"ana@larkmoor", "ana@larkmoor-pdf"}, {"ana@163.com", "ana@163.com.cn"}, {"lodash@4.17", "lodash@4.17.21.tgz"},
	})
}

func TestATableOfDecimalsIsNotTooManyIdentifiers(t *testing.T) {
	table := func(format string, rows int) (text string) {
		for n := range rows {
			text += fmt.Sprintf(format, n/9, n%9+1)
		}
		return text
	}
	for _, format := range []string{"$%d.%d5 ", "$10%d.%d5 ", "%d.%d5 €\n", "%d.%d ", "10%d.%d5\t"} {
		require.Equal(t, MaxIdentifiers, Parse(strings.Repeat(table(format, MaxIdentifiers), 2)).Identifiers())
		q := Parse(table(format, 2*MaxTerms) + "flood HO-3")
		require.Equal(t, 1, q.Identifiers(), format)
		require.True(t, slices.ContainsFunc(q.Terms, func(t QueryTerm) bool { return t.spelling == "flood" }))
	}
	require.Equal(t, 1, Parse(table("$%d.%d5 ", 300)+"clause 4.10").Identifiers())
	for _, format := range []string{"HO-%d.%d ", "2026.00%d%d ", "4.%d.%d "} {
		require.Greater(t, Parse(table(format, 300)).Identifiers(), MaxIdentifiers)
	}
}

func TestACountOrANamesLastLetterAnnouncesNoList(t *testing.T) {
	for _, before := range []string{
		"S&P ", "S & P ", "s&p ", "Larkmoor L.P. ", "A/P: ", "PP ", "Total pages: ", "TOTAL PAGES\n", "Number of rooms ", "Scanned forms: ",
	} {
		requireMissed(t, [][2]string{{"750", before + "250,750"}})
		requireFound(t, [][2]string{{"250750", before + "[250,750]"}})
	}
	for _, before := range []string{"see p ", "P. ", "Pp. ", "copies of pages ", "Total\nPages: "} {
		requireFound(t, [][2]string{{"750", before + "250,[750]"}})
	}
}

func TestAClauseTakesNoSignFromALossOrARowOfSums(t *testing.T) {
	for _, sum := range []string{"(500)", "(1,500.25)", "-500", "−500", ".50", "500"} {
		requireMissed(t, [][2]string{
			{"4.1", "Clause 4.10 $ " + sum}, {"4.1", "Clause 4.10 $" + sum}, {"4.1", sum + " € 4.10"},
			{"4.1", "Clause 4.10 $ " + sum + " $ " + sum},
		})
		requireFound(t, [][2]string{{"4.1", "$ " + sum + " $ [4.10]"}, {"4.1", "[4.10] € " + sum + " € " + sum + " €"}})
	}
	for _, text := range []string{"[4.10] € (500 units)", "(a) $ [4.10]", "(note 3) $ [4.10]", "[4.10] € - 5.20 €", "[4.10] €-5.20 €", "[4.10] €. 500"} {
		requireFound(t, [][2]string{{"4.1", text}})
	}
}

func TestAnAddressIsFoundInANumberedFilesName(t *testing.T) {
	for _, part := range []string{".001", "-1", "-2026-03", ".2026.03", "-archive", ".pst-2"} {
		requireFound(t, [][2]string{{"ana@larkmoor.example", "[ana@larkmoor.example]" + part + ".pst"}})
		requireMissed(t, [][2]string{
			{"ana@larkmoor.example", "ana@larkmoor.example" + part + ".org"},
			{"ana@larkmoor.example", "ana@larkmoor.example" + part + ".org.pst"},
		})
	}
	requireMissed(t, [][2]string{{"root@web", "root@web-1.log"}, {"root@10.0.0", "root@10.0.0.1.log"}})
}
