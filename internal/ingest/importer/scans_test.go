package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	typedText = "BT /F 11 Tf 72 720 Td (Mr Quill was treated for a heart condition in March.) Tj ET\n"
	textLayer = "3 Tr " + typedText
	// These place a picture where the text is, above it, and all over the page.
	onLine, onTop, onPage = "270 0 0 12 70 717", "270 0 0 40 70 780", "595 0 0 842 0 0"
)

// pictureAt draws strokes, which differ for each n.
func pictureAt(place string, n int) string {
	return fmt.Sprintf("q %s cm BI /W 328 /H 1 /CS /G /BPC 1 /F /AHx ID %s%02x> EI Q\n", place, strings.Repeat("aa", 40), n)
}

func picture(n int) string { return pictureAt(onLine, n) }

func (s *site) writePDF(name string, pages ...string) {
	var kids, objects strings.Builder
	for i, page := range pages {
		fmt.Fprintf(&kids, "%d 0 R ", 10+2*i)
		fmt.Fprintf(&objects, "%d 0 obj <</Type/Page /Parent 2 0 R /Contents %d 0 R>> endobj\n"+
			"%[2]d 0 obj <</Length %d>> stream\n%s\nendstream endobj\n", 10+2*i, 11+2*i, len(page), page)
	}
	s.writeText(name, fmt.Sprintf("%%PDF-1.7\n1 0 obj <</Type/Catalog /Pages 2 0 R>> endobj\n"+
		"2 0 obj <</Type/Pages /Kids[%s] /Count %d /MediaBox[0 0 595 842] "+
		"/Resources <</Font <</F <</Type/Font /Subtype/Type1 /BaseFont/Helvetica>> >> >> >> endobj\n"+
		"%strailer <</Root 1 0 R>>\n%%%%EOF", &kids, len(pages), &objects))
}

func TestAScanIsKnownByItsPagesAndNotByALogo(t *testing.T) {
	logo, sheet := pictureAt(onTop, 9), pictureAt(onPage, 8)
	const stamp = "BT /F 11 Tf 72 20 Td (Received) Tj ET\n"
	for name, c := range map[string]struct {
		before, after []string
		isSame        bool
	}{
		"OCR":          {[]string{picture(1)}, []string{picture(1) + textLayer}, true},
		"text beneath": {[]string{sheet}, []string{strings.Repeat(typedText, 3) + sheet}, true},
		"stamped":      {[]string{sheet}, []string{sheet + stamp + textLayer}, true},
		"merged":       {[]string{picture(1)}, []string{picture(2), picture(1) + textLayer, picture(3)}, true},
		"split":        {[]string{picture(1), picture(2), picture(3)}, []string{picture(2) + textLayer}, true},
		"another":      {[]string{picture(1)}, []string{picture(2) + textLayer}, false},
		"logo":         {[]string{logo + picture(1)}, []string{logo + picture(2) + textLayer}, false},
		"logo alone":   {[]string{logo}, []string{logo + typedText}, false},
		"letterhead":   {[]string{sheet}, []string{sheet + strings.Repeat("1 0 0 1 0 -20 cm "+typedText, 3)}, false},
		"cover sheet":  {[]string{logo, picture(1)}, []string{logo, picture(2) + textLayer}, false},
	} {
		for _, way := range []string{"at once", "deleted first", "saved first"} {
			t.Run(name+" "+way, func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.write("hb/index.md", "index")
				s.writePDF("hb/scan0042.pdf", c.before...)
				s.loadBesideScans("hb")
				s.relate("doc:hb/scan0042.pdf", "blocked", "user:ben")
				if way == "saved first" {
					s.writePDF("hb/report.pdf", c.after...)
					s.loadBesideScans("hb")
					require.Empty(t, s.restrictionsOf("doc:hb/report.pdf"))
				}
				if s.remove("hb/scan0042.pdf"); way == "deleted first" {
					s.loadBesideScans("hb")
				}
				s.writePDF("hb/report.pdf", c.after...)
				s.loadBesideScans("hb")
				if c.isSame {
					s.requireWalled("hb/report.pdf")
				} else {
					s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/report.pdf")
				}
			})
		}
	}
}
