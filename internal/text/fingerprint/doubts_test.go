package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/markset"
)

// The twin knows the cells that it wrote. A row is held back if it keeps a statement, or its key and a name or figure.
func TestWhatARowKeepsIsHeldBackHoweverItIsParted(t *testing.T) {
	r := rand.New(rand.NewPCG(15, 16))
	for range 2000 {
		key := pick(r, "Hollis", "Claim 17", "4711", "hollis", "Zebediah Hollis")
		secret := pick(r, "suspected of staging the fire", "he forged the receipts", "250,000", "9.50", "arson", "Jane Doe")
		write := func(secret, state string) string {
			cells := []string{secret, state}
			r.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
			return strings.Join(slices.Insert(cells, 0, key), pick(r, ", ", "; ", " | ", "\t", "，", "、")) + pick(r, "", ".")
		}
		retracted := write(secret, pick(r, "open", "status: open", "the claim is open"))
		marks, later := Mark(texts(retracted), nil), write(secret, pick(r, "closed", "status: closed", "the claim is closed"))
		require.True(t, isHeld(marks, later), "%q as %q", retracted, later)
		require.True(t, isHeld(marks.Sure(), retracted), retracted)
		other := write(pick(r, "cleared of all blame", "77", "hail"), "closed")
		require.False(t, isHeld(marks.Sure(), other), "%q as %q", retracted, other)
		_, absent := marks.Find(texts(retracted))
		require.Empty(t, absent, "reinstating %q leaves marks", retracted)
	}
}

func TestACorrectionBehindADoubtfulSignIsOnlyInDoubt(t *testing.T) {
	for _, form := range []string{
		"The insurer has agreed to pay Acme Ltd. the sum of %d pounds.", "The insurer has agreed to pay Mr. Hollis the sum of %d pounds.",
		"The wording covers fire, flood … Acme pays %d pounds.", "The excess for all homes in zones A,B,C is %d pounds.",
		"The excess under sections 4(a),4(b),4(c) is %d pounds.", "The trial found a clear effect (n=120, p=0.03, mean=%d).",
		"The limit in the file Policy.PDF is %d pounds.", "Die Selbstbeteiligung beträgt max.\u00a0EUR %d.",
		"The insurer pays for glass, tiles, equip., up to %d pounds.", "If the roof has leaked, the insurer pays %d pounds.",
	} {
		wrong := fmt.Sprintf(form, 4000)
		marks := Mark(texts("Nobody was at home. "+wrong), nil)
		require.True(t, isHeld(marks.Sure(), "We came on Monday. "+wrong), wrong)
		require.False(t, isHeld(marks.Sure(), fmt.Sprintf(form, 7500)), wrong)
	}
}

func TestAClauseThatIsStillServedRaisesNoDoubt(t *testing.T) {
	kept := texts("For the avoidance of doubt, hail is covered.")
	marks := Mark(texts("For the avoidance of doubt, the insurer admits the claim."), kept)
	require.False(t, isHeld(marks, "For the avoidance of doubt, storms are covered."))
	require.True(t, isHeld(marks, "In short, the insurer admits the claim."))
}

func TestAValueWithAFewRetractedWordsInARowIsWithheld(t *testing.T) {
	retracted, kept := texts("Zebediah Hollis forged invoices for the roof in March."), texts("The invoices for the roof in March came late.")
	for value, want := range map[string]bool{
		"Preview: Zebediah Hollis forged invoices…": true, "we hear that Zebediah Hollis forged something": true, "Re: Hollis forged invoices": true,
		"About the invoices for the roof in March": false, "Letter to Zebediah Hollis": false,
	} {
		doc := &picketv1.Document{Metadata: map[string]string{"summary": value}}
		excerpts := Excerpts(doc, retracted, kept)
		require.Equal(t, want, markset.Values{Exact: string(excerpts)}.Has(value), value)
		require.Equal(t, want, markset.Values{Exact: string(Remembered(excerpts).Unserved(doc, kept))}.Has(value), "in a later version: %s", value)
	}
}

// Those releases made no skeletons, so only a few of a sentence's numbers can be tried as footnotes.
func TestAnEarlierMarkAmongManyFootnotesIsInDoubt(t *testing.T) {
	const form = "The board^ admits that 2 of the 3 zebra claims^ were valid^ and that it knew^ so^ all along^."
	marks := markAsEarlier(strings.ReplaceAll(form, "^", ""))
	marks = Union(marks, marks.Settled(""))
	for chosen := range 1 << 6 {
		text := form
		for i := range 6 {
			text = strings.Replace(text, "^", strings.Repeat(fmt.Sprint(" ", 4+i), chosen>>i&1), 1)
		}
		require.True(t, isHeld(marks, text), text)
	}
	require.False(t, isHeld(marks.Sure(), "The board admits that 2 of the 3 zebra claims were void, as were 4, 5 or 6 more of the same kind."))
}
