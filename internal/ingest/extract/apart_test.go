package extract

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPDFKeepsTheOrderAroundStruckWords(t *testing.T) {
	const width, pitch = 30.6, 33.7 // of five of these letters, and with a space
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stream string
		var kept []string
		for row, count := range []int{12, 12, 1}[seed%2:] {
			var line []string
			for i := range count {
				line = append(line, fmt.Sprintf("b%c%cde", "aeo"[row], "abdeghnopqu"[i%11]))
				if x, y := 72+pitch*float64(i), 703-13*row; count > 1 && random.IntN(3) == 0 {
					stream += fmt.Sprintf("%f %d m %f %d l S ", x, y, x+width, y)
				} else {
					kept = append(kept, line[i])
				}
			}
			stream += at(700-13*row, "", strings.Join(line, " "))
		}
		require.Equal(t, []string{"1 " + strings.Join(kept, " ")}, shown(PDF(pdfOf("", "", stream))), seed)
	}
}

func TestPDFKeepsATablesColumnsAroundStruckCells(t *testing.T) {
	checkReadings(t, readPages, reading{
		file: put(72, 700, "Peril", "Fire", "Hail") + put(200, 700, "Old") + put(330, 700, "New") +
			put(72, 640, "Rot") + put(200, 640, "500") + put(330, 640, "900000 400") + "200 643 m 218.4 643 l 330 643 m 366.7 643 l S",
		want: "Peril Fire Hail | Old | New ¶ Rot | | 400",
	})
}

func TestWordKnowsEachHighlighter(t *testing.T) {
	marked := func(name, ink string) string {
		return para("Fire") + para(fmt.Sprintf(`<w:r><w:rPr><w:color w:val=%q/><w:highlight w:val=%q/></w:rPr><w:t>Hail</w:t></w:r>`, ink, name))
	}
	for pair := range strings.FieldsSeq(`black=000000 blue=0000FF cyan=00FFFF green=00FF00 magenta=FF00FF red=FF0000 yellow=FFFF00
		white=FFFFFF darkBlue=000080 darkCyan=008080 darkGreen=008000 darkMagenta=800080 darkRed=800000 darkYellow=808000
		darkGray=808080 lightGray=C0C0C0`) {
		name, ink, _ := strings.Cut(pair, "=")
		checkReadings(t, wordReaderOf(t),
			reading{file: marked(name, ink), want: "Fire", doubt: "may not see"},
			reading{file: marked(name, "FF8000"), want: "Fire ¶ Hail"},
		)
	}
	text, err := wordReaderOf(t)(marked("green", "00FF00"))
	require.NoError(t, err)
	require.Contains(t, joined(text.Previous), "Hail")
}

func TestHTMLTellsABarOfAnyColourFromDecoration(t *testing.T) {
	page := func(style, inner string) string {
		return `<style>.r{position:relative}.r::after{content:"";position:absolute;` + style + `}</style><p>Fire<div class=r>` + inner + "</div>"
	}
	for _, bar := range []string{
		"inset:0;background:#333", "inset:-1px 0;background:currentColor", "top:0;left:0;width:100%;height:100%;background:#ccc",
		"top:0;left:0;right:0;bottom:0;background-color:currentcolor", "top:0;left:0;width:90px;height:18px;background:#444",
	} {
		checkReadings(t, readHTML,
			reading{file: page(bar, "<b>SECRET</b>"), want: "Fire", doubt: "may not see"},
			reading{file: page("", `SECRET<i style="position:absolute;`+bar+`"></i>`), want: "Fire", doubt: "may not see"},
		)
	}
	for _, decoration := range []string{
		"inset:0;height:2px", "inset:0;width:0", "inset:auto 0 0", "inset:0;z-index:-1", "inset:0;opacity:.1", "width:24px;height:24px",
		"top:0;left:-100%;width:100%;height:100%", "top:100%;width:100%;height:100%", "inset:0;transform:translateY(100%)",
		"inset:0;-webkit-mask-image:url(a.svg)", "inset:0;mix-blend-mode:screen",
	} {
		checkReadings(t, readHTML, reading{file: page("background:currentcolor;"+decoration, "Hail"), want: "Fire ¶ Hail"})
	}
	checkReadings(t, readHTML,
		reading{file: page("inset:0;background:#eee", `<div><p style="position:relative;z-index:1">Hail</div>`), want: "Fire ¶ Hail"})
}

