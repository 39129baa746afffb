package extract

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/html/charset"
)

// A reading is what a file should give: its paragraphs, parted by " ¶ ", and a part of its only doubt, if it has one.
type reading struct{ file, want, doubt string }

func checkReadings(t *testing.T, read func(file string) (Text, error), readings ...reading) {
	t.Helper()
	for _, r := range readings {
		text, err := read(r.file)
		var paragraphs []string
		for _, p := range text.Paragraphs {
			paragraphs = append(paragraphs, p.Text)
		}
		assert.NoError(t, err, r.file)
		assert.Equal(t, r.want, strings.Join(paragraphs, " ¶ "), r.file)
		if r.doubt == "" {
			assert.Empty(t, text.Doubts, r.file)
		} else if assert.Len(t, text.Doubts, 1, r.file) {
			assert.Contains(t, text.Doubts[0], r.doubt, r.file)
		}
	}
}

func readHTML(file string) (Text, error) { return HTML([]byte(file), nil) }

func TestHTMLTablesKeepTheirColumns(t *testing.T) {
	const head, served = "<table><tr><th>Covered<th>Excluded", "Covered | Excluded ¶ "
	checkReadings(t, readHTML,
		reading{file: head + "<tr><td><td>Subsidence<tr><td>Fire<td><tr><td><td>", want: served + "| Subsidence ¶ Fire |"},
		reading{file: head + "<tr><td rowspan=2>Fire<td>Wear<tr><td>Rot", want: served + "Fire | Wear ¶ Fire | Rot"},
		reading{file: head + "<th>Limit<tr><td colspan=2>Any<td>5", want: "Covered | Excluded | Limit ¶ Any | | 5"},
		reading{file: head + "<tr><td>a|b<td>10<br>20<div>30</div>", want: served + "a¦b | 10; 20; 30"},
		reading{file: head + "<tr><td><td><h3>Rot</h3><ul><li>dry<li>wet</ul>", want: served + "| Rot; dry; wet"},
		reading{file: head + "<tr><td><table><tr><td>a<td>b</table><td>Rot", want: served + "a ¦ b | Rot"},
		reading{file: head + "<tr><td style=visibility:hidden>x<td>Rot", want: served + "| Rot"},
		reading{file: head + "<tr><td><img src=tick.png><td>Rot", want: served + "[…] | Rot", doubt: "picture"},
		reading{file: "<table><tfoot><tr><td>Sum<td>3<tbody><tr><td>One<td>3", want: "One | 3 ¶ Sum | 3"},
		reading{file: "<table><tr><td><p>Menu<td><h1>Cover</h1><p>Fire", want: "Menu ¶ Cover ¶ Fire"},
		reading{
			file: "<style>.t{display:table}.t>p{display:table-row}b{display:table-cell}</style>" +
				"<div class=t><p><b>Covered</b><b>Excluded</b><p><b></b><b>Rot</b></div>",
			want: served + "| Rot",
		},
		reading{file: "<pre>Covered  Excluded\n         Rot</pre>", want: "Covered  Excluded\n         Rot"},
	)
}

