package extract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func divWith(style, text string) string { return `<div style="` + style + `">` + text + `</div>` }

func TestHTMLLeavesOutWhatAFormulaHides(t *testing.T) {
	for _, style := range []string{
		"max-height:calc(0px * 1);overflow:hidden", "--open:0;max-height:calc(var(--open) * 500px);overflow:hidden",
		"position:absolute;left:calc(-100vw - 9999px)", "--shut:1;opacity:calc(1 - var(--shut))", "opacity:clamp(0, -3, 1)",
		"font-size:min(0px, 1em)", "transform:scale(calc((2 - 2) / 4))", "position:absolute;left:-300dvw",
	} {
		checkReadings(t, readHTML, reading{file: "<p>Fire</p>" + divWith(style, "SECRET"), want: "Fire"})
	}
}

func TestHTMLDoubtsTextUnderAStyleThatItCannotEvaluate(t *testing.T) {
	const box = "position:absolute;top:0;left:0;width:400px;"
	var files []string
	for _, style := range []string{
		"opacity:sin(0)", "max-height:round(1px, 9px);overflow:hidden", "margin-left:calc(sign(-1) * 9999px)", "font-size:mod(4px, 2px)",
		"transform:scale(sin(0))", "opacity:calc(0 / 0)", "opacity:calc(1 - 2)", "font-size:calc(100% - 15px)",
		"mask-image:linear-gradient(transparent,transparent)", "-webkit-mask:url(m.svg)", "clip-path:url(#c)", "clip-path:polygon(0 0, 100% 0, 50% 0)",
		"background:linear-gradient(#000,#010101)", "background:radial-gradient(#111,#000) 0 0/100% 100%", "color:red;background:linear-gradient(90deg,red 50%,#fff 50%)",
		"background:linear-gradient(transparent 45%,red 45%,red 58%,transparent 58%)", "background:linear-gradient(#fff calc(50% - 1px),red,#fff calc(50% + 1px))",
		"background:linear-gradient(red,red) 0 50%/100% 2px no-repeat", "background:linear-gradient(red,red) no-repeat;background-size:100% 1px;background-position:center",
		"background:linear-gradient(#000,#000);background-size:1px 1px", "background:-webkit-gradient(linear,left top,left bottom,from(#000),to(#000))",
		"background:-webkit-gradient(linear,0 0,0 100%,color-stop(0,#000),color-stop(1,rgb(0,0,0)))",
	} {
		files = append(files, divWith(style, "<b>SECRET</b>"))
	}
	files = append(files, divWith("background:linear-gradient(#000,#000)", divWith("background:url(lock.png) no-repeat right", "SECRET")))
	for _, cover := range []string{"height:24px;background:#fff", "height:60px;background:#666", "height:24px;background:linear-gradient(red,blue)"} {
		files = append(files, divWith("position:relative", "<p>SECRET</p>"+divWith(box+cover, "")))
	}
	for _, cells := range [][2]string{{"grid-area:1/1", "grid-area:1/1"}, {"grid-area:a", "grid-area:a"}, {"grid-area:2/2", "grid-row:1/span 2;grid-column:1/-1"}} {
		files = append(files, divWith("display:grid", divWith(cells[0], "SECRET")+divWith(cells[1]+";background:#000", "")),
			divWith("display:grid", divWith(cells[1]+";z-index:1;background:#fff", "")+divWith(cells[0], "SECRET")))
	}
	for _, file := range files {
		checkReadings(t, readHTML, reading{file: "<p>Fire</p>" + file, want: "Fire", doubt: "may not see"})
		text, err := readHTML("<p>Fire</p>" + file)
		require.NoError(t, err)
		require.Contains(t, joined(text.Previous), "SECRET", file)
	}
}

func TestHTMLKeepsOrdinaryFormulasGradientsAndGrids(t *testing.T) {
	for _, style := range []string{
		"max-height:calc(100vh - 60px);overflow:auto", "height:calc(100dvh - env(safe-area-inset-top));overflow:auto", "width:min(100% - 2rem, 70ch);overflow:hidden",
		"--x:1.5rem;--y:0;margin-top:calc(-1 * var(--y));margin-left:calc(-.5 * var(--x))", "margin:0 calc(var(--unset) * 2)", "margin-left:calc(50% - 50vw)",
		"font-size:calc(1.375rem + 1.5vw)", "font-size:clamp(1rem, 2.5vmin, 2rem)", "font:calc(1em + 1px)/1.5 Arial", "opacity:calc(1 - .2)", "width:round(50%, 1px)",
		"transform:translate(calc(-50% + 4px), calc(100px / 3)) rotate(calc(1deg * 2))", "mask:none", "clip-path:inset(0 round 8px)", "clip-path:polygon(0 0, 100% 0, 100% 85%, 0 100%)",
		"background:linear-gradient(#fff,#eee)", "color:#fff;background:linear-gradient(135deg,#667eea 0%,#764ba2 50%,#f0609b 100%)",
		"color:#fff;background:linear-gradient(transparent,rgba(0,0,0,.7)),url(a.jpg)", "background:linear-gradient(transparent 60%,yellow 60%)",
		"color:#fff;background:linear-gradient(#024 0%,#247 20%,#46a 40%,#68d 60%)",
		"background:linear-gradient(#000,#000) 0 100%/100% 1px no-repeat", "background:linear-gradient(#eee 1px,transparent 1px);background-size:20px 20px",
		"background:linear-gradient(#000,#000) bottom/1px 1px repeat-x", "background:-webkit-gradient(linear,left top,left bottom,from(#fff),to(#eee))",
		"background:linear-gradient(#000,#000) bottom;background-size:100% 1px;background-repeat:no-repeat",
	} {
		checkReadings(t, readHTML, reading{file: divWith(style, "<b>Fire</b>"), want: "Fire"})
	}
	const pale = ";background:#eee"
	for _, cells := range [][2]string{{"", ""}, {"grid-area:a", "grid-area:b"}, {"grid-area:1/1/2/3", "grid-area:2/1"}, {"grid-column:1/-1", "grid-column:1/-1"}} {
		checkReadings(t, readHTML, reading{file: divWith("display:grid", divWith(cells[0]+pale, "Fire")+divWith(cells[1]+pale, "Hail")), want: "Fire ¶ Hail"})
	}
	checkReadings(t, readHTML,
		reading{file: divWith("display:grid", divWith("grid-area:1/1"+pale, "")+divWith("grid-area:1/1", "Fire")), want: "Fire"},
		reading{file: divWith("background:linear-gradient(#fff,#eee)", divWith("color:#fff;background:linear-gradient(navy,blue)", "Fire")), want: "Fire"},
		reading{file: divWith("background:linear-gradient(#fff,#eee)", divWith("color:#fff;background:url(a.jpg)", "Fire")), want: "Fire"},
		reading{file: divWith("background:linear-gradient(#fff,#eee)", divWith("color:#fff;background:url(a.jpg) top/cover no-repeat", "Fire")), want: "Fire"},
		reading{file: divWith("background:linear-gradient(#000,#123)", divWith("background:#fff", "Fire")), want: "Fire"},
		reading{file: divWith("background:linear-gradient(#000,#123)", divWith("background:#fffe", "Fire")), want: "Fire"},
	)
}