func TestAnHTMLCellHasItsColumnsGround(t *testing.T) {
	const table, doubt = `<table><col><col style="background:#000">`, "may not see"
	checkReadings(t, readHTML,
		reading{file: table + "<tr><td>Fire<td><b>SECRET</b><td>Hail", want: "Fire | […] | Hail", doubt: doubt},
		reading{file: "<table><colgroup bgcolor=black><col span=2></colgroup><tr><td>SECRET<td>SECRET<td>Hail", want: "[…] | […] | Hail", doubt: doubt},
		reading{file: table + "<tr style=background:transparent><td>Fire<td>SECRET", want: "Fire | […]", doubt: doubt},
		reading{file: table + "<tr><td>Fire<td style=color:white>Hail", want: "Fire | Hail"},
		reading{file: table + "<tr><td>Fire<td bgcolor=white>Hail", want: "Fire | Hail"},
		reading{file: table + "<tr bgcolor=white><td>Fire<td>Hail", want: "Fire | Hail"},
		reading{file: table + "<tbody bgcolor=white><tr><td>Fire<td>Hail", want: "Fire | Hail"},
	)
}

func TestHTMLPartsWhatAMarginParts(t *testing.T) {
	for style, want := range map[string]string{
		"margin-right:30px": "12 3", "padding-right:2em": "12 3", "margin-left:.25rem": "1 23", "padding:0 5px": "1 2 3",
		"margin:0 9px 0 0": "12 3", "margin-inline-end:1em": "12 3", "padding-inline:1em 0": "1 23",
		"position:relative;top:-4pt": "1 2 3", "position:relative;bottom:.4em": "1 2 3",
		"margin:9px 0": "123", "padding:.1875em": "123", "margin-right:9px;margin:0": "123", "position:relative;top:1px": "123",
	} {
		file := `1<span style="` + style + `">2</span>3`
		checkReadings(t, readHTML, reading{file: file, want: want})
		text, err := readHTML(file)
		require.NoError(t, err)
		require.Contains(t, joined(text.Previous), "123")
	}
	checkReadings(t, readHTML,
		reading{file: "<a style=padding:9px>Flood</a><a>Fire</a>", want: "Flood Fire"},
		reading{file: "12<i style=margin-left:5px></i>500", want: "12 500"},
		reading{file: "<b style=float:left;margin-right:9px>F</b>lood <code style=padding:.4em>map</code>s", want: "Flood maps"},
		reading{file: "299<span style=margin-left:.25em>792</span>", want: "299792"},
	)
}

func TestPDFKeepsTheCellsBesideAStruckColumnApart(t *testing.T) {
	row := func(y int, units, price string) string {
		return put(72, y, "Roof") + put(153, y, units) + put(172, y, "40000.00") + put(224, y, price) + fmt.Sprintf("172 %d 46 0.7 re f ", y+3)
	}
	var list string
	for y := 700; y > 660; y -= 14 {
		list += put(72, y, "bonde bande bende") + fmt.Sprintf("105.7 %d 30.6 0.7 re f ", y+3)
	}
	checkReadings(t, readPages,
		reading{file: row(700, "no", "due") + row(680, "12", "500") + row(660, "30", "none"), want: "Roof | no | due ¶ Roof | 12 | 500 ¶ Roof | 30 | none"},
		reading{file: row(700, "12", "500"), want: "Roof | 12 ¦ 500"},
		reading{file: list, want: "bonde bende bonde bende bonde bende"},
	)
}

func TestWordDoubtsPaleGreyOnTheGreyHighlighter(t *testing.T) {
	run := `<w:r><w:rPr><w:color w:val="D9D9D9"/><w:highlight w:val="lightGray"/></w:rPr><w:t>Hail</w:t></w:r>`
	checkReadings(t, wordReaderOf(t), reading{file: para("Fire") + para(run), want: "Fire", doubt: "may not see"})
}

