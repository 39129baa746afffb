package extract

import (
	"fmt"
	"strings"
	"testing"
)

func TestHTMLLeavesOutWhatIsBlurredOrInACollapsedColumn(t *testing.T) {
	const doubt, collapsed = "may not see", ` style="visibility:collapse"`
	const rows = "<tr><td>Ana<td>SECRET<td>Paid<tr><td>Bo<td>SECRET<td>Open"
	checkReadings(t, func(file string) (Text, error) { return HTML([]byte(file), nil) },
		reading{file: `<p>Fire is. We pay <b style="filter:blur(4px)">SECRET</b> now. Hail is.`, want: "Fire is. […] Hail is.", doubt: doubt},
		reading{file: `<p>Fire<div style="filter:grayscale(1) blur(.3em)"><p>SECRET</div>`, want: "Fire", doubt: doubt},
		reading{file: `<p style="filter:blur(0)">Fire<p style="filter:blur(.5px)">Hail<p style="backdrop-filter:blur(9px)">Rot`, want: "Fire ¶ Hail ¶ Rot"},
		reading{file: "<table><col><col" + collapsed + "><col>" + rows, want: "Ana | […] | Paid ¶ Bo | […] | Open", doubt: doubt},
		reading{file: "<table><colgroup span=2" + collapsed + "></colgroup>" + rows, want: "[…] | […] | Paid ¶ […] | […] | Open", doubt: doubt},
		reading{file: `<table><col><col style="visibility:hidden"><tr><td>Ana<td>Paid`, want: "Ana | Paid"},
	)
}

func TestWordLeavesOutLettersWithoutAFillOrOnAFullPattern(t *testing.T) {
	const doubt, black = "may not see", `<w:color w:val="000000"/>`
	const noFill, pattern = `<textFill><noFill/></textFill>`, `<w:shd w:val="pct100" w:color="auto" w:fill="FFFFFF"/>`
	with := func(properties, text string) string { return para("Fire") + para(run(properties, text)) }
	checkReadings(t, wordReaderOf(t),
		reading{file: with(noFill, "SECRET"), want: "Fire", doubt: doubt},
		reading{file: with(noFill+`<textOutline><noFill/></textOutline>`, "SECRET"), want: "Fire", doubt: doubt},
		reading{file: with(noFill+`<textOutline><solidFill/></textOutline>`, "Hail"), want: "Fire ¶ Hail"},
		reading{file: with(black+pattern, "SECRET"), want: "Fire", doubt: doubt},
		reading{file: para("Fire") + para("<w:pPr>"+pattern+"</w:pPr>", run(black, "SECRET")), want: "Fire", doubt: doubt},
		reading{file: with(`<w:color w:val="FFFFFF"/>`+pattern, "Hail"), want: "Fire ¶ Hail"},
		reading{file: with(black+`<w:shd w:val="pct20" w:color="auto" w:fill="auto"/>`, "Hail"), want: "Fire ¶ Hail"},
	)
}

func TestPDFKeepsARaisedDigitOfFullSizeApartFromItsNumber(t *testing.T) {
	line := func(text string) string { return "BT /F 11 Tf 72 700 Td " + text + " ET\n" }
	checkReadings(t, readPages,
		reading{file: line("(We pay 500) Tj 4 Ts (12) Tj 0 Ts ( at most.) Tj"), want: "We pay 500¹² at most."},
		reading{file: line("(We pay 500) Tj 1 Ts (12) Tj 0 Ts ( at most.) Tj"), want: "We pay 50012 at most."},
	)
}

func TestDarkGreyOnBlackIsLeftOutInEveryFormat(t *testing.T) {
	for _, grey := range []int{0x1a, 0x22, 0x33, 0x44, 0x99, 0xff} {
		want := reading{want: "Fire", doubt: "may not see"}
		word := "SECRET"
		if grey > 0x80 {
			want, word = reading{want: "Fire ¶ Hail"}, "Hail"
		}
		of := func(file string) reading { want.file = file; return want }
		hex := strings.Repeat(fmt.Sprintf("%02X", grey), 3)
		checkReadings(t, readHTML, of(`<p>Fire<p style="background:black;color:#`+hex+`">`+word))
		for _, ground := range []string{`<w:highlight w:val="black"/>`, `<w:shd w:val="clear" w:fill="000000"/>`} {
			checkReadings(t, wordReaderOf(t), of(para("Fire")+para(run(`<w:color w:val="`+hex+`"/>`+ground, word))))
		}
		checkReadings(t, readPages, of(fmt.Sprintf(
			"BT /F 11 Tf 72 700 Td (Fire) Tj ET 66 494 90 20 re f %.2f g BT /F 11 Tf 72 500 Td (%s) Tj ET", float64(grey)/255, word)))
	}
}

func TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted(t *testing.T) {
	read := func(style string) (Text, error) {
		return HTML([]byte(`<p>Fire<p style="`+style+`"><b>Hail</b>`), nil)
	}
	for _, style := range []string{
		"background:currentColor", "color:red;background:no-repeat currentColor", "background:linear-gradient(#000,#000)",
		"background-image:linear-gradient(to right, currentColor 0%, rgb(0, 0, 0) 100%)", "box-shadow:inset 0 0 0 20px #000",
		"box-shadow:0 0 0 2em currentColor inset", "background:#fff;filter:brightness(0)",
		"box-shadow:0 0 0 2em inset", "background:linear-gradient(#000,#000) no-repeat", "background:#fff linear-gradient(#000,#000)",
	} {
		checkReadings(t, read, reading{file: style, want: "Fire", doubt: "may not see"})
	}
	for _, style := range []string{
		"background:linear-gradient(#000,#000) bottom/100% 1px no-repeat", "background:linear-gradient(#000,#000);background-size:0 2px",
		"background:linear-gradient(transparent 90%,#000)", "color:white;background:linear-gradient(#000,#000)",
		"box-shadow:inset 0 0 0 1px #000", "box-shadow:0 0 0 20px #000", "box-shadow:inset 0 0 0 9999px rgba(0,0,0,.05)",
		"filter:brightness(0)", "background:#fff;filter:brightness(0.9)", "background:currentColor;background-color:white",
		"--state:initial;box-shadow:inset 0 0 0 9999px var(--state,transparent)", "box-shadow:inset 0 0 0 9999px var(--unset)",
		"padding:40px;box-shadow:inset 0 0 0 10px #333", "background:linear-gradient(#fff,#fff) padding-box,linear-gradient(#000,#000)",
		"background:linear-gradient(#000,#000) 0 1.1em no-repeat", "color-scheme:dark;background:#242424",
	} {
		checkReadings(t, read, reading{file: style, want: "Fire ¶ Hail"})
	}
}
