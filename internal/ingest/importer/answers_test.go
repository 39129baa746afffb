package importer_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/questions"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/lab/questionstest"
	"larkmoor.example/picket/internal/schema/keys"
)

func TestAReleaseLapsesOnceItsGiverHasChanged(t *testing.T) {
	for _, way := range []int{2, 3} {
		s := newSite(t)
		night := func(board, news []string) {
			s.write("hb/board.md", board...)
			s.write("hb/news.md", news...)
			s.load("hb")
		}
		night(list("secret", "b1"), list("n1"))
		s.relate("doc:hb/board.md", "blocked", "user:ana")
		night(list("b2"), list("secret", "n2"))
		s.releaseDocument("hb/news.md")
		night(list("b3"), list("secret", "n3"))
		require.Empty(t, s.heldByGiver(), "edits alone ask nothing again")
		night(list("secret", "b4"), list("n4"))
		s.closeSomehow(way, "hb/board.md")
		night(list("b5"), list("secret", "n5"))
		require.Contains(t, s.heldByGiver()["doc:hb/board.md"], "doc:hb/news.md")
		if way == 3 {
			require.NotContains(t, s.paragraphs(), "hb/news.md secret")
		} else {
			require.Contains(t, s.rows(), "doc:hb/news.md,blocked,user:ben")
		}
	}
}

func TestAnAnswerCoversOnlyWhatWasListed(t *testing.T) {
	s := newSite(t)
	s.write("hb/a.md", "a0", "a1", "a2", "a3")
	s.write("hb/b.md", "b0", "b1")
	s.load("hb")
	s.relate("doc:hb/a.md", "blocked", "user:ana")
	s.relate("doc:hb/b.md", "blocked", "user:ben")
	s.write("hb/a.md", "a0", "a3")
	s.write("hb/b.md", "b0")
	s.write("hb/both.md", "a1", "b1")
	s.write("hb/one.md", "a2")
	s.load("hb")
	name := questions.NameOf("doc:hb/a.md")
	look := func() *picketv1.Question {
		listed, err := s.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{Name: name})
		require.NoError(t, err)
		return listed.Questions[0]
	}
	release := func(holder, state string) ([]*picketv1.Question, error) {
		resp, err := s.AnswerQuestion(t.Context(),
			&picketv1.AnswerQuestionRequest{Name: name, Holder: holder, ExpectedState: state, Verdict: picketv1.Verdict_VERDICT_RELEASE})
		return resp.GetAnswered(), err
	}
	seen := look()
	s.write("hb/a.md", "a0")
	s.write("hb/unseen.md", "a3")
	s.load("hb")
	_, err := release("", seen.State)
	require.ErrorContains(t, err, "has changed since it was listed")

	for _, count := range []int{1, 0} {
		answered, err := release("doc:hb/both.md", seen.Held[0].State)
		require.NoError(t, err)
		require.Len(t, answered, count)
	}
	require.Subset(t, s.rows(), list("doc:hb/both.md,blocked,user:ben", "doc:hb/one.md,blocked,user:ana", "doc:hb/unseen.md,blocked,user:ana"))
	require.NotContains(t, s.rows(), "doc:hb/both.md,blocked,user:ana")
	_, err = release("", look().State)
	require.NoError(t, err)
	require.Equal(t, map[string][]string{"doc:hb/b.md": {"doc:hb/both.md"}}, s.heldByGiver())
}

func TestANewFileMayBeAnEditionOfOneThatVanishesFromItsFolderThatNight(t *testing.T) {
	s := newSite(t)
	s.write("hb/stays.md", "stays")
	s.write("hb/a/first.md", "first")
	s.load("hb")
	s.relate("doc:hb/a/first.md", "blocked", "user:ana")
	s.write("hb/a/second.md", "second")
	s.write("hb/b/elsewhere.md", "elsewhere")
	s.remove("hb/a/first.md")
	s.load("hb")
	s.write("hb/a/later.md", "later")
	s.load("hb")
	require.Equal(t, map[string][]string{"doc:hb/a/first.md": {"doc:hb/a/second.md"}}, s.heldByGiver())
}

