package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