func TestHTMLKeepsFiguresAndAnswers(t *testing.T) {
	checkReadings(t, readHTML,
		reading{file: "<center>10</center><center>20</center><b style=display:block>30</b>40", want: "10 ¶ 20 ¶ 30 ¶ 40"},
		reading{file: "<div style=display:flex><b>10</b><b>20</b></div>", want: "10 20"},
		reading{file: "10<sup>-3</sup> 2<sup>n</sup> 1<sup>st</sup> 11<sub>2</sub> CO<sub>2</sub>", want: "10⁻³ 2^n 1st 11₂ CO2"},
		reading{file: "500<span style=vertical-align:super>1</span> <font face=Symbol>³ m</font>", want: "500¹ ≥ μ"},
		reading{file: "2<math><mfrac><mn>1</mn><mrow><mi>n</mi><mo>+</mo><mn>1</mn></mrow></mfrac></math>", want: "2 1/(n+1)"},
		reading{file: "Pay <math><mroot><mn>8</mn><mn>3</mn></mroot></math>", want: "Pay […]", doubt: "formula"},
		reading{file: "Pay \uf02d15", want: "Pay […]15", doubt: "symbol"},
		reading{file: "<input type=radio>Yes<input type=radio checked>No", want: "☐ Yes ☒ No"},
		reading{file: "Name<input value=Ana><input type=password value=SECRET><textarea>Hail</textarea>", want: "Name Ana Hail"},
		reading{file: "<select><option>Accepted<option selected>Declined</select>", want: "Declined"},
		reading{file: "See <iframe src=terms.html></iframe>", want: "See […]", doubt: "embedded"},
		reading{file: "See <svg><text>500</text></svg>", want: "See […]", doubt: "drawing"},
		reading{file: "LM-1<img width=800 height=1100>", want: "LM-1", doubt: "OCR"},
		reading{file: "<ol start=7><li><p>Wear<ol type=a><li>Rot</ol><li hidden>x<li>Frost</ol>", want: "7. Wear ¶ a. Rot ¶ 8. Frost"},
		reading{file: "<ol style=list-style:armenian><li>Wear</ol>", want: "Wear", doubt: "number of a clause"},
		reading{file: "<p><img src=logo.png>Less <img src=minus.png>15<img src=end.png>", want: "Less […]15", doubt: "picture"},
		reading{file: "<style>b{display:inline-block}</style><b>10</b><b>20</b> <b>a</b><b>t</b>", want: "10 20 at"},
		reading{file: "洪\n水 and\nfire", want: "洪水 and fire"},
	)
}

func TestHTMLNeverGuessesAnEncoding(t *testing.T) {
	in := func(label, text string) string {
		encoding, _ := charset.Lookup(label)
		saved, err := encoding.NewEncoder().String(text)
		require.NoError(t, err)
		return saved
	}
	late := "<!--" + strings.Repeat(" ", 2000) + "-->"
	checkReadings(t, readHTML,
		reading{file: in("latin2", `<?xml version="1.0" encoding="ISO-8859-2"?><p>Łódź`), want: "Łódź"},
		reading{file: in("cp1251", late+`<meta charset=windows-1251><p>полис`), want: "полис"},
		reading{file: in("sjis", late+`<meta http-equiv=Content-Type content="text/html; charset=Shift_JIS">保険`), want: "保険"},
		reading{file: in("iso-2022-jp", `<meta charset=iso-2022-jp>保険`), want: "保険"},
		reading{file: "<meta charset=latin1><p>Zoë", want: "Zoë"},
		reading{file: late + "<meta charset=utf-8><p>Zoë<p>Fee \xa35", want: "Zoë", doubt: "encoding"},
		reading{file: "<p>Zoë<p>Fee <b>\xa3</b>5", want: "Zoë", doubt: "encoding"},
		reading{file: "<meta charset=latin1><p>Zoë pays \xa39<p>Fee \xa35", want: "Fee £5", doubt: "encoding"},
		reading{file: "<meta charset=unheard-of><p>Fire<p>\xef\xee\xeb", want: "Fire", doubt: "encoding"},
	)
	for _, file := range []string{in("cp1251", "<p>полис"), "<\x00p\x00>\x00a\x00"} {
		_, err := readHTML(file)
		require.ErrorIs(t, err, ErrUnclear)
	}
}

