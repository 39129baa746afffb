package source

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/validate"
)

const relationType = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"

var escaped = strings.NewReplacer("<", "&lt;", `"`, "&quot;")

// relations takes pairs of a type and a target. Each has its type as its id.
func relations(pairs ...string) (xml string) {
	for i := 0; i < len(pairs); i += 2 {
		xml += fmt.Sprintf(`<Relationship Id="%s" Type="%s/%[1]s" Target="%[3]s"/>`, pairs[i], relationType, pairs[i+1])
	}
	return `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">` + xml + "</Relationships>"
}

func packed(t *testing.T, parts map[string]string) []byte {
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for name, text := range parts {
		part, err := archive.Create(name)
		require.NoError(t, err)
		fmt.Fprint(part, text)
	}
	require.NoError(t, archive.Close())
	return out.Bytes()
}

// A book has one sheet. Its style 1 has the format, which is a code or a built-in id, and the font.
type book struct{ name, rows, after, format, font, ruleStyle, shared string }

func (b book) bytes(t *testing.T) []byte {
	const space = `xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"`
	id, isBuiltIn := strings.CutPrefix(b.format, "id ")
	if !isBuiltIn {
		id = "164"
	}
	return packed(t, map[string]string{
		"_rels/.rels":                relations("officeDocument", "xl/workbook.xml"),
		"xl/_rels/workbook.xml.rels": relations("worksheet", "worksheets/sheet1.xml", "styles", "styles.xml", "sharedStrings", "sharedStrings.xml"),
		"xl/workbook.xml": fmt.Sprintf(`<workbook %s xmlns:r=%q><sheets><sheet name="%s" sheetId="1" r:id="worksheet"/></sheets></workbook>`,
			space, relationType, cmp.Or(b.name, "Sheet1")),
		"xl/styles.xml": fmt.Sprintf(`<styleSheet %s><numFmts><numFmt numFmtId="164" formatCode="%s"/></numFmts><fonts><font/><font>%s</font></fonts>`+
			`<cellXfs><xf numFmtId="0" fontId="0"/><xf numFmtId="%s" fontId="1"/></cellXfs><dxfs><dxf>%s</dxf></dxfs></styleSheet>`,
			space, escaped.Replace(cmp.Or(b.format, "General")), b.font, id, b.ruleStyle),
		"xl/sharedStrings.xml":     fmt.Sprintf("<sst %s><si>%s</si></sst>", space, b.shared),
		"xl/worksheets/sheet1.xml": fmt.Sprintf("<worksheet %s><sheetData>%s</sheetData>%s</worksheet>", space, b.rows, b.after),
	})
}

// between returns a row with a cell between two words.
func between(cell string) string {
	return `<row><c t="inlineStr"><is><t>A</t></is></c>` + cell + `<c t="inlineStr"><is><t>Z</t></is></c></row>`
}

func number(value string) string { return between(`<c s="1"><v>` + value + `</v></c>`) }

func textOf(c Content) string {
	var texts []string
	for _, chunk := range c.Document.GetChunks() {
		texts = append(texts, chunk.GetText())
	}
	return strings.Join(texts, "\n\n")
}

