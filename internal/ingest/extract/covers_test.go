package extract

import (
	"fmt"
	"strings"
	"testing"
)

func TestWordLeavesOutWhatAnyPictureInFrontMayCover(t *testing.T) {
	const doubt = "may not see"
	picture := func(from string, x, y, height int) string {
		return fmt.Sprintf(`<w:r><w:drawing><anchor><positionH relativeFrom="column"><posOffset>%d</posOffset></positionH>`+
			`<positionV relativeFrom=%q><posOffset>%d</posOffset></positionV><extent cx="1900000" cy="%d"/><wrapNone/><pic/></anchor></w:drawing></w:r>`,
			x*12700, from, y*12700, height*12700)
	}
	const (
		old   = `<w:r><w:pict><shape filled="f" style="position:absolute;margin-left:0;margin-top:0;width:200pt;height:15pt"><imagedata/></shape></w:pict></w:r>`
		blank = `<wsp><spPr><solidFill><srgbClr val="000000"/></solidFill></spPr></wsp>`
		right = `<w:pPr><w:jc w:val="right"/></w:pPr>`
	)
	rest := para("Two") + para("Three") + para("Four")
	checkReadings(t, wordReaderOf(t),
		reading{file: para("Head") + para(picture("paragraph", 0, 0, 40), "One") + rest + para("Five"), want: "Head ¶ Five", doubt: doubt},
		reading{file: para(picture("paragraph", 0, 12, 7), "One") + rest, want: "Three ¶ Four", doubt: doubt},
		reading{file: para(picture("page", 0, 60, 30), "One") + rest, want: "Three ¶ Four", doubt: doubt},
		reading{file: para(old, "One") + rest, want: "Three ¶ Four", doubt: doubt},
		reading{file: para(right, picture("paragraph", 300, 0, 40), "One") + rest, want: "Two ¶ Three ¶ Four", doubt: doubt},
		reading{file: para("Head") + para(picture("paragraph", 300, 0, 7), `<w:r><w:rPr><w:sz w:val="96"/></w:rPr><w:t>SECRET</w:t></w:r>`), want: "Head", doubt: doubt},
		reading{file: para("Head") + para(picture("paragraph", 300, 0, 7), "One") + `<w:sectPr><w:cols w:num="2"/></w:sectPr>`, want: "Head", doubt: doubt},
		reading{file: para("Head") + para(strings.Replace(picture("paragraph", 300, 0, 7), "<pic/>", blank, 1), "One"), want: "Head", doubt: doubt},
		reading{file: para(picture("paragraph", 300, 0, 90), "One") + rest, want: "One ¶ Two ¶ Three ¶ Four"},
		reading{file: para(picture("page", 0, 10, 50), "One") + rest, want: "One ¶ Two ¶ Three ¶ Four"},
	)
	for _, style := range []string{
		`<w:style w:type="paragraph" w:default="1" w:styleId="Normal">` + right + `</w:style>`,
		`<w:docDefaults><w:pPrDefault><w:pPr><w:ind w:left="6000"/></w:pPr></w:pPrDefault></w:docDefaults>`,
	} {
		checkReadings(t, func(file string) (Text, error) { return Word(wordFileOf(t, file, style)) },
			reading{file: para("Head") + para(picture("paragraph", 300, 0, 7), "SECRET"), want: "Head", doubt: doubt})
	}
}

func TestAnHTMLBoxCoversWithinWhatPlacesIt(t *testing.T) {
	const box, doubt = `<i style="position:absolute;top:0;left:0;width:400px;height:60px;background:#000"></i>`, "may not see"
	const below = `<p style="margin-top:99px">Fire`
	checkReadings(t, func(file string) (Text, error) { return HTML([]byte(file), nil) },
		reading{file: `<main><p>SECRET</main><footer><br>` + box + `</footer>` + below, want: "Fire", doubt: doubt},
		reading{file: `<p>Fire<div style="position:relative"><p>SECRET</p><div><br><div>` + box + box + `</div></div></div>`, want: "Fire", doubt: doubt},
		reading{file: `<main><p>Hail</main><footer style="position:relative"><br>` + box + `</footer>` + below, want: "Hail ¶ Fire"},
		reading{file: `<main><p>Hail</main><nav><br><b style="position:absolute;top:0;width:90px;height:20px;background:#000;color:#fff">Tip</b></nav>`, want: "Hail ¶ Tip"},
	)
}
