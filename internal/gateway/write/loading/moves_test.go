package loading_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// Without times, a shift can't be told from a chain. Its middle id gets no text, and its last gets all that closes either.
func TestARequestWithAnEndedIDFailsButLoadsTheRest(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", expiring("a", 2020, flood), expiring("b", 2030, fire), expiring("other", 2030, theft)))
	req := loadOf("feed", renamed("a", expiring("b", 2040, flood)), renamed("b", document("c", fire)), expiring("other", 2025, flood))
	req.RequestId, req.Load.ReportsEnded = "night", false
	for range 2 {
		_, err := f.PutDocuments(t.Context(), req)
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
		require.Equal(t, feedmoves.Ended, refusal.ReasonOf(err))
		require.ErrorContains(t, err, `"b"`)
		require.ErrorContains(t, err, "fresh id")
	}
	require.Equal(t, []int{2020, 2020, 2025}, []int{f.year("b"), f.year("c"), f.year("other")})
	require.Equal(t, []uint64{1, 2}, []uint64{f.stored("b").Version, f.stored("other").Version})
	require.Equal(t, []bool{true, true, false}, []bool{f.stored("a").Withdrawn, f.stored("b").Withdrawn, f.stored("c").Withdrawn})
}

func TestMovedAtNeedsAFeedAndATime(t *testing.T) {
	for want, req := range map[string]*picketv1.PutDocumentsRequest{
		"needs the load of a feed": {Documents: []*picketv1.Document{reusing(2026, document("a", flood))}},
		"load of a feed":           {Documents: []*picketv1.Document{reusing(2026, document("a", flood))}, Load: &picketv1.Load{Files: true}},
		"after the start of 1970":  loadOf("feed", reusing(1970, document("a", flood))),
	} {
		_, err := newFeed(t).PutDocuments(t.Context(), req)
		require.ErrorContains(t, err, want)
	}
}

func TestALineThatItsSourceVersionKeepsOutStillMoves(t *testing.T) {
	f := newFeed(t)
	host := document("b", flood, fire)
	host.SourceVersion = new(uint64(5))
	f.send(loadOf("feed", expiring("a", 2020, flood), host))
	require.NoError(t, f.Retract("a", 0))
	late := reusing(2026, renamed("a", document("b", flood)))
	late.SourceVersion = new(uint64(4))
	require.Equal(t, picketv1.LoadOutcome_KIND_OUTDATED, f.load(late).Kind)
	require.Equal(t, 2020, f.year("b"))
	require.Equal(t, []uint32{0}, f.stored("b").RetractedChunks)
}

func TestAnEndedIDsChunksAreRetractedOnlyWhereTheTextIsTheSame(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", document("old", flood, fire), document("draft", flood, fire)))
	f.send(loadOf("feed", renamed("old", document("new", flood, fire)), renamed("draft", document("final", flood, theft))))
	require.ErrorContains(t, f.Retract("draft", 1), `"draft" has become "final"`)
	require.Empty(t, f.stored("final").RetractedChunks)

	require.NoError(t, f.Retract("old", 1))
	require.Equal(t, []uint32{1}, f.stored("new").RetractedChunks)
	f.PayDebts("new", "old")
	require.Equal(t, []uint32{0}, f.load(reusing(2026, keeping(document("old", fire, theft)))).HeldChunks, "the id sheds nothing")
	require.Equal(t, []uint32{2}, f.load(document("new", flood, theft, fire)).HeldChunks)
}

// A feed has split a document without a time, and so the rest was refused. It then gives both lines one.
func TestATimeForAMoveThatHasBeenAppliedMovesNothing(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("a", 2020, flood, fire))
	resp := f.send(loadOf("feed", keeping(document("a", flood)), renamed("a", document("b", fire))))
	require.Equal(t, picketv1.LoadOutcome_KIND_ID_ENDED, resp.Outcomes[0].Kind)
	require.NoError(t, f.SetExpiry("b", nil))
	for _, text := range []string{fire, theft} {
		f.send(loadOf("feed", reusing(2026, keeping(document("a", flood))), reusing(2026, renamed("a", document("b", text)))))
		require.Equal(t, never, f.year("b"))
	}
	require.False(t, f.stored("a").Withdrawn)
	require.NoError(t, f.SetExpiry("a", new(inYear(2019).AsTime().UnixMicro())))
	require.Equal(t, never, f.year("b"))
}
