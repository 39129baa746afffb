package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// texts makes a chunk of each text.
func texts(each ...string) (all []*picketv1.Chunk) {
	for _, text := range each {
		all = append(all, &picketv1.Chunk{Text: text})
	}
	return all
}

func pick(r *rand.Rand, among ...string) string { return among[r.IntN(len(among))] }

// laidOut gives a statement random neighbours, of the kinds that innocent text has too.
func laidOut(r *rand.Rand, statement string) string {
	label := func() string {
		return pick(r, "Open", "Closed claim", "Yes", "Not applicable", "Under investigation", "EUR 1,250,000.00", "Claim 17")
	}
	switch r.IntN(7) {
	case 0:
		return label() + " | " + label() + " | " + statement
	case 1:
		return statement + " | " + label()
	case 2:
		return "| " + label() + " | " + statement + " | " + label() + " |"
	case 3:
		return label() + "\t" + statement
	case 4:
		return label() + "\n" + label() + "\n" + statement
	case 5:
		return label() + "\n" + statement + "\n" + label()
	}
	return label() + ": " + statement
}

// The twin is strings.Contains: a chunk is held back if, and only if, it has the statement.
func TestAStatementIsFoundWhateverItsNeighboursBecome(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	statement := func() string {
		return pick(r, "The adjuster", "Quillon", "Our broker") + pick(r, " suspects", " denies") + " that the claimant" +
			pick(r, " started the fire", " forged the\nreceipts") + pick(r, " in May", " twice")
	}
	for range 1000 {
		secret, stop := statement(), pick(r, ".", "")
		retracted := laidOut(r, secret+stop)
		marks := Mark(texts(retracted), nil)
		for _, later := range []string{laidOut(r, secret+stop), laidOut(r, statement()+stop)} {
			positions, _ := marks.Find(texts("Fire is covered.", later, "So is hail."))
			// A label after a full stop is a sentence of its own, and may be found too.
			if want := strings.Contains(later, secret); want || stop == "" || strings.HasSuffix(retracted, stop) {
				require.Equal(t, want, len(positions) > 0, "%q as %q", retracted, later)
			}
		}
	}
}

func TestASentenceIsFoundUnderAHeadingThatRunsIntoIt(t *testing.T) {
	marks := Mark(texts("Open claim The adjuster suspects arson."), nil)
	positions, _ := marks.Find(texts("Closed claim The adjuster suspects arson.", "Open claim The adjuster suspects nothing."))
	require.Equal(t, []uint32{0}, positions)
}

func TestAShortSentenceIsFoundOnlyAsAWhole(t *testing.T) {
	marks := Mark(texts("We met him on Monday. Quillon lied. Guilty. No. See below.", "Claim 4 | Open | He fled."), texts("Fire. See below."))
	positions, _ := marks.Find(texts("We left. Quillon lied. So be it.", "Nobody says that Quillon lied.", "Guilty. Or not.", "Shut | He fled."))
	require.Equal(t, []uint32{0, 3}, positions)

	for value, want := range map[string]bool{
		"Quillon lied.": true, "quillon lied": true, "Note. Quillon lied!": true, "Guilty": true, "He fled.": true,
		"Quillon": false, "No": false, "Open": false, "See below.": false, "Not guilty": false,
	} {
		doc := &picketv1.Document{Metadata: map[string]string{"finding": value, "line": "home"}}
		withheld := markset.Values{Exact: string(marks.InMetadata(doc))}
		require.Equal(t, want, withheld.Has(value), value)
		require.False(t, withheld.Has("home"))
		found, _ := Title(value).Find(marks)
		require.Equal(t, want, found, value)
	}
}

func TestAFootnoteOnANounThatTakesCodesIsFound(t *testing.T) {
	for _, text := range []string{"Floods are covered in full under the plan^.", "Your home schedule^ lists the flood limits."} {
		asStored := setOf([]mark{markset.NewMark(fold(footnoted(text, "3")), markset.Sentence)})
		for _, marks := range []Marks{asStored, Mark(texts(footnoted(text, "3")), nil)} {
			for _, later := range []string{"3", "4", ""} {
				positions, _ := marks.Find(texts(footnoted(text, later)))
				require.NotEmpty(t, positions, footnoted(text, later))
			}
		}
	}
}

func rates(r *rand.Rand) string {
	text := "| Age of the driver | Fire | Theft | Flood | Storm |\n"
	for len(text) < 4000 {
		text += fmt.Sprintf("| %d | $%d | $%d | $%d | $%d |\n", 18+r.IntN(60), 1+r.IntN(99), 1+r.IntN(99), 1+r.IntN(99), 1+r.IntN(99))
	}
	return text
}

func TestATableOfSmallNumbersIsToldFromItsNeighbour(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	retracted, kept := rates(r), rates(r)+"| 30 | $1 | $2 | $3 | $4 |\n"
	marks := Mark(texts(retracted), texts(kept))
	positions, _ := marks.Sure().Find(texts(kept, retracted, rates(r)))
	require.Equal(t, []uint32{1}, positions)
	positions, _ = marks.Find(texts(kept, retracted))
	require.Equal(t, []uint32{1}, positions)
}

// Release 0.1.2 marked a table as any other chunk.
func TestWhatIsPastTheBudgetIsHeldBackButNotFound(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	stored := setOf([]mark{markset.NewMark(fold(rates(r)), markset.Anywhere)})
	positions, absent := stored.Find(texts("Fire is covered.", rates(r)+"| 30 | $1 | $2 | $3 | $4 |\n| 31 | $1 | $2 | $3 | $4 |\n"))
	require.Equal(t, []uint32{1}, positions)
	require.Equal(t, stored, absent)

	same := strings.Repeat("a", 60000)
	stored = setOf([]mark{markset.NewMark([]byte(same[:30000]+"b"), markset.Anywhere)})
	positions, absent = stored.Find(texts(same))
	require.Equal(t, []uint32{0}, positions)
	require.Equal(t, stored, absent)
}

func TestTooManySentencesLeaveOnlyTheMarksOfChunks(t *testing.T) {
	retracted := texts("Floods are covered in full. So is fire in a garage.", "Hail is not covered here. Nor is rot in a shed.")
	marks, complete := markUpTo(3, retracted, nil)
	require.False(t, complete)
	require.Len(t, marks.list(), 2)
	_, complete = markUpTo(4, retracted, nil)
	require.True(t, complete)
	marks, complete = markUpTo(4, texts("Ask Acme Ltd. for the sum, if you must have it."), nil)
	require.False(t, complete, "parts in doubt count too")
	require.Len(t, marks.list(), 1)
}

func TestARowThatTheLastReleaseMarkedGainsTheMarksOfItsCells(t *testing.T) {
	const row, edited = "Claim 17 | Open | The adjuster suspects arson.", "Claim 17 | Closed | The adjuster suspects arson."
	stored := setOf([]mark{markset.NewMark(fold(row), markset.EarlierSentence)})
	marks := Union(stored, stored.Missing(texts(row+" Claim 18 | Open | The roof has been mended."), ""))
	positions, _ := marks.Find(texts(row, edited, "The roof has been mended."))
	require.Equal(t, []uint32{0, 1}, positions)
	require.Empty(t, marks.Missing(texts(row), ""))
}
