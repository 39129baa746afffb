package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASentenceIsFoundWithAnyNumberOfFootnotes(t *testing.T) {
	marks := Mark(texts("Floods and storms and hail and fire and rot are covered in full."), nil)
	positions, _ := marks.Find(texts(
		"Theft 1 is covered 2.", "Floods 3 and storms 4 and hail 5 and fire 6 and rot 7 are covered in full.",
		"Floods 8 and storms 9 and hail 10 and fire 11 and rot 12 are covered in part.",
	))
	require.Equal(t, []uint32{1}, positions)
}

func TestASentenceIsFoundAroundAnyNumberOfNotes(t *testing.T) {
	marks := Mark(texts("Damage by rivers and tides is covered without any excess."), nil)
	notes := strings.Repeat("See the schedule for this.\n\n", 3*mostInterposed)
	positions, _ := marks.Find(texts("Damage by rivers and tides is", notes, "covered without any excess."))
	require.Equal(t, []uint32{0, 2}, positions)
}

func TestAClauseIsFoundUnderALongNumeral(t *testing.T) {
	positions, _ := Mark(texts("(xxxviii) damage by rivers and tides."), nil).Find(texts("(xl) damage by rivers and tides."))
	require.Equal(t, []uint32{0}, positions)
}

func TestASentenceWithSmallNumbersIsFoundWithAnyNumberOfFootnotes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		form := pick(r, "The board admits that %d of the 3 zebra claims were valid all along.", "12 of us knew of %d claims and hid them for 30 days")
		retracted := fmt.Sprintf(form, 2)
		marks, words := Mark(texts(retracted), nil), strings.Fields(retracted)
		for _, i := range r.Perm(len(words))[:r.IntN(len(words))] {
			if !startsWithDigit(words[i]) {
				words[i] += fmt.Sprint(" ", 1+r.IntN(40))
			}
		}
		positions, _ := marks.Find(texts(fmt.Sprintf(form, 1), "Hail is covered.", strings.Join(words, " "), "So is rot."))
		require.Equal(t, []uint32{2}, positions, words)
	}
}

func TestASentenceIsFoundWhenANumeralWithinItChanges(t *testing.T) {
	numerals := []string{"ii", "xxvii", "xxviii", "xl", "lxxxviii", "cxiv", "XXVII"}
	for _, form := range []string{"The insurer admits (%s) that it was valid.", "We agree to (%s) pay for it all.", "We admit: %s) it was valid."} {
		for i, numeral := range numerals[1:] {
			positions, _ := Mark(texts(fmt.Sprintf(form, numerals[i])), nil).Find(texts(fmt.Sprintf(form, numeral)))
			require.Contains(t, positions, uint32(0), form, numeral)
		}
	}
}

func TestASentenceIsFoundOnceALongFootnoteOnItsAmountChanges(t *testing.T) {
	const clause = "The insurer has agreed to pay the owner £1000."
	positions, _ := Mark(texts(clause+"12 Hail is covered too."), nil).Find(texts(clause+"12", clause+"13", clause, clause+"50."))
	require.Equal(t, []uint32{0, 1, 2}, positions)
}

// The twin holds a statement back only if its figure is the same.
func TestAWrongRateCanBeCorrected(t *testing.T) {
	rates := []string{"4.25", "4.75", "4.5", "4.7", "4.125", "1250.50", "1250.75"}
	for _, form := range []string{
		"- The annual interest rate on arrears is %s", "The exchange rate for this settlement is %s\nAsk us for more.",
		"| 7 | The charge for each further page is %s | Ask us |", "The charge for each further page is %s Euros.",
		"The annual interest rate on arrears is %s %%", "The charge for each further page is %s GBP", "The rate for all of this year is %s (fixed)",
	} {
		for _, wrong := range rates {
			marks := Mark(texts(fmt.Sprintf(form, wrong)), texts("Ask us for more.", "1 | Ask us"))
			for _, right := range rates {
				positions, _ := marks.Sure().Find(texts(fmt.Sprintf(form, right)))
				require.Equal(t, wrong == right, len(positions) > 0, "%s for %s in %q", right, wrong, form)
			}
		}
	}
	for _, form := range []string{"The charge for each further page is £1,250.%d", "The charge for each page is 1250.%d Swiss francs in all."} {
		positions, _ := Mark(texts(fmt.Sprintf(form, 25)), nil).Find(texts(fmt.Sprintf(form, 75)))
		require.Empty(t, positions, form)
	}
}

func TestAMarkOnASmallNumberIsKnownByTheSentenceAfterIt(t *testing.T) {
	const secret = "Hollis admitted that he set the fire on March 14."
	for _, next := range []string{
		"The police agree with that.", "HMRC was told about it.", "“He did it,” said a neighbour.", "I was told so by his brother.",
		"A neighbour saw him.", "(He later denied it.)", "Inspector Morse told Lewis so.", "20 officers heard him say so.", "See Annex B.",
	} {
		words := strings.Fields(next)
		for wrap := 1; wrap <= len(words); wrap++ {
			rest := " " + strings.Join(words[:wrap], " ") + "\n" + strings.Join(words[wrap:], " ")
			positions, _ := Mark(texts(secret+"3"+rest), nil).Find(texts(secret, secret+rest))
			require.Equal(t, []uint32{0, 1}, positions, rest)
		}
	}
}

func TestAFigureBeforeItsUnitCanBeCorrected(t *testing.T) {
	for _, unit := range []string{"United States Dollars.", "Euros", "Swiss francs", "GBP", "GBP for each page.", "%", "(fixed)", "Mbps."} {
		for _, next := range []string{"", "\nAsk for more.", "\n- ask for more.", "\n\nask for more."} {
			for wrong, right := range map[string]string{"$100.25": "$100.75", "4.5": "4.7"} {
				form := func(figure string) string { return "The charge for this service is " + figure + " " + unit + next }
				positions, _ := Mark(texts(form(wrong)), texts("Ask for more.")).Find(texts(form(wrong), form(right)))
				require.Equal(t, []uint32{0}, positions, form(wrong))
			}
		}
	}
}