func TestACellIsReadAsItIsShown(t *testing.T) {
	const scaled, result = `[>=1000000]0.0,,"M";[>=1000]0.0,"k";0`, `<c s="1" t="str"><f>X1</f><v>SECRET</v></c>`
	const shared, noted = `<c s="1" t="s"><v>0</v></c>`, `<r><t>$5,000</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>1</t></r>`
	const dashed = `<numFmt formatCode="_(* #,##0.00_);_(* (#,##0.00);_(* &quot;-&quot;??_);_(@_)"/>`
	rule := func(cells, rule string) string {
		return `<conditionalFormatting sqref="` + cells + `"><cfRule type="expression" ` + rule + `</cfRule></conditionalFormatting>`
	}
	for name, c := range map[string]struct {
		book
		want string
	}{
		"thousands by a condition":  {book{rows: number("25000"), format: scaled}, "25.0k"},
		"millions by a condition":   {book{rows: number("2500000"), format: scaled}, "2.5M"},
		"no condition":              {book{rows: number("-25"), format: scaled}, "-25"},
		"a negative condition":      {book{rows: number("-2500"), format: `[<=-1000](0.0,"k");0`}, "(2.5k)"},
		"a word for zero":           {book{rows: number("0"), format: `"Yes";"Yes";"No"`}, "No"},
		"a word for a number":       {book{rows: number("2"), format: `[=1]"Open";[=2]"Closed";General`}, "Closed"},
		"no word for a number":      {book{rows: number("3"), format: `[=1]"Open";[=2]"Closed";General`}, "3"},
		"no section for a number":   {book{rows: number("3"), format: `[=1]"Open";[=2]"Closed"`}, "[…]"},
		"an accountant's zero":      {book{rows: number("0"), format: "id 43"}, "-"},
		"an accountant's debt":      {book{rows: number("-1234.5"), format: "id 43"}, "(1,234.50)"},
		"a hidden loss":             {book{rows: number("-77"), format: "0;;0"}, ""},
		"a hidden zero":             {book{rows: number("0"), format: "0;-0;;@"}, ""},
		"a sign before General":     {book{rows: number("-3"), format: "General;-General;"}, "-3"},
		"General in brackets":       {book{rows: number("-3.5"), format: "General;(General);"}, "(3.5)"},
		"General in red":            {book{rows: number("-3"), format: "General;[Red]General;"}, "-3"},
		"a word after General":      {book{rows: number("14"), format: `General" days"`}, "14 days"},
		"words around General":      {book{rows: number("-14"), format: `"$"General" net"`}, "-$14 net"},
		"half a cent":               {book{rows: number("2.175"), format: "#,##0.00"}, "2.18"},
		"half a cent, in binary":    {book{rows: number("-1.0049999999999999"), format: "id 4"}, "-1.01"},
		"half a percent":            {book{rows: number("0.285"), format: "id 9"}, "29%"},
		"under half a cent":         {book{rows: number("2.1749"), format: "0.00"}, "2.17"},
		"an East Asian date":        {book{rows: number("46084"), format: "id 31"}, "2026-03-03"},
		"an East Asian time":        {book{rows: number("0.5"), format: "id 33"}, "12:00:00"},
		"a masked result":           {book{rows: between(result), format: "**;**;**;**"}, ""},
		"an unshown result":         {book{rows: between(result), format: "0;0;0;"}, ""},
		"a replaced result":         {book{rows: between(result), format: `0;0;0;"n/a"`}, "n/a"},
		"a shown result":            {book{rows: between(result), format: `0.00`}, "SECRET"},
		"a masked text with a note": {book{rows: between(shared), shared: noted, format: `0;0;0;"n/a"`}, "n/a"},
		"no stored result":          {book{rows: between(`<c><f>SUM(X1:X2)</f><v/></c>`)}, "[…]"},
		"an empty result":           {book{rows: between(`<c t="str"><f>""</f><v/></c>`)}, ""},
		"a note's mark":             {book{rows: between(`<c t="inlineStr"><is>` + noted + `</is></c>`)}, "$5,000¹"},
		"a shared note's mark":      {book{rows: between(shared), shared: noted}, "$5,000¹"},
		"a symbol in a run":         {book{rows: between(shared), shared: `<r><t>50 </t></r><r><rPr><rFont val="Symbol"/></rPr><t>m</t></r><r><rPr/><t>g</t></r>`}, "50 μg"},
		"a tick":                    {book{rows: between(shared), shared: `<t>ü</t>`, font: `<name val="Wingdings"/>`}, "✓"},
		"a correction":              {book{rows: between(shared), shared: `<r><t>5,000</t></r><r><rPr/><t> 7,500</t></r>`, font: "<strike/>"}, "[…]"},
		"a struck style":            {book{rows: between(shared), shared: `<t>5,000</t>`, font: "<strike/>"}, ""},
		"a hiding rule":             {book{rows: number("77"), after: rule("B1", `dxfId="0">`), ruleStyle: `<numFmt formatCode=";;;"/>`}, "[…]"},
		"an accountant's rule":      {book{rows: number("77"), after: rule("A1:C1", `dxfId="0">`), ruleStyle: dashed}, "77"},
		"its zero":                  {book{rows: number("0"), after: rule("A1:C1", `dxfId="0">`), ruleStyle: dashed}, "0"},
		"a rule for other values":   {book{rows: number("77"), after: rule("A1:C1", `dxfId="0">`), ruleStyle: `<numFmt formatCode="0;;;@"/>`}, "77"},
		"a rule for this value":     {book{rows: number("-77"), after: rule("A1:C1", `dxfId="0">`), ruleStyle: `<numFmt formatCode="0;\-;;@"/>`}, "[…]"},
		"a rule that hides text":    {book{rows: between(result), after: rule("B1", `dxfId="0">`), ruleStyle: `<numFmt formatCode="0;0;0;"/>`}, "[…]"},
		"a striking rule":           {book{rows: number("77"), after: rule("D9 B:B", `dxfId="0">`), ruleStyle: `<font><strike/></font>`}, "[…]"},
		"a colouring rule":          {book{rows: number("77"), after: rule("A1:C1", `dxfId="0">`), ruleStyle: `<font><strike val="0"/><b/></font>`}, "77"},
		"only icons":                {book{rows: number("77"), after: rule("B1:B1048576", `><iconSet showValue="0"/>`)}, "[…]"},
		"a newer rule": {book{rows: number("77"), after: `<extLst><ext><conditionalFormattings><conditionalFormatting><cfRule>` +
			`<dxf><font><strike/></font></dxf></cfRule><sqref>B1</sqref></conditionalFormatting></conditionalFormattings></ext></extLst>`}, "[…]"},
		"a long name":   {book{rows: number("12"), name: "Claims by region and by quarter, 2026"}, "12"},
		"a name's sign": {book{rows: number("12"), name: "Q1/Q2"}, "12"},
	} {
		got, err := readBytes(t, "a.xlsx", c.bytes(t))
		require.NoError(t, err, name)
		assert.Equal(t, strings.Replace("A | "+c.want+" | Z", "|  |", "|", 1), textOf(got), name)
		assert.Equal(t, c.want == "[…]", len(got.Doubts) > 0, name)
		assert.Equal(t, cmp.Or(c.name, "Sheet1"), got.Document.GetChunks()[0].GetMetadata()["sheet"], name)
	}
}

