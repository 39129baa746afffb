package importer_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/keys"
)

func (s *site) requireWalled(ids ...string) {
	s.t.Helper()
	rows := s.rows()
	for _, id := range ids {
		require.Contains(s.t, rows, "doc:"+id+",blocked,user:ben")
	}
}

func (s *site) liftWall(object string) {
	s.change(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{
		Remove: &picketv1.Relationship{Object: object, Relation: "blocked", Subject: "user:ben"},
	}})
}

func TestEveryPartOfALongFileKeepsItsRestrictions(t *testing.T) {
	s, manual := newSite(t), paragraphs("p", 150)
	s.write("hb/manual.md", manual...)
	s.load("hb")
	s.relate("doc:hb/manual.md", "blocked", "user:ben")
	require.NoError(t, s.SetExpiry("hb/manual.md", new(int64(7e15))))
	s.remove("hb/manual.md")
	for _, p := range manual {
		s.write("hb/"+p+".md", p)
	}
	s.load("hb")
	for id, closed := range closedAt(s) {
		require.Equal(t, closures{"expiry": true, "user:ben": true}, closed, id)
	}
	require.NoError(t, s.Retract("hb/manual.md"))
	s.serves()
}

func TestAMergeOfManyFilesKeepsEveryRetraction(t *testing.T) {
	s := newSite(t)
	var merged []string
	for _, p := range paragraphs("p", 120) {
		s.write("hb/"+p+".md", p, p+"bad")
		merged = append(merged, p, p+"bad")
	}
	s.load("hb")
	for _, p := range paragraphs("p", 120) {
		require.NoError(t, s.Retract("hb/"+p+".md", 1))
	}
	s.remove("hb")
	s.write("hb/all.md", merged...)
	s.load("hb")
	require.Equal(t, paragraphs("p", 120), servedParagraphs(s)["hb/all.md"])
}

func TestAnExactCopyOfAFormLetterInherits(t *testing.T) {
	s := newSite(t)
	letter := func(id, name string) { s.write(id, append(paragraphs("form", 12), name)...) }
	for _, name := range paragraphs("c", 20) {
		letter("hb/"+name+".md", name)
	}
	s.load("hb")
	s.relate("doc:hb/c1.md", "blocked", "user:ben")
	require.NoError(t, s.SetExpiry("hb/c1.md", new(int64(7e15))))
	letter("hb/archive/c1.md", "c1")
	s.load("hb")
	require.Equal(t, closures{"expiry": true}, closedAt(s)["hb/archive/c1.md"])
	s.remove("hb/c1.md")
	letter("hb/new.md", "new")
	s.load("hb")
	s.requireWalled("hb/archive/c1.md")
	s.requireOnlyAsked(s.nightOf("hb"), func(id string) bool { return len(closedAt(s)[id]) == 0 }, "hb/new.md")
}

func TestAClauseTakesItsWallThoughDraftsOfItsFileKeepIt(t *testing.T) {
	for _, nights := range []int{1, 2} {
		s, text := newSite(t), paragraphs("p", 30)
		for _, name := range []string{"advice", "draft1", "draft2"} {
			s.write("hb/"+name+".md", append(text, name)...)
		}
		s.load("hb")
		s.relate("doc:hb/advice.md", "blocked", "user:ben")
		if s.write("hb/advice.md", append(text[1:], "advice")...); nights == 2 {
			// A night later it is only a copy of what the drafts serve, unless they have other readers.
			s.relate("doc:hb/open.md", "viewer", "user:ben")
			s.load("hb")
		}
		s.write("hb/open.md", "a", "b", "c", "p0")
		report := s.load("hb")
		s.requireWalled("hb/open.md")
		require.Contains(t, report.String(), "Open questions: 1.")
		require.Equal(t, []string{"doc:hb/advice.md"}, s.giversOf("doc:hb/open.md"))
	}
}

