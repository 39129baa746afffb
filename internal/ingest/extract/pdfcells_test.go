package extract

import "testing"

func TestPDFKeepsARuledRowWhoseCellsWrap(t *testing.T) {
	row := "66 480 100 34 re 166 480 80 34 re S\n" + put(72, 500, "Not", "Covered") + put(172, 500, "2025", "2026")
	checkReadings(t, readPages, reading{file: row, want: "Not Covered | 2025 2026"})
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
