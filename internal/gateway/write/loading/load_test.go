package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func numbered(version uint64, doc *picketv1.Document) *picketv1.Document {
	doc.SourceVersion = &version
	return doc
}

func TestAFeedTakesOverTheIDOfAFileThatHasGone(t *testing.T) {
	f := newFeed(t)
	files := loadOf("", document("hb/gone.md", flood), document("hb/there.md", fire))
	files.Load.Files = true
	f.send(files)
	gone := []*picketv1.WithdrawFilesRequest_File{{DocumentId: "hb/gone.md", Version: 1}}
	_, err := f.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: gone})
	require.NoError(t, err)

	f.send(loadOf("feed", document("hb/gone.md", theft), document("hb/there.md", theft)))
	require.Equal(t, picketv1.Origin_ORIGIN_NAMED, f.stored("hb/gone.md").Origin)
	require.Equal(t, picketv1.Origin_ORIGIN_FILE, f.stored("hb/there.md").Origin)
}

func TestTheSameSourceVersionCanBeReinstated(t *testing.T) {
	for _, chunks := range [][]uint32{nil, {1}} {
		f := newFeed(t)
		reinstate := func(doc *picketv1.Document) *picketv1.LoadOutcome {
			req := loadOf("feed", doc)
			_, req.Load.ReinstateThrough = f.now()
			return f.send(req).Outcomes[0]
		}
		f.load(numbered(5, expiring("a", 2030, flood, fire)))
		require.NoError(t, f.Retract("a", chunks...))
		f.load(numbered(5, expiring("a", 2030, flood, fire)))
		require.Equal(t, picketv1.LoadOutcome_KIND_OUTDATED, reinstate(numbered(4, document("a", flood, fire))).Kind)

		outcome := reinstate(numbered(5, expiring("a", 2090, flood, fire)))
		require.Equal(t, picketv1.LoadOutcome_KIND_REPLACED, outcome.Kind)
		require.Empty(t, outcome.HeldChunks)
		require.False(t, f.stored("a").Retracted)
		require.Equal(t, 2030, f.year("a"))
		require.Equal(t, picketv1.LoadOutcome_KIND_OUTDATED, reinstate(numbered(5, document("a", theft))).Kind)
	}
}

func TestTheSameSourceVersionIsServedOnceADebtIsPaid(t *testing.T) {
	f := newFeed(t)
	file := loadOf("", document("old", flood, fire))
	file.Load.Files = true
	f.send(file)
	f.IndexDown = true
	require.NoError(t, f.Retract("old", 0))
	gone := []*picketv1.WithdrawFilesRequest_File{{DocumentId: "old", Version: 1, MovedTo: "new"}}
	_, err := f.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: gone})
	require.NoError(t, err)
	renamed := numbered(5, document("new", flood, fire, theft))
	renamed.MovedFrom = []string{"old"}
	require.Equal(t, []uint32{0, 1, 2}, f.load(renamed).HeldChunks)

	f.IndexDown = false
	f.PayDebts("old", "new")
	require.Equal(t, []uint32{0}, f.load(renamed).HeldChunks)
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(renamed).Kind)
}