// withNumbering adds that part to a Word file.
func withNumbering(t *testing.T, file []byte, numbering string) []byte {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	parts := map[string]string{"word/numbering.xml": "<numbering>" + numbering + "</numbering>"}
	for _, part := range archive.File {
		opened, err := part.Open()
		require.NoError(t, err)
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		parts[part.Name] = strings.Replace(string(content),
			"<Relationships>", `<Relationships><Relationship Type="x/numbering" Target="numbering.xml"/>`, 1)
	}
	var changed bytes.Buffer
	writer := zip.NewWriter(&changed)
	for name, content := range parts {
		part, err := writer.Create(name)
		require.NoError(t, err)
		_, err = io.WriteString(part, content)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return changed.Bytes()
}

// para takes text, or XML.
func para(parts ...string) string {
	for i, part := range parts {
		if !strings.HasPrefix(part, "<") {
			parts[i] = run("", part)
		}
	}
	return "<w:p>" + strings.Join(parts, "") + "</w:p>"
}

func wordReaderOf(t *testing.T) func(string) (Text, error) {
	return func(body string) (Text, error) { return Word(wordFileOf(t, body)) }
}

func TestWordTablesKeepTheirColumns(t *testing.T) {
	tc := func(properties, content string) string {
		return "<w:tc><w:tcPr>" + properties + "</w:tcPr>" + content + "</w:tc>"
	}
	table := func(rows ...string) string {
		head := tc("", para("Covered")) + tc(`<w:vMerge w:val="restart"/>`, para("Excluded"))
		return "<w:tbl><w:tr>" + head + "</w:tr><w:tr>" + strings.Join(rows, "</w:tr><w:tr>") + "</w:tr></w:tbl>"
	}
	const served, note = "Covered | Excluded ¶ ", `<w:r><w:footnoteReference w:id="1"/></w:r>`
	rot := tc("", para("Rot"))
	box := "<w:r><w:pict><w:txbxContent>" + para("Draft") + "</w:txbxContent></w:pict></w:r>"
	checkReadings(t, wordReaderOf(t),
		reading{file: table(tc("", para())+rot, rot+tc("", para())), want: served + "| Rot ¶ Rot |"},
		reading{file: table(`<w:trPr><w:gridBefore w:val="1"/></w:trPr>` + rot), want: served + "| Rot"},
		reading{file: table(tc(`<w:gridSpan w:val="2"/>`, para("Any")) + rot), want: served + "Any | | Rot"},
		reading{file: table(rot + tc("<w:vMerge/>", para())), want: served + "Rot | Excluded"},
		reading{file: table(tc("", para("10")+para("20")) + "<w:sdt><w:sdtContent>" + rot + "</w:sdtContent></w:sdt>"), want: served + "10; 20 | Rot"},
		reading{file: table(tc("", table(rot+rot)) + rot), want: served + "Covered ¦ Excluded; Rot ¦ Rot | Rot"},
		reading{file: table(tc("", para("Fire", note)) + rot), want: served + "Fire | Rot ¶ A note."},
		reading{file: table(tc("", para("Fire")) + tc("", para("Dry ", "<w:r><w:lastRenderedPageBreak/></w:r>", "rot"))), want: served + "Fire | Dry rot"},
		reading{file: para("We do not ", box, "pay."), want: "We do not pay. ¶ Draft"},
		reading{file: para("<w:r><w:tab/></w:r>", "Rot"), want: "\tRot"},
	)
}

func TestWordKeepsFiguresAndAnswers(t *testing.T) {
	sym := func(font, code string) string {
		return fmt.Sprintf(`<w:r><w:sym w:font=%q w:char=%q/></w:r>`, font, code)
	}
	field := func(form, code string) string {
		return `<w:r><w:fldChar w:fldCharType="begin"><w:ffData>` + form + `</w:ffData></w:fldChar><w:instrText>` + code +
			`</w:instrText><w:fldChar w:fldCharType="end"/></w:r>`
	}
	math := func(name string, parts ...string) string {
		inner := ""
		for i := 0; i < len(parts); i += 2 {
			inner += fmt.Sprintf("<%s><r><t>%s</t></r></%[1]s>", parts[i], parts[i+1])
		}
		return fmt.Sprintf(`<oMath xmlns="x/math"><%s>%s</%[1]s></oMath>`, name, inner)
	}
	const choices = `<w:listEntry w:val="Accepted"/><w:listEntry w:val="Declined"/></w:ddList>`
	checkReadings(t, wordReaderOf(t),
		reading{file: para(sym("Symbol", "F0B3"), sym("Symbol", "002D"), "15", sym("Wingdings", "F0FE")), want: "≥−15☑"},
		reading{file: para("10 ", run(`<w:rFonts w:ascii="Symbol"/>`, "m"), "m"), want: "10 μm"},
		reading{file: para("Pay ", sym("Webdings", "F061"), "15"), want: "Pay […]15", doubt: "symbol"},
		reading{file: para("2", math("f", "num", "1", "den", "3"), "0"), want: "2 1/3 0"},
		reading{file: para(math("sSup", "e", "1+r", "sup", "12")), want: "(1+r)^12"},
		reading{file: para("Pay ", math("nary", "e", "3")), want: "Pay […]", doubt: "formula"},
		reading{
			file: para(field(`<w:checkBox><w:default w:val="1"/><w:checked w:val="0"/></w:checkBox>`, ""), "Yes",
				field(`<w:checkBox><w:checked/></w:checkBox>`, ""), "No"),
			want: "☐ Yes ☒ No",
		},
		reading{file: para(field(`<w:ddList><w:result w:val="1"/>`+choices, "")), want: "Declined"},
		reading{file: para("Is ", field(`<w:ddList><w:result w:val="2"/>`+choices, "")), want: "Is […]", doubt: "answer"},
		reading{file: para("Pay ", field("", `EQ \f(1,3)`), field("", `XE "SECRET"`)), want: "Pay […]", doubt: "field"},
		reading{file: para("Pay", `<w:r><w:fldChar w:fldCharType="begin"/></w:r>`) + para("nothing"), want: "Pay", doubt: "never closed"},
		reading{file: para("<w:pPr><w:rPr><w:del/></w:rPr></w:pPr>", "We do ") + para("not pay."), want: "We do not pay."},
		reading{file: para("Terms") + "<w:altChunk/>", want: "Terms", doubt: "embedded"},
		reading{file: para("See ", "<w:r><w:object/></w:r>"), want: "See […]", doubt: "embedded"},
		reading{file: para("See", `<w:r><w:drawing><graphicData uri="x/chart"/></w:drawing></w:r>`), want: "See", doubt: "embedded"},
		reading{
			file: para("LM-1", `<w:r><w:drawing><inline><extent cx="6000000" cy="9000000"/><blip/></inline></w:drawing></w:r>`),
			want: "LM-1", doubt: "OCR",
		},
		reading{file: para("We ", "<w:unheardOf>"+run("", "never")+"</w:unheardOf>", " pay"), want: "We […] pay", doubt: "can't be read"},
		reading{file: para("A change of ", "<w:r><w:lastRenderedPageBreak/></w:r>", "control. Next."), want: "A change of control. ¶ Next."},
	)
}

func TestWordNumbersItsClauses(t *testing.T) {
	const numbering = `<abstractNum abstractNumId="0">
		<lvl ilvl="0"><start val="7"/><numFmt val="decimal"/><lvlText val="%1."/></lvl>
		<lvl ilvl="1"><start val="1"/><numFmt val="lowerRoman"/><lvlText val="%1(%2)"/></lvl>
		<lvl ilvl="2"><start val="1"/><numFmt val="hebrew1"/><lvlText val="%3"/></lvl></abstractNum>
		<num numId="1"><abstractNumId val="0"/></num>
		<num numId="2"><abstractNumId val="0"/><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride></num>`
	clause := func(list, depth int, mark string) string {
		return para(fmt.Sprintf(`<pPr><numPr><ilvl val="%d"/><numId val="%d"/></numPr><rPr>%s</rPr></pPr>`, depth, list, mark), "x")
	}
	top, inner := clause(1, 0, ""), clause(1, 1, "")
	checkReadings(t, func(body string) (Text, error) { return Word(withNumbering(t, wordFileOf(t, body), numbering)) },
		reading{file: top + inner + inner + top + inner, want: "7. x ¶ 7(i) x ¶ 7(ii) x ¶ 8. x ¶ 8(i) x"},
		reading{file: top + clause(2, 0, "") + clause(2, 0, "") + clause(0, 0, ""), want: "7. x ¶ 1. x ¶ 2. x ¶ x"},
		reading{file: top + clause(1, 0, "<del/>") + top, want: "7. x ¶ 8. xx"},
		reading{file: clause(1, 2, ""), want: "x", doubt: "number of a clause"},
	)
}

// put draws lines of text below one another.
func put(x, y int, lines ...string) (stream string) {
	for i, line := range lines {
		stream += fmt.Sprintf("BT /F 11 Tf %d %d Td (%s) Tj ET\n", x, y-14*i, line)
	}
	return stream
}

// rowByRow draws lines whose cells are parted by bars.
func rowByRow(width int, rows ...string) (stream string) {
	for i, row := range rows {
		for j, text := range strings.Split(row, "|") {
			stream += put(72+width*j, 700-14*i, text)
		}
	}
	return stream
}

func readPages(streams string) (Text, error) {
	return PDF(pdfOf("", "", strings.Split(streams, "\f")...))
}

func TestPDFColumnsAndTablesAreReadAsTheyLook(t *testing.T) {
	left := []string{"We will pay for damage that is", "caused by fire, by lightning or", "by an explosion in the home."}
	right := []string{"We will not pay for damage that", "is caused by frost, by rot or by", "any gradual wear and tear."}
	var rows, capitals []string
	staggered := ""
	for i := range left {
		rows = append(rows, left[i]+"|"+right[i])
		capitals = append(capitals, strings.ToUpper(rows[i]))
		staggered += put(72, 700-14*i, left[i]) + put(330, 693-14*i, right[i])
	}
	unsure := append(slices.Clone(capitals), capitals[0])
	columns := strings.Join(left, " ") + " ¶ " + strings.Join(right, " ")
	checkReadings(t, readPages,
		reading{file: rowByRow(260, rows...), want: columns},
		reading{file: rowByRow(165, rows...), want: columns},
		reading{file: put(72, 700, left...) + put(330, 700, right...), want: columns},
		reading{file: put(72, 760, "Cover") + rowByRow(260, unsure...), want: "Cover", doubt: "columns"},
		reading{file: rowByRow(260, capitals...), want: strings.ToUpper(columns)},
		reading{file: staggered, want: columns},
		reading{
			file: put(72, 700, "Peril", "Fire", "Flood", "Hail") + put(200, 700, "Limit", "100", "", "200"),
			want: "Peril | Limit ¶ Fire | 100 ¶ Flood | ¶ Hail | 200",
		},
		reading{
			file: rowByRow(120, "Covered|Excluded", "Burst pipes|Wear", "|Subsidence", "Fire|", "Hail|Frost"),
			want: "Covered | Excluded ¶ Burst pipes | Wear ¶ | Subsidence ¶ Fire | ¶ Hail | Frost",
		},
		reading{
			file: rowByRow(66, "Animal|Description|Price ($)", "Gnat|per gram|13.65", "|each|0.01"),
			want: "Animal | Description | Price ($) ¶ Gnat | per gram | 13.65 ¶ | each | 0.01",
		},
		reading{file: rowByRow(40, "100|200|300", "|5|", "1||3"), want: "100 | 200 | 300 ¶ | 5 | ¶ 1 | | 3"},
		reading{
			file: rowByRow(200, "Fire|paid in full if it is reported", "|within thirty days", "Rot|never paid"),
			want: "Fire | paid in full if it is reported within thirty days ¶ Rot | never paid",
		},
		reading{
			file: put(72, 700, "Burst", "Pipes") + put(200, 700, "Wear") + put(200, 660, "Rot"),
			want: "Burst Pipes | Wear ¶ | Rot",
		},
		reading{
			file: put(72, 700, "To make the files, a person runs    autoreconf    -f", "and waits a while."),
			want: "To make the files, a person runs autoreconf -f and waits a while.",
		},
		reading{file: rowByRow(30, "7.1|Wear and tear", "7.2|Frost"), want: "7.1 Wear and tear 7.2 Frost"},
	)
}

func TestPDFKeepsFiguresAndBrokenWords(t *testing.T) {
	third := put(72, 700, "We pay") + put(115, 707, "1") + put(115, 693, "3") + "114 704 m 122 704 l S " + put(126, 700, "of it")
	checkReadings(t, readPages,
		reading{file: put(72, 700, "Less") + "98 703.5 6 0.7 re f " + put(105, 700, "15%"), want: "Less […] 15%", doubt: "drawn"},
		reading{
			file: put(72, 700, "Yes") + put(115, 700, "No") + "101 699 9 9 re 101 699 m 110 708 l 110 699 m 101 708 l S",
			want: "Yes […] No", doubt: "drawn",
		},
		reading{file: third, want: "We pay 1/3 of it"},
		reading{file: "BT /F 11 Tf 72 500 Td (10) Tj /F 7 Tf 4 Ts (-3) Tj ET", want: "10⁻³"},
		reading{file: put(72, 700, "under CLM-", "2026-004417 and CLM-2026-", "009911 in Stoke-", "On-Trent"), want: "under CLM-2026-004417 and CLM-2026-009911 in Stoke-On-Trent"},
		reading{
			file: put(72, 700, "Tell us of any change of") + put(300, 30, "1") + "\f" + put(72, 700, "control. Then pay.") + put(300, 30, "2"),
			want: "Tell us of any change of control. ¶ 1 ¶ Then pay. ¶ 2",
		},
	)
	nameless := bytes.Replace(pdfOf("", "", put(72, 700, "Pay A15")),
		[]byte("/Helvetica"), []byte("/Helvetica /ToUnicode 4 0 R"), 1)
	const toPrivate = "1 beginbfchar <41> <E001> endbfchar"
	nameless = bytes.Replace(nameless, []byte("trailer"),
		fmt.Appendf(nil, "4 0 obj <</Length %d>> stream\n%s\nendstream endobj\ntrailer", len(toPrivate), toPrivate), 1)
	checkReadings(t, func(file string) (Text, error) { return PDF([]byte(file)) },
		reading{file: string(nameless), want: "Pay […]15", doubt: "symbol"})
}

func TestPDFFormsKeepTheirAnswers(t *testing.T) {
	const look = "BT /F 11 Tf 2 4 Td ($1,200.50) Tj ET"
	read := func(annotations string) (Text, error) {
		file := pdfOf("/Annots["+annotations+"]", "", put(72, 700, "Paid:")+put(200, 700, "Yes")+put(245, 700, "No"))
		return PDF(bytes.Replace(file, []byte("trailer"), fmt.Appendf(nil, "4 0 obj <</Subtype/Form /BBox[0 0 70 16] /Resources "+
			"<</Font <</F <</Type/Font /Subtype/Type1 /BaseFont/Helvetica>> >> >> /Length %d>> stream\n%s\nendstream endobj\ntrailer",
			len(look), look), 1))
	}
	const amount = "<</Subtype/Widget /FT/Tx /V(1200.5) /Rect[105 696 175 712] "
	const box = "<</Subtype/Widget /FT/Btn /AS/%s /Rect[%d 698 %d 709]>>"
	checkReadings(t, read,
		reading{file: amount + "/AP <</N 4 0 R>> >>", want: "Paid: $1,200.50 | Yes | No"},
		reading{file: amount + "/F 2 /AP <</N 4 0 R>> >>", want: "Paid: | Yes | No"},
		reading{file: amount + ">>", want: "Paid: […] | Yes | No", doubt: "answer"},
		reading{file: fmt.Sprintf(box+box, "Off", 186, 197, "On", 231, 242), want: "Paid: ☐ Yes ☒ No"},
		reading{file: "<</Subtype/FreeText /Rect[105 696 175 712] /AP <</N 4 0 R>> >>", want: "Paid: | Yes | No", doubt: "typed"},
	)
}

func TestPDFNamesScansAndAttachments(t *testing.T) {
	var dots strings.Builder
	for i := range 64 * 80 {
		dots.WriteString(map[bool]string{true: "20", false: "FF"}[i/64%4 == 0 && i%9 != 0])
	}
	picture := func(width, height int) string {
		return fmt.Sprintf("q %d 0 0 %d 0 50 cm BI /W 64 /H 80 /BPC 8 /CS /G /F /AHx ID %s> EI Q\n", width, height, &dots)
	}
	stamp := put(500, 20, "LM-000100")
	checkReadings(t, readPages,
		reading{file: put(72, 700, "Dear Ana,") + "\f" + picture(500, 400) + stamp, want: "Dear Ana, ¶ LM-000100", doubt: "page 2"},
		reading{file: picture(100, 100) + stamp, want: "LM-000100"},
	)
	_, err := readPages(picture(595, 790) + stamp + "\f" + picture(595, 790))
	require.ErrorIs(t, err, ErrScan)
	attached := bytes.Replace(pdfOf("", "", stamp), []byte("/Type/Catalog"),
		[]byte("/Type/Catalog /Names <</EmbeddedFiles <</Names[(terms) <</Type/Filespec /F(terms)>>]>> >>"), 1)
	text, err := PDF(attached)
	require.NoError(t, err)
	require.Equal(t, []string{"the files that are attached to it are left out"}, text.Doubts)
}

func TestTextThatAStyleSheetAddsIsNamed(t *testing.T) {
	page := func(rule string) string { return "<style>" + rule + "</style><p class=x>covered<p hidden class=y>old" }
	checkReadings(t, readHTML,
		reading{file: page(`.x::before{content:"Not "}`), want: "[…]covered", doubt: "style sheet adds"},
		reading{file: page(`body > p:after{content:counter(clause)}`), want: "covered", doubt: "style sheet adds"},
		reading{file: page(`p{&::before{content:"\2717"}}`), want: "[…]covered", doubt: "style sheet adds"},
		reading{file: page(`.x::before{content:"\f101"} .x::after{content:""; display:none}`), want: "covered"},
		reading{file: page(`.y::before, .z::before{content:"Not "}`), want: "covered"},
	)
}
