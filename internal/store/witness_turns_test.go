package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAWitnessPollsLessOnlyWhileReadsAdvance(t *testing.T) {
	var w Witness
	w.Recall(&wire.Point{History: 1, Revision: 10, Term: 2})
	turn := func(history, revision, term uint64) bool {
		w.Accept(history, revision, term)
		return w.pollIsDue()
	}
	var due []uint64
	for n := range uint64(70) {
		if turn(1, 11+n, 2) {
			due = append(due, n)
		}
	}
	require.Equal(t, []uint64{mostSkippedPolls, 2*mostSkippedPolls + 1}, due)

	require.True(t, turn(1, 80, 2), "the store stands still")
	require.True(t, turn(1, 12, 2), "it has gone back")
	require.True(t, turn(1, 90, 3), "another leader may have used the revisions again")
	require.True(t, turn(2, 90, 2), "so may another history")
}

func TestAPollThatBringsChangesCountsAsARead(t *testing.T) {
	var w Witness
	w.Recall(&wire.Point{History: 1, Revision: 10, Term: 2})
	turn := func(revision, term uint64, batch *wire.Batch) bool {
		_, hear := w.Attest(&wire.PollRequest{})
		hear(&wire.PollResponse{Point: &wire.Point{History: 1, Revision: revision}, PointTerm: term, Batch: batch})
		return w.pollIsDue()
	}
	require.False(t, turn(11, 2, &wire.Batch{}))
	require.True(t, turn(12, 2, nil), "the witness's own poll")
	require.True(t, turn(12, 2, &wire.Batch{}), "the store stands still")
	require.True(t, turn(13, 3, &wire.Batch{}), "another leader")
}
