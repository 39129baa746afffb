package extract

import (
	"archive/zip"
	"bytes"
	"fmt"
	"html"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHTMLKeepsNumbersApartAndKnowsItsFonts(t *testing.T) {
	const icons = `<style>.no::before{content:"\f00d"}</style><table><tr><th>Peril<th>Covered<tr><td>Flood<td>`
	checkReadings(t, readHTML,
		reading{file: "Clause 7<span style=float:right>250</span>", want: "Clause 7 250"},
		reading{file: "<b style=position:absolute>100</b>250", want: "100 250"},
		reading{file: "$19<span style='vertical-align:top;font-size:60%'>99</span>", want: "$19 99"},
		reading{file: "<span style=float:left>F</span>lood 1<b>0</b>", want: "Flood 10"},
		reading{file: `10 <span style='font-family:"Symbol"'>m<b style=font-family:Arial>g</b></span>`, want: "10 μg"},
		reading{file: "<p style='font-family:Arial,Symbol'>10 mg", want: "10 mg"},
		reading{file: icons + "<i class=no></i>", want: "Peril | Covered ¶ Flood | […]", doubt: "picture"},
		reading{file: icons + "<i class=no></i> No", want: "Peril | Covered ¶ Flood | No"},
	)
}

func TestPDFTablesKeepTheirColumnsInAnyOrderAndOverPages(t *testing.T) {
	banded := "q 60 661.5 300 20 re W n BT /F 11 Tf 250 660 Td [(7) -278 (6)] TJ ET Q q 60 641.5 300 20 re W n " + put(250, 660, "7.6") + "Q"
	checkReadings(t, readPages,
		reading{
			file: put(72, 640, "Fire") + put(272, 640, "War") + put(272, 660, "Rot") + put(72, 680, "Covered") + put(272, 680, "Excluded"),
			want: "Covered | Excluded ¶ | Rot ¶ Fire | War",
		},
		reading{
			file: rowByRow(120, "Peril|Covered|Excluded", "Fire|X|") + "\f" + rowByRow(120, "Rot||X", "War||X"),
			want: "Peril | Covered | Excluded ¶ Fire | X | ¶ Rot | | X ¶ War | | X",
		},
		reading{file: put(72, 760, "Rates.") + banded, want: "Rates.", doubt: "may not see"},
		reading{file: put(72, 700, "Reserve", "The adjuster set it at nine hundred."), want: "Reserve\nThe adjuster set it at nine hundred."},
	)
}

// boundTo reads a file whose body has a control at %s, given the value that the control is bound to.
func boundTo(t *testing.T, body, kind, content string) func(value string) (Text, error) {
	t.Helper()
	control := `<sdt><sdtPr><dataBinding xpath="/a:c[1]/d[2]" storeItemID="{a}"/>` + kind + `</sdtPr><sdtContent>` + content + `</sdtContent></sdt>`
	return func(value string) (Text, error) {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for name, content := range map[string]string{
			"word/document.xml":              "<d><body>" + fmt.Sprintf(body, control) + "</body></d>",
			"customXml/item1.xml":            "<c><d/><d>" + value + "</d></c>",
			"customXml/itemProps1.xml":       `<item itemID="{A}"/>`,
			"customXml/_rels/item1.xml.rels": `<r><r Type="x/customXmlProps" Target="itemProps1.xml"/></r>`,
		} {
			part, err := archive.Create(name)
			require.NoError(t, err)
			_, err = io.WriteString(part, content)
			require.NoError(t, err)
		}
		require.NoError(t, archive.Close())
		return Word(file.Bytes())
	}
}

func TestWordLeavesOutAValueThatIsOutOfDate(t *testing.T) {
	rich := func(text string) string {
		return html.EscapeString("<package><part><document><body><p><r><t>" + text + "</t></r></p></body></document></part></package>")
	}
	for _, c := range []struct {
		kind, shown string
		same, other []string
	}{
		{`<text/>`, "Accepted", []string{"Accepted"}, []string{"Declined", ""}},
		{``, "Accepted", []string{"Accepted", rich("Accepted")}, []string{"Declined", rich("Declined")}},
		{`<checkbox><checked val="1"/></checkbox>`, "☒", []string{"true", "1", "True"}, []string{"false", "0", ""}},
		{`<checkbox><checked val="0"/></checkbox>`, "☐", []string{"false", "0", ""}, []string{"true", "1"}},
		{`<checkbox><checked val="0"/></checkbox>`, "☒", nil, []string{"false", "true"}},
		{`<checkbox><checked val="1"/><uncheckedState val="004E"/></checkbox>`, "N", nil, []string{"true"}},
		{
			`<date fullDate="2031-06-30T00:00:00Z"/>`, "30 June 2031",
			[]string{"2031-06-30", "2031-06-30T00:00:00", "2031-06-29T22:00:00+00:00", "2031-06-30T15:30:00Z", "2031-06-30+02:00", "30 June 2031"},
			[]string{"2031-06-29", "2031-07-01T00:00:00Z", "2026-01-31T00:00:00", "31 January 2026", ""},
		},
		{`<date/>`, "on renewal", []string{"on renewal"}, []string{"2026-01-31"}},
		{`<repeatingSection/>`, "Accepted", []string{""}, nil},
	} {
		run := "<r><t>" + c.shown + "</t></r>"
		inSentence := boundTo(t, "<p><r><t>Fire. It is </t></r>%s</p>", c.kind, run)
		asCell := boundTo(t, "<tbl><tr><tc><p><r><t>Fire</t></r></p></tc>%s</tr></tbl>", c.kind, "<tc><p>"+run+"</p></tc>")
		for _, value := range c.same {
			checkReadings(t, inSentence, reading{file: value, want: "Fire. It is " + c.shown})
			checkReadings(t, asCell, reading{file: value, want: "Fire | " + c.shown})
		}
		for _, value := range c.other {
			checkReadings(t, inSentence, reading{file: value, want: "Fire. […]", doubt: "may not see"})
			checkReadings(t, asCell, reading{file: value, want: "Fire | […]", doubt: "may not see"})
		}
	}
}
