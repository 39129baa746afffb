package extract

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHTMLTellsDecorationFromACover(t *testing.T) {
	const dark, doubt = "position:absolute;background:#111;", "may not see"
	beside := func(box string) string { return `<p>Fire<div style="position:relative"><p>SECRET</p>` + box + "</div>" }
	checkReadings(t, func(file string) (Text, error) { return HTML([]byte(file), nil) },
		reading{file: `<div style="` + dark + `top:0;left:0;width:100%;height:40px"></div><p style="margin-top:60px">Fire<p>Hail`, want: "Fire ¶ Hail"},
		reading{file: `<div style="` + dark + `top:0;left:0;width:90px;height:100%"></div><p style="margin-left:99px">Fire`, want: "Fire"},
		reading{file: `<p><i style="` + dark + `width:10px;height:10px"></i>Fire`, want: "Fire"},
		reading{file: `<style>p::before{content:"";` + dark + `left:0;width:24px;height:24px}</style><p style="padding:0 30px">Fire`, want: "Fire"},
		reading{file: `<div style="position:fixed;background:#111;top:0;left:0;width:100%;height:40px"></div><p>Fire`, want: "Fire"},
		reading{file: `<p style="background:#eee;color:color-mix(in srgb, red, black)">Fire`, want: "Fire"},
		reading{file: `<p style="font-family:Symbol"><b style="font:bold 12px/1.5 Arial">Fire </b>a`, want: "Fire α"},
		reading{file: `<p style='font:12px "Symbol"'>a`, want: "α"},
		reading{file: beside(`<i style="` + dark + `top:0;left:0;width:90px;height:20px"></i>`), want: "Fire", doubt: doubt},
		reading{file: beside(`<div> <div style="` + dark + `inset:0"></div> </div>`), want: "Fire", doubt: doubt},
		reading{file: beside(`<div style="position:fixed;background:#000;top:40px;width:300px;height:40px"></div>`), want: "Fire", doubt: doubt},
		reading{file: beside(`<style>div::after{content:"";` + dark + `inset:0}</style>`), want: "Fire", doubt: doubt},
	)
}

func TestWordTellsDecorationFromACover(t *testing.T) {
	const (
		band    = `<wsp><spPr><solidFill><srgbClr val="1F4E79"/></solidFill></spPr></wsp>`
		label   = `<wsp><spPr><solidFill><srgbClr val="FFFFFF"/></solidFill></spPr><txbx><txbxContent><p><r><t>GONE</t></r></p></txbxContent></txbx></wsp>`
		picture = "<pic/>"
	)
	with := func(shape, from string, x, y, height int) string {
		return para("One") + para(fmt.Sprintf(`<w:r><w:drawing><anchor><positionH relativeFrom="column"><posOffset>%d</posOffset></positionH>`+
			`<positionV relativeFrom=%q><posOffset>%d</posOffset></positionV><extent cx="1900000" cy="%d"/><wrapNone/>%s</anchor></w:drawing></w:r>`,
			x*12700, from, y*12700, height*12700, shape), "Two")
	}
	const section = `<w:sectPr><w:pgSz w:w="12240" w:h="15840"/><w:pgMar w:top="720" w:bottom="720" w:left="720" w:right="720"/></w:sectPr>`
	for file, isShown := range map[string]bool{
		with(band, "page", 0, 0, 20): true, with(band, "page", 0, 760, 20) + section: true, with(band, "page", 0, 30, 20) + section: false,
		with(picture, "paragraph", 0, 0, 16): false, with(picture, "paragraph", 300, 0, 16): true, with(picture, "paragraph", 300, 0, 60): true,
		with(label, "paragraph", 0, 0, 16): false, with(label, "paragraph", 300, 0, 16): true,
	} {
		text, _ := wordReaderOf(t)(file) // it is refused if all of it is covered
		require.Equal(t, isShown, strings.Contains(joined(&text), "Two"), file)
	}
}

func TestPDFDoubtsAWordThatIsRetypedInPlace(t *testing.T) {
	retyped := func(old, now string) string {
		return put(72, 740, "Paid.") + put(120, 700, old) + "q 1 g 118 696 60 14 re f Q " + put(120, 700, now)
	}
	for _, now := range []string{"25000", "15900", "15001", "150000"} {
		text, err := readPages(retyped("15000", now))
		require.NoError(t, err)
		require.Regexp(t, `^\D*(`+now+`)?\D*$`, text.Paragraphs[len(text.Paragraphs)-1].Text)
		require.True(t, len(text.Doubts) > 0 || strings.Contains(joined(&text), now), now)
	}
	text, err := readPages(retyped("15000", "27999"))
	require.NoError(t, err)
	require.Contains(t, joined(&text), "27999")
}

func TestPDFKeepsTextUnderAFaintWatermark(t *testing.T) {
	text, err := readPages(put(72, 700, "Flood is not covered.") + put(72, 600, "Fire is.") + "0.85 g " + put(74, 701, "Confidential copy"))
	require.NoError(t, err)
	require.Contains(t, joined(&text), "Flood is not covered.")
	text, err = readPages(put(72, 700, "SECRET") + put(72, 600, "Fire is.") + put(72, 700, "#######"))
	require.NoError(t, err)
	require.NotContains(t, joined(&text), "SECRET")
}

func TestPDFPlacesALigatureInAForm(t *testing.T) {
	const inner = "BT /F 44 Tf 0 400 Td (The ) Tj /Span <</ActualText(fl)>> BDC (fl) Tj EMC (ood is covered.) Tj ET"
	form := fmt.Sprintf("9 0 obj <</Subtype/Form /BBox[0 0 900 900] /Length %d>> stream\n%s\nendstream endobj\n10 0 obj", len(inner), inner)
	file := bytes.Replace(pdfOf("", "", "0.25 0 0 0.25 72 600 cm /X Do"), []byte("10 0 obj"), []byte(form), 1)
	text, err := PDF(bytes.Replace(file, []byte("/Properties"), []byte("/XObject <</X 9 0 R>> /Properties"), 1))
	require.NoError(t, err)
	require.Equal(t, "1 The flood is covered.", joined(&text))
	require.Empty(t, text.Doubts)
}
