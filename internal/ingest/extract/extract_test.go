package extract

import (
	"archive/zip"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// shown writes each paragraph as "page text", with # before a heading.
func shown(text Text, err error) []string {
	if err != nil {
		return []string{err.Error()}
	}
	var lines []string
	for _, p := range text.Paragraphs {
		mark := map[bool]string{true: "# "}[p.Heading]
		lines = append(lines, fmt.Sprint(p.Page, " ", mark, p.Text))
	}
	return lines
}

func TestHTMLGivesOnlyWhatIsShown(t *testing.T) {
	sheets := map[string]string{"a.css": `@import url("b.css"); .linked { visibility: hidden }`, "b.css": `#deep{opacity:0.0}`}
	text, err := HTML([]byte(`<!doctype html><meta charset="windows-1252"><title> Home
		policy</title><link rel="stylesheet" href="a.css">
		<style><!-- .draft, p > .old { DISPLAY : none !important } .kept::before { display: none } :bad( { x } --></style>
		<style>@media print { .kept { display: none } } @media screen { .screen { font-size: 0px } }
		.folded { max-height: 0; overflow: hidden } .kept { opacity: 0.5; font-size: 0.8em }</style>
		<h1>Cover</h1><p class="kept">The excess is <del>SECRET</del><ins>`+"\xa3"+`750</ins><s>SECRET</s>.<!-- SECRET -->
		<br>Flo<b>od</b> &amp; fire<span class="old">SECRET</span></p>
		<div hidden><p>SECRET</div><p class="draft">SECRET<p class="linked">SECRET<p id="deep">SECRET<p class="screen">SECRET
		<p style="color: red; display:none">SECRET<p style="position:absolute;left:-9999px">SECRET<p class="folded">SECRET</p>
		<script>SECRET</script><template>SECRET</template><dialog>SECRET</dialog><input type="hidden" value="SECRET">
		<div style="mso-element:comment-list">SECRET</div>
		<table><tr><th>Peril<th>Limit<tr><td><p>Hail</p><td>500</table>`),
		func(href string) []byte { return []byte(sheets[href]) })
	require.Equal(t, []string{"0 # Cover", "0 The excess is £750.\nFlood & fire", "0 Peril | Limit", "0 Hail | 500"},
		shown(text, err))
	require.Equal(t, "Home policy", text.Title)

	for _, saved := range []string{"<p>£5", "\ufeff<p>£5", "\xff\xfe<\x00p\x00>\x00\xa3\x005\x00"} {
		require.Equal(t, []string{"0 £5"}, shown(HTML([]byte(saved), nil)))
	}
	_, err = HTML([]byte(`<img src="scan.png">`), nil)
	require.ErrorIs(t, err, ErrScan)
	_, err = HTML([]byte(`<link rel="stylesheet" href="a">`), func(string) []byte { return []byte(`@import "a";`) })
	require.ErrorContains(t, err, "too many")
}

func wordFileOf(t testing.TB, body string, styles ...string) []byte {
	const ns = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range map[string]string{
		"word/document.xml": `<w:document` + ns + `><w:body>` + body + `</w:body></w:document>`,
		"word/_rels/document.xml.rels": `<Relationships><Relationship Type="x/styles" Target="styles.xml"/>
			<Relationship Type="x/theme" Target="theme.xml"/>
			<Relationship Type="x/footnotes" Target="/word/notes.xml"/></Relationships>`,
		"word/theme.xml": `<theme><themeElements><clrScheme><accent1><srgbClr val="101020"/></accent1></clrScheme></themeElements></theme>`,
		"word/styles.xml": `<w:styles` + ns + `><w:style w:styleId="U1"><w:name w:val="heading 1"/></w:style>
			<w:style w:styleId="Base"><w:rPr><w:vanish/></w:rPr></w:style>
			<w:style w:styleId="Note"><w:basedOn w:val="Base"/></w:style>` + strings.Join(styles, "") + `</w:styles>`,
		"word/notes.xml": `<w:footnotes` + ns + `><w:footnote w:id="1"><w:p>` + run("", "A note.") + `</w:p></w:footnote>
			<w:footnote w:id="2"><w:p>` + run("", "SECRET") + `</w:p></w:footnote></w:footnotes>`,
		"word/comments.xml": `<w:comments` + ns + `><w:p>` + run("", "SECRET") + `</w:p></w:comments>`,
	} {
		part, err := archive.Create(name)
		require.NoError(t, err)
		_, err = part.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return file.Bytes()
}

func run(properties, text string) string {
	return `<w:r><w:rPr>` + properties + `</w:rPr><w:t>` + text + `</w:t></w:r>`
}

func TestWordGivesOnlyWhatIsShown(t *testing.T) {
	secret := run("", "SECRET")
	field := func(mark string) string { return `<w:r><w:fldChar w:fldCharType="` + mark + `"/></w:r>` }
	cell := func(text string) string {
		return `<w:tc><w:tcPr><w:shd w:fill="203864"/></w:tcPr><w:p>` +
			run(`<w:color w:val="FFFFFF"/>`, text) + `</w:p></w:tc>`
	}
	body := `<w:p><w:pPr><w:pStyle w:val="U1"/></w:pPr>` + run("", "Cover") + `</w:p>
		<w:p>` + run("", "The excess is ") + `<w:del>` + secret + `<w:r><w:footnoteReference w:id="2"/></w:r></w:del>
		<w:moveFrom>` + secret + `</w:moveFrom><w:ins>` + run(`<w:vanish w:val="0"/>`, "750") + `</w:ins>` +
		run("<w:vanish/>", "SECRET") + run("<w:strike/>", "SECRET") + run(`<w:rStyle w:val="Note"/>`, "SECRET") +
		field("begin") + secret + field("separate") + run("", ".") + field("end") + run(`<w:color w:val="ffffff"/>`, " SECRET") +
		`<w:r><w:footnoteReference w:id="1"/></w:r></w:p>
		<w:p><w:pPr><w:pStyle w:val="Note"/></w:pPr>` + secret + `</w:p>
		<w:p><w:r><w:br w:type="page"/></w:r></w:p>
		<w:p><w:r><w:lastRenderedPageBreak/><w:t>Second.</w:t><w:lastRenderedPageBreak/><w:t>Third</w:t></w:r></w:p>
		<w:tbl><w:tr>` + cell("Hail") + cell("500") + `</w:tr><w:tr><w:trPr><w:del/></w:trPr>` + cell("SECRET") + `</w:tr></w:tbl>`
	file := wordFileOf(t, body)
	require.Equal(t, []string{"1 # Cover", "1 The excess is 750. […]", "1 A note.", "2 Second.", "3 Third", "3 Hail | 500"},
		shown(Word(file)))

	white := wordFileOf(t, "<w:p>"+run("", "Fire is. The excess is 750")+run(`<w:color w:val="ffffff"/>`, "SECRET")+run("", ". Hail is.")+"</w:p>")
	require.Equal(t, []string{"1 Fire is. […] Hail is."}, shown(Word(white)))

	long, err := Word(wordFileOf(t, strings.Repeat("<w:p>"+run("", "Nobody noted the pages.")+"</w:p>", 1000)))
	require.NoError(t, err)
	require.Zero(t, long.Paragraphs[999].Page)

	locked := oldContainer + strings.Join(strings.Split(encryptedStream+" ", ""), "\x00")
	for why, data := range map[string][]byte{
		"cut short": file[:len(file)/2], "old format": []byte(oldContainer), "locked": []byte(locked),
		"only pictures":   wordFileOf(t, "<w:p><w:r><w:drawing/></w:r></w:p>"),
		"unpacks to more": wordFileOf(t, strings.Repeat("<a/>", mostTags)),
		"damaged":         wordFileOf(t, "<w:p>"),
	} {
		_, err := Word(data)
		require.ErrorContains(t, err, why)
	}
}

// pdfOf makes a file with a page for each stream. PDFium rebuilds the table of objects.
func pdfOf(pageEntries, trailer string, streams ...string) []byte {
	var kids, objects strings.Builder
	for i, stream := range streams {
		fmt.Fprintf(&kids, "%d 0 R ", 10+2*i)
		fmt.Fprintf(&objects, "%d 0 obj <</Type/Page /Parent 2 0 R /MediaBox[0 0 595 842] /Contents %d 0 R %s /Resources "+
			"<</Font <</F <</Type/Font /Subtype/Type1 /BaseFont/Helvetica>> >> /Properties <</Off 3 0 R>> >> >> endobj\n"+
			"%[2]d 0 obj <</Length %[4]d>> stream\n%[5]s\nendstream endobj\n", 10+2*i, 11+2*i, pageEntries, len(stream), stream)
	}
	return fmt.Appendf(nil, "%%PDF-1.7\n1 0 obj <</Type/Catalog /Pages 2 0 R /OCProperties <</OCGs[3 0 R] /D <</OFF[3 0 R]>> >> >> "+
		"endobj\n2 0 obj <</Type/Pages /Kids[%s] /Count %d>> endobj\n3 0 obj <</Type/OCG /Name(draft)>> endobj\n%s"+
		"trailer <</Root 1 0 R %s>>\n%%%%EOF", &kids, len(streams), &objects, trailer)
}

func at(y int, state, text string) string {
	return fmt.Sprintf("q BT /F 11 Tf %s 72 %d Td (%s) Tj ET Q\n", state, y, text)
}

func TestPDFGivesOnlyWhatIsShown(t *testing.T) {
	const speckled = "q 200 0 0 20 70 695 cm BI /W 128 /H 1 /BPC 1 /CS /G /F /AHx ID 55555555555555555555555555555555> EI Q\n"
	first := at(760, "", "Flood is covered - all of it, with insur-") + at(747, "", "ance to follow.") +
		at(720, "", "The excess is 750.") + at(720, "3 Tr", "SECRET SECRET") +
		at(690, "1 g", "SECRET") + at(670, "3 Tr", "SECRET") + at(900, "", "SECRET") + at(650, "/F 0.5 Tf", "SECRET") +
		at(630, "", "SECRET") + "70 626 60 15 re f\n/OC /Off BDC " + at(610, "", "SECRET") + " EMC\n" +
		at(570, "", "SECRET secret") + "72 573 m 150 573 l S 72 718.5 m 160 718.5 l S\n" +
		at(590, "", "SECRET") + "70 546 200 15 re f\n" + at(550, "1 g", "White on black.")
	struck := "/Annots[<</Subtype/StrikeOut /Rect[70 586 140 602] /QuadPoints[70 602 140 602 70 586 140 586]>> " +
		"<</Subtype/Text /Rect[0 0 9 9] /Contents(SECRET)>>]"
	want := []string{
		"1 Flood is covered - all of it, with insurance to follow.", "1 The excess is 750.", "1 White on black.",
		"3 Read by OCR",
	}
	streams := []string{first, "", speckled + at(700, "3 Tr", "Read by OCR")}
	require.Equal(t, want, shown(PDF(pdfOf(struck, "", streams...))))
	require.Equal(t, want, shown(PDF(pdfOf(struck+"/CropBox[50 500 400 800]", "", streams...))))
	turned := pdfOf("/Rotate 90", "", "0 1 -1 0 842 0 cm "+at(500, "", "Landscape")+at(400, "1 g", "SECRET"))
	require.Equal(t, []string{"1 Landscape"}, shown(PDF(turned)))

	key := strings.Repeat("ab", 32)
	locked := fmt.Sprintf("/ID[<00><00>] /Encrypt <</Filter/Standard /V 1 /R 2 /P -4 /O<%s> /U<%[1]s>>>", key)
	for why, data := range map[string][]byte{
		"only pictures": pdfOf("", "", speckled), "locked": pdfOf("", locked, first), "damaged": []byte("%PDF-1.7\n"),
	} {
		_, err := PDF(data)
		require.ErrorContains(t, err, why)
	}
	require.Empty(t, shown(PDF(pdfOf("", "", ""))))
}
