package permissions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
)

// Five folders are past the bound of one request. Ten must cost hardly more to refuse.
func TestMovesThatArePastTheBoundAreGivenUpThere(t *testing.T) {
	f := newFixture(t)
	var moves []string
	for folder := range 10 {
		rows := []string{fmt.Sprintf("folder:%d,parent,folder:open", folder)}
		for i := range 4100 {
			rows = append(rows, fmt.Sprintf("doc:%d-%d,parent,folder:%[1]d", folder, i), fmt.Sprintf("-doc:%d-%d,viewer,user:ana", folder, i))
		}
		f.write(&request{AllowUnknown: true}, rows...)
		moves = append(moves, fmt.Sprintf("folder:%d,parent,folder:closed", folder))
	}
	f.NoLift = true
	readsOf := func(moves []string) int {
		before := f.Reads
		_, err := f.try(&request{AllowUnknown: true}, moves...)
		require.Equal(t, refusal.TooManyWalls, refusal.ReasonOf(err))
		return f.Reads - before
	}
	require.Less(t, readsOf(moves), readsOf(moves[:5])*11/10)
}
