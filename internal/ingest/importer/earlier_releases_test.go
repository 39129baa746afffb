package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestNewTextMayBeThatOfAFileWhoseSentencesAnEarlierReleaseForgot(t *testing.T) {
	s, secrets, hosts := newSite(t), paragraphs("secret", 100), paragraphs("hb/open", 10)
	s.write("hb/advice.md", secrets...)
	s.write("hb/unrestricted.md", paragraphs("other", 100)...)
	for _, host := range hosts {
		s.write(host+".md", paragraphs(host+"-", 4)...)
	}
	s.load("hb")
	s.relate("doc:hb/advice.md", "blocked", "user:ben")
	for _, id := range []string{"hb/advice.md", "hb/unrestricted.md"} {
		s.remove(id)
		s.load("hb")
		s.Rewrite(id, func(v *wire.Version) { v.Transfers = nil }) // that release recorded no cut
	}

	for i, host := range hosts[1:] {
		s.write(host+".md", append(paragraphs(host+"-", 4), secrets[i])...)
	}
	s.load("hb")
	for _, host := range hosts[1:] {
		s.requireWalled(host + ".md")
	}
	require.Empty(t, s.restrictionsOf("doc:"+hosts[0]+".md"))

	listed, err := s.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(t, err)
	require.Len(t, listed.GetQuestions(), 1)
	require.Equal(t, "doc:hb/advice.md", listed.GetQuestions()[0].GetGiver())
	_, err = s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: listed.GetQuestions()[0].GetName(), Verdict: picketv1.Verdict_VERDICT_RELEASE})
	require.NoError(t, err)
	s.write(hosts[0]+".md", paragraphs("later", 4)...)
	s.load("hb")
	for _, host := range hosts {
		require.Empty(t, s.restrictionsOf("doc:"+host+".md"), "one answer ends the doubt")
	}
}

func TestANewFileThatMayBeOneThatRelease010ErasedIsListedAndCanBeReleased(t *testing.T) {
	s := newSite(t)
	s.asRelease("hb/advice.md", "hb/advice.md", paragraphs("advice", 4)...)
	s.asRelease("hb/handbook.md", "hb/handbook.md", paragraphs("handbook", 4)...)
	s.Replaying = true
	require.NoError(t, s.Retract("hb/advice.md"))
	s.Replaying = false
	s.remove("hb/advice.md")
	s.load("hb")

	s.write("hb/menu.md", paragraphs("menu", 4)...)
	s.load("hb")
	require.Nil(t, s.live()["hb/menu.md"].GetContent())
	listed, err := s.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{Name: "doc:hb/menu.md"})
	require.NoError(t, err)
	require.Len(t, listed.GetQuestions(), 1)
	require.Equal(t, "doc:hb/advice.md", listed.GetQuestions()[0].GetGiver())

	_, err = s.AnswerQuestion(t.Context(), &picketv1.AnswerQuestionRequest{Name: "doc:hb/menu.md", Verdict: picketv1.Verdict_VERDICT_RELEASE})
	require.NoError(t, err)
	for range 2 {
		s.load("hb")
		require.Len(t, s.live()["hb/menu.md"].GetContent().GetChunks(), 4)
		require.Nil(t, s.live()["hb/advice.md"].GetContent())
	}
}
