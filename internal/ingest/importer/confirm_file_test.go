package importer_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
)

func TestALatePutServesNoNamedFileThatALaterImportFoundEmpty(t *testing.T) {
	for id, root := range map[string]string{"memo.md": "memo.md", "hb/memo.md": "hb"} {
		t.Run(id, func(t *testing.T) {
			s := newSite(t)
			s.write("hb/a.md", "handbook")
			s.write(id, "draft")
			s.load(root)
			require.NoError(t, os.Truncate(s.path(id), 0))
			s.load(id)
			roots, err := s.ListRoots(t.Context(), &picketv1.ListRootsRequest{})
			require.NoError(t, err)
			basis, err := s.Backend.Point(roots.Token)
			require.NoError(t, err)

			s.load(id)
			s.Basis = basis.Wire()
			doc := &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{{Text: prose("secret")}}}
			_, err = s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{
				Documents: []*picketv1.Document{doc}, Load: &picketv1.Load{Files: true},
			})
			require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err))
		})
	}
}
