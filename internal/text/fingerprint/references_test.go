package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// shareAPassage fills in a template's N with two numbers.
func shareAPassage(template string, one, other int) bool {
	_, a := Outline(texts(strings.ReplaceAll(template, "N", fmt.Sprint(one))))
	_, b := Outline(texts(strings.ReplaceAll(template, "N", fmt.Sprint(other))))
	return a.Count(b) > 0
}

func TestSentencesThatDifferInAReferenceLinkNoFiles(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		reference := pick(r, "3apyn.stale-folder.N", "claims.leeds.N", "2026/claimN", "claims/fileN", "case_fileN", "v2.buildN",
			"claim4N", "ref.N,", "(ref.N)", "ref.N as", "ref:N as", "CLM-N", "CLMN", "claim N", "version 2.N", "N March")
		template := fmt.Sprintf(pick(r, "The secret of %s is kept here.", "All that is known of the loss is filed under %s."), reference)
		one := 10 + r.IntN(40)
		require.False(t, shareAPassage(template, one, one+1+r.IntN(40)), template)
	}
}

func TestSentencesThatDifferInAPlainFootnoteLinkTheirFiles(t *testing.T) {
	for _, place := range []string{"cellarN at the mill.", "cellarN.", "(sub-cellar)N at the mill.", "“cellar”N.", "cellar,N and no more.",
		"cellar.N", "cellar.1N\nWe deny it.", "owner’s cellar.”N,7"} {
		require.True(t, shareAPassage("The insurer has agreed to pay for the "+place, 12, 31), place)
	}
}
