package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer"
	"larkmoor.example/picket/internal/refusal"
)

func TestALatePutServesNoFileThatALaterImportFoundGone(t *testing.T) {
	for _, wasWithdrawn := range []bool{false, true} {
		s := newSite(t)
		s.write("hb/a.md", "handbook")
		s.write("other/b.md", "elsewhere")
		if wasWithdrawn {
			s.write("hb/memo.md", "secret")
			s.load("hb")
			s.remove("hb/memo.md")
		}
		s.load("hb")
		s.load("other")
		roots, err := s.ListRoots(t.Context(), &picketv1.ListRootsRequest{})
		require.NoError(t, err)
		basis, err := s.Backend.Point(roots.Token)
		require.NoError(t, err)
		late := func(id string) error {
			s.Basis = basis.Wire()
			defer func() { s.Basis = nil }()
			doc := &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{{Text: prose("secret")}}}
			_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{
				Documents: []*picketv1.Document{doc}, Load: &picketv1.Load{Files: true},
			})
			return err
		}

		s.load("hb")
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(late("hb/memo.md")))
		require.NoError(t, late("other/memo.md"), "the import says nothing of another root")
	}
}

func TestALoadDoesNotPostponeAnotherSourcesExpiry(t *testing.T) {
	s := newSite(t)
	load := func(source, year string) *importer.Report {
		s.writeText("d.jsonl", `{"id": "b", "chunks": [{"text": "t"}], "expires_at": "`+year+`-06-01T00:00:00Z"}`+"\n")
		report, err := s.try(importer.Options{Source: source}, "d.jsonl")
		require.NoError(t, err)
		return report
	}
	require.Empty(t, load("", "2040").HeldDocuments)
	require.Empty(t, load("", "2041").HeldDocuments)
	require.Equal(t, []importer.HeldDocument{{ID: "b", ExpiryKept: true}}, load("other", "2042").HeldDocuments)
	require.Equal(t, 2041, s.live()["b"].GetExpiresAt().AsTime().Year())
}