func TestHTMLTellsABadgeFromABar(t *testing.T) {
	read := func(styles string) (Text, error) {
		parent, own, _ := strings.Cut(styles, "|")
		text, err := readHTML(`<style>.r{position:relative;` + parent + `}b{isolation:var(--i)}.r::before{content:"";position:absolute;` +
			`background:#444;top:0;width:48px;height:20px;` + own + `}</style><p>Fire<div class=r><b>Hail</b></div>`)
		text.Doubts = slices.DeleteFunc(text.Doubts, func(doubt string) bool { return strings.Contains(doubt, "style sheet adds") })
		return text, err
	}
	for _, badge := range []string{
		"|right:100%", "|right:calc(100% + 8px)", "|left:100%", "|content:counter(a);left:calc(-1 * 60px)", "padding-inline-start:56px|left:0",
		"padding-right:80px|right:0", `|content:"NEW";right:0`, "padding-left:calc(3em + 8px)|content:counter(a);left:0",
		"|inset:0;width:auto;height:auto;max-width:4px", "--i:isolate|left:0", `|content:"NEW";margin-left:-56px`,
	} {
		checkReadings(t, read, reading{file: badge, want: "Fire ¶ Hail"})
	}
	for _, bar := range []string{
		"|left:0", "|right:0", `|content:"REDACTED";left:0`, `|content:"REDACTED"`, `|content:"REDACTED";right:0;width:100%`,
		`padding:4px|content:"REDACTED";left:0`, "padding-right:80px|left:0", "|left:0;max-width:100%", "--i:isolate|left:0;z-index:1",
		`|content:"REDACTED";margin-left:-2px`, `|content:"REDACTED";margin-left:2px`, `|content:"\200b";right:0`,
	} {
		checkReadings(t, read, reading{file: bar, want: "Fire", doubt: "may not see"})
	}
}

func TestHTMLKeepsAHighlightedWordOrSumWhole(t *testing.T) {
	const style = "<style>mark,b{padding:0 .5em;background:yellow}i{margin-right:.25em}</style>"
	checkReadings(t, readHTML,
		reading{file: style + "<mark>insur</mark>ance 1,<mark>250</mark>.<mark>50</mark>", want: "insurance 1,250.50"},
		reading{file: style + "<b>insur</b>ance 1,<b>250</b>.<b>50</b>", want: "insurance 1,250.50"},
		reading{file: style + "<i>1</i><i>250</i>000 pounds", want: "1250000 pounds"},
		reading{file: style + "<i>4.1</i>300, <b>4.</b>30, <mark>12</mark><mark>30</mark>", want: "4.1 300, 4. 30, 12 30"},
	)
}

func TestHTMLKnowsABlackRowOverAColumnAndAShadowOfVariableWidth(t *testing.T) {
	const table, doubt = "<p>Fire</p><table><col style=background:#eee><col>", "may not see"
	for _, rows := range []string{
		"<tr style=background:currentcolor>", "<tr style=background:linear-gradient(#000,#000)>", "<tbody style=background:currentcolor><tr>",
	} {
		checkReadings(t, readHTML, reading{file: table + rows + "<td>SECRET<td bgcolor=white>Hail", want: "Fire ¶ […] | Hail", doubt: doubt})
	}
	checkReadings(t, readHTML,
		reading{file: `<p>Fire<p style="--w:2em;box-shadow:inset 0 0 0 var(--w)">SECRET`, want: "Fire", doubt: doubt},
		reading{file: `<p>Fire<p style="--s:inset 0 0 0 2em var(--unset);box-shadow:var(--s)">Hail`, want: "Fire ¶ Hail"},
	)
}

func TestHTMLKnowsABadgeByASymbolOrACalculatedMargin(t *testing.T) {
	read := func(own string) (Text, error) {
		text, err := readHTML(`<style>.r{position:relative}.r::before{position:absolute;background:#444;top:0;width:48px;height:20px;` +
			own + `}</style><p>Fire<div class=r>Hail</div>`)
		text.Doubts = slices.DeleteFunc(text.Doubts, func(doubt string) bool { return strings.Contains(doubt, "style sheet adds") })
		return text, err
	}
	for _, badge := range []string{
		`content:"\2605\2605";right:0`, `content:"\2192";margin-left:-56px`, `content:"NEW";margin-left:calc(-48px - 8px)`,
	} {
		checkReadings(t, read, reading{file: badge, want: "Fire ¶ Hail"})
	}
	for _, bar := range []string{
		`content:"\2588\25a0\2b1b";right:0`, `content:"***";right:0`, `content:"\2800";right:0`, `content:"\2605";left:0`,
		`content:"X";margin-left:calc(48px - 50px)`, `content:"X";margin-left:calc(50% - 24px)`, `content:"X";margin-left:calc(48px / 24)`,
	} {
		checkReadings(t, read, reading{file: bar, want: "Fire", doubt: "may not see"})
	}
}
