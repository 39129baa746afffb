package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// inAnotherFile gives a clause, which has a ^ where a footnote may go, the marks and the layout of some file.
func inAnotherFile(r *rand.Rand, clause string) string {
	note := strings.ReplaceAll(pick(r, "", "", "[^N]", "[N]", "N", "<sup>N</sup>", "^N^", "³", "¹"), "N", fmt.Sprint(1+r.IntN(9)))
	return strings.NewReplacer(
		"^", note, "Muller", pick(r, "Muller", "Müller", "<b>Muller</b>", "[Muller](plans/mill.md)", "[Muller](../plans/mill.md)"),
	).Replace(fmt.Sprintf(pick(r,
		"%s", "4.2 %s", "(b) %s", "**Note:** %s", "7.1 Flood - %s", "Terms of the settlement\n%s", "Claim 17, open\t%s",
		"| Peril | Terms |\n|--|--|\n| Flood | %s |", "Hail is covered too. %s",
	), clause))
}

// The twin knows which clause it wrote. Passages link two files, and marks hold the text back, only if that is the same.
func TestAClauseIsKnownInAnyFormThatAnotherFileGivesIt(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	clause := func() string {
		return pick(r, "The insurer has agreed", "If so: we have agreed") + " to pay Muller " + pick(r, "1000", "2000") +
			" pounds for the " + pick(r, "cellar", "garden") + "^ at the mill."
	}
	kept := texts("Hail is covered too.", "Terms of the settlement", "Claim 17, open")
	_, neighbours := Outline(kept)
	for range 2000 {
		one, other := clause(), clause()
		before, after := texts(inAnotherFile(r, one)), texts(inAnotherFile(r, other))
		_, had := Outline(before)
		_, has := Outline(after)
		phrases, numbered := Phrases(after)
		shared := has.Among(had).Without(neighbours)
		if one != other {
			require.Empty(t, shared.Without(phrases).Without(numbered), "%q and %q", before, after)
			continue
		}
		require.Len(t, shared.Without(numbered), 1, "%q as %q", before, after)
		positions, _ := Mark(before, kept).Find(after)
		require.NotEmpty(t, positions, "%q as %q", before, after)
	}
}
