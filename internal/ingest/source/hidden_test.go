package source

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func servedOf(t *testing.T, name, content string) (served string, doubts []string) {
	require.NoError(t, Texts([]TextFile{{Path: saved(t, name, content), ID: name}}, Options{})(func(item Item) error {
		doc, err := item.Decode()
		for _, c := range doc.GetChunks() {
			served += " " + c.GetText()
		}
		doubts = item.Doubts()
		return err
	}))
	return strings.Join(strings.Fields(served), " "), doubts
}

func TestMarkdownServesOnlyWhatIsShown(t *testing.T) {
	parts := [][2]string{
		{"Flood is ~~SECRET~~ excluded.", "Flood is excluded."},
		{"See ~~[SECRET](http://a/~SECRET) and\n**SECRET**~~ this.", "See this."},
		{"Pay <del title=SECRET>SECRET</del> 250.", "Pay 250."},
		{"<div hidden>\n\n# SECRET\n\n![a](SECRET.png)\n\n</div>", ""},
		{`A <span style="display:none">SECRET</span> b.`, "A b."},
		{"<script>\nSECRET\n\nSECRET\n</script>", ""},
		{"<style>.x{display:none}</style>\n\n<p class=x>SECRET</p>", ""},
		{"<table><tr hidden><td>SECRET</td></tr></table>", "<table><tr hidden></tr></table>"},
		{"| a | b |\n| - | - |\n| ~~SECRET~~ | c |", "| a | b | | - | - | | | c |"},
		{"> - a <s>SECRET</s>", "> - a"},
		{"`~~a~~ <del>b</del>` is ~5 or ~6.", "`~~a~~ <del>b</del>` is ~5 or ~6."},
		{"~~~\n<div hidden>\n~~~", "~~~ <div hidden> ~~~"},
		{"<details><summary>More</summary>\n\nShown<br>\n\n</details>", "<details><summary>More</summary> Shown<br> </details>"},
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		written, want := "Terms.", "Terms."
		for range 6 {
			part := parts[random.IntN(len(parts))]
			written, want = written+"\n\n"+part[0], want+" "+part[1]
		}
		served, doubts := servedOf(t, "d.md", written+"\n")
		require.Equal(t, strings.Join(strings.Fields(want), " "), served, written)
		require.Empty(t, doubts, written)
	}
}

func TestMarkdownNamesWhatItCannotTell(t *testing.T) {
	for written, want := range map[string]string{
		"Fire is. Flood is <font color=white>not</font> covered. Hail is.": "Fire is. […] Hail is.",
		"- Fire\n- Flood is ~not~ covered\n- Hail":                         "- Fire […] - Hail",
		"Fire is. A <script> tag is\n\nnever closed.":                      "Fire is. […] […]",
		"Fire\n\n    <!--\n\nFlood\n\n```\na --> b\n```":                   "Fire b ```",
		"Fire <!-- a\n\nFlood --> b":                                       "Fire b",
	} {
		served, doubts := servedOf(t, "d.md", written)
		require.Equal(t, want, served, written)
		require.Len(t, doubts, 1, written)
	}
}

func TestAMarkdownTableIsCutBetweenRows(t *testing.T) {
	const row = "| Fire is paid. So is smoke. | Rot is not. Nor is wear |\n"
	chunks := documentOf(t, saved(t, "t.md", "| Covered | Excluded |\n| - | - |\n"+strings.Repeat(row, 60))).GetChunks()
	require.Greater(t, len(chunks), 2)
	for _, c := range chunks[1:] {
		require.Empty(t, strings.ReplaceAll(c.GetText()+"\n", row, ""))
	}
}

func zipOf(t *testing.T, parts map[string]string) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range parts {
		part, err := archive.Create(name)
		require.NoError(t, err)
		_, err = part.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return file.String()
}

func TestAWordFileIsReadWhateverItsPartsAreCalled(t *testing.T) {
	served, _ := servedOf(t, "d.docx", zipOf(t, map[string]string{
		"_rels/.rels":                  `<r><r Type="x/extended-properties" Target="docProps/app.xml"/></r>`,
		"word/_rels/Document.xml.rels": `<r><r Type="x/styles" Target="styles.xml"/></r>`,
		"word/Styles.xml":              `<s><style styleId="H"><rPr><vanish/></rPr></style></s>`,
		"word/document.xml":            `<d><body><p><r><t>Fire</t></r><r><rPr><rStyle val="H"/></rPr><t>SECRET</t></r></p></body></d>`,
	}))
	require.Equal(t, "Fire", served)
}

