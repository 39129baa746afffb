package extract

import (
	"archive/zip"
	"bytes"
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

func TestWordLeavesOutAValueThatIsOutOfDate(t *testing.T) {
	read := func(value string) (Text, error) {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for name, content := range map[string]string{
			"word/document.xml": `<d><body><p><r><t>Fire. It is </t></r><sdt><sdtPr><dataBinding xpath="/a:c[1]/d[2]" storeItemID="{a}"/>` +
				`<text/></sdtPr><sdtContent><r><t>Accepted</t></r></sdtContent></sdt></p></body></d>`,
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
	checkReadings(t, read,
		reading{file: "Accepted", want: "Fire. It is Accepted"},
		reading{file: "Declined", want: "Fire. […]", doubt: "may not see"},
	)
}
