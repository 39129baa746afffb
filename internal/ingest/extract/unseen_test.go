package extract

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func joined(text *Text) string { return strings.Join(shown(*text, nil), "\n") }

// scanOf draws upright strokes where a scan has the letters of a line.
func scanOf(x, y, width int) string {
	return fmt.Sprintf("q %d 0 0 7 %d %d cm BI /W 128 /H 1 /BPC 1 /CS /G /F /AHx ID %s> EI Q\n", width, x, y, strings.Repeat("55", 16))
}

// Each way to treat a word is mixed with the others, at random places on pages of several lengths.
func TestPDFServesASentenceWholeOrNotAtAll(t *testing.T) {
	const number = "44179902"
	word := func(y float64, state, text string) string {
		return fmt.Sprintf("q BT /F 11 Tf %s 130 %.2f Td (%s) Tj ET Q\n", state, y, text)
	}
	box := func(y float64, colour string, height float64) string {
		return fmt.Sprintf("q %s 127 %.2f 62 %.2f re f Q\n", colour, y-3, height)
	}
	rule := func(y float64) string { return fmt.Sprintf("q 0.5 w 126 %.2f m 190 %[1]f l S Q\n", y) }
	acts := []struct {
		name    string
		isShown bool
		draw    func(y float64) string
	}{
		{"plain", true, func(y float64) string { return word(y, "", number) }},
		{"red on green", true, func(y float64) string { return box(y, "0 0.5 0 rg", 14) + word(y, "1 0 0 rg", number) }},
		{"over a covered line", true, func(y float64) string { return rule(y+3) + box(y, "1 g", 14) + word(y, "", number) }},
		{"true ActualText", true, func(y float64) string {
			return "/Span <</ActualText(" + number + ")>> BDC " + word(y, "", number) + "EMC\n"
		}},
		{"scanned", true, func(y float64) string { return scanOf(130, int(y), 170) + word(y, "3 Tr", number) }},
		{"black box", false, func(y float64) string { return word(y, "", number) + box(y, "0 g", 14) }},
		{"narrow box", false, func(y float64) string { return word(y, "", number) + box(y, "0 g", 10.3) }},
		{"slim box", false, func(y float64) string { return word(y, "", number) + box(y+3.8, "0 g", 6.2) }},
		{"white box", false, func(y float64) string { return word(y, "", number) + box(y, "1 g", 14) }},
		{"label", false, func(y float64) string { return word(y, "", number) + box(y, "0 g", 14) + word(y, "1 g", "WITHHELD") }},
		{"picture", false, func(y float64) string {
			return word(y, "", number) + scanOf(127, int(y)-2, 62) + scanOf(127, int(y)+4, 62)
		}},
		{"crosses", false, func(y float64) string { return word(y, "", number) + word(y, "", "XXXXXXX") }},
		{"white on a rule", false, func(y float64) string { return rule(y+0.5) + word(y, "1 g", number) }},
		{"false ActualText", false, func(y float64) string {
			return "/Span <</ActualText(" + number + "1)>> BDC " + word(y, "", "XXXXXX") + "EMC\n"
		}},
		{"box on a scan", false, func(y float64) string {
			return scanOf(130, int(y), 170) + word(y, "3 Tr", number) + box(y, "0 g", 10.3)
		}},
	}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		stream := put(72, 800, "Claims.")
		for i, act := range random.Perm(len(acts)) {
			y := 770 - 48*float64(i) + random.Float64()
			stream += fmt.Sprintf("BT /F 11 Tf 72 %.2f Td (Case %c is) Tj ET\n", y, 'a'+act) + acts[act].draw(y)
			if !strings.Contains(acts[act].name, "scan") {
				stream += fmt.Sprintf("BT /F 11 Tf 191 %.2f Td (now.) Tj ET\n", y)
			}
		}
		height := []string{"842", "1500", "3600"}[seed%3]
		text, err := PDF(bytes.Replace(pdfOf("", "", stream), []byte("595 842"), []byte("595 "+height), 1))
		require.NoError(t, err)
		served, wanted := strings.ReplaceAll(joined(&text), "| ", ""), 0
		for i, act := range acts {
			start := fmt.Sprintf("Case %c is", 'a'+i)
			if act.isShown {
				wanted++
				require.Contains(t, served, start+" "+number, "seed %d, %s", seed, act.name)
			} else if strings.Contains(served, start) {
				require.Contains(t, served, start+" "+gap, "seed %d, %s", seed, act.name)
			}
		}
		require.Equal(t, wanted, strings.Count(served, number), "seed %d: %s", seed, served)
		require.NotEmpty(t, text.Doubts)
	}
}

func TestPDFLeavesAGapOrASentenceOut(t *testing.T) {
	const claim = "The claim of Marguerite Hollis was paid and that of Tobias Wrenfield was"
	watermark := "q 0.9 g BT /F 60 Tf 72 680 Td (DRAFT) Tj ET Q\n"
	checkReadings(t, readPages,
		reading{
			file: put(72, 700, claim, "rejected.") + "133.5 696.5 85.5 13 re f 324 696.5 85.5 13 re f",
			want: "The claim of […] was paid and that of […] was rejected.", doubt: "covered",
		},
		reading{
			file: put(72, 700, "Flood is not covered. Fire is.") + "111 697 17 9 re f",
			want: "[…] Fire is.", doubt: "may not see",
		},
		reading{file: watermark + put(72, 700, "Flood is not covered."), want: "DRAFT Flood is not covered."},
		reading{file: put(72, 700, "Bold type") + "1 0 0 1 0.3 0 cm " + put(72, 700, "Bold type"), want: "Bold type"},
	)
}

