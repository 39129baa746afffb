package importer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

func TestAFileThatIsGoneIsWithdrawnAndMayComeBack(t *testing.T) {
	s := newSite(t)
	s.write("hb/deleted.md", "a")
	s.write("hb/emptied.md", "b")
	s.write("hb/open/moved.md", "c")
	s.write("hb/.drafts/hidden.md", "d")
	s.load("hb", "hb/.drafts")
	require.NoError(t, s.putByHand("hb/by-hand.md", false, "e"))

	s.remove("hb/deleted.md")
	s.write("hb/emptied.md")
	s.move("hb/open/moved.md", "hb/board/moved.md")
	report := s.load("hb")
	require.Equal(t, []int{1, 1, 2}, []int{report.Added, report.Moved, report.Withdrawn})
	s.serves("hb/board/moved.md c", "hb/.drafts/hidden.md d", "hb/by-hand.md e")
	require.Zero(t, s.load("hb").Withdrawn)

	s.write("hb/deleted.md", "a")
	s.write("hb/emptied.md", "b")
	s.write("hb/board/moved.md")
	require.Empty(t, s.load("hb/deleted.md", "hb/emptied.md").HeldDocuments)
	s.load("hb/board/moved.md")
	s.serves("hb/deleted.md a", "hb/emptied.md b", "hb/.drafts/hidden.md d", "hb/by-hand.md e")
}

func TestAMissingMountWithdrawsNothing(t *testing.T) {
	for name, lose := range map[string]func(*site){
		"holds no text files": func(s *site) { s.remove("hb"); require.NoError(t, os.Mkdir(s.path("hb"), 0o700)) },
		"is there, but empty": func(s *site) { s.remove("hb/0"); require.NoError(t, os.Mkdir(s.path("hb/0"), 0o700)) },
		"24 of the 60 files":  func(s *site) { s.remove("hb/0"); s.remove("hb/1") },
	} {
		s := newSite(t)
		for i := range 60 {
			s.write(fmt.Sprintf("hb/%d/%d.md", i%5, i), fmt.Sprint("p", i))
		}
		s.load("hb")
		lose(s)
		_, err := s.try(importer.Options{}, "hb")
		require.ErrorContains(t, err, name)
		require.ErrorContains(t, err, "Nothing was written")
		_, err = s.try(importer.Options{Tree: tree.Options{MaxRemovals: new(11)}}, "hb")
		require.ErrorContains(t, err, "--max-removals")
		require.Len(t, s.live(), 60)
		report, err := s.try(importer.Options{Tree: tree.Options{MaxRemovals: new(60)}}, "hb")
		require.NoError(t, err)
		require.Len(t, s.live(), 60-report.Withdrawn)
		require.GreaterOrEqual(t, report.Withdrawn, 12)
	}
}

func TestAFileHasOneIDHoweverItIsNamed(t *testing.T) {
	s := newSite(t)
	const composed, decomposed = "K\u00fcndigung", "Ku\u0308ndigung"
	s.write("hb/home/water.md", "p0")
	s.write("hb/"+decomposed+"/a.md", "k")
	s.load("hb")
	require.NoError(t, os.Symlink(s.path("hb"), s.path("link")))
	require.NoError(t, os.Symlink("hb/home/water.md", s.path("other.md")))
	require.NoError(t, os.Symlink("hb/home", s.path("deep")))
	for i, name := range []string{"hb/", "hb/.", "link", "link/home/", "hb/home", "hb/home/water.md", "other.md", "deep/..", "deep/../home"} {
		s.write("hb/home/water.md", fmt.Sprint("p", i+1))
		require.Equal(t, 1, s.load(name).Replaced, name)
		s.serves(fmt.Sprint("hb/home/water.md p", i+1), "hb/"+decomposed+"/a.md k")
	}
	require.Equal(t, 2, s.load("hb/home", "link", "hb/home/water.md").Unchanged)

	s.move("hb/"+decomposed, "hb/"+composed)
	s.write("hb/"+composed+"/b.md", "l")
	s.load("hb/" + composed)
	s.write("hb/"+decomposed+"/a.md", "twin")
	s.write("hb/home/water.md")
	s.move("hb/"+composed+"/b.md", "hb/"+decomposed+"/b.md")
	require.Contains(
		t,
		s.rows(),
		"doc:hb/"+decomposed+"/b.md,parent,folder:hb/"+decomposed,
		"the old folder's rules apply",
	)
	s.load("hb")
	s.serves("hb/"+composed+"/a.md k", "hb/"+decomposed+"/a.md twin", "hb/"+decomposed+"/b.md l")
}

