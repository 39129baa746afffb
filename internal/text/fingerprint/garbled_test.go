package fingerprint

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each round takes one character off this text, so unbounded rounds would be quadratic.
func TestTextIsUngarbledOnlySoManyTimes(t *testing.T) {
	require.Equal(t, "Ã", Ungarbled("Ã"+strings.Repeat("ƒ", 8)))
	require.Equal(t, "Ãƒ", Ungarbled("Ã"+strings.Repeat("ƒ", 9)))
}

func TestASentenceThatIsCutOffIsFoundThoughItTouchesTheWordBefore(t *testing.T) {
	marks := Mark(texts("The adjuster suspects that Quillon started the fire himself."), nil)
	positions, _ := marks.Find(texts("Hail is covered.", "RemarksThe adjuster suspects that Quillon started the"))
	require.Equal(t, []uint32{1}, positions)
}
