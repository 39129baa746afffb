package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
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
