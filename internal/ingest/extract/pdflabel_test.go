package extract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPDFKeepsTheLineBreakAfterALabel(t *testing.T) {
	page := at(760, "", "Open claim") + at(747, "", "Quillon is suspected of having set the fire at the works of") +
		at(734, "", "Larkmoor in May.")
	want := []string{"1 Open claim\nQuillon is suspected of having set the fire at the works of Larkmoor in May."}
	require.Equal(t, want, shown(PDF(pdfOf("", "", page))))
}
