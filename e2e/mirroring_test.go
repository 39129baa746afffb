package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestLoadsOfDocuments(t *testing.T) {
	shape := rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
	c, s := start(t, shape)
	dir := t.TempDir()
	write := func(name string, paragraphs ...string) string {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(paragraphs, "\n\n")), 0o600))
		return path
	}
	policy := func(id string, texts ...string) string {
		return write(
			"p.jsonl",
			`{"id": "`+id+`", "chunks": [{"text": "`+strings.Join(texts, `"}, {"text": "`)+`"}]}`+"\n",
		)
	}
	retractChunk := func(t *testing.T, id string) {
		_, err := rig.Run(t, "retract", "--dir", c.Dir, id, "--version", "1", "--chunks", "1")
		require.NoError(t, err)
	}

	t.Run("a retracted clause stays out, and a correction gets in", func(t *testing.T) {
		s := s.in(t)
		s.permit("doc:policy viewer user:ana")
		importFiles(t, c, policy("policy", "excess 100", "unlawful flood exclusion"))
		retractChunk(t, "policy")
		report := importFiles(t, c, policy("policy", "excess 750", "unlawful flood exclusion"))
		require.Equal(t, []importer.HeldDocument{{ID: "policy", Chunks: []uint32{1}}}, report.HeldDocuments)
		require.Equal(t, []string{"excess 750"}, s.texts("ana"))

		importFiles(t, c, "--reinstate", policy("policy", "excess 750"))
		importFiles(t, c, policy("policy", "excess 100", "Unlawful  flood", "exclusion."))
		require.Equal(t, []string{"excess 100"}, s.texts("ana"))
		importFiles(t, c, policy("policy", "excess 750"))
		_, err := s.PutDocuments(s.ctx(), docs(doc("policy", "unlawful flood exclusion")))
		refused(t, err, connect.CodeFailedPrecondition, "reinstate")
	})

	t.Run("text retracted while the index is down is marked later", func(t *testing.T) {
		s := s.in(t)
		s.permit("doc:late viewer user:bo")
		importFiles(t, c, policy("late", "fire", "hail"))
		c.Kill("index-0-0")
		retractChunk(t, "late")
		c.Start("index-0-0")
		c.WaitReady()
		importFiles(t, c, policy("late", "hail", "storm"))
		require.Equal(t, []string{"storm"}, s.texts("bo"))
	})

	t.Run("a key that can't read mirrors a folder", func(t *testing.T) {
		s := s.in(t)
		secret, err := rig.Run(
			t,
			"key",
			"create",
			"--dir",
			c.Dir,
			"--scope",
			"documents",
			"--scope",
			"permissions",
			"loader",
		)
		require.NoError(t, err)
		loader := c.Client(client.Config{Key: strings.TrimSpace(secret)})
		_, err = client.Service(loader, picketv1connect.NewExportServiceClient).FetchDocuments(s.ctx(),
			&pb.FetchDocumentsRequest{DocumentIds: []string{"policy"}})
		refused(t, err, connect.CodePermissionDenied)
		load := func() *importer.Report {
			report, err := importer.Import(
				s.ctx(),
				importer.Over(loader),
				[]string{dir + "/public/docs"},
				importer.Options{Folders: true},
			)
			require.NoError(t, err)
			return report
		}
		moved, deleted := write("public/docs/open/plan.md", "merger"), write("public/docs/old.md", "obsolete")
		load()
		s.permit("folder:docs viewer user:cy", "folder:docs viewer user:di", "doc:docs/open/plan.md blocked user:di")
		require.Equal(t, 2, load().Unchanged)

		require.NoError(t, os.Remove(deleted))
		require.NoError(t, os.Rename(moved, write("public/docs/board/plan.md")))
		load()
		require.Equal(t, []string{"merger"}, s.texts("cy"))
		require.Nil(t, s.get("cy", "docs/open/plan.md"))
		require.Empty(t, s.texts("di"))

		_, err = rig.Run(t, "expire", "--dir", c.Dir, "--at", "2001-01-01T00:00:00Z", "docs/board/plan.md")
		require.NoError(t, err)
		write("public/docs/board/plan.md", "takeover")
		write("public/docs/old.md", "back")
		load()
		require.Equal(t, []string{"back"}, s.texts("cy"))
	})

	t.Run("a backup keeps the roots and the marks", func(t *testing.T) {
		backup := filepath.Join(t.TempDir(), "backup")
		_, err := rig.Run(t, "backup", "--dir", c.Dir, backup)
		require.NoError(t, err)
		restored := rig.Start(t, shape)
		_, err = rig.Run(t, "restore", "--dir", restored.Dir, backup)
		require.NoError(t, err)
		require.Len(t, importFiles(t, restored, policy("policy", "unlawful flood exclusion")).HeldDocuments, 1)
		_, err = rig.Run(t, "import", "--dir", restored.Dir, filepath.Dir(write("hr/docs/pay.md", "salaries")))
		require.ErrorContains(t, err, "--as")
	})
}
