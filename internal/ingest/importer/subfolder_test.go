package importer_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// Each import covers only a part of the folder, so none sees both ends of the move.
func TestWallsFollowTextBetweenPartsThatAreImportedAlone(t *testing.T) {
	main, annex := paragraphs("m", 6), paragraphs("a", 6)
	for name, c := range map[string]struct{ first, annex, deletion, merge string }{
		"a subfolder":                   {"hb", "hb/a/annex.md", "hb/a", "hb/b"},
		"one file":                      {"hb", "hb/a/annex.md", "hb/a", "hb/b/main.md"},
		"a subfolder, before the other": {"hb", "hb/a/annex.md", "", "hb/b"},
		"one file, before the other":    {"hb", "hb/a/annex.md", "", "hb/b/main.md"},
		"from a file of its own":        {"annex.md", "annex.md", "", "hb/b"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write("hb/a/stays.md", "stays")
			s.write(c.annex, annex...)
			s.write("hb/b/main.md", main...)
			s.load("hb")
			s.load(c.first)
			s.relate("doc:"+c.annex, "blocked", "user:ana")

			s.remove(c.annex)
			if c.deletion != "" {
				s.load(c.deletion)
			}
			s.write("hb/b/main.md", slices.Concat(main, annex)...)
			s.load(c.merge)
			require.Contains(t, s.rows(), "doc:hb/b/main.md,blocked,user:ana")
		})
	}
}

func TestAWallMayNameAFolderThatIsStillEmpty(t *testing.T) {
	s := openSite(t)
	s.load("share")
	require.NoError(t, os.MkdirAll(s.path("share/2026/CLM-2"), 0o700))
	s.writeText("acl.csv", "object,relation,subject\nfolder:share/2026/CLM-2,blocked,user:ana\n")
	s.write("share/CLM-1/glazier.md", "glazier")
	s.load("share", "acl.csv")
	require.True(t, s.isServedToAna("share/CLM-1/glazier.md"))
	s.write("share/2026/CLM-2/first.md", "first")
	s.load("share")
	require.False(t, s.isServedToAna("share/2026/CLM-2/first.md"))

	s.writeText("acl.csv", "object,relation,subject\nfolder:share/2026/CLM-3,blocked,user:ana\n")
	_, err := s.try(importer.Options{}, "share", "acl.csv")
	require.ErrorAs(t, err, new(*importer.MisspeltError))
}
