package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/markset"
)

// markAsEarlier marks a chunk as releases up to 0.1.2 did: whole, and by its sentences.
func markAsEarlier(text string) Marks {
	marks := []mark{markset.NewMark(fold(text), markset.EarlierAnywhere)}
	for each := range sentencesOf(text) {
		kind := markset.EarlierAnywhere
		if markset.EndsWithStop(each) {
			kind = markset.EarlierSentence
		}
		if m := markset.NewMark(fold(each), kind); m.Length() >= markset.ShortSentence {
			marks = append(marks, m)
		}
	}
	return setOf(marks)
}

// aRemark returns a statement of one of several lengths. None is part of another.
func aRemark(r *rand.Rand) string {
	return pick(r, "Quillon", "Our broker", "The adjuster") + pick(r, " suspects", " denies") + " that the claimant" +
		pick(r, " started the fire", " forged all of the receipts", " hid the goods in a barn beside the river") +
		pick(r, " in May", " twice") + pick(r, ".", "")
}

// aRow puts a remark among labels, in one of some layouts.
func aRow(r *rand.Rand, remark string, layouts []string) string {
	return strings.NewReplacer(
		"ID", fmt.Sprint("C", r.IntN(99)), "REMARK", remark,
		"STATE", pick(r, "Open", "Closed", "Not applicable", "Under investigation"),
		"LABEL", "Claim 17 of March, now "+pick(r, "open", "shut"),
	).Replace(pick(r, layouts...))
}

var (
	cellLayouts = []string{
		"ID | STATE | REMARK", "| ID | REMARK | STATE |", "REMARK | STATE", "LABEL\tREMARK", "REMARK\tSTATE", "ID\tSTATE\tREMARK",
	}
	fieldLayouts = append([]string{"REMARK", "STATE\nREMARK", "ID | LABEL; REMARK", "STATE - REMARK", "ID    REMARK"}, cellLayouts...)
)

// The twin is strings.Contains. The served chunks have the labels, as the other rows of a table do.
func TestOnlyTheRetractedRemarkIsFoundInAnyLayout(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	terse := func(r *rand.Rand) string {
		return pick(r, "Quillon", "Marchbanks") + pick(r, " absconded", " schizophrenic", " bankrupt")
	}
	kept := texts("Claim 17 of March, now open | Under investigation", "Claim 17 of March, now shut | Not applicable")
	for range 2000 {
		remark, layouts := aRemark, fieldLayouts
		if r.IntN(3) == 0 {
			remark, layouts = terse, cellLayouts
		}
		secret := remark(r)
		retracted := aRow(r, secret, layouts)
		marks := Mark(texts(retracted), kept)
		for _, text := range []string{aRow(r, remark(r), layouts), aRow(r, secret, layouts), secret} {
			positions, _ := marks.Find(texts(text, "So is hail."))
			want := strings.Contains(text, strings.TrimSuffix(secret, "."))
			require.Equal(t, want, len(positions) > 0, "%q as %q", retracted, text)
		}
	}
}

func TestARowIsCorrectedBesideANameOrAState(t *testing.T) {
	marks := Mark(texts("Christopher Marchbanks | Under investigation | Not applicable | 50,000"), nil)
	positions, _ := marks.Find(texts("Christopher Marchbanks | Under investigation | Not applicable | 60,000"))
	require.Empty(t, positions)
}

// An earlier release's marks can't find a remark in another row, so it must be doubted. Once a load has brought the row,
// the twin is exact again. What is served is never doubted.
func TestARemarkThatAnEarlierReleaseMarkedStaysOutInAnyLayout(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	innocent := texts(
		"Neither Party may assign this agreement without the written consent of the other, which Acme shall not withhold or delay " +
			"without a good reason that it has given in writing.",
	)
	for range 2000 {
		secret, other := aRemark(r), aRemark(r)
		retracted, later := aRow(r, secret, fieldLayouts), aRow(r, secret, fieldLayouts)
		marks := markAsEarlier(retracted)
		if r.IntN(2) == 0 { // a later retraction, or another document's marks, settle nothing
			marks = Union(marks, Mark(texts("The cellar was never flooded at all."), nil))
		}
		found, _ := marks.Find(texts(later, "So is hail."))
		require.NotEmpty(t, append(found, marks.Doubted(texts(later), innocent)...), "%q as %q", retracted, later)
		require.NotEmpty(t, marks.Doubted(texts(strings.Repeat("we are told again that ", 9)+secret), innocent), retracted)
		words := strings.SplitAfter(innocent[0].Text, " ")
		cut := 5 + len(retracted)%(len(words)-10)
		require.Empty(t, marks.Doubted(texts(strings.Join(words[:cut], ""), strings.Join(words[cut:], "")), innocent), retracted)
		if !strings.Contains(other, strings.TrimSuffix(secret, ".")) {
			require.Empty(t, marks.Doubted(texts("Open | "+other), texts("Shut | "+other)))
		}

		marks = Union(marks, marks.Missing(texts(retracted), ""))
		require.False(t, marks.LackParts(), retracted)
		found, _ = marks.Find(texts(later, "Shut | "+other, "So is hail."))
		require.Contains(t, found, uint32(0), "%q as %q", retracted, later)
		require.Equal(t, strings.Contains(other, strings.TrimSuffix(secret, ".")), len(found) > 1, "%q and %q", retracted, other)
	}
}

func TestASpellingThatAnEarlierReleaseDidNotMarkIsDoubted(t *testing.T) {
	const plain = "The adjuster Zoe Muller admits that the claim was valid."
	for _, marked := range []string{
		"The adjuster Zoë Müller admits that the claim was valid.",
		"The adjuster Zoe Muller admits(a) that the claim was valid.",
		"The adjuster Zoe Muller admits1 that the claim214 was valid.",
	} {
		marks := markAsEarlier(marked)
		require.Equal(t, []uint32{0}, marks.Doubted(texts(plain), nil), marked)
		require.Empty(t, Union(marks, marks.Settled("")).Doubted(texts(plain), nil))
	}
	for marked, respelt := range map[string]string{"Müller": "Mueller", "Éloïse Bénédicte Lefèvre": "Eloise Benedicte Lefevre"} {
		const text = "The adjuster of the claim in question was %s."
		require.NotEmpty(t, markAsEarlier(fmt.Sprintf(text, marked)).Doubted(texts(fmt.Sprintf(text, respelt)), nil), marked)
	}
}

func TestOnlyAnUnfinishedLastSentenceIsTakenForOneCutOff(t *testing.T) {
	marks := Mark(texts("This Agreement shall be governed by the laws of the State of Nevada, and by no others."), nil)
	for last, want := range map[string]bool{
		"Hail is covered. This Agreement shall be governed by the laws of":   true,
		"This Agreement shall be governed by English law. Signed in Leeds":   false,
		"This Agreement shall be governed by English law.\n\nPage 2":         false,
		"| 7 | This Agreement shall be governed by English law | Approved |": false,
	} {
		positions, _ := marks.Find(texts(last))
		require.Equal(t, want, len(positions) > 0, last)
	}
}
