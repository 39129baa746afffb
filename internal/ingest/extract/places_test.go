package extract

import "testing"

func TestAnUnseenCellOrItemKeepsItsPlace(t *testing.T) {
	const struck = ` style="text-decoration:line-through">SECRET`
	checkReadings(t, func(file string) (Text, error) { return HTML([]byte(file), nil) },
		reading{file: `<table><tr><td>a<td>b<td>c<tr><td>Flood<td` + struck + `<td>250</table>`, want: "a | b | c ¶ Flood | | 250"},
		reading{file: `<table><tr><td>a<td>b<tr><td>Flood<td hidden>SECRET<td>250<tr` + struck[:len(struck)-6] + `<td>SECRET<td>9</table>`, want: "a | b ¶ Flood | 250"},
		reading{file: `<ol><li>Fire<li` + struck + `<li style="opacity:0">SECRET<li hidden>SECRET<li>War</ol>`, want: "1. Fire ¶ 4. War"},
	)
}

func TestStyleSheetsAreFoundFromAPagesBase(t *testing.T) {
	sheets := map[string][]byte{
		"theme/site.css": []byte("@import 'more.css';"), "theme/more.css": []byte("b { display: none }"), "site.css": []byte("p {}"),
	}
	read := func(file string) (Text, error) {
		return HTML([]byte(file), func(href string) []byte { return sheets[href] })
	}
	const rest = `<link rel=stylesheet href=site.css><p>Fire <b>SECRET</b>`
	checkReadings(t, read, reading{file: `<base href="theme/">` + rest, want: "Fire"}, reading{file: `<base href="theme/a.html">` + rest, want: "Fire"})
	checkReadings(t, read, reading{file: `<base href="/intranet/"><link rel=stylesheet href=theme/more.css><p>Fire <b>SECRET</b>`, want: "Fire"})
}
