package extract

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestWordJoinsParagraphsAsAnAcceptedDeletionDoes(t *testing.T) {
	runsOn := func(mark, text string) string {
		return "<w:p><w:pPr><w:rPr><w:" + mark + "/></w:rPr></w:pPr>" + run("", text) + "<w:del><w:r><w:delText>SECRET</w:delText></w:r></w:del></w:p>"
	}
	checkReadings(t, wordReaderOf(t),
		reading{file: runsOn("del", "It is un") + para("insured."), want: "It is uninsured."},
		reading{file: runsOn("moveFrom", "Up to 5") + "<w:bookmarkEnd/>" + runsOn("del", "0,") + para("000.") + para("Hail"), want: "Up to 50,000. ¶ Hail"},
		reading{file: runsOn("del", "Findings ") + para("It sank."), want: "Findings\tIt sank."},
		reading{file: runsOn("del", "The ship ") + para("sank."), want: "The ship sank."},
		reading{file: runsOn("del", "The ship,") + para("alas, sank."), want: "The ship, alas, sank."},
		reading{file: runsOn("del", "火災は、保険") + para("金の対象になります。"), want: "火災は、保険金の対象になります。"},
		reading{file: runsOn("del", "保険") + para("金"), want: "保険金"},
		reading{file: runsOn("del", "It sank.") + para("3 died."), want: "It sank. 3 died."},
		reading{file: runsOn("del", "CLM-2026-") + runsOn("del", "AB12") + para("."), want: "CLM-2026-AB12."},
		reading{file: para("Fire") + runsOn("del", "") + para("Hail"), want: "Fire ¶ Hail"},
		reading{file: para("Fire") + runsOn("del", "Hail"), want: "Fire ¶ Hail"},
	)
	for _, cut := range [][2]string{
		{"The balance is -", "500 pounds."}, {"THE LOSS IS UN", "INSURED."}, {"See policy AB", "12 for this."},
		{"The rate is .", "5 a year."}, {"It weighs 5", "kg."}, {"Findings", "It sank."}, {"Findings", "“It sank.”"},
	} {
		file := runsOn("del", "Fire is covered. "+cut[0]) + para(cut[1]+" Hail too.")
		checkReadings(t, wordReaderOf(t), reading{file: file, want: "Fire is covered. […] Hail too.", doubt: unclearJoin})
	}
}

func TestWhatIsLeftOfARetractedChunkStaysHeldBackWhenAGuessIsLeftOut(t *testing.T) {
	joined := "<w:p><w:pPr><w:rPr><w:del/></w:rPr></w:pPr>" + run("", "Tern lied. The balance is -") + "</w:p>" + para("500 pounds. So did Quill.")
	word, err := Word(wordFileOf(t, joined, ""))
	require.NoError(t, err)
	require.NotEmpty(t, word.Doubts)
	asOf031 := []*picketv1.Chunk{{Text: "Tern lied. The balance is -\t500 pounds. So did Quill."}}
	found, _ := fingerprint.Mark(asOf031, nil).Find([]*picketv1.Chunk{{Text: word.Paragraphs[0].Text}})
	assert.NotEmpty(t, found)
}

func TestASentenceThatATrackedChangeJoinsToAHeadingKeepsItsRetraction(t *testing.T) {
	read := func(body string) []*picketv1.Chunk {
		text, err := Word(wordFileOf(t, body, ""))
		require.NoError(t, err)
		return []*picketv1.Chunk{{Text: text.Paragraphs[len(text.Paragraphs)-1].Text}}
	}
	for _, c := range []struct{ style, heading, sentence string }{
		{"Heading1", "Findings about the ship", "(Tern scuttled her off the coast for the money.)"},
		{"", "Findings about the ship ", "(Tern scuttled her off the coast for the money.)"},
		{"", "Findings about the ship", " 3 of the crew scuttled her for the money."},
		{"", "ממצאים על הספינה ", "הקברניט הטביע אותה ליד החוף בשביל הכסף."},
		{"", "船に関する調査結果", "船長は保険金のために沖合で船を沈めました。"},
		{"Heading1", "Findings about the ship", "van Dam scuttled her off the coast for the money."},
	} {
		heading := `<w:p><w:pPr><w:pStyle w:val="` + c.style + `"/><w:rPr><w:del/></w:rPr></w:pPr>` + run("", c.heading) + "</w:p>"
		marks := fingerprint.Mark(read(heading+para(c.sentence)), nil)
		found, _ := marks.Find(read(para("Conclusions") + para(c.sentence)))
		assert.NotEmpty(t, found, c.sentence)
	}
}

