package fingerprint

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/markset"
)

// footnoted puts a mark at each "^" of a sentence.
func footnoted(sentence, mark string) string { return strings.ReplaceAll(sentence, "^", mark) }

func TestASentenceIsFoundWithAFootnotesPlainDigit(t *testing.T) {
	for _, sentence := range []string{
		"Flood damage is covered in full.^",
		"Flood damage is covered in full^.",
		"Flood^ damage is covered in full.",
		"Flood^ damage, as such,^ is covered^ in full.^",
		"Flood ^ damage is covered for 30 days in the USA^ only.",
		"Damage in tier2 is covered^ in full.",
		"Flood is covered.^",
		"The excess for a flood is 250.^",
		"Floods are covered since 2019 ^ in every town.",
		"洪水による損害^は全額補償されます。",
	} {
		for _, later := range []string{"1", "7", "23"} {
			for _, after := range []string{"", " Hail is not covered at all."} {
				marks := Mark(chunks(footnoted(sentence, "")+" Nor is the garden shed."), nil)
				positions, _ := marks.Find(chunks("Fire is covered.|" + footnoted(sentence, later) + after + "|So is theft."))
				require.Equal(t, []uint32{1}, positions, footnoted(sentence, later)+after)
			}
		}
	}
}

func TestASentenceIsFoundOnceItsFootnoteIsGoneOrRenumbered(t *testing.T) {
	for _, sentence := range []string{
		"Flood damage is covered in full.^", "Flood^ damage is covered in full^.", "The excess for a flood is 250.^",
	} {
		marks := Mark(chunks(footnoted(sentence, "3")+" Nor is the garden shed."), nil)
		for _, later := range []string{"", "4", "¹"} {
			positions, _ := marks.Find(chunks("Fire is covered.|" + footnoted(sentence, later) + "|So is theft."))
			require.Equal(t, []uint32{1}, positions, footnoted(sentence, later))
		}
	}
}

func TestAnotherNumberIsNoFootnote(t *testing.T) {
	for retracted, corrected := range map[string]string{
		"The excess for a flood is 250.":       "The excess for a flood is 250.50.",
		"The excess for a flood is 25.":        "The excess for a flood is 251.",
		"We pay within 3 days of the claim.":   "We pay within 30 days of the claim.",
		"We pay 10 euros for each of the days": "We pay 10 500 euros for each of the days",
		"Floods are covered in zone B2 only.":  "Floods are covered in zone B3 only.",
	} {
		positions, _ := Mark(chunks(retracted), nil).Find(chunks(corrected))
		require.Empty(t, positions, corrected)
	}
}

func TestEverySentenceOfALongTextIsMarked(t *testing.T) {
	var text []string
	for i := range 8500 {
		text = append(text, fmt.Sprintf("This is clause %d of many. It covers peril %[1]d.", i+1000))
	}
	positions, _ := Mark(chunks(strings.Join(text, "|")), nil).Find(chunks("It covers peril 9499."))
	require.NotEmpty(t, positions)
}

func TestAnotherCodeIsNoFootnote(t *testing.T) {
	for _, sentence := range []string{
		"Floods are covered in tier^ only.", "Level^ claims go to the head office.", "Floods are excluded by art.^ of the act.",
		"The excess for a flood is ^5 euros.", "The excess for a flood is ^ euros.", "Floods are covered under form HO^.",
	} {
		marks := Mark(chunks(footnoted(sentence, "1")), nil)
		positions, _ := marks.Find(chunks(footnoted(sentence, "2")))
		require.Empty(t, positions, sentence)
	}
	positions, _ := Mark(chunks("The excess for a flood is 25 euros."), nil).Find(chunks("The excess for a flood is 5 euros."))
	require.Empty(t, positions)
}

// The last release marked the folded text just as it stood.
func TestASentenceThatWasMarkedOnlyWithItsFootnoteIsFound(t *testing.T) {
	for _, text := range []string{
		"Flood damage is covered in full.^", "Flood damage is covered in full^.", "Flood^ damage is covered in full.",
		"Flood is covered.^", "Flood damage is covered in full.^ Nor is the garden shed.", "We pay for 30 days,^ and no more.",
	} {
		for _, marked := range []string{"3", "42"} {
			marks := setOf([]mark{markset.NewMark(fold(footnoted(text, marked)), markset.Sentence)})
			for _, later := range []string{"", "4", "17", "¹"} {
				positions, _ := marks.Find(chunks("Fire is covered.|Hail is too. " + footnoted(text, later) + "|So is theft."))
				require.Equal(t, []uint32{1}, positions, "%s as %q", footnoted(text, marked), later)
			}
		}
	}
}
