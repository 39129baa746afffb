package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAShortCellThatMovesAloneBringsItsWall(t *testing.T) {
	s := newCachingSite(t)
	s.save("a", "| 1037 | Quillon started the fire himself |\n\nThe walled file keeps a sentence of its own.")
	s.load()
	s.relate("doc:share/a.md", "blocked", "user:ben")

	s.save("a", "The walled file keeps a sentence of its own.")
	s.save("b", "| Claim B | Quillon started the fire himself | open |")
	s.save("c", "| 1037 | Quillon started the fire alone |")
	s.load()
	s.requireWalled("share/b.md")
	require.Empty(t, s.restrictionsOf("doc:share/c.md"))
}
