package extract

import (
	"fmt"
	"math/rand/v2"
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
