package extract

import "testing"

// framed draws a ruled table of two columns: a row of headings, and one of two lines.
func framed(left, right []string) string {
	return "66 514 100 20 re 166 514 80 20 re 66 480 100 34 re 166 480 80 34 re S\n" +
		put(72, 520, "Item") + put(172, 520, "Sum") + put(72, 500, left...) + put(172, 500, right...)
}

func TestPDFLeavesOutTwoLinesThatMayBeOneRowOrTwo(t *testing.T) {
	checkReadings(t, readPages,
		reading{file: framed([]string{"Roof", "Wall"}, []string{"10", "20"}), want: "Item | Sum", doubt: unclearRows},
		reading{file: framed([]string{"Not", "Covered"}, []string{"2025", "2026"}), want: "Item | Sum", doubt: unclearRows},
		reading{file: framed([]string{"Not", "covered"}, []string{"2025", "2026"}), want: "Item | Sum ¶ Not covered | 2025 2026"},
		reading{file: framed([]string{"Not", "Covered"}, []string{"2025"}), want: "Item | Sum ¶ Not Covered | 2025"},
	)
	underMergedCell := "66 534 180 20 re 26 480 40 74 re S\n" + put(30, 540, "Barn") + put(72, 540, "Works") +
		framed([]string{"Roof", "Wall"}, []string{"10", "20"})
	checkReadings(t, readPages, reading{file: underMergedCell, want: "Barn | Works | ¶ Barn | Item | Sum", doubt: unclearRows})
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
