package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// requireClosedAs checks that a file has what closeSomehow gave the one that it replaces.
func (s *site) requireClosedAs(way int, id string) {
	s.t.Helper()
	isServed := slices.ContainsFunc(s.paragraphs(), func(p string) bool { return p == id+" second" })
	require.Equal(s.t, way == 2, isServed, "way %d", way)
	require.Equal(s.t, way == 2, slices.Contains(s.rows(), "doc:"+id+",blocked,user:ben"), "way %d", way)
}

// A restricted file is replaced by a reworded one, which an import finds still empty, and which gets its text later.
func TestAReplacementThatIsEmptyAtFirstGetsTheRestrictionsWithItsText(t *testing.T) {
	for name, meanwhile := range map[string]func(*site) (id string){
		"in place":        func(*site) string { return "hb/second.md" },
		"nights later":    func(s *site) string { s.load("hb"); s.load("hb"); return "hb/second.md" },
		"renamed":         func(s *site) string { s.move("hb/second.md", "hb/third.md"); s.load("hb"); return "hb/third.md" },
		"written as well": func(s *site) string { s.remove("hb/second.md"); return "hb/third.md" },
	} {
		t.Run(name, func(t *testing.T) {
			for way := range 3 {
				for writes, isStopped := 0, true; isStopped; writes++ {
					s := newSite(t)
					s.write("hb/stays.md", "stays")
					s.write("hb/first.md", "first")
					s.load("hb")
					s.closeSomehow(way, "hb/first.md")
					s.remove("hb/first.md")
					s.write("hb/second.md")
					if isStopped = s.stopsAfter(writes, "hb"); isStopped {
						s.load("hb")
					}
					s.write("hb/later.md", "later")
					s.load("hb")
					id := meanwhile(s)
					s.write(id, "second")
					s.load("hb")
					s.requireClosedAs(way, id)
					require.Contains(t, s.paragraphs(), "hb/later.md later")

					_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:" + id, Verdict: picketv1.Verdict_VERDICT_RELEASE})
					require.NoError(t, err)
					s.load("hb")
					require.Contains(t, s.paragraphs(), id+" second")
					require.NotContains(t, s.rows(), "doc:"+id+",blocked,user:ben")
				}
			}
		})
	}
}

// Seventeen restricted files vanish, so the one that comes with that waits. Other files come to the folder later.
func TestOnlyTheFileThatCameAsOthersVanishedWaits(t *testing.T) {
	for way := range 3 {
		s := newSite(t)
		s.write("hb/stays.md", "stays")
		notes := paragraphs("note", 17)
		for _, note := range notes {
			s.write("hb/"+note+".md", note)
		}
		s.load("hb")
		for _, note := range notes {
			s.closeSomehow(way, "hb/"+note+".md")
			s.remove("hb/" + note + ".md")
		}
		requireWaits := func(id string, served ...string) {
			_, err := s.try(importer.Options{Tree: tree.Options{MaxRemovals: new(100)}}, "hb")
			require.ErrorContains(t, err, id)
			require.Equal(t, served, s.paragraphs(), "way %d", way)
		}
		s.write("hb/second.md", "second")
		requireWaits("hb/second.md", "hb/stays.md stays")
		s.write("hb/later.md", "later")
		requireWaits("hb/second.md", "hb/later.md later", "hb/stays.md stays")
		s.move("hb/second.md", "hb/third.md")
		requireWaits("hb/third.md", "hb/later.md later", "hb/stays.md stays")
		requireWaits("hb/third.md", "hb/later.md later", "hb/stays.md stays")

		_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:hb/third.md", Verdict: picketv1.Verdict_VERDICT_KEEP})
		require.NoError(t, err)
		s.load("hb")
		s.requireClosedAs(way, "hb/third.md")
	}
}
