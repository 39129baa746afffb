package extract

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func TestPDFDoubtsWordsThatAnyKindOfLineCrosses(t *testing.T) {
	const (
		shading = "/Shading<</S<</ShadingType 2/ColorSpace/DeviceRGB/Coords[0 480 0 520]/Function<</FunctionType 2/Domain[0 1]/C0[1 0 0]/C1[1 1 0]/N 1>>>>>>"
		whole   = "Fire is covered. ¶ Subsidence is paying too."
	)
	page := func(note, drawn string) string {
		if note != "" {
			note = "/Annots[<</Rect[60 485 220 520]/F 4/C[1 0 0]/Subtype" + note + ">>]"
		}
		file := pdfOf(note, "", drawn+"\n"+at(600, "", "Fire is covered.")+at(500, "", "Subsidence is paying too."))
		return string(bytes.Replace(file, []byte("/Properties"), []byte(shading+"/Properties"), 1))
	}
	read := func(file string) (Text, error) {
		text, err := PDF([]byte(file))
		text.Doubts = slices.DeleteFunc(text.Doubts, func(doubt string) bool { return strings.Contains(doubt, "on top of a page") })
		return text, err
	}
	for _, file := range []string{
		page("/Ink/InkList[[70 503 130 504 200 502.5]]", ""), page("/Ink/BS<</W 3>>/InkList[[70 503 200 503]]", ""),
		page("/Ink/InkList[[71 503 92 503]]", ""), page("/Line/L[70 503 200 504]", ""), page("/PolyLine/Vertices[200 503 130 504 70 503]", ""),
		page("", "q 70 501 m 200 507 l S Q"), page("", "q 70 510 m 200 497 l S Q"),
		page("", "q 70 502.5 130 1.4 re W n /S sh Q"),
		page("", "q 1 0 0 RG 70 502 m 78 505 l 86 502 l 94 505 l 102 502 l 110 505 l 118 502 l S Q"),
	} {
		checkReadings(t, read, reading{file: file, want: "Fire is covered.", doubt: "may not see"})
	}
	for _, file := range []string{
		page("/Ink/InkList[[70 498.5 130 499 200 498]]", ""), page("/Line/L[70 499 200 498]", ""), page("/Line/L[100 490 101 515]", ""),
		page("/Ink/C[1 1 0]/CA 0.4/BS<</W 10>>/InkList[[70 503 130 500 200 507]]", ""), page("/Square", ""),
		page("", "q 60 485 160 30 re W n /S sh Q"),
	} {
		checkReadings(t, read, reading{file: file, want: whole})
	}
}
