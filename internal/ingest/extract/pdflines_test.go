package extract

import (
	"fmt"
	"image"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Retracted text is held back by what each paragraph cites, so that is checked too.
func TestAnyLayoutKeepsEachWordOnceOrSaysSo(t *testing.T) {
	picture := image.NewGray(image.Rect(0, 0, 900, 600))
	for i := range picture.Pix {
		picture.Pix[i] = byte(255 * (i % 2))
	}
	name := regexp.MustCompile(`[wW](\d+)x`)
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		earlier := newEarlierBuilder()
		page, b := &drawnPage{picture: picture}, &builder{page: 1, cited: newCitations(&earlier)}
		x, y := 10, 10
		for id := 1; id <= 120; id++ {
			startsLine := x > 800 || random.IntN(6) == 0
			if startsLine {
				x, y = 10+200*random.IntN(3), min(max(y+[]int{16, 16, 16, 8, 40, -32, -200}[random.IntN(7)], 10), 570)
			}
			text := []string{fmt.Sprintf([]string{"w%dx", "w%dx", "W%dx", "w%dx."}[random.IntN(4)], id)}
			box := image.Rect(x, y, x+10+random.IntN(40), y+10)
			page.words = append(page.words, word{
				id: id, reading: text, spelling: text, letters: []image.Rectangle{box}, startsLine: startsLine,
			})
			earlier.owners[id], x = id, box.Max.X+[]int{4, 4, 4, 12, 40}[random.IntN(5)]
		}
		for range random.IntN(6) {
			from, run := complex(float64(random.IntN(900)), float64(random.IntN(600))), []point{900, 600i, 30}[random.IntN(3)]
			page.strokes = append(page.strokes, &stroke{
				from: from, to: from + run, bounds: image.Rectangle{pixelAt(from), pixelAt(from + run)}.Inset(-1),
			})
		}
		page.writeTo(b)
		text, err := b.finishAfter(&earlier, &builder{}, func() *builder { return &builder{} })
		require.NoError(t, err, seed)
		seen := map[string]bool{}
		for _, p := range text.Paragraphs {
			cited := map[string]bool{}
			for _, id := range p.Earlier {
				cited[fmt.Sprint(id)] = true
			}
			for _, found := range name.FindAllStringSubmatch(p.Text, -1) {
				require.True(t, cited[found[1]] && !seen[found[1]], "seed %d, word %s", seed, found[0])
				seen[found[1]] = true
			}
		}
		require.True(t, len(seen) == len(page.words) || len(text.Doubts) > 0, seed)
	}
}
