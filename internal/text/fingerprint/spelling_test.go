package fingerprint

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"

	"larkmoor.example/picket/internal/schema/markset"
)

func misread(t *testing.T, as *charmap.Charmap, text string) string {
	garbled, err := as.NewDecoder().String(text)
	require.NoError(t, err)
	return garbled
}

func requireFound(t *testing.T, marks Marks, later string) {
	t.Helper()
	positions, _ := marks.Find(chunks("Fire is covered.|" + later + " So is theft.|So is hail."))
	require.Equal(t, []uint32{1}, positions, later)
}

func TestASentenceIsFoundHoweverItsLettersAreSpelt(t *testing.T) {
	const plain = "The payment to Zoe Muller of Lodz, a la carte, was approved on the Hauptstrasse."
	const accented = "The payment to Zoë Müller of Łódź, à la carte, was approved on the Hauptstraße."
	garbled := misread(t, charmap.Windows1252, "Zoë Müller")
	forms := []string{
		plain, accented, strings.ToUpper(accented), strings.Replace(accented, "ë", "e\u0308", 1),
		strings.Replace(accented, "ë", "é", 1), misread(t, charmap.ISO8859_1, accented),
		strings.Replace(accented, "Zoë Müller", garbled, 1),
		strings.Replace(accented, "Zoë Müller", misread(t, charmap.Windows1252, garbled), 1),
	}
	for _, retracted := range forms {
		marks := Mark(chunks("4.2 "+retracted+" Nor is the garden shed."), chunks("Fire is covered."))
		for _, later := range forms {
			requireFound(t, marks, later)
			requireFound(t, marks, strings.Replace(later, "payment", "payment7", 1))
		}
	}
}

func TestASentenceIsFoundWhenCharactersAreLost(t *testing.T) {
	const whole = "Zoë’s payment of £500 was approved by the board in Malmö."
	for _, lost := range []string{"\ufffd", "\ufffd\ufffd", "?", ""} {
		requireFound(t, Mark(chunks(whole), nil), strings.NewReplacer("ë", lost, "’", lost, "£", lost, "ö", lost).Replace(whole))
	}
	damaged := strings.NewReplacer("ë", "\ufffd", "ö", "\ufffd").Replace(whole)
	requireFound(t, Mark(chunks(whole), nil), damaged)
	requireFound(t, Mark(chunks(damaged), nil), whole)
}

// The last release stored only the mark of the text as it stood.
func TestAMarkOfOneSpellingFindsItGarbled(t *testing.T) {
	for _, text := range []string{"The payment of £500 to Zoë was approved.", "Ущерб от наводнения покрывается."} {
		marks := setOf([]mark{markset.NewMark(fold(text), markset.Sentence)})
		requireFound(t, marks, text)
		requireFound(t, marks, misread(t, charmap.ISO8859_1, text))
	}
}

func TestASentenceIsFoundWithANotesLetter(t *testing.T) {
	var forms []string
	for _, note := range []string{"", "(a)", " (b)", "[c]", "(iv)", "(2)", "ᵃ"} {
		forms = append(forms, "It was approved by the board"+note+" in May.", "It was approved by the board in May."+note)
	}
	for _, retracted := range forms {
		for _, later := range forms {
			requireFound(t, Mark(chunks(retracted), nil), later)
		}
	}
}

func TestSpellingsHoldBackNothingElse(t *testing.T) {
	for retracted, corrected := range map[string]string{
		"The excess for a flood is £250.":               "The excess for a flood is €250.",
		"We pay if the damage is ≥ 250.":                "We pay if the damage is ≤ 250.",
		"Полис ABC-123456789012 покрывает наводнение.":  "Полис ABC-123456789012 не покрывает наводнение.",
		"Floods are covered under section 4(a) only.":   "Floods are covered under section 4(b) only.",
		"Floods are covered under paragraph (a) alone.": "Floods are covered under paragraph (b) alone.",
		"Zoë is covered for floods.":                    "Chloë is covered for floods.",
	} {
		positions, _ := Mark(chunks(retracted), nil).Find(chunks(corrected))
		require.Empty(t, positions, corrected)
	}
	const shared = "Zoë pays £250 for each flood."
	positions, _ := Mark(chunks("Hail is free of charge. "+shared), chunks("Fire. "+shared)).Find(chunks("Fire. " + shared))
	require.Empty(t, positions)
}

func TestAnUmlautIsFoundSpeltOut(t *testing.T) {
	const umlauts, speltOut = "Herr Müller of Åre was paid in Köln.", "Herr Mueller of Aare was paid in Koeln."
	requireFound(t, Mark(chunks(umlauts), nil), speltOut)
	requireFound(t, Mark(chunks(speltOut), nil), umlauts)
}

func TestALostCharacterStandsForWhatItMayHaveBeen(t *testing.T) {
	for whole, damaged := range map[string]string{
		"The payment to Zoe was approved.":         "The payment to Zo\ufffd was approved.",
		"The payment of €500 was approved.":        "The payment of \ufffd\ufffd\ufffd500 was approved.",
		"The payment of 500 £ went to Zoë Müller.": "The payment of 500 \ufffd went to Zo\ufffd M\ufffdller.",
	} {
		requireFound(t, Mark(chunks(whole), nil), damaged)
		requireFound(t, Mark(chunks(damaged), nil), whole)
	}
}