func TestAWorkbookWithVeryManyRowsHasLongerChunks(t *testing.T) {
	note := strings.Repeat("The loss was reported by the broker. ", 4)
	rows := strings.Repeat(`<row><c t="s"><v>0</v></c></row>`, validate.MaxChunks+1)
	got, err := readBytes(t, "a.eml", messageOf("--b\n\nHere it is.\n"+attached("a.xlsx", book{rows: rows, shared: "<t>" + note + "</t>"}.bytes(t))))
	require.NoError(t, err)
	require.LessOrEqual(t, len(got.Document.GetChunks()), validate.MaxChunks)
	require.Equal(t, 4*(validate.MaxChunks+1), strings.Count(textOf(got), "broker"))

	got, err = readBytes(t, "a.eml", messageOf("--b\n\nHere it is.\n"+attached("a.txt", []byte(strings.Repeat(note+"\n\n", validate.MaxChunks)))))
	require.NoError(t, err)
	require.Equal(t, "Message about S\n\nHere it is.", textOf(got))
	require.Contains(t, got.Doubts[0], "chunks")
}

func deck(t *testing.T, shapes, layout, master string) []byte {
	tree := func(shapes string) string { return "<cSld><spTree>" + shapes + "</spTree></cSld>" }
	return packed(t, map[string]string{
		"_rels/.rels":                     relations("officeDocument", "ppt/presentation.xml"),
		"ppt/_rels/presentation.xml.rels": relations("slide", "slide.xml"),
		"ppt/_rels/slide.xml.rels":        relations("slideLayout", "layout.xml"),
		"ppt/_rels/layout.xml.rels":       relations("slideMaster", "master.xml"),
		"ppt/presentation.xml":            `<presentation xmlns:r="r"><sldIdLst><sldId r:id="slide"/></sldIdLst><sldSz cx="9000" cy="6000"/></presentation>`,
		"ppt/slide.xml":                   "<sld>" + tree(shapes) + "</sld>",
		"ppt/layout.xml":                  "<sldLayout>" + tree(layout) + "</sldLayout>",
		"ppt/master.xml":                  "<sldMaster>" + master + "</sldMaster>",
	})
}