func TestWhatWasImportedFirstKeepsItsID(t *testing.T) {
	s := newSite(t)
	s.write("hb/home/water.md", "a")
	s.write("hb/index.md", "b")
	s.write("hb/rest.md", "c")
	s.load("hb/home", "hb/index.md")
	s.load("hb")
	s.serves("home/water.md a", "index.md b", "hb/rest.md c")
	require.Subset(t, s.rows(), []string{"folder:home,parent,folder:hb", "doc:index.md,parent,folder:hb"})
	s.remove("hb/home")
	s.remove("hb/index.md")
	s.load("hb")
	s.serves("hb/rest.md c")
}

func TestTwoFoldersNeverShareAName(t *testing.T) {
	s := newSite(t)
	s.write("public/docs/readme.md", "public")
	s.write("hr/docs/readme.md", "salaries")
	_, err := s.try(importer.Options{}, "public/docs", "hr/docs")
	require.ErrorContains(t, err, "--as")
	s.load("public/docs")
	_, err = s.try(importer.Options{}, "hr/docs")
	require.ErrorContains(t, err, "--as")
	s.move("public", "gone")
	_, err = s.try(importer.Options{}, "hr/docs")
	require.ErrorContains(t, err, "--as", "a place that is vacant is not for the taking")
	s.serves("docs/readme.md public")

	_, err = s.try(importer.Options{Tree: tree.Options{As: "hr"}}, "hr/docs")
	require.NoError(t, err)
	require.Equal(
		t,
		2,
		s.load("hr/docs", "gone/docs").Unchanged,
		"the name is remembered, and a plain move is followed",
	)
	s.write("new/docs/readme.md", "rewritten")
	_, err = s.try(importer.Options{Tree: tree.Options{Moved: true}}, "new/docs")
	require.NoError(t, err)
	s.serves("docs/readme.md rewritten", "hr/readme.md salaries")
}

func TestALinkToTheNextReleaseIsTheSameFolder(t *testing.T) {
	s := newSite(t)
	for _, release := range []string{"r1", "r2"} {
		s.write(release+"/a.md", "a")
		s.write(release+"/b.md", "b")
		s.write(release+"/c.md", release)
		s.remove("current")
		require.NoError(t, os.Symlink(release, s.path("current")))
		s.load("current")
		s.serves("current/a.md a", "current/b.md b", "current/c.md "+release)
	}
}

func TestAMovedFileKeepsItsRestrictions(t *testing.T) {
	const from = "hb/open/plan.md"
	for name, c := range map[string]struct {
		to     string
		change func(s *site, to string)
	}{
		"moved":              {"hb/board/plan.md", func(*site, string) {}},
		"renamed":            {"hb/open/scheme.txt", func(*site, string) {}},
		"renamed and edited": {"hb/scheme.md", func(s *site, to string) { s.write(to, "a", "bad", "c", "d", "new") }},
		"to another root":    {"other/scheme.md", func(*site, string) {}},
		"over another file":  {"hb/rest.md", func(*site, string) {}},
		"and replaced":       {"hb/old.md", func(s *site, _ string) { s.write(from, "fresh") }},
		"a night later": {"hb/scheme.md", func(s *site, to string) {
			s.move(to, "aside.md")
			s.load("hb")
			s.move("aside.md", to)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write(from, "a", "bad", "c", "d")
			s.write("hb/rest.md", "rest")
			s.write("other/unrelated.md", "x", "bad", "y")
			s.load("hb", "other")
			s.relate("doc:"+from, "blocked", "user:ben")
			s.relate("doc:"+from, "parent", "folder:quarantine")
			require.NoError(t, s.Retract(from, 1))
			require.NoError(t, s.SetExpiry(from, new(int64(7e15))))

			s.move(from, c.to)
			c.change(s, c.to)
			root, _, _ := strings.Cut(c.to, "/")
			require.Equal(t, []importer.HeldDocument{{ID: c.to, Chunks: []uint32{1}}}, s.load(root).HeldDocuments)
			require.Contains(t, s.rows(), "doc:"+c.to+",blocked,user:ben")
			placed := "doc:" + c.to + ",parent,folder:quarantine"
			if name == "renamed and edited" || name == "over another file" { // a guess grants nothing, and is listed
				require.NotContains(t, strings.Join(s.rows(), "\n"), "doc:"+c.to+",parent,")
				held, err := importer.ListHeld(t.Context(), s, importer.HeldFilter{Words: strings.Split(placed, ",")})
				require.NoError(t, err)
				require.Len(t, held, 1)
				require.Equal(t, picketv1.HeldChange_REASON_GUESSED, held[0].Reason)
			} else {
				require.Contains(t, s.rows(), placed)
			}
			live := s.live()
			require.EqualValues(t, 7e15, live[c.to].GetExpiresAt().AsTime().UnixMicro())
			require.NotContains(t, live[from].String(), prose("a"))
			require.Empty(t, live["other/unrelated.md"].GetRetractedChunks())
		})
	}
}

