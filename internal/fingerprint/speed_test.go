package fingerprint

import (
	"fmt"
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