func TestARetractedFileThatHasReturnedCanVanishAgain(t *testing.T) {
	const id = "hb/a/first.md"
	for _, isRetractedFirst := range []bool{true, false} {
		s := newSite(t)
		s.write("hb/a/stays.md", "stays")
		s.write(id, "first")
		if s.load("hb"); isRetractedFirst {
			s.closeSomehow(0, id)
		}
		for range 2 {
			s.remove(id)
			s.load("hb")
			s.write(id, "first")
			s.load("hb")
		}
		s.closeSomehow(0, id)
		s.write("hb/a/second.md", "second")
		s.remove(id)
		s.load("hb")
		s.write("hb/a/later.md", "later")
		s.load("hb")
		require.Equal(t, map[string][]string{"doc:" + id: {"doc:hb/a/second.md"}}, s.heldByGiver())
		require.NotContains(t, s.live(), "hb/a/second.md")
	}
}

func TestWhatARetractedFileGainsIsHeldBackWhereItMoves(t *testing.T) {
	s := newSite(t)
	s.write("hb/a.md", "own")
	s.write("hb/b.md", "other")
	s.load("hb")
	s.closeSomehow(0, "hb/a.md")
	s.write("hb/a.md", "own", "secret")
	s.load("hb")
	s.write("hb/a.md", "own")
	s.write("hb/b.md", "other", "secret", "innocent")
	s.load("hb")
	require.Equal(t, list("hb/b.md innocent", "hb/b.md other"), s.paragraphs())
}

// forgetReturns leaves a root as release 0.3.0 did, which recorded no retracted file's return.
func (s *site) forgetReturns(root string) {
	name := keys.HistoryOfRoot(root)
	stored, err := s.ListRoots(s.t.Context(), &picketv1.ListRootsRequest{Source: name})
	require.NoError(s.t, err)
	var fields map[string]json.RawMessage
	require.NoError(s.t, json.Unmarshal(stored.GetHistory(), &fields))
	delete(fields, "returns_since")
	history, err := json.Marshal(fields)
	require.NoError(s.t, err)
	_, err = s.SaveRoots(s.t.Context(), &picketv1.SaveRootsRequest{
		History: &picketv1.SourceHistory{Source: name, History: history, Expected: stored.GetHistory()},
	})
	require.NoError(s.t, err)
}

func TestARetractedFileThatTheLastReleaseMissedMayHaveReturned(t *testing.T) {
	const id = "hb/a/first.md"
	for _, firstImports := range list("hb", "hb/b") {
		s := newSite(t)
		s.write("hb/a/stays.md", "stays")
		s.write("hb/b/other.md", "other")
		s.write(id, "first")
		s.load("hb")
		s.closeSomehow(0, id)
		s.remove(id)
		s.load("hb")
		s.forgetReturns("hb")

		s.write("hb/a/second.md", "second")
		s.write("hb/b/elsewhere.md", "elsewhere")
		s.load(firstImports)
		s.load("hb")
		s.write("hb/a/later.md", "later")
		s.load("hb")
		require.Equal(t, map[string][]string{"doc:" + id: {"doc:hb/a/second.md"}}, s.heldByGiver())
		s.releaseDocument("hb/a/second.md")
		s.load("hb")
		require.Len(t, s.live(), 5)
	}
}

func TestWhatARetractedFileGainsAsItIsRenamedIsHeldBackUntilARelease(t *testing.T) {
	for i := range 4 {
		s, isReleasedFirst, gainsLater := newSite(t), i%2 == 1, i >= 2
		s.write("hb/a.md", "own")
		s.write("hb/b.md", "other")
		s.load("hb")
		s.closeSomehow(0, "hb/a.md")
		s.remove("hb/a.md")
		if gainsLater {
			s.write("hb/c.md", "own", "draft")
			s.load("hb")
		}
		s.write("hb/c.md", "own", "secret")
		if s.load("hb"); isReleasedFirst {
			s.releaseDocument("hb/c.md")
		}
		s.write("hb/c.md", "own", "edit")
		s.write("hb/b.md", "other", "secret", "innocent")
		if s.load("hb"); !isReleasedFirst {
			require.Equal(t, list("hb/b.md innocent", "hb/b.md other"), s.paragraphs())
			s.releaseDocument("hb/c.md")
			s.load("hb")
		}
		require.Equal(t, list("hb/b.md innocent", "hb/b.md other", "hb/b.md secret", "hb/c.md edit", "hb/c.md own"), s.paragraphs())
		require.Empty(t, s.heldByGiver())
	}
}

