package extract

import "testing"

func TestWordJoinsParagraphsAsAnAcceptedDeletionDoes(t *testing.T) {
	runsOn := func(mark, text string) string {
		return "<w:p><w:pPr><w:rPr><w:" + mark + "/></w:rPr></w:pPr>" + run("", text) + "<w:del><w:r><w:delText>SECRET</w:delText></w:r></w:del></w:p>"
	}
	checkReadings(t, wordReaderOf(t),
		reading{file: runsOn("del", "It is un") + para("insured."), want: "It is uninsured."},
		reading{file: runsOn("moveFrom", "Up to 5") + "<w:bookmarkEnd/>" + runsOn("del", "0,") + para("000.") + para("Hail"), want: "Up to 50,000. ¶ Hail"},
		reading{file: runsOn("del", "Findings") + para("It sank."), want: "Findings It sank."},
		reading{file: runsOn("del", "Findings") + para("“It sank.”"), want: "Findings “It sank.”"},
		reading{file: runsOn("del", "Findings -") + para("It sank."), want: "Findings - It sank."},
		reading{file: runsOn("del", "保険") + para("金"), want: "保険金"},
		reading{file: runsOn("del", "It sank.") + para("3 died."), want: "It sank. 3 died."},
		reading{file: runsOn("del", "CLM-2026-") + runsOn("del", "AB12") + para("."), want: "CLM-2026-AB12."},
		reading{file: para("Fire") + runsOn("del", "") + para("Hail"), want: "Fire ¶ Hail"},
		reading{file: para("Fire") + runsOn("del", "Hail"), want: "Fire ¶ Hail"},
	)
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
