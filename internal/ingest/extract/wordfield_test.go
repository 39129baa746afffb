package extract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWordLeavesOutTheValuesThatFieldsOnlyKeep(t *testing.T) {
	mark := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
	for code, want := range map[string]string{` SET note "x"`: "Fire", "ask\tnote": "Fire", "REF note": "Fire900", "SETTLED": "Fire900"} {
		for _, field := range []string{
			mark("begin") + "<w:r><w:instrText>" + code + "</w:instrText></w:r>" + mark("separate") + run("", "900") + mark("end"),
			"<w:fldSimple w:instr='" + code + "'>" + run("", "900") + "</w:fldSimple>",
		} {
			file := "<w:p>" + run("", "Fire") + field + "</w:p>" + para("Hail")
			checkReadings(t, wordReaderOf(t), reading{file: file, want: want + " ¶ Hail"})
			text, err := wordReaderOf(t)(file)
			require.NoError(t, err)
			require.Contains(t, joined(text.Previous), "900")
		}
	}
}

func TestWordKnowsAShapesFillByAnyName(t *testing.T) {
	box := func(fill, ink string) string {
		return para("Fire") + `<w:p><w:r><w:drawing><wsp><spPr><solidFill>` + fill + `</solidFill></spPr><txbx><w:txbxContent><w:p>` +
			run(`<w:color w:val="`+ink+`"/>`, "Hail") + `</w:p></w:txbxContent></txbx></wsp></w:drawing></w:r></w:p>`
	}
	for _, fill := range []string{
		`<schemeClr val="tx1"/>`, `<schemeClr val="dk1"><lumMod val="95000"/><lumOff val="5000"/></schemeClr>`,
		`<prstClr val="black"/>`, `<sysClr val="windowText" lastClr="000000"/>`, `<schemeClr val="accent1"/>`,
	} {
		checkReadings(t, wordReaderOf(t),
			reading{file: box(fill, "000000"), want: "Fire", doubt: "may not see"}, reading{file: box(fill, "FFFFFF"), want: "Fire ¶ Hail"})
	}
	for _, paler := range []string{`<lumMod val="10000"/><lumOff val="90000"/>`, `<alpha val="10000"/>`} {
		checkReadings(t, wordReaderOf(t), reading{file: box(`<schemeClr val="tx1">`+paler+`</schemeClr>`, "000000"), want: "Fire ¶ Hail"})
	}
}
