package importer_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// offer writes a letter from a form, with two paragraphs of its own.
func (s *site) offer(id string) {
	s.write(id, append(paragraphs("form", 8), id+"-sum", id+"-number")...)
}

// openSite has a share that ana reads, and a folder beside it that only lee does.
func openSite(t *testing.T) *site {
	s := newSite(t)
	s.relate("folder:share", "viewer", "user:ana")
	s.relate("folder:legal", "viewer", "user:lee")
	s.write("share/news.md", "news")
	s.write("legal/advice.md", "advice")
	return s
}

func (s *site) night() { s.loadBesideScans("share", "legal") }

func (s *site) wall(object string) { s.relate(object, "blocked", "user:ana") }

// isServedToAna looks at the walls of a file and its folders, at its grants, and at its text.
func (s *site) isServedToAna(id string) bool {
	rows, isGranted := s.rows(), false
	for object := "doc:" + id; object != ""; {
		isGranted = isGranted || slices.Contains(rows, object+",viewer,user:ana")
		child := object
		object = ""
		for _, row := range rows {
			if parent, ok := strings.CutPrefix(row, child+",parent,"); ok {
				object = parent
			}
		}
	}
	return isGranted && s.live()[id] != nil && !isWalledOff(rows, id, "user:ana")
}

func (s *site) writeDated(id string, text ...string) {
	s.write(id, text...)
	s.backdate(id)
}

// Each history is innocent, and yet the same as one in which the file must be closed. It returns that file.
func TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease(t *testing.T) {
	const handbook = "share/handbook.md"
	text := paragraphs("h", 6)
	afterDeletion := func(name string, restrict func(*site, string), gap int) func(*site) string {
		return func(s *site) string {
			for i := 1; i <= 12; i++ {
				s.offer(fmt.Sprintf(name, i))
			}
			s.night()
			restrict(s, fmt.Sprintf(name, 5))
			s.remove(fmt.Sprintf(name, 5))
			for range gap {
				s.night()
			}
			s.offer(fmt.Sprintf(name, 13))
			return fmt.Sprintf(name, 13)
		}
	}
	wall := func(s *site, id string) { s.wall("doc:" + id) }
	retract := func(s *site, id string) { require.NoError(s.t, s.Retract(id)) }
	for name, history := range map[string]func(*site) string{
		"a letter with another reference":   afterDeletion("share/offers/offer-%d.md", wall, 0),
		"the newest of some dated reports":  afterDeletion("share/daily/2026-03-%02d/report.md", wall, 0),
		"a client with the same first name": afterDeletion("share/claims/john-%d/offer.md", wall, 1),
		"a letter after a retracted one":    afterDeletion("share/offers/offer-%d.md", retract, 0),
		"a contract with one stock clause": func(s *site) string {
			s.write("share/branding.md", "b1", "b2", "law")
			s.night()
			s.wall("doc:share/branding.md")
			s.remove("share/branding.md")
			s.write("share/supply.md", "s1", "s2", "law")
			return "share/supply.md"
		},
		"a report beside a scan of its name": func(s *site) string {
			for i := range 20 {
				s.writeText(fmt.Sprintf("share/%d/medical/report.tif", i), fmt.Sprint("scan ", i))
			}
			s.night()
			s.wall("folder:share/7/medical")
			s.write("share/7/police/report.md", "police")
			s.night()
			s.remove("share/7/medical/report.tif")
			return "share/7/police/report.md"
		},
		"a blank form that is saved elsewhere and filled in": func(s *site) string {
			s.scan("share/hr/form.html", "blank")
			s.night()
			s.relate("folder:team", "viewer", "user:ben")
			s.relate("doc:share/hr/form.html", "parent", "folder:team")
			s.remove("share/hr/form.html")
			s.night()
			s.scan("share/board/dismissal.html", "blank")
			s.night()
			s.ocr("share/board/dismissal.html", "dismissal")
			s.night()
			require.NotContains(s.t, s.readersOf("share/board/dismissal.html"), "ben")
			return "share/board/dismissal.html"
		},
		"a file that is moved by mistake and copied back": func(s *site) string {
			s.writeDated(handbook, text...)
			s.night()
			s.move(handbook, "legal/handbook.md")
			s.night()
			s.writeDated(handbook, text...)
			s.night()
			s.remove("legal/handbook.md")
			return handbook
		},
		"a file that is undeleted beside a private copy": func(s *site) string {
			s.writeDated(handbook, text...)
			s.night()
			s.write("legal/copy.md", text...)
			s.night()
			s.remove(handbook)
			s.night()
			s.writeDated(handbook, text...)
			return handbook
		},
		"a dated backup of a file of which a part goes elsewhere": func(s *site) string {
			s.writeDated(handbook, text...)
			s.night()
			s.writeDated("share/handbook-v1.md", text...)
			s.write(handbook, text[1:]...)
			s.write("legal/advice.md", "advice", text[0])
			return "share/handbook-v1.md"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openSite(t)
			id := history(s)
			s.night()
			require.False(t, s.isServedToAna(id))
			require.NotEmpty(t, s.giversOf("doc:"+id))
			s.requireOnlyAsked(s.night, s.isServedToAna, id)
		})
	}
}

