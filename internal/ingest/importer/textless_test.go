package importer_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
)

// scan writes a page that is only a picture.
func (s *site) scan(name, picture string) {
	s.writeText(name, `<!doctype html><img src="`+picture+`.png">`)
}

func (s *site) ocr(name, paragraph string) { s.writeText(name, "<!doctype html><p>"+prose(paragraph)) }

// loadBesideScans allows the error that names them.
func (s *site) loadBesideScans(names ...string) {
	s.t.Helper()
	if _, err := s.try(importer.Options{}, names...); err != nil {
		require.ErrorContains(s.t, err, "though the others are")
	}
}

// A paper is a file or folder in the naive twin, which knows where each is. Each has a wall against a user of its own.
type paper struct {
	name, user string
	folder     *paper
	hasText    bool
}

func (p *paper) id() string {
	if p.folder == nil {
		return p.name
	}
	return p.folder.id() + "/" + p.name
}

func TestAFileWithoutTextKeepsItsOwnWallsAndGetsNoOthersUnasked(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random, names := newSite(t), rand.New(rand.NewPCG(seed, 0)), 0
			fresh := func(kind string) string { names++; return fmt.Sprint(kind, names) }
			roots := []*paper{{name: "hb"}, {name: "other"}}
			var folders, files []*paper
			s.write("hb/index.md", "hb")
			s.write("other/index.md", "other")
			for range 4 {
				folder := &paper{name: fresh("d"), user: fresh("user:folder"), folder: roots[random.IntN(2)]}
				folders = append(folders, folder)
				s.relate("folder:"+folder.id(), "blocked", folder.user)
				for range 1 + random.IntN(3) {
					f := &paper{name: fresh("f") + []string{".html", ".html", ".doc"}[random.IntN(3)], user: fresh("user:file"), folder: folder}
					files = append(files, f)
					s.scan(f.id(), f.user)
					s.relate("doc:"+f.id(), "blocked", f.user)
				}
			}
			s.loadBesideScans("hb", "other")
			for range 10 {
				f, folder := files[random.IntN(len(files))], folders[random.IntN(len(folders))]
				was, isMoved := f.id(), true
				switch random.IntN(5) {
				case 0:
					f.name = fresh("f") + path.Ext(f.name)
					s.move(was, f.id())
				case 1:
					f.folder = folder
					s.move(was, f.id())
				case 2:
					was, f.folder.name = f.folder.id(), fresh("d")
					s.move(was, f.folder.id())
				case 3:
					was, f.folder.folder = f.folder.id(), roots[random.IntN(2)]
					if was != f.folder.id() {
						s.move(was, f.folder.id())
					}
				default:
					isMoved = false
				}
				first := random.IntN(2)
				if !f.hasText && (!isMoved || was == f.folder.folder.id()+"/"+path.Base(was) && random.IntN(2) == 0) {
					s.remove(f.id())
					f.name, f.hasText = strings.TrimSuffix(f.name, path.Ext(f.name))+".html", true
					s.ocr(f.id(), f.user)
				}
				s.loadBesideScans(roots[first].name)
				s.loadBesideScans(roots[1-first].name)

				rows := s.rows()
				for _, f := range files {
					own := slices.DeleteFunc(s.restrictionsOf("doc:"+f.id()), func(row string) bool { return !strings.Contains(row, "user:file") })
					wall := "doc:" + f.id() + ",blocked," + f.user
					require.Contains(t, own, wall)
					s.requireListed(slices.DeleteFunc(own, func(row string) bool { return row == wall })...)
					require.Contains(t, rows, "folder:"+f.folder.id()+",blocked,"+f.folder.user)
				}
			}
		})
	}
}

func TestAScanThatNoImportHasSeenMovesWithItsFolder(t *testing.T) {
	s := newSite(t)
	s.write("hb/claims/letter.md", "letter")
	s.load("hb")
	s.scan("hb/claims/medical.html", "page")
	s.relate("doc:hb/claims/medical.html", "blocked", "user:ben")
	s.move("hb/claims", "hb/claims-2026")
	s.loadBesideScans("hb")
	s.requireWalled("hb/claims-2026/medical.html")

	s.liftWall("doc:hb/claims-2026/medical.html")
	s.loadBesideScans("hb")
	s.ocr("hb/claims-2026/medical.html", "medical")
	s.load("hb")
	require.Empty(t, s.restrictionsOf("doc:hb/claims-2026/medical.html"))
}

func TestAScannersNextFileIsNotItsLast(t *testing.T) {
	s := newSite(t)
	s.scan("hb/inbox/scan.html", "first")
	s.loadBesideScans("hb")
	s.move("hb/inbox/scan.html", "hb/claim.html")
	s.loadBesideScans("hb")
	s.relate("doc:hb/inbox/scan.html", "blocked", "user:ben")
	s.requireWalled("hb/claim.html")

	s.scan("hb/inbox/scan.html", "second")
	s.loadBesideScans("hb")
	s.relate("doc:hb/inbox/scan.html", "blocked", "user:cy")
	s.relate("folder:hb/inbox", "blocked", "user:di")
	require.Len(t, s.restrictionsOf("doc:hb/claim.html"), 1)

	s.move("hb/inbox/scan.html", "hb/second.html")
	s.scan("hb/inbox/scan.html", "third")
	s.loadBesideScans("hb")
	require.Contains(t, s.rows(), "doc:hb/second.html,blocked,user:cy")
}

func TestAScanThatIsCopiedAndThenDeletedHasMoved(t *testing.T) {
	s := newSite(t)
	s.scan("hb/a.html", "page")
	s.loadBesideScans("hb")
	s.relate("doc:hb/a.html", "blocked", "user:ben")
	s.scan("hb/b.html", "page")
	s.loadBesideScans("hb")
	require.Empty(t, s.restrictionsOf("doc:hb/b.html"))
	s.remove("hb/a.html")
	s.loadBesideScans("hb")
	s.requireWalled("hb/b.html")
}

