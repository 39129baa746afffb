package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func BenchmarkSketchOf(b *testing.B) {
	text := strings.Repeat("Water entered the cellar of No. 17, and the excess is 750.|", 70)
	doc := chunks(text)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		SketchOf(doc)
	}
}

// BenchmarkMark retracts one chunk of sixteen.
func BenchmarkMark(b *testing.B) {
	for name, sentence := range map[string]string{
		"plain":    "Water entered the cellar of No. %d, and the insurer's excess is 750. ",
		"quotes":   "Water entered the cellar of No. %d, and the insurer’s excess is £750. ",
		"accented": "L’eau a pénétré dans la cave du numéro %d, et la franchise est de 750 €. ",
	} {
		var text strings.Builder
		for i := range 16 * 6 {
			if fmt.Fprintf(&text, sentence, 1000+i); i%6 == 5 {
				text.WriteString("|")
			}
		}
		doc := chunks(text.String())
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Mark(doc[:1], doc[1:])
			}
		})
	}
}

// Stored marks were cut by the patterns, so what spares them must change no answer.
func TestShortcutsAgreeWithTheirPatterns(t *testing.T) {
	r := rand.New(rand.NewPCG(17, 18))
	pieces := []string{
		" ", " ", " ", "  ", ".", ". ", "!", "?", "\n", "\t", ",", ";", ":", ")", "(", "]", "\"", "”", "*", "|", "- ", "–", "—", "。", "？", "、", "%",
		"the", "The", "A", "iv", "é", "É", "Clause", "note", "plan", "Ltd", "co", "4", "12", "2019", "250", "1.5",
	}
	for range 100_000 {
		text := ""
		for range 1 + r.IntN(9) {
			text += pick(r, pieces...)
		}
		end := len(text)
		if at := sentenceBreak.FindStringIndex(text); at != nil {
			end = at[1]
		}
		word := strings.Join(strings.Fields(text), "")
		_, isMarked := withoutMarkAfterSign(word, "")
		switch {
		case firstSentence(text) != end,
			numbering.MatchString(text) && !mayBeNumbered(text),
			!reflect.DeepEqual(fieldBreak.FindAllStringIndex(text, -1), fieldBreak.FindAllStringIndex(text[:endOfFieldBreaks(text)], -1)),
			withoutDecimals(text) != falseDecimals.ReplaceAllString(text, "$1$2"),
			mayBeCode.MatchString(text) && !hasDigitOnWord(text),
			markAnywhere.MatchString(word) && !isMarked:
			t.Fatalf("a shortcut is wrong about %q", text)
		}
	}
}
