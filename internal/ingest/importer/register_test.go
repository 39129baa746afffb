package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestASharedLogoPairsFoldersOnlyAsAQuestion(t *testing.T) {
	s := newSite(t)
	open := func(name string) {
		s.write("hb/"+name+"/"+name+".md", name)
		s.writeText("hb/"+name+"/logo.png", "logo")
		s.writeText("hb/"+name+"/costs.ods", "blank")
	}
	open("smith")
	open("other")
	s.load("hb")
	s.relate("folder:hb/smith", "blocked", "user:ben")
	s.remove("hb/smith")
	open("jones")
	s.load("hb")
	s.release("folder:hb/jones")
	s.requireOnlyAsked(s.nightOf("hb"), s.hasNoRule, "hb/jones/jones.md", "hb/jones/logo.png", "hb/jones/costs.ods")
	require.Empty(t, s.restrictionsOf("folder:hb/jones"))
}

func TestTheSameBlankFormGrantsNothing(t *testing.T) {
	s := newSite(t)
	s.write("hb/index.md", "index")
	s.scan("hb/form.html", "blank")
	s.loadBesideScans("hb")
	s.relate("doc:hb/form.html", "parent", "folder:team")
	s.move("hb/form.html", "hb/dismissal.html")
	s.loadBesideScans("hb")
	s.ocr("hb/dismissal.html", "dismissal")
	s.load("hb")
	require.NotContains(t, s.rows(), "doc:hb/dismissal.html,parent,folder:team")
}

func TestAFileThatIsConvertedAndLaterDeletedHasMoved(t *testing.T) {
	s := newSite(t)
	s.write("hb/index.md", "index")
	s.writeText("hb/advice.doc", "legacy")
	s.scan("hb/a.html", "page")
	s.loadBesideScans("hb")
	s.relate("doc:hb/advice.doc", "blocked", "user:ben")
	s.relate("doc:hb/a.html", "blocked", "user:ben")
	s.write("hb/advice.md", "advice")
	s.scan("hb/b.html", "page")
	s.loadBesideScans("hb")
	s.ocr("hb/b.html", "page")
	s.loadBesideScans("hb")
	s.move("hb/advice.md", "hb/opinion.md")
	s.loadBesideScans("hb")
	require.Empty(t, s.restrictionsOf("doc:hb/b.html"))
	s.remove("hb/advice.doc")
	s.remove("hb/a.html")
	s.load("hb")
	s.requireWalled("hb/opinion.md", "hb/b.html")
}

func TestARenamedPictureWaitsForAKeyThatMayMoveItsWalls(t *testing.T) {
	s := newSite(t)
	s.write("hb/index.md", "index")
	s.writeText("hb/a.png", "picture")
	s.load("hb")
	s.relate("doc:hb/a.png", "blocked", "user:ben")
	s.documentsOnly = true
	s.move("hb/a.png", "hb/b.png")
	s.load("hb")
	s.move("hb/b.png", "hb/c.png")
	s.load("hb")
	s.remove("hb/c.png")
	s.write("hb/c.md", "read")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "hb/c.md")
	require.NotContains(t, s.live(), "hb/c.md")
	s.documentsOnly = false
	s.load("hb")
	s.requireWalled("hb/c.md")
}
