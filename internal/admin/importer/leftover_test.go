package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each night shifts one id, from the last to the closed first. Most have one footer. The twin knows who took a closed sentence.
func TestAShiftOverSeveralNightsClosesOnlyTheIDsWithClosedText(t *testing.T) {
	for seed := range 24 {
		r, s := rand.New(rand.NewPCG(uint64(seed), 6)), newSite(t)
		ids, way, takesEarly := 3+r.IntN(3), seed%3, seed/3%2 == 0
		textOf := func(i int) []string {
			if i == 1 { // so that its id gains the footer
				return []string{"first1", "second1"}
			}
			return []string{fmt.Sprint("first", i), fmt.Sprint("second", i), "footer"}
		}
		rows := folderViewers
		var stored []record
		for i := range ids {
			folder := "intranet"
			if i == 0 && way == 2 {
				folder = "legal"
			}
			rows += fmt.Sprintf("doc:%d,parent,folder:%s\n", i, folder)
			stored = append(stored, record{id: fmt.Sprint(i), text: textOf(i)})
		}
		s.importRecords(rows, stored...)
		if way < 2 {
			s.closeSomehow(way, "0")
		}
		for i := ids - 1; i > 0; i-- {
			line := record{id: fmt.Sprint(i), text: textOf(i - 1), from: []string{fmt.Sprint(i - 1)}}
			if i == 2 {
				line.text = append(line.text, "footer")
			}
			if i == 2 && takesEarly {
				line.text = append(line.text, "first0")
			}
			s.importRecords("", line)
		}
		isRead := func(i int) bool {
			return slices.Contains(s.paragraphs(), fmt.Sprintf("%d first%d", i, i-1)) && slices.Contains(s.readersOf(fmt.Sprint(i)), "ana")
		}
		require.False(t, isRead(1), "seed %d", seed)
		require.Equal(t, !takesEarly, isRead(2), "seed %d", seed)
		for i := 3; i < ids && !takesEarly; i++ {
			require.True(t, isRead(i), "seed %d, id %d", seed, i)
		}
	}
}

func TestAFooterSparesNoIDThatHasAdviceInAnotherForm(t *testing.T) {
	const (
		advice = "Counsel advises settling for two million. Our own surveyor missed the faulty sprinklers. "
		edited = "Counsel now advises settling for two million. "
		public = "Complain within six months of the letter. "
		footer = "Larkmoor Insurance is authorised and regulated by the Financial Conduct Authority."
	)
	plain := feedLine("c", public+footer, "b")
	with := func(field string) string { return "{" + field + ", " + plain[1:] }
	late := feedLine("b", advice+footer, "a")
	for name, nights := range map[string][]string{
		"none":            {plain, late},
		"edited":          {feedLine("c", public+edited+footer, "b"), late},
		"short":           {feedLine("c", public+"Pay 2m. "+footer, "b"), late},
		"title":           {with(fmt.Sprintf(`"title": %q`, advice)), late},
		"metadata":        {with(fmt.Sprintf(`"metadata": {"note": %q}`, advice)), late},
		"a night later":   {plain, feedLine("c", public+edited+footer), late},
		"with the second": {plain, feedLine("c", public+edited+footer) + late},
	} {
		s := newSite(t)
		s.loadLines(feedLine("a", advice+footer), feedLine("b", public), feedLine("c", "The leaflet explains how to make a claim online. "+footer))
		s.closeSomehow(2, "a")
		for _, night := range nights {
			s.loadLines(night)
		}
		assert.Equal(t, name != "none", slices.Contains(s.wallRows(), "doc:c,blocked,user:ben"), name)
	}
}
