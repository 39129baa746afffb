package extract

import "testing"

func TestWordKeepsATabBetweenFields(t *testing.T) {
	const tab = "<w:r><w:tab/></w:r>"
	fields := para("Claim  17, open ", tab, " Quillon lied", tab)
	checkReadings(t, wordReaderOf(t),
		reading{file: fields, want: "Claim 17, open\tQuillon lied"},
		reading{file: "<w:tbl><w:tr><w:tc>" + fields + "</w:tc><w:tc>" + para("Rot") + "</w:tc></w:tr></w:tbl>", want: "Claim 17, open\tQuillon lied | Rot"},
	)
}
