package extract

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnsureWordTakesItsSentencePastAbbreviations(t *testing.T) {
	for _, name := range []string{"Mr. Smith", "J. Smith", "the U.S. Treasury", "Acme Ltd. Europe", "Smith v. Jones"} {
		for _, sentence := range []string{"We do " + Unsure("not") + " accept that " + name + " wins.", "We hold " + name + " " + Unsure("not") + " liable."} {
			require.Equal(t, "Fire is covered. "+gap+" So is hail.", WithoutUnsure("Fire is covered. "+sentence+" So is hail."), sentence)
		}
	}
}
