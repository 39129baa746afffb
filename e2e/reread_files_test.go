package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// retractAsFirstRead stores the files of testdata/reread as c850a07 served them, which is what earlier.json has,
// and retracts each chunk that says SECRET. Every one of those is worded differently today.
func retractAsFirstRead(t *testing.T, s session, prefix string) {
	retractAsRead(t, s, prefix, "testdata/reread/earlier.json")
}

func retractAsRead(t *testing.T, s session, prefix, reading string) {
	data, err := os.ReadFile(reading)
	require.NoError(t, err)
	var earlier map[string]struct {
		Title  string   `json:"title"`
		Chunks []string `json:"chunks"`
	}
	require.NoError(t, json.Unmarshal(data, &earlier))
	load, retract := &pb.PutDocumentsRequest{Load: &pb.Load{Files: true}}, &pb.RetractDocumentsRequest{}
	for name, file := range earlier {
		doc := &pb.Document{Id: prefix + name, Title: file.Title}
		secret := &pb.Retraction{DocumentId: doc.Id, ExpectedVersion: new(uint64(1))}
		for i, text := range file.Chunks {
			if doc.Chunks = append(doc.Chunks, &pb.Chunk{Text: text}); strings.Contains(text, "SECRET") {
				secret.Chunks = append(secret.Chunks, uint32(i))
			}
		}
		load.Documents, retract.Retractions = append(load.Documents, doc), append(retract.Retractions, secret)
	}
	_, err = s.PutDocuments(s.ctx(), load)
	require.NoError(t, err)
	_, err = s.RetractDocuments(s.ctx(), retract)
	require.NoError(t, err)
}

func TestAFileThatIsRenamedEditedAndReadAnewKeepsItsRetractions(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	folder := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.CopyFS(folder, os.DirFS("testdata/reread/files")))
	s.permit("folder:files viewer user:ana")
	retractAsFirstRead(t, s, "files/")
	page, err := os.ReadFile(filepath.Join(folder, "garbled.html"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "minutes.html"), append(page, "<p>Approved in May."...), 0o600))
	require.NoError(t, os.Remove(filepath.Join(folder, "garbled.html")))
	picket(t, "import", "--dir", c.Dir, "--folders", folder)
	served := strings.Join(s.texts("ana"), " ")
	require.Contains(t, served, "Approved in May.")
	require.NotContains(t, served, "SECRET")
}

func TestReadingFilesBetterBringsBackNoRetractedText(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	folder := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.CopyFS(folder, os.DirFS("testdata/reread/files")))
	s.permit("folder:files viewer user:ana")
	retractAsFirstRead(t, s, "files/")
	count := func(word string) int { return strings.Count(strings.Join(s.texts("ana"), " "), word) }

	// This one shares no word with its earlier reading, and is renamed as well.
	require.NoError(t, os.Rename(filepath.Join(folder, "garbled.html"), filepath.Join(folder, "minutes.html")))
	for range 2 {
		picket(t, "import", "--dir", c.Dir, "--folders", folder)
		require.Zero(t, count("SECRET"))
		require.Equal(t, 19, count("KEPT"))
		require.Equal(t, 1, count("Первый"))
		require.NotContains(t, s.get("ana", "files/late.html").GetDocument().GetTitle(), "SECRET")
	}

	picket(t, "import", "--dir", c.Dir, "--folders", "--reinstate", folder)
	picket(t, "import", "--dir", c.Dir, "--folders", folder)
	require.Equal(t, 18, count("SECRET"))
}

// previous.json has the files of testdata/reread/previous as release 0.1.2 served them.
func TestJudgingSightBetterBringsBackNoRetractedText(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	folder := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.CopyFS(folder, os.DirFS("testdata/reread/previous")))
	s.permit("folder:files viewer user:ana")
	retractAsRead(t, s, "files/", "testdata/reread/previous.json")
	count := func(word string) int { return strings.Count(strings.Join(s.texts("ana"), " "), word) }
	for range 2 {
		picket(t, "import", "--dir", c.Dir, "--folders", folder)
		require.Zero(t, count("SECRET"))
		require.Equal(t, 5, count("KEPT"))
	}
	picket(t, "import", "--dir", c.Dir, "--folders", "--reinstate", folder)
	require.Equal(t, 5, count("SECRET"))
}