func TestAnEmptiedFileKeepsAllOfItsRestrictionsAsItMoves(t *testing.T) {
	s := newSite(t)
	s.write("hb/a.md", "old")
	s.write("hb/index.md", "index")
	s.load("hb")
	s.relate("doc:hb/a.md", "blocked", "user:ben")
	require.NoError(t, s.SetExpiry("hb/a.md", new(int64(7e15))))
	s.write("hb/a.md")
	s.load("hb")
	s.move("hb/a.md", "hb/b.md")
	s.load("hb")
	s.move("hb/b.md", "hb/c.md")
	s.load("hb")
	s.write("hb/c.md", "new")
	s.load("hb")
	s.requireWalled("hb/c.md")
	require.NotNil(t, s.live()["hb/c.md"].GetExpiresAt())
}

func TestManyScansAreAllRemembered(t *testing.T) {
	s, name := newSite(t), strings.Repeat("n", 200)
	for i := range 1200 {
		s.writeText(fmt.Sprintf("hb/a/%s%04d.doc", name, i), fmt.Sprint(i))
	}
	s.write("hb/index.md", "index")
	s.load("hb")
	for _, i := range []string{"0000", "1199"} {
		s.relate("doc:hb/a/"+name+i+".doc", "blocked", "user:ben")
		s.move("hb/a/"+name+i+".doc", "hb/"+i+".doc")
	}
	s.load("hb")
	s.requireWalled("hb/0000.doc", "hb/1199.doc")
	s.liftWall("doc:hb/1199.doc")
	s.load("hb")
	require.Empty(t, s.restrictionsOf("doc:hb/1199.doc"))
}

func TestALinkAtTheOldNameHidesNoMove(t *testing.T) {
	for _, moved := range []string{"old/hr/case.md", "old/hr", "old"} {
		s := newSite(t)
		s.write("old/keep.md", "keep")
		s.write("old/hr/case.md", "case")
		s.write("hb/other.md", "other")
		s.load("old", "hb")
		s.relate("doc:old/hr/case.md", "blocked", "user:ben")
		s.move(moved, "hb/"+moved)
		require.NoError(t, os.Symlink(s.path("hb/"+moved), s.path(moved)))
		s.load("hb")
		s.requireWalled("hb/old/hr/case.md")
	}
}

func TestANameThatCanBeNoIDStopsNoOtherFile(t *testing.T) {
	s, long := newSite(t), strings.Repeat(strings.Repeat("n", 200)+"/", 3)
	s.write("hb/keep.md", "keep")
	s.write("hb/cases/a.md", "a")
	s.load("hb")
	s.move("hb/cases", "hb/"+long+"cases")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "though the others are")
	s.serves("hb/keep.md keep")
}

func TestAFileThatIsBackAsItLeftNeedsNoOperator(t *testing.T) {
	for _, isRetracted := range []bool{false, true} {
		s := newSite(t)
		s.writeWith("hb/a.md", floodClause)
		s.writeWith("hb/b.md", floodClause)
		s.write("hb/gone.md", "gone")
		s.load("hb")
		s.move("hb/a.md", "away.md")
		s.load("hb")
		if isRetracted {
			require.NoError(t, s.Retract("hb/b.md"))
		}
		s.move("away.md", "hb/a.md")
		s.remove("hb/gone.md")
		_, err := s.try(importer.Options{}, "hb")
		require.Equal(t, isRetracted, err != nil, err)
		require.Equal(t, !isRetracted, s.servesFlood("hb/a.md"))
		require.NotContains(t, s.live(), "hb/gone.md")
	}
}

func TestWhatARefusedImportWithdrawsStillPassesOnItsWalls(t *testing.T) {
	s := newSite(t)
	s.write("hb/main.md", append(paragraphs("m", 30), "bad")...)
	s.write("hb/annex.md", paragraphs("a", 30)...)
	s.write("hb/gone.md", paragraphs("g", 40)...)
	s.write("hb/moved.md", "moved")
	s.load("hb")
	s.load("hb")
	s.relate("doc:hb/gone.md", "blocked", "user:ben")
	s.relate("doc:hb/moved.md", "blocked", "user:ben")
	s.write("hb/annex.md", append(paragraphs("a", 30), "bad")...)
	s.backdate("hb/annex.md")
	s.remove("hb/gone.md")
	s.move("hb/moved.md", "hb/renamed.md")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorAs(t, err, new(*age.Error))
	require.NotContains(t, s.live(), "hb/gone.md")

	s.write("hb/new.md", append(paragraphs("n", 30), paragraphs("g", 40)[7])...)
	_, err = s.try(importer.Options{AsOf: time.Now()}, "hb")
	require.NoError(t, err)
	s.requireWalled("hb/renamed.md", "hb/new.md")
}

func TestARetractionOutsideTheImportSparesASharedFooter(t *testing.T) {
	s := newSite(t)
	s.write("hb/giver.md", append(paragraphs("g", 8), "clause", "footer")...)
	s.write("other/host.md", "h0", "h1", "h2", "h3", "h4", "footer")
	s.load("hb", "other")
	s.write("other/host.md", "h0", "h1", "h2", "h3", "h4", "clause", "footer")
	s.load("other")
	require.NoError(t, s.Retract("hb/giver.md"))
	s.write("hb/giver.md", append(paragraphs("g", 8), "footer")...)
	s.load("hb")
	s.serves("other/host.md h0 h1 h2 h3 h4 footer")
}
