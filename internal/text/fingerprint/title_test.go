package fingerprint

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestATitleOverlapsTheTextThatItRepeats(t *testing.T) {
	retracted := []*picketv1.Chunk{
		{Text: "# Flood is *covered*\n\nEvery household policy pays for rising water without limit,"},
		{Text: "whatever the schedule says. The excess is 1000. 洪水は補償されます。 🌊"},
	}
	for title, want := range map[Title]bool{
		"Flood is covered":            true,
		"FLOOD IS COVERED | Larkmoor": true,
		"Flood":                       true,
		"Every household pol…":        true,
		"limit, whatever the":         true,
		"Notice: pays for rising water without delay": true,
		"洪水は補償":                    true,
		"🌊":                        true,
		"Household policy wording": false,
		"Flood endorsement":        false,
		"is 100":                   false,
		"Hold":                     false,
	} {
		require.Equal(t, want, title.Overlaps(retracted), title)
	}
}
