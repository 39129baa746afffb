package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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
