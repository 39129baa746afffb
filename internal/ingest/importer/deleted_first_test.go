package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The annex is deleted on one night, and its text is added to a stored file on the next.
func TestWallsFollowTextThatWasDeletedBeforeItWasMerged(t *testing.T) {
	main, annex := paragraphs("m", 6), paragraphs("a", 6)
	for _, root := range []string{"hb", "other"} {
		t.Run(root, func(t *testing.T) {
			s, merged := newSite(t), root+"/main.md"
			s.write("hb/stays.md", "stays")
			s.write("hb/annex.md", annex...)
			s.write(merged, main...)
			s.load("hb")
			s.load(root)
			s.relate("doc:hb/annex.md", "blocked", "user:ana")

			s.remove("hb/annex.md")
			s.load("hb")
			s.write(merged, slices.Concat(main, annex)...)
			s.load(root)
			require.Contains(t, s.rows(), "doc:"+merged+",blocked,user:ana")

			s.relate("doc:"+merged, "blocked", "user:ben")
			s.write("hb/annex.md", annex...)
			s.load("hb")
			require.Contains(t, s.rows(), "doc:hb/annex.md,blocked,user:ben", "a stale folder lifts nothing")
		})
	}
}
