package loading_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnAmbiguousRequestOnlyBringsExpiriesForward(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", expiring("a", 2020, flood), expiring("b", 2030, fire), expiring("other", 2030, theft)))
	req := loadOf("feed", renamed("a", expiring("b", 2040, flood)), renamed("b", document("c", fire)), expiring("other", 2025, flood))
	req.RequestId = "night"
	refuses := func() {
		_, err := f.PutDocuments(t.Context(), req)
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
		require.ErrorContains(t, err, `"b"`)
		require.ErrorContains(t, err, "moved_at")
	}
	refuses()
	require.Equal(t, []int{2020, 2030, 2025}, []int{f.year("a"), f.year("b"), f.year("other")})
	require.Equal(t, []uint64{1, 1}, []uint64{f.stored("b").Version, f.stored("other").Version})

	f.load(renamed("a", document("b", flood)))
	f.load(renamed("b", document("c", fire)))
	refuses() // it is no longer ambiguous, but the request has had its answer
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

func TestAnEditTakesTheChunksThatItsOldIDHasLostSince(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood, fire))
	f.load(renamed("old", document("new", flood, theft)))
	_, _, err := f.Commit(&wire.VersionCommand{
		Retracts: []*wire.VersionCommand_Retract{{Id: "old", Chunks: []uint32{1}}, {Id: "new", Chunks: []uint32{1}}},
	})
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, f.load(renamed("old", document("new", flood, fire))).HeldChunks)
}

func TestATimeForAMoveThatHasBeenAppliedMovesNothing(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("feed", document("a", flood), document("b", fire)))
	f.load(renamed("b", document("c", fire)))
	f.load(renamed("a", document("b", flood)))
	require.NoError(t, f.SetExpiry("b", new(inYear(2020).AsTime().UnixMicro())))
	require.NoError(t, f.SetExpiry("c", nil))
	for _, text := range []string{fire, theft} {
		f.send(loadOf("feed", reusing(2026, renamed("a", document("b", flood))), reusing(2026, renamed("b", document("c", text)))))
		require.Equal(t, never, f.year("c"))
	}
	require.NoError(t, f.SetExpiry("b", new(inYear(2019).AsTime().UnixMicro())))
	require.Equal(t, never, f.year("c"))
}
