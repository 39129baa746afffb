package extract

import (
	"fmt"
	"image"
	"math/rand/v2"
	"strings"
	"testing"
)

// boxed draws a cell that takes some columns and rows, with its text in the middle.
func boxed(place image.Rectangle, text string) string {
	x, y, width, height := 72+80*place.Min.X, 700-20*place.Max.Y, 80*place.Dx(), 20*place.Dy()
	return fmt.Sprintf("%d %d %d %d re S\n", x, y, width, height) + put(x+width/2-3*len(text), y+height/2-4, text)
}

func TestPDFReadsMergedCellsAsHTMLDoes(t *testing.T) {
	const columns, rows = 4, 6
	for seed := range uint64(25) {
		random, taken := rand.New(rand.NewPCG(seed, 0)), map[image.Point]bool{}
		var stream, page strings.Builder
		for y := range rows {
			page.WriteString("<tr>")
			for x := range columns {
				if taken[image.Pt(x, y)] {
					continue
				}
				width, height, text := 1, 1, fmt.Sprint("Cell", x, y)
				switch kind := random.IntN(5); {
				case y == rows-1, x == columns-1: // these show where all columns and rows begin
				case kind == 0:
					height = min(2+random.IntN(3), rows-1-y)
				case kind == 1 && x+2 < columns && !taken[image.Pt(x+1, y)]:
					width = 2
				case kind == 2:
					text = ""
				}
				for i := range width * height {
					taken[image.Pt(x+i%width, y+i/width)] = true
				}
				stream.WriteString(boxed(image.Rect(x, y, x+width, y+height), text))
				fmt.Fprintf(&page, "<td colspan=%d rowspan=%d>%s", width, height, text)
			}
		}
		want, _ := readHTML("<table>" + page.String())
		checkReadings(t, readPages, reading{file: stream.String(), want: wordingOf(want.Paragraphs)})
	}
}

func TestPDFPartsRowsThatOnlyLevelRulesPart(t *testing.T) {
	file := put(72, 660, "Flood")
	for i, cells := range [][2]string{{"House", "Yes"}, {"Garage", "No"}, {"Shed", "No"}} {
		y := 680 - 20*i
		file += put(150, y, cells[0]) + put(230, y, cells[1]) + fmt.Sprintf("145 %d m 300 %[1]d l S\n", y-6)
	}
	checkReadings(t, readPages, reading{file: file, want: "Flood | House | Yes ¶ | Garage | No ¶ | Shed | No"})
}