func TestWordMergesNoCellAcrossARowThatIsGone(t *testing.T) {
	const begins, goesOn = `<w:vMerge w:val="restart"/>`, "<w:vMerge/>"
	row := func(look, merge, first, second string) string {
		return "<w:tr><w:trPr>" + look + "</w:trPr><w:tc><w:tcPr>" + merge + "</w:tcPr>" + para(first) + "</w:tc><w:tc>" + para(second) + "</w:tc></w:tr>"
	}
	for _, gone := range []string{"<w:del/>", "<w:hidden/>"} {
		table := func(merge string) string {
			return "<w:tbl>" + row("", begins, "Flood", "Covered") + row(gone, merge, "SECRET", "SECRET") + row("", goesOn, "", "Excluded") + "</w:tbl>"
		}
		checkReadings(t, wordReaderOf(t),
			reading{file: table(begins), want: "Flood | Covered ¶ | Excluded"},
			reading{file: table(goesOn), want: "Flood | Covered ¶ Flood | Excluded"},
		)
	}
}

func TestWordLeavesOutTransparentLetters(t *testing.T) {
	filled := func(transparency string) string {
		return para("Fire") + "<w:p>" + run(`<textFill><solidFill><srgbClr val="000000"><alpha val="`+transparency+`"/></srgbClr></solidFill></textFill>`, "Hail") + "</w:p>"
	}
	checkReadings(t, wordReaderOf(t), reading{file: filled("100000"), want: "Fire", doubt: maybeHidden}, reading{file: filled("40000"), want: "Fire ¶ Hail"})
}

func TestWordLeavesOutWhatATablesStyleStrikesOut(t *testing.T) {
	table := func(look string) string {
		return `<w:tbl><w:tblPr><w:tblStyle w:val="T"/><w:tblLook ` + look + `/></w:tblPr><w:tr><w:tc>` + para("Fire") + "</w:tc><w:tc>" + para("Hail") + "</w:tc></w:tr></w:tbl>"
	}
	striking := func(part string) func(string) (Text, error) {
		style := `<w:style w:styleId="T"><w:tblStylePr w:type="` + part + `"><w:rPr><w:strike/></w:rPr></w:tblStylePr></w:style>`
		return func(body string) (Text, error) { return Word(wordFileOf(t, para("Rot")+body, style)) }
	}
	checkReadings(t, striking("lastCol"),
		reading{file: table(`w:lastColumn="1"`), want: "Rot ¶ Fire | […]", doubt: maybeHidden},
		reading{file: table(`w:lastColumn="0"`), want: "Rot ¶ Fire | Hail"},
	)
	checkReadings(t, striking("band1Horz"), reading{file: table(""), want: "Rot", doubt: maybeHidden})
}

func TestWordLeavesOutSqueezedLetters(t *testing.T) {
	file := func(line, look string) string {
		return para("Fire") + "<w:p><w:pPr>" + line + "</w:pPr>" + run(look, "Hail") + "</w:p>"
	}
	checkReadings(t, wordReaderOf(t),
		reading{file: file("", `<w:w w:val="1"/>`), want: "Fire", doubt: maybeHidden},
		reading{file: file(`<w:spacing w:line="1" w:lineRule="exact"/>`, ""), want: "Fire", doubt: maybeHidden},
		reading{file: file("", `<w:w w:val="1%"/>`), want: "Fire", doubt: maybeHidden},
		reading{file: file(`<w:spacing w:line="200" w:lineRule="exact"/>`, `<w:w w:val="50"/>`), want: "Fire ¶ Hail"},
		reading{file: file(`<w:spacing w:line="1" w:lineRule="atLeast"/>`, `<w:w w:val="0"/>`), want: "Fire ¶ Hail"},
	)
	const flat = `<w:style w:styleId="Flat"><w:pPr><w:spacing w:line="1" w:lineRule="exact"/></w:pPr></w:style>`
	checkReadings(t, func(body string) (Text, error) { return Word(wordFileOf(t, body, flat)) },
		reading{file: file(`<w:pStyle w:val="Flat"/><w:spacing w:after="0"/>`, ""), want: "Fire", doubt: maybeHidden},
		reading{file: file(`<w:pStyle w:val="Flat"/><w:spacing w:line="240"/>`, ""), want: "Fire ¶ Hail"},
	)
}

