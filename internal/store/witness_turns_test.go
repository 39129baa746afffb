package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/wire"
)

func TestAWitnessPollsLessOnlyWhileReadsAdvance(t *testing.T) {
	var w Witness
	w.Recall(&wire.Point{History: 1, Revision: 10, Term: 2})
	turn := func(history, revision, term uint64) bool {
		w.Accept(history, revision, term)
		return w.pollIsDue()
	}
	var due []bool
	for revision := range uint64(6) {
		due = append(due, turn(1, 11+revision, 2))
	}
	require.Equal(t, []bool{false, false, true, false, false, true}, due)

	require.True(t, turn(1, 16, 2), "the store stands still")
	require.True(t, turn(1, 12, 2), "it has gone back")
	require.True(t, turn(1, 20, 3), "another leader may have used the revisions again")
	require.True(t, turn(2, 20, 2), "so may another history")
}
