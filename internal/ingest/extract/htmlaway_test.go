package extract

import "testing"

func TestHTMLLeavesOutWhatIsPutAway(t *testing.T) {
	page := func(css, text string) string {
		return "<style>" + css + "</style><h1>Fire</h1><div><p>" + text + "</p></div>"
	}
	for _, css := range []string{
		"div{max-block-size:0;overflow:hidden}", "div{position:absolute;inset-inline-start:-9999px}", "div{margin-inline-start:-9999px}",
		"div{--d:initial;display:var(--d,none)}", "div{visibility:hidden;visibility:none}", "div{opacity:0;opacity:none}",
	} {
		checkReadings(t, readHTML, reading{file: page(css, "SECRET"), want: "Fire"})
	}
	for _, css := range []string{
		"div{display:grid;grid-template-rows:0fr} p{overflow:hidden}", "div{position:fixed;bottom:-500px}", "div{position:fixed;top:100%}",
		"div{position:fixed;left:100vw}", "div{transform:rotateY(180deg);backface-visibility:hidden}", "div{contain:paint;height:0}",
		"p{color:000000;background-color:000000}", "div{zoom:.01}", "div{transform:matrix(0,0,0,0,0,0)}",
	} {
		checkReadings(t, readHTML, reading{file: page(css, "SECRET"), want: "Fire", doubt: "may not see"})
	}
	for _, css := range []string{
		"div{display:grid;grid-template-columns:0 1fr} p{overflow:auto}",
		"div{display:grid;grid-template-rows:1fr} p{overflow:hidden}", "div{position:fixed;bottom:0;left:50%}", "div{backface-visibility:hidden}",
		"div{contain:paint;zoom:1;max-inline-size:60ch;overflow:hidden}", "div{--state:initial;--ink:#fff;color:var(--state,var(--ink));background:#212529}",
	} {
		checkReadings(t, readHTML, reading{file: page(css, "Hail"), want: "Fire ¶ Hail"})
	}
}
