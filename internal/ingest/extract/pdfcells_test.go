package extract

import "testing"

func TestPDFPartsTwoRowsThatAreDrawnAColumnAtATime(t *testing.T) {
	framed := func(a, b, c, d string) string {
		return "66 480 100 34 re 166 480 80 34 re S\n" + put(72, 500, a) + put(72, 486, b) + put(172, 500, c) + put(172, 486, d)
	}
	checkReadings(t, readPages,
		reading{file: framed("Roof", "Wall", "10", "20"), want: "Roof | 10 ¶ Wall | 20"},
		reading{file: framed("Roof tiles", "Garden wall", "$1,000.50", "15%"), want: "Roof tiles | $1,000.50 ¶ Garden wall | 15%"},
		reading{file: "66 466 100 48 re 166 466 80 48 re S\n" + put(72, 500, "Roof", "Wall", "Shed") + put(172, 500, "10", "20", "30"), want: "Roof | 10 ¶ Wall | 20 ¶ Shed | 30"},
		reading{file: framed("Storm", "damage", "10", "20"), want: "Storm damage | 10 20"},
		reading{file: framed("Public", "Liability", "10", "Million"), want: "Public Liability | 10 Million"},
	)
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
