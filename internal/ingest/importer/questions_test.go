package importer_test

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// giversOf returns those of the open questions that hold a "doc:ID" or "folder:ID".
func (s *site) giversOf(object string) (givers []string) {
	s.t.Helper()
	resp, err := s.ListQuestions(s.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(s.t, err)
	for _, question := range resp.GetQuestions() {
		if slices.ContainsFunc(question.GetHeld(), func(held *picketv1.HeldItem) bool { return held.GetObject() == object }) {
			givers = append(givers, question.GetGiver())
		}
	}
	slices.Sort(givers)
	return givers
}

// release takes a question's name, or an object that is held.
func (s *site) release(name string) {
	s.t.Helper()
	_, err := s.AnswerQuestion(s.t.Context(), &picketv1.AnswerQuestionRequest{Name: name, Verdict: picketv1.Verdict_VERDICT_RELEASE})
	require.NoError(s.t, err)
}

// releaseAny releases those of some documents that are held. A test that expects an innocent file to be served calls it
// first, and so demands that whatever else closes the file is listed, and goes with one answer.
func (s *site) releaseAny(ids ...string) {
	s.t.Helper()
	for _, id := range ids {
		if len(s.giversOf("doc:"+id)) > 0 {
			s.release("doc:" + id)
		}
	}
}

// requireOnlyAsked demands that whatever restricts some innocent files is listed, and is gone for good after one release.
func (s *site) requireOnlyAsked(night func(), isOpen func(id string) bool, ids ...string) {
	s.t.Helper()
	s.releaseAny(ids...)
	for range 2 {
		night()
		for _, id := range ids {
			require.True(s.t, isOpen(id), "%s is closed, and not by a question", id)
		}
	}
}

// nightOf returns a function that imports some roots.
func (s *site) nightOf(roots ...string) func() { return func() { s.loadBesideScans(roots...) } }

func (s *site) hasNoRule(id string) bool { return len(s.restrictionsOf("doc:"+id)) == 0 }

// isReadBy returns a function that reports whether a user reads a document.
func (s *site) isReadBy(user string) func(id string) bool {
	return func(id string) bool { return slices.Contains(s.readersOf(id), user) }
}

// requireListed demands that each of some rows is provisional.
func (s *site) requireListed(rows ...string) {
	s.t.Helper()
	for _, row := range rows {
		object, _, _ := strings.Cut(row, ",")
		require.NotEmpty(s.t, s.giversOf(object), "%s is no question", row)
	}
}
