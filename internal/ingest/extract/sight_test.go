package extract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func styled(t *testing.T, sheet string) (text string, doubts []string) {
	page, err := HTML([]byte(`<!doctype html><style>`+sheet+`</style><h1>Title</h1>
		<div class="row"><p class="x md:y" id="a"><b>clause</b></p></div>`), nil)
	require.NoError(t, err, sheet)
	return strings.Join(shown(page, err), ";"), page.Doubts
}

func TestHTMLFollowsTheCascade(t *testing.T) {
	for _, sheet := range strings.Split(`:is(.x,.y){display:none}
		:where(.x){display:none}
		.x, p:is(.q){display:none}
		p:has(> b){display:none}
		h1:has(+ div) ~ div{display:none}
		.x:not(:focus-within,.q){display:none}
		.md\:y{display:/* off */none}
		body{ .x{display:none} }
		.x{color:red; .row > &{display:none}}
		.x{@media screen{display:none}}
		@media (max-width:9999px){.x{display:none}}
		@media screen and (min-width:600px), print and (max-width:100px){.x{display:none}}
		@media not print{@media (width >= 40em){.x{display:none}}}
		:root{--d:none;--e:var(--d)}.x{display:var(--e)}
		.x{display:var(--unset, none)}
		#a{display:none}.x.x{display:block}
		.x{display:none ! important}#a{display:block}
		.x{display:none}:where(#a){display:block}
		.x{display:none}.x{display:blok}
		p{display:none}@layer a{#a{display:block}}
		@layer a,b;@layer b{p{display:none}}@layer a{#a{display:block}}
		.x{display:none}.x:hover{display:block}
		.row{display:none}.x{display:block}
		.x{transform:translate(0,0) scale(1, 0)}
		.x{clip-path:inset(50%)}
		.x{max-height:0}p{overflow-y:hidden}
		.row{font:0/0 a}b{font-size:2em}
		.x{position:absolute;left:-100vw}
		.x{margin:0 0 0 -9999px}
		.x{animation:f 1s forwards}@keyframes f{100%{opacity:0}}`, "\n") {
		text, doubts := styled(t, sheet)
		require.Equal(t, "0 # Title", text, sheet)
		require.Empty(t, doubts, sheet)
	}
	for _, sheet := range strings.Split(`.x{display:none}.x.md\:y{display:block}
		.row{font-size:0}.x{font-size:14px}
		html{font-size:100px}.x{font-size:.14rem}
		.row{visibility:hidden}b{visibility:visible}
		body{opacity:0;animation:f 0s forwards}@keyframes f{from{opacity:0}to{opacity:1}}
		body{ .q{display:none} }
		.x:has(> i), .x::before, .x:after, body > .x{display:none}
		@media print, (max-width:600px){.x{display:none}}
		@supports (display:grid){.x{display:grid}}
		.row{background:#123 none}.x{color:white}
		.row{background:url(sky.png)}.x{color:white}
		.x{height:0;opacity:.5;left:-9999px;transform:translate(-50%,-50%) scale(.5)}
		.x{--a:var(--a);display:var(--a)}`, "\n") {
		text, doubts := styled(t, sheet)
		require.Equal(t, "0 # Title;0 clause", text, sheet)
		require.Empty(t, doubts, sheet)
	}
}

func TestHTMLSaysWhatItCannotTell(t *testing.T) {
	for _, sheet := range strings.Split(`.x{color:rgba(0,0,0,0)}
		.x{color:#fefefe}
		.x{background:black}
		.x{font-size:1pt}
		.x{position:fixed;top:-300px}
		.x{transform:translateX(-100%)}
		.x{position:absolute;width:1px;height:1px;overflow:hidden}
		.x:unheard-of{display:none}
		.x:not(:unheard-of){display:none}
		.x{display:none}@container (width > 1px){.x{display:block}}
		@supports (display:grid){.x{display:none}}
		@media (monochrome){.x{visibility:hidden}}`, "\n") {
		text, doubts := styled(t, sheet)
		require.Equal(t, "0 # Title", text, sheet)
		require.Equal(t, []string{"text that readers may not see is left out, first at paragraph 2"}, doubts, sheet)
	}
	_, err := HTML([]byte(`<font color=white>All of it`), nil)
	require.ErrorIs(t, err, ErrUnclear)

	sheets := map[string][]byte{"css/a.css": []byte(`@import "b.css" screen;`), "css/b.css": []byte(".Old{display:none}")}
	text, err := HTML([]byte(`<link rel=stylesheet href=css/a.css><link rel=stylesheet href=https://x.example/c.css>
		<p>£500<sup>1</sup><a class=msocomanchor>[SECRET]</a><p class=old>SECRET<div popover>SECRET</div>
		<div class=msocomtxt>SECRET</div><div><p><a href="#cmnt_ref1">[a]</a>SECRET</div>`),
		func(href string) []byte { return sheets[href] })
	require.Equal(t, []string{"0 £500¹"}, shown(text, err))
	require.Len(t, text.Doubts, 1)
	require.Contains(t, text.Doubts[0], "https://x.example/c.css")
}

func TestWordGoesByContrastAndSize(t *testing.T) {
	const whiteInk = `<w:color w:val="FFFFFF"/>`
	paragraph := func(properties, text string) string { return "<w:p>" + run(properties, text) + "</w:p>" }
	row := func(text string) string { return "<w:tr><w:tc>" + paragraph(whiteInk, text) + "</w:tc></w:tr>" }
	box := func(fill, text string) string {
		return "<w:p><w:r><w:drawing><wsp><spPr>" + fill + "</spPr><txbx>" + paragraph(whiteInk, text) +
			"</txbx></wsp></w:drawing></w:r></w:p>"
	}
	banded := `<w:style w:styleId="T"><w:tblStylePr w:type="firstRow"><w:tcPr><w:shd w:fill="203864"/></w:tcPr>
		</w:tblStylePr></w:style>`
	for _, body := range []string{
		paragraph(`<w:highlight w:val="black"/>`, "SECRET") + paragraph(whiteInk+`<w:highlight w:val="black"/>`, "Shown"),
		paragraph(`<w:color w:val="000000"/><w:shd w:fill="000000"/>`, "SECRET") +
			paragraph(`<w:shd w:fill="000000"/>`, "Shown"),
		paragraph(`<w:sz w:val="2"/>`, "SECRET") + paragraph(`<w:sz w:val="12"/>`, "Shown"),
		"<w:tbl>" + row("SECRET") + "</w:tbl>" + paragraph("", "Shown"),
		`<w:tbl><w:tblPr><w:tblStyle w:val="T"/></w:tblPr>` + row("Shown") + row("SECRET") + "</w:tbl>",
		box("<noFill/>", "SECRET") + box(`<solidFill><schemeClr val="accent1"/></solidFill>`, "Shown"),
	} {
		text, err := Word(wordFileOf(t, body, banded))
		require.Equal(t, []string{"1 Shown"}, shown(text, err), body)
		require.Len(t, text.Doubts, 1, body)
	}

	hidden := `<w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:rPr><w:vanish/></w:rPr></w:style>`
	shape := `<w:p><shape style="top:0; visibility: hidden">` + paragraph(`<w:vanish w:val="0"/>`, "SECRET") + `</shape></w:p>`
	body := shape + paragraph("", "SECRET") + paragraph(`<w:vanish w:val="0"/><w:vertAlign w:val="superscript"/>`, "1")
	require.Equal(t, []string{"1 ¹"}, shown(Word(wordFileOf(t, body, hidden))))
}
