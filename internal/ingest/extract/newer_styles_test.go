package extract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const raisedLine = "text-underline-offset:-.9em;text-decoration-skip-ink:none;text-decoration:underline "

func TestHTMLLeavesOutWhatNewerStylesHide(t *testing.T) {
	for _, style := range []string{
		"background:color-mix(in srgb, #000 50%, #000)", "background-color:color-mix(in oklab, 98% black, white)",
		"background:light-dark(#000, #fff)", "background:light-dark(#000, #000);color-scheme:light dark",
		"color:light-dark(color-mix(in srgb, white, white), black)", "-webkit-text-security:disc",
		raisedLine + "1.2em #000", raisedLine + ";text-decoration-thickness:20px",
	} {
		file := `<p>Fire<p style="` + style + `"><b>SECRET</b>`
		checkReadings(t, readHTML, reading{file: file, want: "Fire", doubt: "may not see"})
		text, err := readHTML(file)
		require.NoError(t, err)
		require.Contains(t, joined(text.Previous), "SECRET", style)
	}
}

func TestHTMLKeepsWhatNewerStylesShow(t *testing.T) {
	for _, style := range []string{
		"background:color-mix(in srgb, #000 8%, transparent)", "background:color-mix(in oklch, navy, white 90%)",
		"background:color-mix(in srgb, currentcolor 10%, transparent)", "background:color-mix(in srgb, var(--unknown) 90%, black)",
		"background:color-mix(in srgb, black 5%, black 5%)", "background:color-mix(in srgb, navy, black);color:white",
		"color-scheme:light dark;background:light-dark(#fff, #000)", "background:light-dark(#fff, #000);color-scheme:dark",
		"background:light-dark(#222, #eee);color:light-dark(#fff, #000)", "color-scheme:dark;color:light-dark(#000, #fff)",
		"color-scheme:dark;background:light-dark(#fff, #000);color:color-mix(in srgb, currentcolor 70%, transparent)",
		"-webkit-text-security:none", "text-decoration:underline 1em", raisedLine + "2px", raisedLine + "1.2em yellow",
		raisedLine + "1.2em var(--unknown)", raisedLine + "1.2em;text-decoration-color:gold",
	} {
		checkReadings(t, readHTML, reading{file: `<p style="` + style + `"><b>Fire</b>`, want: "Fire"})
	}
}

func TestHTMLIsJudgedInTheSchemeThatItNames(t *testing.T) {
	for _, scheme := range []string{`<meta name="Color-Scheme" content="only dark">`, `<style>:root{color-scheme:dark}</style>`} {
		for _, style := range []string{
			"background:#000;color:light-dark(#fff,#000)", "background:light-dark(#fff,#000);color:#000", "color:#000",
			"background:#fff", "background:#000;color:color-mix(in srgb, black, navy)",
		} {
			checkReadings(t, readHTML, reading{file: scheme + `<p>Fire<p style="` + style + `">SECRET`, want: "Fire", doubt: "may not see"})
		}
		for _, style := range []string{"background:#000;color:light-dark(#000,#fff)", "color:#fff", "background:#fff;color-scheme:light"} {
			checkReadings(t, readHTML, reading{file: scheme + `<p style="` + style + `">Fire`, want: "Fire"})
		}
	}
}
