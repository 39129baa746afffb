package importer_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

func (s *site) change(change *picketv1.PermissionChange) {
	_, err := s.permissions.WritePermissions(s.t.Context(),
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}})
	require.NoError(s.t, err)
}

func (s *site) setLevel(object string, level uint32) {
	s.change(&picketv1.PermissionChange{
		Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: object, Level: &level}},
	})
}

// restrictionsOf returns an object's rows, but for its parent. That of a file which isn't served is walls-only.
func (s *site) restrictionsOf(object string) []string {
	id, isDocument := strings.CutPrefix(object, "doc:")
	return slices.DeleteFunc(s.rows(), func(row string) bool {
		mirrors := row == object+",known,true" || row == object+",parent_walls,folder:"+path.Dir(id) ||
			row == object+",parent_unserved,folder:"+path.Dir(id)
		return !strings.HasPrefix(row, object+",") || strings.Contains(row, ",parent,") || mirrors && isDocument && s.live()[id] == nil
	})
}

func TestWhatLeavesAFolderKeepsItsWallAndLevelUntilTheyAreLifted(t *testing.T) {
	for keeper, change := range map[string]func(*site){
		"doc:hb/open/x.md": func(s *site) { s.move("hb/board/m/x.md", "hb/open/x.md") },
		"folder:hb/m":      func(s *site) { s.move("hb/board/m", "hb/m") },
		"folder:hb/board-2026/m": func(s *site) {
			s.move("hb/board/m", "hb/board-2026/m")
			s.write("hb/board/new.md", "new")
		},
		"doc:hb/twice.md": func(s *site) {
			s.move("hb/board/m/x.md", "hb/once.md")
			s.load("hb")
			s.move("hb/once.md", "hb/twice.md")
		},
	} {
		t.Run(keeper, func(t *testing.T) {
			s := newSite(t)
			s.write("hb/board/m/x.md", "x")
			s.write("hb/board/y.md", "y")
			s.write("hb/open/z.md", "z")
			s.load("hb")
			s.relate("folder:hb", "blocked", "user:eve")
			s.relate("folder:hb/board", "blocked", "user:ben")
			s.setLevel("folder:hb/board", 3)
			change(s)
			want := []string{keeper + ",blocked,user:ben", keeper + ",level,3"}
			s.around = func(write func() error) error {
				err := write()
				for id, doc := range s.live() {
					if id != "hb/board/m/x.md" && id != "hb/once.md" && strings.HasPrefix(servedText(doc), "x") {
						require.ElementsMatch(t, want, s.restrictionsOf(keeper), "before it is served")
					}
				}
				return err
			}
			held := s.load("hb").Held
			s.around = nil
			require.Contains(t, held.String(), keeper)
			_, err := importer.Lift(t.Context(), s, held)
			require.NoError(t, err)
			require.Empty(t, s.load("hb").Held)
			require.Empty(t, s.restrictionsOf(keeper))
			if name, isFile := strings.CutPrefix(keeper, "doc:"); isFile {
				s.move(name, "hb/again.md")
				s.load("hb")
				require.Empty(t, s.restrictionsOf("doc:hb/again.md"), "what was lifted stays so")
			}
		})
	}
}

func TestWhatClosesAnOldIDClosesTheNewOne(t *testing.T) {
	s := newSite(t)
	s.write("hb/a/x.md", "x")
	s.write("hb/z.md", "z")
	s.load("hb")
	s.move("hb/a", "hb/b")
	require.Empty(t, s.load("hb").Held)
	s.move("hb/b", "hb/c")
	s.load("hb")
	s.relate("doc:hb/c/x.md", "viewer", "user:ana")
	s.relate("doc:hb/a/x.md", "viewer", "user:eve")
	s.relate("doc:hb/a/x.md", "blocked", "user:ben")
	s.change(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{
		Remove: &picketv1.Relationship{Object: "doc:hb/b/x.md", Relation: "viewer", Subject: "user:ana"},
	}})
	s.setLevel("folder:hb/a", 3)
	s.setLevel("folder:hb/b", 1)
	s.writeText("walls.csv", "folder:hb/a,blocked,user:ana\n")
	s.load("walls.csv")

	// What has the old id now is another file, in another folder.
	s.write("hb/a/x.md", "unrelated")
	s.load("hb")
	s.relate("doc:hb/a/x.md", "blocked", "user:eve")
	s.relate("folder:hb/a", "blocked", "user:eve")
	require.Equal(t, []string{"doc:hb/c/x.md,viewer_revoked,user:ana", "doc:hb/c/x.md,blocked,user:ben"}, s.restrictionsOf("doc:hb/c/x.md"))
	require.ElementsMatch(t, []string{"folder:hb/c,blocked,user:ana", "folder:hb/c,level,3"},
		s.restrictionsOf("folder:hb/c"))
}

