package importer_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A cachingSite keeps its cache between imports, and records what each puts.
type cachingSite struct {
	*site
	cacheDir string

	mu  sync.Mutex
	put []string
}

func newCachingSite(t *testing.T) *cachingSite {
	s := &cachingSite{site: newSite(t), cacheDir: t.TempDir()}
	// A running cluster always has a change for a cursor to name.
	_, err := s.SaveRoots(t.Context(), &picketv1.SaveRootsRequest{History: &picketv1.SourceHistory{Source: "feed", History: []byte("{}")}})
	require.NoError(t, err)
	for _, name := range []string{"a", "b", "c"} {
		s.save(name, "The first wording of the file "+name+", which is long enough.\n\n# More\n\nIts second chunk says "+name+" again.")
	}
	return s
}

func (s *cachingSite) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	s.mu.Lock()
	for _, doc := range req.GetDocuments() {
		s.put = append(s.put, filepath.Base(doc.GetId()))
	}
	s.mu.Unlock()
	return s.site.PutDocuments(ctx, req)
}

func (s *cachingSite) pathOf(name string) string { return filepath.Join(s.dir, "share", name+".md") }

func (s *cachingSite) save(name, text string) {
	require.NoError(s.t, os.MkdirAll(filepath.Join(s.dir, "share"), 0o700))
	require.NoError(s.t, os.WriteFile(s.pathOf(name), []byte(text), 0o600))
}

func (s *cachingSite) load() *importer.Report {
	s.put = nil
	report, err := importer.Import(s.t.Context(), s, []string{filepath.Join(s.dir, "share")}, importer.Options{Folders: true, CacheDir: s.cacheDir})
	require.NoError(s.t, err)
	require.Equal(s.t, 3, report.Added+report.Replaced+report.Unchanged+report.Retracted)
	return report
}

// requirePuts imports the share, and checks which files were sent.
func (s *cachingSite) requirePuts(names ...string) *importer.Report {
	s.t.Helper()
	report := s.load()
	require.Equal(s.t, names, slices.Sorted(slices.Values(s.put)))
	return report
}

func TestOnlyChangedFilesArePut(t *testing.T) {
	t.Parallel()
	s := newCachingSite(t)
	s.requirePuts("a.md", "b.md", "c.md")
	require.Equal(t, 3, s.requirePuts().Unchanged)
	s.save("b", "Another wording of the file, with nothing of the first.")
	require.Equal(t, 1, s.requirePuts("b.md").Replaced)
	s.requirePuts()

	require.NoError(t, os.RemoveAll(s.cacheDir))
	require.Equal(t, 3, s.requirePuts("a.md", "b.md", "c.md").Unchanged)
}

func TestAFileIsPutAgainOnceAnythingHasTouchedItsRecord(t *testing.T) {
	t.Parallel()
	s := newCachingSite(t)
	s.requirePuts("a.md", "b.md", "c.md")
	other := &picketv1.Document{Id: "share/a.md", Chunks: []*picketv1.Chunk{{Text: "Somebody has put other text."}}}
	_, err := s.Store.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{other}})
	require.NoError(t, err)
	require.NoError(t, s.Retract("share/b.md", 0))
	require.Equal(t, 1, s.requirePuts("a.md", "b.md").Replaced)
	require.Len(t, s.requirePuts("b.md").HeldDocuments, 1, "retracted text is judged and reported each time")

	s.around = func(write func() error) error { // while the import runs
		if s.around = nil; s.SetExpiry("share/c.md", new(int64(1<<60))) != nil {
			t.Error("the expiry was refused")
		}
		return write()
	}
	require.NoError(t, os.Rename(s.pathOf("a"), s.pathOf("d")))
	s.requirePuts("b.md", "c.md", "d.md")
}

func TestAFileThatKeepsItsSizeAndDateIsStillSeenToChange(t *testing.T) {
	t.Parallel()
	s := newCachingSite(t)
	s.save("a", "The limit of this cover is 100 pounds.")
	time.Sleep(1100 * time.Millisecond) // for its status to count
	s.requirePuts("a.md", "b.md", "c.md")
	s.requirePuts()

	before, err := os.Stat(s.pathOf("a"))
	require.NoError(t, err)
	s.save("a", "The limit of this cover is 900 pounds.")
	require.NoError(t, os.Chtimes(s.pathOf("a"), time.Time{}, before.ModTime()))
	require.Equal(t, 1, s.requirePuts("a.md").Replaced)
}

func TestAnUnreadFileStillGivesItsWallAndIsStillSeenToGo(t *testing.T) {
	t.Parallel()
	const clause = "Quillon has agreed to pay all of the costs of the fire himself."
	s := newCachingSite(t)
	s.save("a", "The walled file has a sentence of its own, which stays.\n\n"+clause)
	time.Sleep(1100 * time.Millisecond)
	s.requirePuts("a.md", "b.md", "c.md")
	s.relate("doc:share/a.md", "blocked", "user:ben")

	s.save("b", "The open file copies a clause. "+clause)
	s.requirePuts("a.md", "b.md") // the giver's record gains a transfer
	require.Empty(t, s.restrictionsOf("doc:share/b.md"))
	time.Sleep(1100 * time.Millisecond)
	s.load()
	s.requirePuts()

	require.NoError(t, os.Rename(s.pathOf("c"), s.pathOf("d")))
	s.save("a", "The walled file has a sentence of its own, which stays.")
	require.Equal(t, 1, s.load().Moved)
	s.requireWalled("share/b.md")
	require.Empty(t, s.restrictionsOf("doc:share/d.md"))
}

func TestTheCacheOfAnotherClusterSparesNoFile(t *testing.T) {
	t.Parallel()
	s := newCachingSite(t)
	s.requirePuts("a.md", "b.md", "c.md")
	other := newCachingSite(t)
	other.dir = s.dir
	other.requirePuts("a.md", "b.md", "c.md")

	other.cacheDir = s.cacheDir
	other.requirePuts("a.md", "b.md", "c.md")
}