func TestWhatReplacesARetractedFileIsHeldWhereverItsImportStops(t *testing.T) {
	const id = "hb/first.md"
	for writes, isStopped := 0, true; isStopped; writes++ {
		s := newSite(t)
		s.write("hb/stays.md", "stays")
		s.write(id, "first")
		s.load("hb")
		s.closeSomehow(0, id)
		s.remove(id)
		s.write("hb/second.md", "second")
		isStopped = s.stopsAfter(writes, "hb")
		if isStopped {
			s.load("hb")
		}
		s.write("hb/later.md", "later")
		s.load("hb")
		require.Equal(t, list("hb/later.md later", "hb/stays.md stays"), s.paragraphs(), "after %d writes", writes)
		require.Equal(t, map[string][]string{"doc:" + id: {"doc:hb/second.md"}}, s.heldByGiver())
		s.releaseDocument("hb/second.md")
		s.load("hb")
		require.Contains(t, s.paragraphs(), "hb/second.md second")
	}
}

func TestWhatReplacesARetractedFileIsHeldWhereverItsImportStopsThoughItsTextHasMovedToo(t *testing.T) {
	const id = "hb/first.md"
	for _, text := range [][]string{{"first"}, {"first", "lost"}} {
		for writes, isStopped := 0, true; isStopped; writes++ {
			s := newSite(t)
			s.write("hb/stays.md", "stays")
			s.write(id, text...)
			s.load("hb")
			s.closeSomehow(0, id)
			s.remove(id)
			s.write("hb/stays.md", "stays", "first")
			s.write("hb/second.md", "second")
			isStopped = s.stopsAfter(writes, "hb")
			if isStopped {
				s.load("hb")
			}
			s.write("hb/later.md", "later")
			s.load("hb")
			require.Equal(t, list("hb/later.md later", "hb/stays.md stays"), s.paragraphs(), "%v, after %d writes", text, writes)
			require.ElementsMatch(t, list("doc:hb/second.md", "doc:hb/stays.md"), s.heldByGiver()["doc:"+id])
			s.releaseDocument("hb/second.md")
			s.load("hb")
			require.Equal(t, list("hb/later.md later", "hb/second.md second", "hb/stays.md stays"), s.paragraphs())
		}
	}
}

func TestWhatReplacesARetractedFileIsHeldThoughAKeyForDocumentsHasLeftItOut(t *testing.T) {
	s := newSite(t)
	s.write("hb/stays.md", "stays")
	s.write("hb/first.md", "first")
	s.load("hb")
	s.closeSomehow(0, "hb/first.md")
	s.remove("hb/first.md")
	s.write("hb/second.md", "second")
	s.documentsOnly = true
	for range 2 {
		_, err := s.try(importer.Options{}, "hb")
		require.ErrorContains(t, err, "these files are not loaded")
	}
	s.documentsOnly = false
	s.load("hb")
	s.write("hb/later.md", "later")
	s.load("hb")
	require.Equal(t, list("hb/later.md later", "hb/stays.md stays"), s.paragraphs())
}

func TestWhatReplacesAnExpiredFileIsHeldWhereverItsImportStops(t *testing.T) {
	for writes, isStopped := 0, true; isStopped; writes++ {
		s := newSite(t)
		s.write("hb/stays.md", "stays")
		s.write("hb/first.md", "first")
		s.load("hb")
		s.closeSomehow(1, "hb/first.md")
		s.remove("hb/first.md")
		s.write("hb/second.md", "second")
		if isStopped = s.stopsAfter(writes, "hb"); isStopped {
			s.load("hb")
		}
		s.write("hb/later.md", "later")
		s.load("hb")
		require.Equal(t, list("hb/later.md later", "hb/stays.md stays"), s.paragraphs(), "after %d writes", writes)
		require.Equal(t, map[string][]string{"doc:hb/first.md": {"doc:hb/second.md"}}, s.heldByGiver())
	}
}