func TestASlideIsReadByWhatItsShapesAndRunsInherit(t *testing.T) {
	run := func(text, properties string) string { return "<r>" + properties + "<t>" + text + "</t></r>" }
	at := func(x int) string {
		return fmt.Sprintf(`<xfrm><off x="%d" y="500"/><ext cx="1000" cy="500"/></xfrm>`, x)
	}
	shape := func(role, place, style, runs string) string {
		return "<sp><nvSpPr><nvPr>" + role + "</nvPr></nvSpPr><spPr>" + place + "</spPr><txBody><lstStyle>" + style + "</lstStyle><p>" + runs + "</p></txBody></sp>"
	}
	group := func(turn string, width int, shapes string) string {
		return fmt.Sprintf(`<grpSp><nvGrpSpPr/><grpSpPr><xfrm %s><off x="0" y="0"/><ext cx="%d" cy="2000"/><chOff x="0" y="0"/><chExt cx="12000" cy="2000"/></xfrm></grpSpPr>%s</grpSp>`,
			turn, width, shapes)
	}
	const body, struck = `<ph idx="1"/>`, `<lvl1pPr><defRPr strike="sngStrike"/></lvl1pPr>`
	text := run("Text", "")
	for name, c := range map[string]struct{ shapes, layout, master, want string }{
		"beside, in a group":       {shapes: group("", 12000, shape("", at(10000), "", text))},
		"in a group that shrinks":  {shapes: group("", 6000, shape("", at(10000), "", text)), want: "Text"},
		"in a group that grows":    {shapes: group("", 12000, group("", 24000, shape("", at(5000), "", text)))},
		"in a flipped group":       {shapes: group(`flipH="1"`, 12000, shape("", at(500), "", text))},
		"in a turned group":        {shapes: group(`rot="10800000"`, 12000, shape("", at(10000), "", text)), want: "Text"},
		"beside, by its layout":    {shapes: shape(body, "", "", text), layout: shape(body, at(-2000), "", "")},
		"beside, by its master":    {shapes: shape(body, "", "", text), master: "<cSld><spTree>" + shape(`<ph type="body"/>`, at(9500), "", "") + "</spTree></cSld>"},
		"brought onto the slide":   {shapes: shape(body, at(500), "", text), layout: shape(body, at(-2000), "", ""), want: "Text"},
		"another is beside":        {shapes: shape(body, "", "", text), layout: shape(`<ph idx="2"/>`, at(-2000), "", "") + shape(body, at(0), "", ""), want: "Text"},
		"struck by its list":       {shapes: shape("", "", struck, text)},
		"struck by its layout":     {shapes: shape(body, "", "", text), layout: shape(body, "", struck, "")},
		"struck by its master":     {shapes: shape(body, "", "", text), master: "<txStyles><bodyStyle>" + struck + "</bodyStyle></txStyles>"},
		"not struck after all":     {shapes: shape("", "", struck, run("Text", `<rPr strike="noStrike"/>`)), want: "Text"},
		"at another level":         {shapes: shape("", "", struck, `<pPr lvl="1"/>`+text), want: "Text"},
		"a note's mark":            {shapes: shape("", "", "", run("$5,000", "")+run("1", `<rPr baseline="30000"/>`)), want: "$5,000¹"},
		"a nudged figure":          {shapes: shape("", "", "", run("5,000", `<rPr baseline="2000"/>`)+run(".25", `<rPr baseline="-2%"/>`)), want: "5,000.25"},
		"a mark, in percent":       {shapes: shape("", "", "", run("$5,000", "")+run("1", `<rPr baseline="30%"/>`)), want: "$5,000¹"},
		"a subscript":              {shapes: shape("", "", "", run("101", "")+run("2", `<rPr baseline="-25000"/>`)), want: "101₂"},
		"micrograms":               {shapes: shape("", "", "", run("50 ", "")+run("m", `<rPr><latin typeface="Symbol"/></rPr>`)+run("g", "")), want: "50 μg"},
		"a tick":                   {shapes: shape("", "", "", run("Paid \uf0fc", `<rPr><sym typeface="Wingdings"/></rPr>`)), want: "Paid ✓"},
		"an inherited symbol font": {shapes: shape("", "", `<lvl1pPr><defRPr><latin typeface="Symbol"/></defRPr></lvl1pPr>`, run("m", "")), want: "μ"},
	} {
		got, err := readBytes(t, "a.pptx", deck(t, shape("", at(500), "", run("Offer", `<rPr strike="noStrike"/>`))+c.shapes, c.layout, c.master))
		require.NoError(t, err, name)
		assert.Equal(t, strings.TrimSpace("Offer\n\n"+c.want), textOf(got), name)
	}
}

// Every row of a sheet is worded anew. Each earlier chunk names only those that have its rows now, also within a message.
func TestARewordedFileHasTheWordingOfTheLastReleaseToo(t *testing.T) {
	var rows string
	for day := range 100 {
		rows += number(fmt.Sprint(46084 + day))
	}
	data := book{rows: rows, format: "id 31"}.bytes(t)
	for name, data := range map[string][]byte{"a.xlsx": data, "a.eml": messageOf("--b\n\nHere it is.\n" + attached("a.xlsx", data))} {
		got, err := readBytes(t, name, data)
		require.NoError(t, err)
		days := 0
		for _, passage := range got.Document.GetEarlierReading().GetPassages() {
			var heirs string
			for _, i := range passage.GetChunks() {
				heirs += got.Document.GetChunks()[i].GetText()
			}
			require.LessOrEqual(t, len(passage.GetChunks()), 3)
			for day := range 100 {
				if strings.Contains(passage.GetText(), fmt.Sprint(46084+day)) {
					require.Contains(t, heirs, time.Date(2026, 3, 3+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly))
					days++
				}
			}
		}
		require.Equal(t, 100, days)
	}
	got, err := readBytes(t, "a.xlsx", book{rows: number("2.17"), format: "0.00"}.bytes(t))
	require.NoError(t, err)
	require.Nil(t, got.Document.GetEarlierReading())
}