func TestAFileThatIsUndeletedBesideAMirrorThatAlwaysHadItIsServed(t *testing.T) {
	s, text := openSite(t), paragraphs("p", 6)
	s.write("share/policy.md", text...)
	s.write("legal/backup/policy.md", text...)
	s.night()
	s.remove("share/policy.md")
	s.night()
	s.writeDated("share/policy.md", text...)
	require.Zero(t, s.load("share", "legal").Questions)
	require.True(t, s.isServedToAna("share/policy.md"))
}

// rewrite replaces a file by another with a new inode, as a share without identities would show a rename.
func (s *site) rewrite(from, to string, text ...string) {
	s.remove(from)
	s.write(to, text...)
}

func TestRestrictionsPassOnWhileNobodyAnswers(t *testing.T) {
	for _, restriction := range []string{"wall", "level", "expiry", "whole", "chunk"} {
		t.Run(restriction, func(t *testing.T) {
			t.Parallel()
			h := &alikeHistory{site: openSite(t), restriction: restriction}
			h.put("share/a/offer.md", "secret", "p0")
			h.site.night()
			h.restrict("share/a/offer.md")
			h.remove("share/a/offer.md")
			h.site.night()

			// The first suspect doesn't end the search, and each successor has one sentence of the last.
			h.put("share/b/offer.md", "innocent")
			h.site.night()
			last := "share/b/offer.md"
			for i := range 4 {
				id := fmt.Sprintf("share/c%d/n%d.md", i, i)
				if h.put(id, "secret", fmt.Sprint("p", i), fmt.Sprint("p", i+1)); i > 0 {
					h.remove(last)
				}
				h.site.night()
				require.True(t, h.isRestricted(id), id)
				require.Contains(t, h.giversOf("doc:"+id), "doc:share/a/offer.md")
				last = id
			}
		})
	}
}

func TestAPartThatIsCopiedBeforeItsFileIsDeletedKeepsItsRestrictions(t *testing.T) {
	for _, restriction := range []string{"wall", "whole"} {
		h, old := &alikeHistory{site: openSite(t), restriction: restriction}, append([]string{"secret"}, paragraphs("p", 11)...)
		h.put("share/old.md", old...)
		h.put("share/other.md", paragraphs("o", 12)...)
		h.site.night()
		h.restrict("share/old.md")
		h.put("share/other.md", append(paragraphs("o", 12), old[:4]...)...)
		h.site.night()
		h.remove("share/old.md")
		h.site.night()
		require.True(t, h.isRestricted("share/other.md"))
		require.Equal(t, restriction == "wall", strings.Contains(servedText(h.live()["share/other.md"]), "p2"))
	}
}

func (s *site) releaseAsStock(name string) {
	_, err := s.AnswerQuestion(s.t.Context(), &picketv1.AnswerQuestionRequest{Name: name, Verdict: picketv1.Verdict_VERDICT_RELEASE, Stock: true})
	require.NoError(s.t, err)
}

