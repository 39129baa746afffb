package fingerprint

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// inATable writes some cells in any order, as a row among others.
func inATable(r *rand.Rand, cells ...string) string {
	r.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
	rows := [][]string{{"Able", "None", "paid"}, cells, {"baker", "None", "Paid"}}[r.IntN(2) : 2+r.IntN(2)]
	style := [][3]string{{"", " | ", "\n"}, {"| ", " | ", " |\n"}, {"", "\t", "\n"}, {"", " | ", "\n\n"}}[r.IntN(4)]
	var table strings.Builder
	for _, row := range rows {
		table.WriteString(style[0] + strings.Join(row, style[1]) + style[2])
	}
	return table.String()
}

// aLabel has up to 30 words that no other has.
func aLabel(r *rand.Rand) string {
	label := []byte("Z")
	for range 1 + r.IntN(30) {
		for range 7 {
			label = append(label, byte('a'+r.IntN(26)))
		}
		label = append(label, ' ')
	}
	return strings.TrimSpace(string(label))
}

// amongStrangers gives a clause any number of labels and neighbouring cells, of any length, and a plain footnote at its ^.
func amongStrangers(r *rand.Rand, clause string) string {
	text := strings.ReplaceAll(clause, "^", pick(r, "", fmt.Sprint(1+r.IntN(9))))
	for range r.IntN(6) {
		text = aLabel(r) + pick(r, ": ", " - ", " — ", "\n", "    ", " ") + text
	}
	cells := []string{text}
	for range r.IntN(4) {
		cells = append(cells, aLabel(r)+pick(r, "", "."))
	}
	if len(cells) == 1 {
		return text
	}
	return inATable(r, cells...)
}

// The twin knows which clause it wrote.
func TestAClauseIsKnownWhateverStandsBesideIt(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 10))
	_, otherRows := Outline(texts("Able None paid", "baker None Paid"))
	for range 1000 {
		form := pick(r,
			"The insurer has privately agreed to pay %d pounds to the owner.^", "The insurer has agreed to pay %d pounds to the owner",
			"The insurer will pay %d pounds to Acme Ltd.^", "The sum of %d pounds is owed by Acme Ltd.^ to us.",
			"The insurer has privately agreed to pay £%d.^", "The insurer paid %d pounds in 2019,^ and denied it.",
			"Hollis was paid %d pounds, or 50%%^ of it.^", "The offer is secret: %d pounds - no more.",
		)
		one, other := 1000+r.IntN(2), 1000+r.IntN(2)
		before, after := texts(amongStrangers(r, fmt.Sprintf(form, one))), texts(amongStrangers(r, fmt.Sprintf(form, other)), "So is hail.")
		_, had := Outline(before)
		_, has := Outline(after)
		require.Equal(t, one == other, had.Without(otherRows).Count(has) > 0, "%q as %q", before, after)
		if one == other {
			positions, _ := Mark(before, texts("Able | None | paid", "baker | None | Paid")).Find(after)
			require.NotEmpty(t, positions, "%q as %q", before, after)
		}
	}
}

func TestRowsThatShareOnlyShortCellsLinkNoFiles(t *testing.T) {
	for _, row := range []string{
		"Claim N | Yes | Not applicable | Under investigation | Awaiting loss adjuster report | Escape of water",
		"Large blue widget, boxed | 12.N", "The premises that we insure are at No.N Mill Lane.", "The rate for the year is 2.N per cent.",
	} {
		require.False(t, shareAPassage(row, 17, 18), row)
	}
}

// The twin holds a row back if it has a key of the retracted one, since all rows share a cell.
func TestAShortCellIsFoundInItsOwnRowAndNoOther(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	aRow := func() []string {
		return []string{
			pick(r, "Claim 17", "Claim 18", "Quillon", "user12", "user13", "40017"),
			pick(r, "Schizophrenia", "Zebediah Hollis", "Suspected arsonist", "HIV", "Zoë Müller", "He is ill"),
			pick(r, "Yes", "No", "open", "closed", "Not applicable"), "Zürich", pick(r, "5,000", "6,000"),
			aLabel(r) + " was seen by the adjuster" + pick(r, "", "."),
		}
	}
	for range 1000 {
		retracted, later := aRow(), aRow()
		marks := Mark(texts(strings.Join(retracted, " | ")), texts("Claim 2 | Zürich | Yes"))
		for _, row := range [][]string{later, slices.Concat(retracted[:2], later[2:])} {
			table := inATable(r, slices.Clone(row)...)
			positions, _ := marks.Find(texts(table))
			hasKey := row[0] == retracted[0] || retracted[0] == "40017" && row[1] == retracted[1] // a number has no words
			require.Equal(t, hasKey, len(positions) > 0, "%q as %q", retracted, table)
		}
	}
}

func TestAShortCellIsFoundAsTheKeyOrUnderANewNumber(t *testing.T) {
	marks := Mark(texts(
		"Suspected arsonist | The adjuster came on Tuesday.", "| Row | Claimant | Finding |\n|-|-|-|\n| 3 | Quillon | Fraud |",
	), nil)
	positions, _ := marks.Find(texts(
		"Suspected arsonist | A second visit is planned.", "| 4 | Quillon | Fraud |", "| 5 | Able | Fraud |", "Claimant | Row | Sum",
	))
	require.Equal(t, []uint32{0, 1}, positions)
}

func TestASentenceWithANameInItCanBeCorrected(t *testing.T) {
	for _, form := range []string{
		"We pay a fee of %d pounds if Acme has delivered the goods on time.", "Within %d days we shall notify Acme of any change in the price.",
		"For a term of %d days the Receiving Party shall keep all of it secret.",
	} {
		positions, _ := Mark(texts(fmt.Sprintf(form, 30)), nil).Find(texts(fmt.Sprintf(form, 60)))
		require.Empty(t, positions, form)
	}
}

// A date or a row's number may be another person's too, but nothing shows that.
func TestARowThatSharesOnlyAKeyAndAWordIsInDoubt(t *testing.T) {
	r := rand.New(rand.NewPCG(13, 14))
	for range 1000 {
		first := pick(r, "2026-03-01", "1/3/26", "1 March 2026", "Mar 1, 2026", "3", "12.", "Household", "Claim 17", "40017", "user12", "Ada Quillon")
		retracted := strings.Join([]string{first, "John Smith", "Flood", "1200", "Zürich", "open"}, " | ")
		name, amount := pick(r, "John Smith", "Mary Jones", "Mary Jones", "none"), pick(r, "1200", "900")
		table := inATable(r, first, name, "Flood", amount, "Zürich", pick(r, "open", "closed"))
		require.True(t, isHeld(Mark(texts(retracted), texts("Claim 2 | Zürich")), table), "%q as %q", retracted, table)
	}
}

func TestARowWithANewHandlerIsStillTheSameRow(t *testing.T) {
	for retracted, later := range map[string]string{
		"Quillon | John Smith | Fraud":      "Quillon | Mary Jones | Fraud",
		"Quillon | Jane Doe | Fraud | 1200": "Quillon | Mary Jones | Fraud | 900",
		"17 | John Smith | Fraud | 500":     "17 | Mary Jones | Fraud | 500",
	} {
		positions, _ := Mark(texts(retracted), texts("Able | Jane Doe | Hail | 500")).Find(texts(later))
		require.NotEmpty(t, positions, retracted)
	}
}
