package extract

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// inForm makes a file whose page draws a stream as a form, which has a matrix of its own.
func inForm(placing, stream string) []byte {
	file := pdfOf("", "", placing+" /X Do")
	file = bytes.Replace(file, []byte("/Properties"), []byte("/XObject <</X 4 0 R>> /Properties"), 1)
	form := fmt.Sprintf("4 0 obj <</Subtype/Form /BBox[0 0 595 842] /Matrix[1 0 0 1 20 -90] /Length %d>> stream\n%s\n"+
		"endstream endobj\ntrailer", len(stream), stream)
	return bytes.Replace(file, []byte("trailer"), []byte(form), 1)
}

func TestPDFLeavesOutEachStruckLetter(t *testing.T) {
	text := at(500, "", "5010,000 is the limit") + at(487, "", "uncovered loss") + at(474, "", `"SECRET, SECRET."`) +
		at(461, "", "underlined, quickly") + "72 459.5 m 170 459.5 l S\n"
	dashes := func(y, end int) (path string) {
		for x := 72; x <= end; x += 4 {
			path += fmt.Sprintf("%d %d m %d %[2]d l ", x, y, x+1)
		}
		return path
	}
	const want = "1 10,000 is the limit covered loss"
	for name, lines := range map[string]string{
		"strokes":  "72 503 m 84.2 503 l S 72 490 m 84.2 490 l S 72 477 m 180 477 l S",
		"one path": "72 503 m 84.2 503 l 72 490 m 84.2 490 l 72 477 m 180 477 l S",
		"thick":    "72 500.5 12.2 5 re 72 487.5 12.2 5 re 72 474.5 108 5 re f",
		"dashes":   dashes(503, 84) + dashes(490, 84) + dashes(477, 180) + "S",
		"boxes":    "72 503 12.2 0.6 re 72 490 12.2 0.6 re 72 476 108 2.7 re f",
	} {
		for how, file := range map[string][]byte{
			"plain":     pdfOf("", "", text+lines),
			"sideways":  pdfOf("/Rotate 90", "", text+lines),
			"turned":    pdfOf("", "", "0 1 -1 0 700 0 cm "+text+lines),
			"in a form": inForm("", text+lines),
			"two up":    inForm("0 -0.7 0.7 0 0 800 cm", text+lines),
		} {
			require.Equal(t, []string{want, "1 underlined, quickly"}, shown(PDF(file)), "%s, %s", name, how)
		}
	}

	slanted := "0.8 0.6 -0.6 0.8 400 0 cm " + at(500, "", "uncovered") + "72 503 m 84.2 503 l S"
	require.Equal(t, []string{"1 covered"}, shown(PDF(pdfOf("", "", slanted))))
	marked := pdfOf("/Annots[<</Subtype/StrikeOut /Rect[72 496 84 511]>>]", "", at(500, "", "uncovered"))
	require.Equal(t, []string{"1 covered"}, shown(PDF(marked)))
	odd := "0 0 m S 5 5 m 5 5 l h f 0 0 0 0 re B q 0 0 0 0 0 0 cm 1 1 m 9 9 l S Q " + at(500, "/F 0 Tf", "SECRET")
	require.Equal(t, []string{"1 Odd"}, shown(PDF(inForm(odd+at(500, "", "Odd"), ""))))
	highlighted := "q 1 1 0 rg 70 496 80 9 re f Q " + at(500, "", "Highlighted")
	require.Equal(t, []string{"1 Highlighted"}, shown(PDF(pdfOf("", "", highlighted))))
}

func TestPDFKeepsNumbersAsTheyLook(t *testing.T) {
	for want, stream := range map[string]string{
		"1 CO2":   "BT /F 11 Tf 72 500 Td (CO) Tj /F 9 Tf -3 Ts (2) Tj ET 0.5 w 72 499 m 88 499 l S 88 499 m 96 499 l S",
		"1 500¹²": "BT /F 11 Tf 72 500 Td (500) Tj /F 7 Tf 4 Ts (12) Tj ET",
		"1 MIME":  "BT /F 40 Tf 72 500 Td (MIME) Tj ET",
		"1 $10":   "BT /F 11 Tf 72 500 Td ($) Tj 1 g (5) Tj 0 g (10) Tj ET",
	} {
		require.Equal(t, []string{want}, shown(PDF(pdfOf("", "", stream))))
	}
	text, err := PDF(pdfOf("", "", "BT /F 11 Tf 72 500 Td (Now. Pay ) Tj 1 g (50) Tj 0 g (1000) Tj ET"))
	require.Equal(t, []string{"1 Now. […]"}, shown(text, err))
	require.Equal(t, []string{"text that readers may not see is left out, first on page 1"}, text.Doubts)
}

func TestPDFNamesPagesWithoutText(t *testing.T) {
	text, err := PDF(pdfOf("", "", at(500, "", "Flood"), "", "70 70 90 90 re f"))
	require.NoError(t, err)
	require.Len(t, text.Doubts, 1)
	require.Contains(t, text.Doubts[0], "1 of its pages, first page 3")
}