func TestStockLinksNothingButAMissingFilesOwnFolder(t *testing.T) {
	s := openSite(t)
	for i := range 6 {
		s.offer(fmt.Sprintf("share/%d/letter-%d.md", i, i))
	}
	s.night()
	for i := range 2 {
		s.wall(fmt.Sprintf("doc:share/%d/letter-%d.md", i, i))
	}
	s.remove("share/0/letter-0.md")
	s.offer("share/6/first.md")
	s.night()
	s.releaseAsStock("doc:share/6/first.md")

	s.remove("share/1/letter-1.md")
	s.offer("share/7/second.md")
	s.offer("share/1/third.md")
	s.night()
	require.True(t, s.isServedToAna("share/6/first.md"))
	require.True(t, s.isServedToAna("share/7/second.md"))
	require.Equal(t, []string{"doc:share/1/letter-1.md"}, s.giversOf("doc:share/1/third.md"))
}

func TestAnAnswerAboutALivingFileSaysNothingOfItsLaterLoss(t *testing.T) {
	s := openSite(t)
	s.write("share/a/offer.md", "clause", "own")
	s.night()
	s.wall("doc:share/a/offer.md")
	s.write("share/a/offer.md", "own")
	s.night()
	s.write("share/other.md", "clause", "more")
	s.night()
	s.release("doc:share/other.md")
	s.remove("share/a/offer.md")
	s.night()
	s.write("share/b/offer.md", "rewritten")
	s.night()
	require.False(t, s.isServedToAna("share/b/offer.md"))
	listed, err := s.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{Name: "doc:share/b/offer.md"})
	require.NoError(t, err)
	s.release(listed.GetQuestions()[0].GetName())
	s.write("share/c/offer.md", "another")
	s.night()
	require.True(t, s.isServedToAna("share/c/offer.md"))
}

func TestAFileWithTooManyRestrictedGiversWaitsForAnAnswer(t *testing.T) {
	s := openSite(t)
	for i := range 18 {
		s.offer(fmt.Sprintf("share/%d/letter.md", i))
		s.relate(fmt.Sprintf("folder:share/%d", i), "blocked", fmt.Sprint("user:u", i))
	}
	s.night()
	s.write("share/0/letter.md", "rewritten")
	s.offer("share/new/offer.md")
	s.write("share/unrelated.md", "unrelated")
	s.offer("share/news.md")
	for night := range 3 { // a file that waits doesn't go stale beside those that are loaded
		s.write("share/later.md", fmt.Sprint("night", night))
		_, err := s.try(importer.Options{}, "share", "legal")
		require.ErrorContains(t, err, "offer.md: it shares text or its name with too many restricted files")
		require.NotContains(t, s.live(), "share/new/offer.md")
		require.Contains(t, s.live(), "share/unrelated.md")
		require.Len(t, s.giversOf("doc:share/new/offer.md"), 18)
	}
	s.releaseAsStock("doc:share/new/offer.md")
	require.Zero(t, s.load("share", "legal").Questions)
	require.Contains(t, servedParagraphs(s)["share/news.md"], "form0")
	require.True(t, s.isServedToAna("share/new/offer.md"))
}

func TestRowsOfTheSameImportCountInWhatIsOpen(t *testing.T) {
	s := openSite(t)
	s.write("legal/walled.md", "clause", "own")
	s.write("legal/advice.md", "clause", "advice")
	s.night()
	s.wall("doc:legal/walled.md")
	s.write("legal/walled.md", "own")
	s.night()
	s.write("legal/closed.md", "clause", "closed")
	s.write("legal/shared.md", "clause", "shared")
	s.writeText("rows.csv", "doc:legal/shared.md,viewer,user:ana\n")
	s.load("share", "legal", "rows.csv")
	require.True(t, s.hasNoRule("legal/closed.md"))
	require.False(t, s.isServedToAna("legal/shared.md"))
}