// stopsAfter fails all but the first writes of an import, and reports whether it needed more.
func (s *site) stopsAfter(writes int, root string) bool {
	s.around = func(write func() error) error {
		if writes--; writes < 0 {
			return errors.New("killed")
		}
		return write()
	}
	_, err := s.try(importer.Options{}, root)
	s.around = nil
	return err != nil
}

func TestAReleaseThatIsOvertakenHalfwaySaysWhatItHasDone(t *testing.T) {
	for _, expires := range []bool{true, false} {
		s := newSite(t)
		s.write("hb/a.md", "a0", "a1", "a2")
		s.load("hb")
		s.relate("doc:hb/a.md", "blocked", "user:ana")
		if expires {
			require.NoError(t, s.SetExpiry("hb/a.md", new(int64(4e15))))
		}
		s.write("hb/a.md", "a0", "a1")
		s.write("hb/part.md", "a2")
		s.load("hb")
		name := questions.NameOf("doc:hb/a.md")
		listed, err := s.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{Name: name})
		require.NoError(t, err)
		stale := refusal.Unavailable(refusal.StaleBasis, "overtaken")
		s.ReviewServiceClient.(*questionstest.Queue).BeforeAnswer = func(to token.Store) error {
			return map[token.Store]error{token.Permissions: stale}[to]
		}
		_, err = s.AnswerQuestion(t.Context(),
			&picketv1.AnswerQuestionRequest{Name: name, ExpectedState: listed.Questions[0].State, Verdict: picketv1.Verdict_VERDICT_RELEASE})
		if expires {
			require.ErrorContains(t, err, "the answer holds for the retractions and expiries")
		} else {
			require.ErrorIs(t, err, stale, "a repeat will do")
		}
	}
}

func TestAFileThatWaitsForItsFolderAloneWaitsUntilItIsAnswered(t *testing.T) {
	for _, verdict := range []picketv1.Verdict{picketv1.Verdict_VERDICT_RELEASE, picketv1.Verdict_VERDICT_KEEP} {
		for _, way := range []int{0, 1, 2, 3} {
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
			s.write("hb/second.md", "second")
			for range 3 {
				_, err := s.try(importer.Options{Tree: tree.Options{MaxRemovals: new(100)}}, "hb")
				require.ErrorContains(t, err, "too many restricted files", "way %d", way)
				require.Equal(t, list("hb/stays.md stays"), s.paragraphs())
			}
			_, err := s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:hb/second.md", Verdict: verdict})
			require.NoError(t, err)
			s.load("hb")
			s.write("hb/later.md", "later")
			s.load("hb")
			served := list("hb/later.md later", "hb/second.md second", "hb/stays.md stays")
			if verdict == picketv1.Verdict_VERDICT_KEEP && way < 2 { // a wall hides it from one user, and a chunk's retraction reaches only its own text
				served = list("hb/later.md later", "hb/stays.md stays")
			}
			require.Equal(t, served, s.paragraphs(), "%v, way %d", verdict, way)
			require.Equal(t, verdict == picketv1.Verdict_VERDICT_KEEP && way == 2, slices.Contains(s.rows(), "doc:hb/second.md,blocked,user:ben"))
		}
	}
}

func TestWhatReplacesAFileOnHoldIsOnHoldWhereverItsImportStops(t *testing.T) {
	for writes, isStopped := 0, true; isStopped; writes++ {
		s := newSite(t)
		s.write("hb/stays.md", "stays")
		s.write("hb/first.md", "first")
		s.load("hb")
		require.NoError(t, s.Hold("hb/first.md"))
		s.remove("hb/first.md")
		s.write("hb/second.md", "second")
		if isStopped = s.stopsAfter(writes, "hb"); isStopped {
			s.load("hb")
		}
		s.write("hb/later.md", "later")
		s.load("hb")
		require.True(t, s.IsHeld("hb/second.md"), "after %d writes", writes)
		require.False(t, s.IsHeld("hb/later.md"), "after %d writes", writes)
		require.Equal(t, list("hb/later.md later", "hb/second.md second", "hb/stays.md stays"), s.paragraphs())
	}
}
