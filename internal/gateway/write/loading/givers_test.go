package loading_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestTextFromPassesOnMarksAndNothingElse(t *testing.T) {
	f := newFeed(t)
	f.load(document("giver", flood, fire))
	require.NoError(t, f.SetExpiry("giver", new(int64(1))))
	require.NoError(t, f.Retract("giver"))

	taker := document("taker", theft, fire)
	taker.TextFrom = []string{"giver", "nobody", "taker"}
	outcome := f.load(taker)
	require.Equal(t, picketv1.LoadOutcome_KIND_ADDED, outcome.Kind)
	require.Equal(t, []uint32{1}, outcome.HeldChunks)
	require.Nil(t, f.stored("taker").ExpiresAt)
	require.Empty(t, f.stored("taker").FirstId)
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(taker).Kind)
	require.Equal(t, []uint32{0, 2}, f.load(document("taker", flood, theft, fire)).HeldChunks)

	_, err := f.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{taker}})
	require.ErrorContains(t, err, "text_from, which needs load")
}

func TestAnUnchangedDocumentInheritsOverANewLink(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood, fire))
	f.load(document("new", flood, fire))
	require.NoError(t, f.Retract("old", 0))
	require.NoError(t, f.SetExpiry("old", new(int64(1))))

	moved := document("new", flood, fire)
	moved.MovedFrom = []string{"old"}
	require.Equal(t, []uint32{0}, f.load(moved).HeldChunks)
	require.NotNil(t, f.stored("new").ExpiresAt)
}

func TestACommandNamesEveryStoredGiver(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", document("a", flood), document("b", fire), document("same", theft)))
	for _, files := range []bool{false, true} {
		req := loadOf("feed", document("new", theft), document("same", theft))
		req.Load.Files = files
		for _, doc := range req.Documents {
			doc.MovedFrom, doc.TextFrom = []string{"a", "absent"}, []string{"b", "a"}
		}
		plan, err := f.Plan(t.Context(), req, false)
		require.NoError(t, err)
		moved, made := []string{"a", "absent"}, []string(nil)
		if files {
			moved, made = nil, []string{"a"}
		}
		want, put, note := [][]string{{"a", "b"}, made, {"b"}}, plan.Command.Puts[0], plan.Command.Notes[0]
		require.Equal(t, want, [][]string{put.Inherits, put.MadeFrom, put.TextFrom})
		require.Equal(t, want, [][]string{note.Inherits, note.MadeFrom, note.TextFrom})
		var from []string
		for _, move := range plan.Command.Moves {
			from = append(from, move.From)
		}
		require.Equal(t, slices.Concat(moved, moved), from)
	}
}

func TestAFeedThatRepeatsMovedFromImposesNothingAgain(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2020, flood))
	moved := document("new", flood)
	moved.MovedFrom = []string{"old"}
	f.load(moved)
	require.Equal(t, 2020, f.year("new"))
	require.NoError(t, f.SetExpiry("new", nil))
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(moved).Kind)
	require.Equal(t, never, f.year("new"))
}