func TestAClauseTakesItsWallToAnyNumberOfFiles(t *testing.T) {
	s := newSite(t)
	s.write("hb/advice.md", "a", "b", "secret")
	s.load("hb")
	s.relate("doc:hb/advice.md", "blocked", "user:ben")
	s.write("hb/advice.md", "a", "b")
	for _, p := range paragraphs("p", 20) {
		s.write("hb/"+p+".md", p, p+"b", p+"c", "secret")
	}
	s.load("hb")
	for id := range s.live() {
		s.requireWalled(id)
	}
}

func TestWhatAGuessClosedStaysLifted(t *testing.T) {
	for _, retracted := range []bool{false, true} {
		s := newSite(t)
		s.write("hb/old.md", "a", "b", "c")
		s.write("hb/host.md", "x", "y", "z")
		s.load("hb")
		s.relate("doc:hb/old.md", "blocked", "user:ben")
		if retracted {
			require.NoError(t, s.Retract("hb/old.md"))
		}
		s.write("hb/host.md", "x", "y", "z", "a")
		s.load("hb")
		s.remove("hb/old.md")
		require.Equal(t, 1, s.load("hb").Questions)
		s.requireWalled("hb/host.md")
		require.Equal(t, []string{"doc:hb/old.md"}, s.giversOf("doc:hb/host.md"))
		s.release("doc:hb/host.md")
		for _, p := range paragraphs("n", 2) {
			s.write("hb/host.md", "x", "y", "z", "a", p)
			require.Zero(t, s.load("hb").Questions)
		}
		require.Empty(t, s.restrictionsOf("doc:hb/host.md"))
	}
}

func TestAHeadingLinksNoFilesAcrossImports(t *testing.T) {
	s := newSite(t)
	s.writeText("hb/old.md", "Terms and conditions apply.\n\n"+prose("a"))
	s.write("hb/rest.md", "rest")
	s.load("hb")
	s.remove("hb/old.md")
	s.load("hb")
	s.writeText("hb/new.md", "Terms and conditions apply.\n\n"+prose("b"))
	require.Zero(t, s.load("hb").Questions)
}

func TestANamesakeOfAMissingFileIsAQuestion(t *testing.T) {
	for _, isCommon := range []bool{false, true} {
		s := newSite(t)
		s.write("hb/1/letter.md", "a")
		s.write(map[bool]string{false: "hb/2/notes.md", true: "hb/2/letter.md"}[isCommon], "b")
		s.load("hb")
		require.NoError(t, s.SetExpiry("hb/1/letter.md", new(int64(1))))
		s.remove("hb/1")
		s.write("hb/3/letter.md", "c")
		s.load("hb")
		require.NotNil(t, s.live()["hb/3/letter.md"].GetExpiresAt())
		require.Equal(t, []string{"doc:hb/1/letter.md"}, s.giversOf("doc:hb/3/letter.md"))
		s.release("doc:hb/3/letter.md")
		s.load("hb")
		require.Nil(t, s.live()["hb/3/letter.md"].GetExpiresAt())
	}
}

func TestAFileThatChangesDuringAnImportIsNotLoaded(t *testing.T) {
	s := newSite(t)
	s.write("hb/current.md", "a", "b")
	s.write("hb/previous.md", "c", "d")
	s.load("hb")
	s.relate("doc:hb/current.md", "blocked", "user:ben")
	archive := func(stage string, _ int) func(int) {
		if stage == "documents" {
			s.move("hb/current.md", "hb/previous.md")
			s.write("hb/current.md", "e", "f")
		}
		return func(int) {}
	}
	_, err := s.try(importer.Options{Progress: archive}, "hb")
	require.ErrorContains(t, err, "changed during the import")
	s.load("hb")
	s.serves("hb/current.md e f", "hb/previous.md a b")
	s.requireWalled("hb/previous.md")
}

