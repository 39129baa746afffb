package fingerprint

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASentenceIsFoundWithAnyNumberOfFootnotes(t *testing.T) {
	marks := Mark(texts("Floods and storms and hail and fire and rot are covered in full."), nil)
	positions, _ := marks.Find(texts(
		"Theft 1 is covered 2.", "Floods 3 and storms 4 and hail 5 and fire 6 and rot 7 are covered in full.",
		"Floods 8 and storms 9 and hail 10 and fire 11 and rot 12 are covered in part.",
	))
	require.Equal(t, []uint32{1}, positions)
}

func TestASentenceIsFoundAroundAnyNumberOfNotes(t *testing.T) {
	marks := Mark(texts("Damage by rivers and tides is covered without any excess."), nil)
	notes := strings.Repeat("See the schedule for this.\n\n", 3*mostInterposed)
	positions, _ := marks.Find(texts("Damage by rivers and tides is", notes, "covered without any excess."))
	require.Equal(t, []uint32{0, 2}, positions)
}

func TestAClauseIsFoundUnderALongNumeral(t *testing.T) {
	positions, _ := Mark(texts("(xxxviii) damage by rivers and tides."), nil).Find(texts("(xl) damage by rivers and tides."))
	require.Equal(t, []uint32{0}, positions)
}
