package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestTwoWordsBesideAStatementHoldBackOnlyTheirOwnRow(t *testing.T) {
	for _, layout := range []string{"", "| "} {
		marks := Mark(texts(layout+"Claim 17 | Accidental damage | The adjuster suspects that Quillon started the fire."), nil)
		positions, _ := marks.Find(texts(
			"## Accidental damage\n\nWe pay for new carpets.",
			layout+"Claim 18 | Accidental damage | A vase fell off the shelf.",
			"Hail is covered.\n\n"+layout+"Claim 17 | Closed | Accidental damage | The police were told of it.",
		))
		require.Equal(t, []uint32{2}, positions)
		require.Empty(t, marks.InMetadata(&picketv1.Document{Metadata: map[string]string{"peril": "Accidental damage"}}))
	}
}

func TestTwoWordsThatAreAllARowSaysHoldBackNoHeading(t *testing.T) {
	marks := Mark(texts("Claim 17 | Accidental damage | 5,000"), nil)
	positions, _ := marks.Find(texts("## Accidental damage\n\nWe pay for new carpets.", "Claim 18 | Accidental damage | 600"))
	require.Equal(t, []uint32{1}, positions)
}