func TestTextKeepsItsRestrictionsInWhateverFileItGoesTo(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*site)
		// heirs get the wall and the expiry.
		heirs, serves []string
	}{
		"split": {func(s *site) {
			s.remove("hb/x.md")
			s.write("hb/1.md", "bad", "a")
			s.write("hb/2.md", "b", "worse")
		}, []string{"hb/1.md", "hb/2.md"}, []string{"hb/1.md a", "hb/2.md b", "hb/y.md y1 y2"}},
		"split, with the clause alone": {func(s *site) {
			s.remove("hb/x.md")
			s.write("hb/1.md", "bad")
			s.write("hb/2.md", "a", "b", "worse")
		}, []string{"hb/1.md", "hb/2.md"}, []string{"hb/1.md", "hb/2.md a b", "hb/y.md y1 y2"}},
		"a part split off": {func(s *site) {
			s.write("hb/x.md", "bad", "a")
			s.write("hb/2.md", "b", "worse")
		}, []string{"hb/2.md"}, []string{"hb/x.md a", "hb/2.md b", "hb/y.md y1 y2"}},
		"merged": {func(s *site) {
			s.remove("hb/x.md")
			s.write("hb/y.md", "y1", "y2", "bad", "a", "b", "worse")
		}, []string{"hb/y.md"}, []string{"hb/y.md y1 y2 a b"}},
		"archived with a stamp": {func(s *site) {
			s.write("hb/x.md", "fresh")
			s.write("hb/old.md", "bad", "a", "b", "worse", "stamp")
		}, []string{"hb/old.md"}, []string{"hb/x.md fresh", "hb/old.md a b stamp", "hb/y.md y1 y2"}},
		"copied and edited": {func(s *site) {
			s.write("hb/2.md", "bad", "a", "b", "worse", "stamp")
		}, nil, []string{"hb/x.md a b", "hb/2.md a b stamp", "hb/y.md y1 y2"}},
		"the same clause in an unrelated file": {func(s *site) {
			s.write("hb/2.md", "c", "bad", "d", "e")
			s.write("hb/y.md", "y1", "y2", "worse")
		}, nil, []string{"hb/x.md a b", "hb/2.md c bad d e", "hb/y.md y1 y2 worse"}},
		"clauses that outlive their file": {func(s *site) {
			s.remove("hb/x.md")
			s.write("hb/2.md", "c", "bad", "d", "e")
			s.write("hb/y.md", "y1", "y2", "worse")
		}, []string{"hb/2.md", "hb/y.md"}, []string{"hb/2.md c d e", "hb/y.md y1 y2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write("hb/x.md", "bad", "a", "b", "worse")
			s.write("hb/y.md", "y1", "y2")
			s.load("hb")
			require.NoError(t, s.Retract("hb/x.md", 0, 3))
			require.NoError(t, s.SetExpiry("hb/x.md", new(int64(7e15))))
			s.relate("doc:hb/x.md", "blocked", "user:ben")
			c.change(s)
			if name == "the same clause in an unrelated file" {
				s.load("hb")
				s.serves("hb/x.md a b", "hb/2.md c d e", "hb/y.md y1 y2")
				s.release("doc:hb/2.md")
				s.release("doc:hb/y.md")
			}
			for range 2 {
				s.load("hb")
				s.serves(c.serves...)
			}
			for id, doc := range s.live() {
				isHeir := slices.Contains(c.heirs, id) || id == "hb/x.md"
				require.Equal(t, isHeir, isWalledOff(s.rows(), id, "user:ben"), id)
				require.True(t, !isHeir || doc.ExpiresAt != nil, id)
			}
		})
	}
}

func TestARetractedFileIsKnownInACopyAMergeAndASmallPart(t *testing.T) {
	s := newSite(t)
	var long []string
	for i := range 100 {
		long = append(long, fmt.Sprint("p", i))
	}
	s.write("hb/long.md", long...)
	s.write("hb/x.md", "a", "b")
	s.write("hb/y.md", "y1", "y2")
	s.load("hb")
	require.NoError(t, s.Retract("hb/x.md"))
	require.NoError(t, s.Retract("hb/long.md", 50))
	s.remove("hb/long.md")
	s.write("hb/part.md", "p49", "p50")
	s.write("hb/x (1).md", "a", "b", "stamp")
	s.write("hb/y.md", "y1", "a", "b", "y2")
	s.write("hb/unrelated.md", "a", "c", "d")
	s.load("hb")
	s.serves("hb/part.md p49", "hb/y.md y1 y2", "hb/x (1).md stamp", "hb/unrelated.md c d")
	s.release("doc:hb/unrelated.md")
	s.load("hb")
	s.serves("hb/part.md p49", "hb/y.md y1 y2", "hb/x (1).md stamp", "hb/unrelated.md a c d")
}

func TestRetractingAFileThatWasSplitRetractsEveryPart(t *testing.T) {
	s := newSite(t)
	s.write("hb/x.md", "a", "b", "c")
	s.write("hb/y.md", "y")
	s.load("hb")
	s.remove("hb/x.md")
	for _, part := range []string{"a", "b", "c"} {
		s.write("hb/"+part+".md", part)
	}
	s.load("hb")
	s.move("hb/c.md", "hb/d.md")
	s.load("hb")
	require.NoError(t, s.Retract("hb/x.md"))
	s.load("hb")
	s.serves("hb/y.md y")
}

