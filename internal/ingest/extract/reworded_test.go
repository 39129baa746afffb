package extract

import (
	"fmt"
	"image"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func wordingOf(paragraphs []Paragraph) string {
	var texts []string
	for _, p := range paragraphs {
		texts = append(texts, p.Text)
	}
	return strings.Join(texts, " ¶ ")
}

func TestHTMLLeavesAGapForWhatStylesAddToASentence(t *testing.T) {
	const sheet = `<style>b::before{content:"-"} i::before{content:"("} i::after{content:")"} u::after{content:"k"} li::before{content:"- "}</style>`
	checkReadings(t, readHTML,
		reading{file: sheet + "It is <b>£500</b> now.", want: "It is […]£500 now.", doubt: generatedText},
		reading{file: sheet + "<table><tr><td><i>500</i><td><u>20</u>", want: "[…]500[…] | 20[…]", doubt: generatedText},
		reading{file: sheet + "<ul><li>5 days <i>or so</i>", want: "5 days or so"},
	)
}

func TestHTMLLeavesAGapForAWidePictureOnlyInASentence(t *testing.T) {
	checkReadings(t, readHTML,
		reading{file: "Rot is <img width=120> covered.", want: "Rot is […] covered.", doubt: "within a sentence"},
		reading{file: "Rot is covered. <img width=120> Hail<br><img width=120> too", want: "Rot is covered. Hail\ntoo"},
	)
}

func TestHTMLReadsAShadowRootOrSaysSo(t *testing.T) {
	page := func(inner string) string {
		return "<p>Fire</p><div><template shadowrootmode=open>" + inner + "</template>Rot</div>"
	}
	checkReadings(t, readHTML,
		reading{file: page("<p>Hail<p hidden>SECRET"), want: "Fire ¶ Hail"},
		reading{file: page("<style>p{display:none}</style><p>SECRET"), want: "Fire", doubt: embeddedPart},
		reading{file: page("No <slot></slot>"), want: "Fire ¶ […]Rot", doubt: embeddedPart},
		reading{file: "<div>Fire<template>SECRET</template></div>", want: "Fire"},
	)
}

func TestHTMLReadsOnlyTheChildrenThatFitASlot(t *testing.T) {
	for root, want := range map[string]string{
		"<slot name=a></slot>":                      "Fire ¶ Hail",
		"<slot></slot>":                             "Fire ¶ Rot ¶ Mould",
		"<slot name=a></slot><p><slot name=b>":      "Fire ¶ Hail ¶ Frost",
		"<slot name=A></slot>":                      "Fire",
		"<p hidden><slot name=a></slot>":            "Fire",
		"<template><slot name=a></slot></template>": "Fire",
	} {
		text, err := readHTML("<p>Fire</p><div><template shadowrootmode=open>" + root + "</template><p slot=a>Hail</p>Rot<p slot=b>Frost<p>Mould</div>")
		require.NoError(t, err)
		require.Equal(t, want, strings.ReplaceAll(wordingOf(text.Paragraphs), gap, ""), root)
	}
}

func TestHTMLLeavesNoGapForWhatStandsInNoSentence(t *testing.T) {
	const link = "<p>Rot is <a href=x>not</a> covered."
	checkReadings(t, readHTML,
		reading{file: "Rot is not <img width=300 style=float:right>covered.", want: "Rot is not covered."},
		reading{file: "<style>img{float:left}</style>Rot is not <img>covered.", want: "Rot is not covered."},
		reading{file: `<style>a:after{content:"link"} p a:after{content:none}</style>` + link, want: "Rot is not covered."},
		reading{file: `<style>a:after{content:"link"} a:after{display:none}</style>` + link, want: "Rot is not covered."},
		reading{file: `<style>a:after{display:none} p a:after{all:unset;content:"link"}</style>` + link, want: "Rot is not[…] covered.", doubt: generatedText},
		reading{file: "<p style=display:flex>Rot is <img style=float:left> covered.", want: "Rot is […] covered.", doubt: "within a sentence"},
		reading{file: `<style>p a:after{content:"link"} a:after{content:none}</style>` + link, want: "Rot is not[…] covered.", doubt: generatedText},
		reading{file: `<style>a:after{content:"link"} a:before{content:none}</style>` + link, want: "Rot is not[…] covered.", doubt: generatedText},
		reading{file: `<style>a:after{content:"link"} a:after{content:nonsense}</style>` + link, want: "Rot is not[…] covered.", doubt: generatedText},
	)
}

func TestHTMLReadsThroughStylesThatHaveNoEffect(t *testing.T) {
	const mask = "-webkit-mask-image:-webkit-radial-gradient(white,black)"
	for _, style := range []string{mask, "overflow:hidden;width:calc(100% - 8px);width:-moz-calc(100% - 8px)"} {
		checkReadings(t, readHTML, reading{file: "Fire" + divWith(style, "Hail"), want: "Fire ¶ Hail"})
	}
	for _, style := range []string{mask + ";mask-mode:luminance", mask + ";mask-size:0", "mask-image:radial-gradient(white,transparent)"} {
		checkReadings(t, readHTML, reading{file: "Fire" + divWith(style, "SECRET"), want: "Fire", doubt: maybeHidden})
	}
}

func TestPDFLeavesAGapForAChosenButtonAndAPicturedWord(t *testing.T) {
	round := func(radius int, paint string) string {
		return fmt.Sprintf("q %d 0 0 %[1]d 62 504 cm .1 w 1 0 m .87 .5 l .5 .87 l 0 1 l -.5 .87 l -.87 .5 l -1 0 l "+
			"-.87 -.5 l -.5 -.87 l 0 -1 l .5 -.87 l .87 -.5 l h %s Q\n", radius, paint)
	}
	const picture = "q 30 0 0 11 104 498 cm BI /W 2 /H 2 /BPC 8 /CS /G /F /AHx ID 00ffff00> EI Q\n"
	checkReadings(t, readPages,
		reading{file: round(5, "S") + round(3, "f") + put(72, 500, "Owner"), want: "[…] Owner", doubt: "is drawn"},
		reading{file: round(5, "S") + put(72, 500, "Owner"), want: "Owner"},
		reading{file: round(3, "f") + put(72, 500, "Owner"), want: "Owner"},
		reading{file: put(72, 500, "Rot is") + picture + put(137, 500, "covered."), want: "Rot is […] covered.", doubt: "is drawn"},
		reading{file: picture + put(137, 500, "Larkmoor"), want: "Larkmoor"},
	)
}

func TestPDFTellsAMarkerFromAStrike(t *testing.T) {
	text := put(72, 600, "Fire.") + put(72, 500, "Rot is not covered.")
	for pen, want := range map[string]string{
		"1 1 .6 RG 4 w": "Fire. ¶ Rot is not covered.", "1 1 0 RG 1 w": "Fire.", "1 0 0 RG 4 w": "Fire.", ".85 G 4 w": "Fire.",
	} {
		checkReadings(t, readPages, reading{file: "q " + pen + " 70 503.5 m 200 503.5 l S Q\n" + text, want: want})
	}
	const ink = "/Annots[<</Rect[60 485 220 520]/F 4/C[1 1 0]/CA .4/Subtype/Ink/BS<</W 4>>/InkList[[70 503.5 200 503.5]]>>]"
	checkReadings(t, func(stream string) (Text, error) { return PDF(pdfOf(ink, "", stream)) },
		reading{file: text, want: "Fire. ¶ Rot is not covered.", doubt: "on top of a page"})
}

func (w word) before(other word) word {
	return word{reading: append(w.reading, other.reading...), letters: append(w.letters, other.letters...)}
}

func TestPDFOrdersRightToLeftTextByWhereItStands(t *testing.T) {
	drawn := func(text string, x, step int) (w word) {
		for _, letter := range text {
			w.reading, w.letters = append(w.reading, string(letter)), append(w.letters, image.Rect(x, 0, x+8, 10))
			x += step
		}
		return w
	}
	for want, words := range map[string][]word{
		"لا تغطي 15":    {drawn("ال", 200, 8), drawn("تغطي", 180, -8), drawn("15", 120, 8)},
		"Say שלום עולם": {drawn("Say", 0, 8), drawn("עולם", 60, -8), drawn("שלום", 100, -8)},
		"זה (לא) כן":    {drawn("זה", 200, -8).before(drawn(")", 176, 0)), drawn("לא(", 168, -8), drawn("כן", 136, -8)},
		"זה [לא]. כן":   {drawn("זה", 200, -8), drawn("[לא].", 176, -8), drawn("כן", 128, -8)},
		"לא Big Flood":  {drawn("לא", 200, -8), drawn("Flood", 140, 8), drawn("Big", 100, 8)},
	} {
		require.Equal(t, want, segment{words: (&layout{builder: &builder{}}).inReadingOrder(words)}.text())
	}
}

func TestAPagesRulesCutNoWordOutOfAShadowRoot(t *testing.T) {
	text, err := readHTML("<style>i{display:none}</style><p>Fire</p><div><template shadowrootmode=open>Rot is <i>not</i> covered.</template></div>")
	require.NoError(t, err)
	require.NotContains(t, joined(&text), "covered")
	require.NotEmpty(t, text.Doubts)
}

func TestAPaleLineThroughLargeTypeIsAStrike(t *testing.T) {
	struck := "q 1 1 .6 RG 4 w 70 512 m 300 512 l S Q q 4 0 0 4 0 0 cm " + put(18, 125, "Rot.") + " Q\n"
	checkReadings(t, readPages, reading{file: put(72, 600, "Fire.") + struck, want: "Fire."})
}