// What 0.1.2 served may have been retracted. It must be a passage whose heirs are the chunks that have its words today.
func TestTextThatIsReadAnewKeepsItsPreviousWording(t *testing.T) {
	const other = "This paragraph is about something else, and is long enough to be a chunk of its own, " +
		"whatever may come before or after it in the file."
	const start, end = "Our reserve for the flood at the mill", "nine hundred thousand, as the adjuster said to the board when it last met in the spring."
	stream := fmt.Sprintf("BT /F 9 Tf 20 700 Td (%s) Tj ET 0 0.5 0 rg 164 596 40 14 re f BT /F 9 Tf 0 g 20 600 Td (%s ) Tj "+
		"1 0 0 rg (WAS) Tj 0 g ( %s) Tj ET", other, start, end)
	run := func(properties, text string) string { return "<r><rPr>" + properties + "</rPr><t>" + text + "</t></r>" }
	for name, file := range map[string]struct{ content, previous string }{
		"d.md": {other + "\n\n<div hidden>\n\nGone\n\n</div>\n\n# A\n\n" + start + " ~~is~~ " + end, "# A\n\n" + start + " ~~is~~ " + end},
		"d.html": {
			"<p>" + other + "<p>" + start + " <b style='color:initial;background:black'>is</b> CO<sub>2</sub>. It is 10<sup>-3</sup> " + end,
			start + " is CO2. It is 10⁻³ " + end,
		},
		"d.xhtml": {"<p>" + other + "</p><p>" + start + " <b><del/>is</b> 10<sup>-3</sup> " + end + "</p>", start + " 10⁻³ " + end},
		"d.docx": {
			zipOf(t, map[string]string{"word/document.xml": "<d><body><p>" + run("", other) + "</p><p>" + run("", start+" ") +
				run(`<color val="FFFFFF"/>`, "not") + run("", "is. It is<x/>") + `<r><sym font="Symbol" char="F0B3"/></r>` + run("", end) + "</p></body></d>"}),
			start + " is. It is≥" + end,
		},
		"d.pdf": {
			fmt.Sprintf("%%PDF-1.7\n1 0 obj <</Type/Catalog /Pages 2 0 R>> endobj\n2 0 obj <</Type/Pages /Kids[3 0 R] /Count 1>> endobj\n"+
				"3 0 obj <</Type/Page /Parent 2 0 R /MediaBox[0 0 595 842] /Contents 4 0 R /Resources <</Font <</F <</Type/Font "+
				"/Subtype/Type1 /BaseFont/Helvetica>> >> >> >> endobj\n4 0 obj <</Length %d>> stream\n%s\nendstream endobj\n"+
				"trailer <</Root 1 0 R>>", len(stream), stream),
			start + " " + end,
		},
	} {
		doc := documentOf(t, saved(t, name, file.content))
		require.Len(t, doc.GetChunks(), 2, name)
		var found *picketv1.EarlierReading_Passage
		for _, passage := range doc.GetEarlierReading().GetPassages() {
			if passage.GetText() == file.previous {
				found = passage
			}
		}
		require.NotNil(t, found, "%s: %v", name, doc)
		require.NotEqual(t, file.previous, doc.GetChunks()[1].GetText(), name)
		require.Equal(t, []uint32{1}, found.GetChunks(), name)
	}
}

func TestMarkdownKeepsRangesAndWhatFollowsAPlaceholder(t *testing.T) {
	for _, written := range []string{"Repairs in 3~5 days, and pay in 7~10.", "CO~2~ is covered.", "3일~5일, 7일~9일"} {
		served, doubts := servedOf(t, "d.md", written)
		require.Equal(t, written, served)
		require.Empty(t, doubts)
	}
	for _, tag := range []string{"<title>", "<video>", "<template>", "<style>"} {
		served, doubts := servedOf(t, "d.md", "Fire is. Send *the "+tag+"* now.\n\nFlood <s>SECRET</s> is.")
		require.Equal(t, "Fire is. […] Flood is.", served, tag)
		require.Len(t, doubts, 1)
	}
	served, _ := servedOf(t, "d.md", "Fire <template>\n\nSECRET\n\n</template>")
	require.Equal(t, "Fire", served)
}

func TestIndentedMarkdownMayBeProse(t *testing.T) {
	for written, want := range map[string]string{
		"Fire.[^1]\n\n[^1]: See this.\n\n    It is ~~SECRET~~ 50. Hail is.\n":           "Fire.[^1] [^1]: See this. […] Hail is.",
		"!!! warning\n\n    Hail is.\n\n        It is <span hidden>SECRET</span> 50.\n": "!!! warning Hail is. […]",
	} {
		served, doubts := servedOf(t, "d.md", written)
		require.Equal(t, want, served, written)
		require.Len(t, doubts, 1, written)
	}
	served, doubts := servedOf(t, "d.md", "Run:\n\n    cp ~/a <b>c</b>\n")
	require.Equal(t, "Run: cp ~/a <b>c</b>", served)
	require.Empty(t, doubts)
}

func TestAPicturesBytesAreNoText(t *testing.T) {
	served, doubts := servedOf(t, "d.md", "Fire ![logo](data:image/png;base64,iVBOR+w0/KG==) is.\n\n[i]: <data:image/svg+xml;base64,PHN2Zz4=>\n")
	require.Equal(t, "Fire ![logo](data:image/png;base64,) is. [i]: <data:image/svg+xml;base64,>", served)
	require.Empty(t, doubts)
	served, _ = servedOf(t, "d.md", "Fire ![logo](data:image/png;base64,iVBOR+w0/KG==) is.\n")
	require.Equal(t, "Fire ![logo](data:image/png;base64,) is.", served, "in a file without HTML")
}
