package extract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// framed draws a ruled table of two columns: a row of headings, and one of two lines.
func framed(left, right []string) string {
	return "66 514 100 20 re 166 514 80 20 re 66 480 100 34 re 166 480 80 34 re S\n" +
		put(72, 520, "Item") + put(172, 520, "Sum") + put(72, 500, left...) + put(172, 500, right...)
}

func TestPDFShowsTheLinesOfWhatMayBeOneRowOrTwo(t *testing.T) {
	checkReadings(t, readPages,
		reading{file: framed([]string{"Roof", "Wall"}, []string{"10", "20"}), want: "Item | Sum ¶ Roof ↵ Wall | 10 ↵ 20"},
		reading{file: framed([]string{"Not", "Covered"}, []string{"2025", "2026"}), want: "Item | Sum ¶ Not ↵ Covered | 2025 ↵ 2026"},
		reading{file: framed([]string{"Not", "covered"}, []string{"2025", "2026"}), want: "Item | Sum ¶ Not covered | 2025 2026"},
		reading{file: framed([]string{"Not", "Covered"}, []string{"2025"}), want: "Item | Sum ¶ Not Covered | 2025"},
	)
	underMergedCell := "66 534 180 20 re 26 480 40 74 re S\n" + put(30, 540, "Barn") + put(72, 540, "Works") +
		framed([]string{"Roof", "Wall"}, []string{"10", "20"})
	checkReadings(t, readPages, reading{file: underMergedCell, want: "Barn | Works | ¶ Barn | Item | Sum ¶ Barn | Roof ↵ Wall | 10 ↵ 20"})
}

// Release 0.3.1 served such a row with spaces for its line ends, and other formats still do.
func TestARowThatShowsItsLinesKeepsItsRetraction(t *testing.T) {
	for _, cells := range [][2][]string{
		{{"Roof", "Wall"}, {"10", "20"}},
		{{"Ana Reyes", "Manager"}, {"Dismissed", "For Fraud"}},
		{{"Tern", "Quill"}, {"Took Bribes", "Forged Deeds"}},
		{{"Tern", "Quill"}, {"1,200.50", "700"}},
	} {
		text, err := readPages(framed(cells[0], cells[1]))
		require.NoError(t, err)
		now := text.Paragraphs[len(text.Paragraphs)-1].Text
		require.Contains(t, now, lineEndSign)
		before := strings.ReplaceAll(now, " "+lineEndSign, "")
		marksOf := func(row string) fingerprint.Marks {
			return fingerprint.Mark([]*picketv1.Chunk{{Text: "Item | Sum\n\n" + row}}, nil)
		}
		for retracted, later := range map[string]string{before: now, now: before} {
			found, _ := marksOf(retracted).Find([]*picketv1.Chunk{{Text: "Other | Headings\n\n" + later + " | New"}})
			assert.NotEmpty(t, found, "%q after %q", later, retracted)
		}
	}
}

func TestPDFPartsCloseCellsWhereAnotherRowHasAColumn(t *testing.T) {
	above := put(72, 514, "Barn") + put(142, 514, "Yes")
	checkReadings(t, readPages,
		reading{file: above + put(72, 500, "Conservatory") + put(142, 500, "No"), want: "Barn | Yes ¶ Conservatory | No"},
		reading{file: put(72, 500, "Conservatory") + put(142, 500, "No"), want: "Conservatory No"},
		reading{file: above + put(72, 200, "Conservatory") + put(142, 200, "No"), want: "Barn | Yes ¶ Conservatory No"},
		reading{file: above + put(74, 500, "Conservatory No"), want: "Barn | Yes ¶ Conservatory No"},
	)
}