func TestACopyTakesOverWhenItsOriginalIsDeleted(t *testing.T) {
	s := newSite(t)
	s.write("hb/x.md", "a", "bad", "c")
	s.load("hb")
	s.write("hb/copy.md", "a", "bad", "c")
	s.load("hb")
	s.relate("doc:hb/x.md", "blocked", "user:ben")
	require.NoError(t, s.SetExpiry("hb/x.md", new(int64(7e15))))
	require.NoError(t, s.Retract("hb/x.md", 1))
	s.remove("hb/x.md")
	s.documentsOnly = true
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "the scope permissions")
	s.documentsOnly = false
	s.load("hb")
	s.serves("hb/copy.md a c")
	require.Contains(t, s.rows(), "doc:hb/copy.md,blocked,user:ben")
	require.NotNil(t, s.live()["hb/copy.md"].GetExpiresAt())
}

func TestARetractedHeadingIsNoLongerTheTitle(t *testing.T) {
	s := newSite(t)
	s.writeText("hb/x.md", "# Secret merger\n\n"+prose("a")+"\n\n"+prose("b"))
	s.load("hb")
	require.NoError(t, s.Retract("hb/x.md", 0))
	s.load("hb")
	require.NotContains(t, s.live()["hb/x.md"].String(), "Secret")
	require.Zero(t, s.load("hb").Replaced)
	s.serves("hb/x.md b")
}

func TestRetractedTextIsNoTitleInAnotherFormat(t *testing.T) {
	const clause = "Secret terms apply to every officer of the company"
	for _, head := range []string{"<title>" + clause + "</title>", "<h1>Secret merger</h1>"} {
		s := newSite(t)
		s.writeText("hb/x.md", "# Secret merger\n\n"+clause+". "+prose("a")+"\n\n"+prose("b")+"\n\n"+prose("c"))
		s.load("hb")
		require.NoError(t, s.Retract("hb/x.md", 0))
		s.remove("hb/x.md")
		s.writeText("hb/x.html", head+"<p>"+clause+". "+prose("a")+"<p>"+prose("b")+"<p>"+prose("c"))
		s.load("hb")
		require.Equal(t, "x", s.live()["hb/x.html"].GetContent().GetTitle())
		require.NotContains(t, s.live()["hb/x.html"].String(), "Secret")
		require.Zero(t, s.load("hb").Replaced)
	}
}

func TestTheReleasesDuplicatesAndRenamedRetractionsAreFound(t *testing.T) {
	s := newSite(t)
	s.asRelease("hb/home/gone.md", "hb/home/gone.md", "gone")
	s.asRelease("hb/home/gone.md", "home/gone.md", "gone")
	s.asRelease("hb/home/w.md", "w.md", "w", "stale")
	s.asRelease("hb/home/w.md", "hb/home/w.md", "w", "stale", "added")
	s.asRelease("hb/home/readme.md", "hb/home/readme.md", "ours")
	s.asRelease("elsewhere/readme.md", "readme.md", "theirs")
	s.asRelease("hb/r.md", "hb/r.md", "matter", "r1", "r2", "r3")
	s.Replaying = true
	require.NoError(t, s.Retract("hb/r.md"))
	s.Replaying = false
	s.relate("doc:w.md", "blocked", "user:ben")

	s.remove("hb/home/gone.md")
	s.remove("hb/r.md")
	s.writeText("hb/home/renamed.md", "---\nnote: "+prose("matter")+"\n---\n\n"+
		prose("r1")+"\n\n"+prose("r2")+"\n\n"+prose("r3"))
	require.Contains(t, fmt.Sprint(s.load("hb").Warnings), "second copies")
	s.serves("hb/home/w.md w stale added", "hb/home/readme.md ours", "readme.md theirs")
	require.Contains(t, s.rows(), "doc:hb/home/w.md,blocked,user:ben")
}

func TestAnImportWithAMisspeltWallStillBringsExpiriesForward(t *testing.T) {
	s := newSite(t)
	feed := func(text string, first, second int) {
		const line = `{"id": %q, "expires_at": "%d-06-01", "chunks": [{"text": %q}]}` + "\n"
		s.writeText("d.jsonl", fmt.Sprintf(line+line, "a", first, text, "b", second, text))
	}
	feed("old", 2040, 2040)
	s.load("d.jsonl")
	feed("new", 2030, 2050)
	s.writeText("walls.csv", "doc:a,blocked,user:nobody\n")
	_, err := s.try(importer.Options{}, "d.jsonl", "walls.csv")
	require.ErrorAs(t, err, new(*importer.MisspeltError))
	s.serves("a old", "b old")
	require.Equal(t, 2030, s.live()["a"].GetExpiresAt().AsTime().Year())
	require.Equal(t, 2040, s.live()["b"].GetExpiresAt().AsTime().Year())
}