func TestWordLeavesOutACellThatIsMergedIntoItsNeighbour(t *testing.T) {
	table := func(merge, text string) string {
		return `<w:tbl><w:tr><w:tc><w:tcPr><w:hMerge w:val="restart"/></w:tcPr>` + para("Fire") + "</w:tc><w:tc><w:tcPr>" + merge + "</w:tcPr>" + para(text) + "</w:tc></w:tr></w:tbl>"
	}
	checkReadings(t, wordReaderOf(t),
		reading{file: table("<w:hMerge/>", "Hail"), want: "Fire | […]", doubt: maybeHidden},
		reading{file: table(`<w:hMerge w:val="continue"/>`, "Hail"), want: "Fire | […]", doubt: maybeHidden},
		reading{file: table("<w:hMerge/>", ""), want: "Fire |"},
		reading{file: table(`<w:hMerge w:val="restart"/>`, "Hail"), want: "Fire | Hail"},
	)
}

func TestWordLeavesOutABoxThatIsOffThePage(t *testing.T) {
	const text, unitsPerPoint = "<w:txbxContent><w:p><w:r><w:t>Hail</w:t></w:r></w:p></w:txbxContent>", 12700
	section := func(margin int) string {
		return fmt.Sprintf(`<w:sectPr><w:pgSz w:w="12000" w:h="16000"/><w:pgMar w:top="%d" w:left="%[1]d" w:bottom="%[1]d" w:right="%[1]d"/></w:sectPr>`, 20*margin)
	}
	file := func(box string) string {
		return "<w:p><w:pPr>" + section(0) + "</w:pPr>" + run("", "Fire") + "</w:p><w:p><w:r>" + box + "</w:r></w:p>" + section(100)
	}
	check := func(box string, isOff bool) {
		r := reading{file: file(box), want: "Fire ¶ Hail"}
		if isOff {
			r.want, r.doubt = "Fire", maybeHidden
		}
		checkReadings(t, wordReaderOf(t), r)
	}
	for _, c := range []struct {
		axis, from string
		offset     int
		isOff      bool
	}{
		{"H", "page", -5000, true}, {"H", "page", 600, true}, {"H", "page", -10, false}, {"H", "page", 550, false},
		{"H", "margin", -200, true}, {"H", "margin", -90, false}, {"H", "column", 5000, true}, {"H", "column", -300, true},
		{"H", "margin", 500, true}, {"H", "column", 500, true}, {"H", "column", 400, false}, {"H", "column", -90, false},
		{"H", "rightMargin", 5000, true}, {"H", "rightMargin", 100, true}, {"H", "rightMargin", 0, false},
		{"V", "page", 800, true}, {"V", "page", 700, false}, {"V", "paragraph", -5000, true}, {"V", "paragraph", -600, true},
		{"V", "paragraph", 300, true}, {"V", "paragraph", -100, false}, {"V", "paragraph", 90, false},
	} {
		check(fmt.Sprintf(`<w:drawing><anchor><position%s relativeFrom="%s"><posOffset>%d</posOffset></position%[1]s><extent cx="%[4]d" cy="%[4]d"/>%s</anchor></w:drawing>`,
			c.axis, c.from, c.offset*unitsPerPoint, 60*unitsPerPoint, text), c.isOff)
	}
	const old = `<w:pict><shape filled="f" style="position:absolute;width:60pt;height:60pt;%s"><textbox>` + text + "</textbox></shape></w:pict>"
	check(fmt.Sprintf(old, "margin-left:-5000pt"), true)
	check(fmt.Sprintf(old, "margin-top:900pt;mso-position-vertical-relative:page"), true)
	check(fmt.Sprintf(old, "margin-left:-5000pt;mso-position-horizontal:center"), false)
	check(`<w:pict><group filled="f" style="position:absolute"><shape style="position:absolute;left:9000">`+text+"</shape></group></w:pict>", false)
}