func TestARenamedFolderKeepsItsWalls(t *testing.T) {
	s := newSite(t)
	s.write("hb/secret/deals/a.md", "a")
	s.write("hb/rest.md", "b")
	s.load("hb")
	s.relate("folder:hb/secret", "blocked", "user:ben")
	s.relate("folder:hb", "blocked", "user:eve")
	s.move("hb/secret", "hb/2027/private")
	s.load("hb")
	s.move("hb", "handbook")
	s.load("handbook")
	s.serves("handbook/2027/private/deals/a.md a", "handbook/rest.md b")
	require.Subset(
		t,
		s.rows(),
		[]string{"folder:handbook/2027/private,blocked,user:ben", "folder:handbook,blocked,user:eve"},
	)
}

func TestRestrictionsOfAnOldPlaceFollowTheFileOrAreRefused(t *testing.T) {
	s := newSite(t)
	s.write("hb/a.md", "a", "b")
	s.load("hb")
	s.move("hb/a.md", "hb/b.md")
	s.load("hb")
	require.ErrorContains(t, s.Retract("hb/a.md", 0), `is now "hb/b.md"`)
	require.ErrorContains(t, s.SetExpiry("hb/a.md", new(int64(1))), `is now "hb/b.md"`)
	require.NoError(t, s.Retract("hb/a.md"))
	s.move("hb/b.md", "hb/c.md")
	s.write("hb/copy.md", "a", "b")
	require.Equal(t, 2, s.load("hb").Retracted)
	s.serves()
	_, err := s.try(importer.Options{Reinstate: true}, "hb/c.md")
	require.NoError(t, err)
	s.load("hb")
	s.serves("hb/c.md a b")
}

func TestANewFileFromATemplateIsNoMove(t *testing.T) {
	s := newSite(t)
	claim := func(name string) { s.write("claims/"+name+".md", "form1", "form2", "form3", name) }
	for i := range 20 {
		claim(fmt.Sprint("c", i))
	}
	s.load("claims")
	require.NoError(t, s.Retract("claims/c0.md"))
	s.remove("claims/c0.md")
	claim("new")
	require.Equal(t, 1, s.load("claims").Questions)
	s.release("doc:claims/new.md")
	require.Empty(t, s.load("claims").HeldDocuments)
	require.Contains(t, s.live(), "claims/new.md")
}

func TestAKeyForDocumentsAloneCantShedAWallByAMove(t *testing.T) {
	s := newSite(t)
	s.documentsOnly = true
	s.write("hb/a.md", "a")
	s.load("hb")
	s.relate("doc:hb/a.md", "blocked", "user:ben")
	s.move("hb/a.md", "hb/b.md")
	s.write("hb/c.md", "c")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "the scope permissions")
	s.serves("hb/c.md c")
	s.documentsOnly = false
	s.load("hb")
	s.serves("hb/b.md a", "hb/c.md c")
	require.Contains(t, s.rows(), "doc:hb/b.md,blocked,user:ben")
}

