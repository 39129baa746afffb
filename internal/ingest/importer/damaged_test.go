package importer_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

// damage leaves a file as an unfinished copy may.
func (s *site) damage(name string) { s.writeText(name, "\x00\x00\x00\x00") }

func TestAFileThatIsDamagedForANightHasLostNoText(t *testing.T) {
	s, lastWeek := newSite(t), time.Now().AddDate(0, 0, -7)
	original := func() {
		s.write("hb/a.md", paragraphs("a", 6)...)
		require.NoError(t, os.Chtimes(s.path("hb/a.md"), lastWeek, lastWeek))
	}
	original()
	s.write("hb/copy.md", paragraphs("a", 6)...)
	s.write("hb/old.md", "old")
	s.load("hb")
	s.relate("doc:hb/a.md", "blocked", "user:ben")

	s.damage("hb/a.md")
	s.remove("hb/old.md")
	report, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "stays as it was last read")
	require.Equal(t, 1, report.Withdrawn)

	original()
	s.write("hb/new.md", "new")
	require.Equal(t, 1, s.load("hb").Added)
	require.NotContains(t, s.rows(), "doc:hb/copy.md,blocked,user:ben")
}

func TestAFolderThatMayBeARenamedOneIsWalledBesideItsDamagedFile(t *testing.T) {
	s := newSite(t)
	s.write("hb/dispute/papers/advice.md", paragraphs("a", 4)...)
	s.write("hb/other.md", "other")
	s.load("hb")
	s.relate("folder:hb/dispute", "blocked", "user:ben")

	s.move("hb/dispute", "hb/dispute-2027")
	s.damage("hb/dispute-2027/papers/advice.md")
	s.write("hb/dispute-2027/offer.md", "offer")
	s.write("hb/unrelated/memo.md", "memo")
	s.damage("hb/unrelated/half.md")
	for range 2 {
		_, err := s.try(importer.Options{}, "hb")
		require.ErrorContains(t, err, "advice.md")
		require.Contains(t, s.rows(), "folder:hb/dispute-2027,blocked,user:ben")
		require.Empty(t, s.restrictionsOf("folder:hb/unrelated"))
		require.Contains(t, s.live(), "hb/unrelated/memo.md")
	}

	s.remove("hb/unrelated/half.md")
	s.write("hb/dispute-2027/papers/advice.md", paragraphs("a", 4)...)
	s.load("hb")
	require.Contains(t, s.live(), "hb/dispute-2027/offer.md")
	require.Contains(t, s.rows(), "folder:hb/dispute-2027,blocked,user:ben")
}

func TestADamagedSuccessorHidesNoMove(t *testing.T) {
	s := newSite(t)
	s.write("hb/report.md", paragraphs("a", 6)...)
	s.load("hb")
	s.relate("doc:hb/report.md", "blocked", "user:ben")
	s.move("hb/report.md", "hb/report-2026.md")
	s.damage("hb/report.md")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "report.md")
	s.requireWalled("hb/report-2026.md")

	s.write("hb/report.md", paragraphs("b", 6)...)
	s.load("hb")
	s.requireWalled("hb/report-2026.md")
}

func TestTextFromADamagedFileCountsAsMoved(t *testing.T) {
	for _, giver := range []string{"legal/w.md", "share/w.md"} {
		for _, isMoved := range []bool{false, true} {
			s := newSite(t)
			s.writeWith("legal/other.md", "")
			s.writeWith(giver, floodClause)
			s.writeWith("share/guide.md", "")
			s.load("legal", "share")
			s.relate("doc:"+giver, "blocked", "user:ben")

			s.damage(giver)
			s.writeWith("share/guide.md", floodClause)
			s.writeWith("share/new.md", "")
			s.loadBesideScans("share")
			s.requireWalled("share/guide.md")
			require.Equal(t, []string{"doc:" + giver}, s.giversOf("doc:share/guide.md"))
			require.True(t, s.hasNoRule("share/new.md"))
			if !isMoved {
				s.release("doc:share/guide.md")
			}

			if s.writeWith(giver, floodClause); isMoved {
				s.writeWith(giver, "")
			}
			s.load("legal")
			s.load("share")
			require.True(t, s.servesFlood("share/guide.md"))
			require.Equal(t, isMoved, len(s.restrictionsOf("doc:share/guide.md")) > 0, giver)
		}
	}
}

func TestAFolderThatMayBeARenamedOneKeepsItsWallIfItsDamagedFileIsRemoved(t *testing.T) {
	s := newSite(t)
	s.write("hb/dispute/papers/advice.md", paragraphs("a", 4)...)
	s.write("hb/cases/half.md", paragraphs("b", 4)...)
	s.write("hb/cases/other.md", "other")
	s.load("hb")
	s.relate("folder:hb/dispute", "blocked", "user:ben")
	s.relate("folder:hb/cases", "blocked", "user:ben")

	s.move("hb/dispute", "hb/dispute-2027")
	s.damage("hb/dispute-2027/papers/advice.md")
	s.write("hb/dispute-2027/offer.md", "offer")
	s.remove("hb/cases/half.md")
	s.damage("hb/unrelated/half.md")
	s.write("hb/unrelated/memo.md", "memo")
	_, err := s.try(importer.Options{}, "hb")
	require.Error(t, err)

	s.remove("hb/dispute-2027/papers/advice.md")
	s.remove("hb/unrelated/half.md")
	s.load("hb")
	require.Contains(t, s.rows(), "folder:hb/dispute-2027,blocked,user:ben")
	require.Empty(t, s.restrictionsOf("folder:hb/unrelated"))
}
