package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHoldFollowsTextOutOfAFileThatStays(t *testing.T) {
	c, s := start(t, quickErasing())
	part := func(name string) (paragraphs []string) {
		for i := range 4 {
			paragraphs = append(paragraphs, strings.Repeat(fmt.Sprintf("%s%c ", name, 'a'+i), 30)+"ends here.")
		}
		return paragraphs
	}
	dir := filepath.Join(t.TempDir(), "hb")
	require.NoError(t, os.Mkdir(dir, 0o700))
	load := func(files map[string][]string) {
		for name, paragraphs := range files {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.Join(paragraphs, "\n\n")), 0o600))
		}
		mustRun(t, "import", "--dir", c.Dir, dir)
	}
	claim, annex, letter, notes := part("claim"), part("annex"), part("letter"), part("notes")
	load(map[string][]string{"claim.txt": slices.Concat(claim, annex, letter), "notes.txt": notes, "other.txt": part("other")})
	s.hold("hb/claim.txt", "matter")

	t.Log("one part becomes a new file, and one joins a stored file; then all are rewritten")
	load(map[string][]string{"claim.txt": claim, "annex.txt": annex, "notes.txt": slices.Concat(letter, notes)})
	load(map[string][]string{"annex.txt": part("second"), "notes.txt": part("third"), "other.txt": part("fourth")})
	require.Equal(t, annex[0], s.kept("hb/annex.txt", 1))
	require.Equal(t, letter[0], s.kept("hb/notes.txt", 2))
	require.Equal(t, "not_found", s.kept("hb/other.txt", 1))
}