func TestRetractedTextStaysOutUntilItIsReinstated(t *testing.T) {
	s := newSite(t)
	reinstate := func() {
		_, err := s.try(importer.Options{Reinstate: true}, "hb")
		require.NoError(t, err)
	}
	s.write("hb/a.md", "old", "bad", "worse")
	s.load("hb")
	require.NoError(t, s.Retract("hb/a.md", 1, 2))
	s.write("hb/a.md", "corrected", "bad", "replacement")
	s.load("hb")
	s.serves("hb/a.md corrected replacement")
	reinstate()
	s.serves("hb/a.md corrected bad replacement")

	s.write("hb/a.md", "old", "bad", "worse")
	s.load("hb")
	s.serves("hb/a.md old bad")
	s.write("hb/a.md", "rewritten")
	s.load("hb")
	s.write("hb/restored.md", "old", "bad", "worse")
	s.load("hb")
	s.serves("hb/a.md rewritten", "hb/restored.md old bad")
	s.remove("hb/restored.md")
	require.NoError(t, s.putByHand("hb/a.md", true, "by-hand"))
	require.ErrorContains(t, s.putByHand("hb/a.md", false, "worse"), "needs reinstate")
	require.NoError(t, s.putByHand("hb/a.md", false, "harmless"))

	s.write("hb/a.md", "harmless", "worse")
	s.BeforeCommit = func() error {
		s.BeforeCommit = nil
		return s.Retract("hb/a.md", 0)
	}
	reinstate()
	s.serves("hb/a.md")
}

func TestALoadPostponesOnlyItsOwnExpiry(t *testing.T) {
	s, id := newSite(t), "a"
	load := func(source, fields string, wantYear int, wantHeld int) {
		t.Helper()
		s.writeText("d.jsonl", `{"id": "`+id+`", "chunks": [{"text": "t"}]`+fields+"}\n")
		report, err := s.try(importer.Options{Source: source}, "d.jsonl")
		require.NoError(t, err)
		require.Equal(t, wantYear, s.live()[id].GetExpiresAt().AsTime().Year())
		require.Len(t, report.HeldDocuments, wantHeld)
	}
	in := func(year int) string { return fmt.Sprintf(`, "expires_at": "%d-06-01T00:00:00Z"`, year) }
	load("", "", 1970, 0)
	load("", in(2040), 2040, 0)
	load("", in(2041), 2041, 0)
	load("", in(2039)+`, "source_version": 1`, 2039, 0)
	load("", in(2041)+`, "source_version": 1`, 2039, 1)
	load("", in(2043)+`, "source_version": 2`, 2043, 0)
	require.NoError(t, s.SetExpiry("a", new(time.Date(2035, 6, 1, 0, 0, 0, 0, time.UTC).UnixMicro())))
	load("", in(2043)+`, "source_version": 3`, 2035, 1)
	load("", in(2034)+`, "source_version": 4`, 2034, 0)
	load("", `, "never_expires": true, "source_version": 5`, 2034, 1)

	id = "b"
	load("", in(2041), 2041, 0)
	load("other", in(2042), 2041, 1)
}

func TestWhatTheReleaseImportedKeepsItsIDsAndRetractions(t *testing.T) {
	s := newSite(t)
	s.asRelease("hb/home/water.md", "hb/home/water.md", "water")
	s.asRelease("hb/dead.md", "hb/dead.md", "dead")
	s.asRelease("hb/moves.md", "hb/moves.md", "moves")
	s.asRelease("hb/part.md", "hb/part.md", "fine", "bad", "old")
	s.asRelease("hb/whole.md", "hb/whole.md", "w1", "w2")
	s.Replaying = true
	require.NoError(t, s.Retract("hb/part.md", 1))
	require.NoError(t, s.Retract("hb/whole.md"))
	s.Replaying = false
	s.relate("doc:hb/moves.md", "blocked", "user:ben")

	require.Equal(t, 1, s.load("hb/home").Unchanged)
	s.remove("hb/dead.md")
	s.move("hb/moves.md", "hb/home/moved.md")
	s.move("hb/whole.md", "hb/renamed.md")
	s.write("hb/part.md", "bad", "fine", "unknown")
	s.load("hb")
	s.serves("hb/home/water.md water", "hb/home/moved.md moves", "hb/part.md fine")
	require.Contains(t, s.rows(), "doc:hb/home/moved.md,blocked,user:ben")

	// The text was erased before it could be marked, so any new text may be it.
	s.write("hb/part.md", "fine", "unknown")
	s.write("hb/renamed.md", "w1")
	_, err := s.try(importer.Options{Reinstate: true}, "hb")
	require.NoError(t, err)
	s.write("hb/part.md", "fine", "bad", "new")
	s.write("hb/renamed.md", "w1", "w2")
	s.load("hb")
	s.serves("hb/home/water.md water", "hb/home/moved.md moves", "hb/part.md fine", "hb/renamed.md w1")
}