func TestAnImportThatCantReadWhatAFileHadOnlyRestricts(t *testing.T) {
	s, long := newSite(t), paragraphs("p", 100)
	s.write("hb/long.md", long...)
	s.write("hb/other.md", paragraphs("o", 100)...)
	s.load("hb")
	s.relate("doc:hb/long.md", "blocked", "user:ben")
	s.relate("folder:hb", "viewer", "user:eve")
	s.IndexDown = true
	s.remove("hb/other.md")
	require.Equal(t, 1, s.load("hb").Withdrawn, "no file gains text")

	s.write("hb/long.md", long[1:]...)
	s.write("hb/new.md", "a", "b", "p0")
	s.writeText("rows.csv", "folder:hb,blocked,user:eve\nfolder:hb,viewer,user:ana\n")
	_, err := s.try(importer.Options{}, "hb", "rows.csv")
	require.ErrorAs(t, err, new(*importer.UnreadError))
	require.Contains(t, s.rows(), "folder:hb,blocked,user:eve")
	require.NotContains(t, s.rows(), "folder:hb,viewer,user:ana")
	require.NotContains(t, s.live(), "hb/new.md")
	s.IndexDown = false
	s.load("hb", "rows.csv")
	s.requireWalled("hb/new.md")
}

func TestAKeyForDocumentsAloneLeavesAMovedClauseToTheNextImport(t *testing.T) {
	for _, nights := range []int{1, 2} {
		s := newSite(t)
		s.documentsOnly = true
		s.write("hb/advice.md", "a", "b", "secret")
		s.write("hb/host.md", "x", "y", "z")
		s.load("hb")
		s.relate("doc:hb/advice.md", "blocked", "user:ben")
		if s.write("hb/host.md", "x", "y", "z", "secret"); nights == 2 {
			s.load("hb")
		}
		s.write("hb/advice.md", "a", "b")
		for range 2 {
			_, err := s.try(importer.Options{}, "hb")
			require.ErrorContains(t, err, "the scope permissions")
		}
		s.documentsOnly = false
		s.load("hb")
		s.requireWalled("hb/host.md")
	}
}

func TestEndlessEditsKeepARecordBoundedAndSaySo(t *testing.T) {
	s := newSite(t)
	var report *importer.Report
	for night := range 8 {
		s.write("hb/daily.md", paragraphs(fmt.Sprint("n", night, "p"), keys.EarlierCuts/8)...)
		report = s.load("hb")
	}
	require.Contains(t, fmt.Sprint(report.Warnings), "hb/daily.md")
	require.Less(t, s.RecordSize("hb/daily.md"), 12*keys.EarlierCuts)
}

func TestMovedFromCarriesWallsOnce(t *testing.T) {
	s := newSite(t)
	s.writeText("feed.jsonl", `{"id": "17", "chunks": [{"text": "A burst pipe."}]}`+"\n")
	s.load("feed.jsonl")
	s.relate("doc:17", "blocked", "user:ben")
	s.writeText("feed.jsonl", `{"id": "18", "moved_from": ["17"], "chunks": [{"text": "A burst pipe."}]}`+"\n")
	s.around = func(write func() error) error {
		err := write()
		if s.live()["18"] != nil {
			s.requireWalled("18")
		}
		return err
	}
	s.load("feed.jsonl")
	s.around = nil
	s.liftWall("doc:18")
	s.load("feed.jsonl")
	require.NotContains(t, s.rows(), "doc:18,blocked,user:ben")
	s.setLevel("doc:17", 3)
	require.Contains(t, s.rows(), "doc:18,level,3")
}

func TestAFolderKeepsItsWallsHoweverItsRenameIsImported(t *testing.T) {
	for name, rename := range map[string]func(*site){
		"the old name is refilled": func(s *site) { s.write("hb/pay/january.md", "january") },
		"a new file comes first": func(s *site) {
			s.write("hb/2026/extra.md", "extra")
			s.load("hb/2026/extra.md")
		},
		"it is imported alone, less a file": func(s *site) {
			s.remove("hb/2026/november.md")
			s.load("hb/2026")
			require.NotContains(s.t, s.live(), "hb/pay/november.md")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write("hb/rest.md", "rest")
			s.write("hb/pay/november.md", "november")
			s.write("hb/pay/december.md", "december")
			s.load("hb")
			s.relate("folder:hb/pay", "blocked", "user:ben")
			s.move("hb/pay", "hb/2026")
			rename(s)
			s.load("hb")
			require.Equal(t, []string{"folder:hb/2026,blocked,user:ben"}, s.restrictionsOf("folder:hb/2026"))
			require.Empty(t, s.restrictionsOf("folder:hb"))
		})
	}
}

