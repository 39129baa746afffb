package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

func TestTheWallOfARenamedAndEditedFileIsNoQuestionByPath(t *testing.T) {
	s := newSiteWithBirths(t)
	s.write("share/a.md", "first", "second")
	_, err := s.try(importer.Options{Tree: tree.Options{ByPath: new(true)}}, "share")
	require.NoError(t, err)
	s.relate("doc:share/a.md", "blocked", "user:ben")
	s.move("share/a.md", "share/b.md")
	s.write("share/b.md", "first", "third")
	require.Zero(t, s.load("share").Questions)
	s.requireWalled("share/b.md")
}