func TestALongPDFPageKeepsItsWords(t *testing.T) {
	const sentence = "Flood damage in the cellar is not covered, and we pay no more than 100 for a burst pipe."
	stream := ""
	for i := range 12 {
		stream += put(72, 3500-41*i, sentence)
	}
	text, err := PDF(bytes.Replace(pdfOf("", "", stream), []byte("595 842"), []byte("595 3600"), 1))
	require.NoError(t, err)
	require.Equal(t, 12, strings.Count(joined(&text), sentence))
	require.Empty(t, text.Doubts)
}

func TestHTMLLeavesOutTheSentenceThatMayBeCovered(t *testing.T) {
	var readings []reading
	for _, part := range []string{
		`<span style="color:windowtext;background:black">not</span>`,
		`<span style="color:initial;background:black">not</span>`,
		`<span style="background:windowtext">not</span>`,
		`<span style="color:color-mix(in srgb, black, black);background:black">not</span>`,
		`<span style="position:relative">not<span style="position:absolute;inset:0;background:white"></span></span>`,
		`<span><i style="position:absolute;width:3em;height:1em;background:#000"></i>not</span>`,
	} {
		readings = append(readings, reading{
			file: "<p>Fire is covered. Flood is " + part + " covered. Hail is too.", want: "Fire is covered. […] Hail is too.", doubt: "may not see",
		})
	}
	sheet := []byte("\xff\xfeb\x00{\x00o\x00p\x00a\x00c\x00i\x00t\x00y\x00:\x000\x00}\x00")
	checkReadings(t, func(file string) (Text, error) { return HTML([]byte(file), func(string) []byte { return sheet }) }, append(readings,
		reading{file: "<table><tr><td>Name<td bgcolor=000000>SECRET", want: "Name | […]", doubt: "may not see"},
		reading{file: "<link rel=stylesheet href=a.css>Fire<b>SECRET</b>", want: "Fire"},
		reading{file: `<p style="color:windowtext;background:yellow">Fire`, want: "Fire"},
		reading{file: `<div><i style="position:absolute;inset:0;background:#eee"></i><p style="position:relative">Fire`, want: "Fire"},
		reading{file: `<a>Fire<i style="position:absolute;width:100%;height:2px;background:#000"></i></a>`, want: "Fire"},
	)...)
}

func TestXHTMLHasEmptyElements(t *testing.T) {
	checkReadings(t, func(file string) (Text, error) { return XHTML([]byte(file), nil) },
		reading{file: `<p>Fire</p><script src="a.js"/><p>Flood<br/>Hail</p><script>"<a/>"</script>`, want: "Fire ¶ Flood\nHail"},
		reading{file: `<p>Fire</p><div hidden="hidden" /><p>Flood</p><div hidden="">SECRET</div>`, want: "Fire ¶ Flood"},
	)
}

func TestWordLeavesOutWhatAShapeOrAFlatRowHides(t *testing.T) {
	old := func(style string) string {
		return `<w:r><w:pict><rect fillcolor="black" style="position:absolute;width:200pt;height:9pt;` + style + `"/></w:pict></w:r>`
	}
	drawing := func(behind, wrap string, offset int) string {
		return fmt.Sprintf(`<w:r><w:drawing><anchor behindDoc=%q><positionV relativeFrom="paragraph"><posOffset>%d</posOffset></positionV>`+
			`<extent cx="900000" cy="110000"/><%s/><wsp><spPr><solidFill><srgbClr val="000000"/></solidFill></spPr></wsp></anchor></w:drawing></w:r>`,
			behind, offset*12700, wrap)
	}
	row := func(height, text string) string {
		return `<w:tr><w:trPr><w:trHeight w:hRule="exact" w:val="` + height + `"/></w:trPr><w:tc>` + para(text) + "</w:tc></w:tr>"
	}
	around := func(shape string) string { return para("One") + para(shape, "Two") + para("Three") + para("Four") }
	const all, doubt = "One ¶ Two ¶ Three ¶ Four", "may not see"
	checkReadings(t, wordReaderOf(t),
		reading{file: around(old("z-index:5")), want: "One ¶ Three ¶ Four", doubt: doubt},
		reading{file: around(old("margin-top:-9pt")), want: "Three ¶ Four", doubt: doubt},
		reading{file: around(old("z-index:-5")), want: all},
		reading{file: around(drawing("0", "wrapNone", 10)), want: "One ¶ Four", doubt: doubt},
		reading{file: around(drawing("1", "wrapNone", 10)), want: all},
		reading{file: around(drawing("0", "wrapSquare", 10)), want: all},
		reading{file: "<w:tbl>" + row("300", "Paid") + row("20", "SECRET") + "</w:tbl>", want: "Paid", doubt: doubt},
	)
}