func TestARootThatIsImportedByPathKeepsWallsToWholeFiles(t *testing.T) {
	s := openSite(t)
	s.write("share/a.md", "clause", "bad", "own")
	s.write("share/b.md", "whole")
	s.write("legal/c.md", "theirs", "stays")
	s.night()
	byPath := func(on bool) error {
		_, err := s.try(importer.Options{Tree: tree.Options{ByPath: &on}}, "share")
		return err
	}
	s.Lacks = func(scope string) bool { return scope == "lift" }
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(byPath(true)))
	s.Lacks = nil
	require.NoError(t, byPath(true))
	s.Lacks = func(scope string) bool { return scope == "lift" } // it is remembered

	for _, id := range []string{"share/a.md", "share/b.md", "legal/c.md"} {
		s.wall("doc:" + id)
	}
	require.NoError(t, s.Retract("share/a.md", 1))
	require.NoError(t, s.SetExpiry("share/a.md", new(int64(7e15))))
	s.write("share/a.md", "own")
	s.write("share/part.md", "clause", "bad")
	s.rewrite("share/b.md", "share/renamed.md", "whole")
	s.write("legal/c.md", "stays")
	s.write("share/taker.md", "theirs")
	s.night()
	require.True(t, s.isServedToAna("share/part.md"))
	require.Equal(t, []string{"clause"}, servedParagraphs(s)["share/part.md"])
	require.NotNil(t, s.live()["share/part.md"].GetExpiresAt())
	require.False(t, s.isServedToAna("share/renamed.md"))
	require.False(t, s.isServedToAna("share/taker.md"), "its text is from a root that is not imported by path")

	require.NoError(t, byPath(false))
	s.write("share/later.md", "clause", "later")
	s.relate("doc:share/later.md", "viewer", "user:cy")
	s.night()
	require.False(t, s.isServedToAna("share/later.md"))
}

func TestASwapThatIsInterruptedShedsNoWallWhateverBecomesOfItsFiles(t *testing.T) {
	for cut := range 12 {
		s := openSite(t)
		s.write("share/a.md", "secret", "a")
		s.write("share/b.md", "b")
		s.night()
		s.wall("doc:share/a.md")
		s.write("share/a.md", "b")
		s.write("share/b.md", "secret", "a")
		s.nightUntil(cut)
		s.rewrite("share/b.md", "share/c.md", "secret", "c")
		s.night()
		require.False(t, s.isServedToAna("share/c.md"), cut)
	}
}

func TestAHoldFollowsACopyThatOnlyOtherReadersHadUnheld(t *testing.T) {
	s := openSite(t)
	s.write("share/held.md", "clause", "held")
	s.write("legal/other.md", "clause", "other")
	s.night()
	require.NoError(t, s.Hold("share/held.md"))
	s.write("share/copy.md", "clause", "copy")
	s.night()
	require.True(t, s.IsHeld("share/copy.md"))
}

// nightUntil is an import that is cut off after some writes.
func (s *site) nightUntil(writes int) {
	s.around = func(write func() error) error {
		if writes--; writes < 0 {
			return errors.New("cut off")
		}
		return write()
	}
	_, _ = s.try(importer.Options{}, "share", "legal")
	s.around = nil
}

func TestTheNextImportOfAFolderEndsTheTemporaryWallsOfOneThatWasInterrupted(t *testing.T) {
	anyLeft := false
	for cut := range 8 {
		s := openSite(t)
		for _, text := range []string{prose("back"), ""} { // its parent must change under a temporary wall
			s.writeText("share/back.md", text)
			s.night()
		}
		s.write("share/back.md", "back")
		s.write("share/news.md", "more news")
		for i := range 20 {
			s.write(fmt.Sprintf("share/a/%d.md", i), fmt.Sprint("a", i))
		}
		s.nightUntil(cut)
		anyLeft = anyLeft || strings.Contains(strings.Join(s.rows(), "\n"), "picket-hold")
		require.NoError(t, os.Rename(s.path("share/a"), s.path("share/b")))
		s.night()
		require.NotContains(t, strings.Join(s.rows(), "\n"), "picket-hold", cut)
	}
	require.True(t, anyLeft)
}