func TestAnEmptySubfolderKeepsItsWallThroughRenames(t *testing.T) {
	s := newSite(t)
	s.write("hb/hr/leave.md", "leave")
	s.write("hb/hr/cases/open/1.md", "case")
	s.load("hb")
	require.NoError(t, os.Mkdir(s.path("hb/hr/unused"), 0o700))
	s.relate("folder:hb/hr/cases/open", "blocked", "user:ben")
	s.relate("folder:hb/hr/unused", "blocked", "user:ben")
	s.remove("hb/hr/cases")
	s.load("hb")
	s.move("hb/hr", "hb/people")
	s.load("hb")
	s.move("hb/people", "hb/staff")
	require.Empty(t, s.load("hb").Held)
	require.Subset(t, s.rows(),
		[]string{"folder:hb/staff/cases/open,blocked,user:ben", "folder:hb/staff/unused,blocked,user:ben"})
}

func TestAFileThatIsDeletedFromARenamedRootIsWithdrawn(t *testing.T) {
	s := newSite(t)
	for _, p := range paragraphs("p", 20) {
		s.write("2026/"+p+".md", p)
	}
	s.load("2026")
	s.move("2026", "2027")
	s.remove("2027/p0.md")
	require.Equal(t, 1, s.load("2027").Withdrawn)
	require.Len(t, s.live(), 19)

	s.move("2027/p1.md", "2028/p1.md")
	s.remove("2027")
	_, err := s.try(importer.Options{}, "2028")
	require.ErrorContains(t, err, "--max-removals 18")
}

func TestARotatedFileGivesItsExpiryToNoOther(t *testing.T) {
	s := newSite(t)
	s.write("hb/log.md", "a", "b")
	s.write("hb/log1.md", "c", "d")
	s.load("hb")
	require.NoError(t, s.SetExpiry("hb/log.md", new(int64(7e15))))
	s.move("hb/log1.md", "hb/log2.md")
	s.move("hb/log.md", "hb/log1.md")
	s.load("hb")
	require.Equal(t, map[string]closures{"hb/log1.md": {"expiry": true}, "hb/log2.md": {}}, closedAt(s))
}

func TestASplitIntoThousandsFitsInItsWrites(t *testing.T) {
	s := newSite(t)
	var manual strings.Builder
	parts := map[string]string{}
	for _, p := range paragraphs("p", 1500) {
		for i := range 30 {
			parts[p] += fmt.Sprintf("Rule %d of part %s applies. ", i, p)
		}
		manual.WriteString(parts[p] + "\n\n")
	}
	s.writeText("hb/manual.md", manual.String())
	s.load("hb")
	s.relate("doc:hb/manual.md", "blocked", "user:ben")
	s.remove("hb/manual.md")
	var ids []string
	for p, text := range parts {
		s.writeText("hb/"+p+".md", text)
		ids = append(ids, "hb/"+p+".md")
	}
	s.load("hb")
	s.requireWalled(ids...)
}

// Holds follow each transfer, so every giver on hold needs one.
func TestEachTwinIsRecordedAsTheGiverOfAPart(t *testing.T) {
	s, text := newSite(t), paragraphs("p", 6)
	twins := []string{"hb/claim.md", "hb/draft1.md", "hb/draft2.md"}
	for _, id := range twins {
		s.write(id, text...)
	}
	s.load("hb")
	for _, id := range twins {
		require.NoError(t, s.Hold(id))
	}
	s.write("hb/claim.md", text[:3]...)
	s.write("hb/new.md", append(text[3:], "admission")...)
	s.load("hb")
	resp, err := s.DescribeDocuments(t.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: twins})
	require.NoError(t, err)
	require.Len(t, resp.GetDocuments(), len(twins))
	for _, doc := range resp.GetDocuments() {
		require.True(t, slices.ContainsFunc(doc.GetTransfers(), func(transfer *picketv1.Transfer) bool {
			return transfer.GetTo() == "hb/new.md"
		}), doc.GetId())
	}
}
