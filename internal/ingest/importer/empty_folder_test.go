package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A new claim's folder is walled while it is still empty. It is renamed, and only then gets a file.
func TestAnEmptyFolderKeepsItsWallWhenItIsRenamed(t *testing.T) {
	s := newSite(t)
	s.write("hb/rest.md", "rest")
	s.write("hb/7/gone.md", "gone")
	s.remove("hb/7/gone.md")
	s.load("hb")
	s.relate("folder:hb/7", "blocked", "user:ben")
	s.move("hb/7", "hb/7-okafor")
	s.write("hb/7-okafor/notice.md", "notice")
	s.load("hb")
	require.Contains(t, s.rows(), "folder:hb/7-okafor,blocked,user:ben")
}
