package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Each id is merged into the next, a line a night in any order, and some are edited in between. Id 0 is closed in some way.
// Without times, or with rising ones, all the others close. With falling ones each had left before the next text came.
func TestMergesInAnyOrderChain(t *testing.T) {
	for seed := range uint64(180) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
			s.sendsEndedIDs = true
			times, way, isNew := seed%3, int(seed/3%5), r.IntN(3) == 0
			rows := folderViewers + "doc:0,parent,folder:" + map[bool]string{true: "legal", false: "intranet"}[way == 4] + "\n"
			stored, text := []record{{id: "0", text: list("secret")}}, list("secret")
			var lines []record
			for i := 1; i < 4; i++ {
				own := record{id: fmt.Sprint(i), text: list(fmt.Sprint("text", i), "footer")}
				if i > 1 || !isNew {
					stored, rows = append(stored, own), rows+"doc:"+own.id+",parent,folder:intranet\n"
				}
				text = slices.Concat(text, own.text)
				lines = append(lines, record{id: own.id, text: text, from: list(fmt.Sprint(i - 1)), day: []int{0, i, 9 - i}[times]})
				if times == 2 {
					lines[i-1].from = append(lines[i-1].from, own.id) // or else the id, which text has left, is refused
				}
				if times == 2 && i == 1 {
					text = own.text
				}
			}
			s.importRecords(rows, stored...)
			s.closeSomehow(way, "0")
			order := r.Perm(len(lines))
			if times == 2 { // in the order of their times, since a late move takes all that its old id has by then
				order = []int{2, 1, 0}
			}
			for _, i := range order {
				if edited := lines[i]; r.IntN(3) == 0 && !isNew && times < 2 { // the text comes before its move is named
					edited.from, edited.day = nil, 0
					s.importRecords("", edited)
				}
				s.importRecords("", lines[i])
			}
			for i, line := range lines {
				isRead := slices.Contains(s.readersOf(line.id), "ana") && !slices.Contains(s.wallRows(), "doc:"+line.id+",blocked,user:ben")
				if i == 0 || times < 2 {
					require.False(t, isRead && slices.Contains(s.paragraphs(), line.id+" secret"), "%v %v %v", line, order, isNew)
				} else {
					require.True(t, isRead && slices.Contains(s.paragraphs(), fmt.Sprint(line.id, " text", line.id)), "%v %v", line, isNew)
				}
			}
		})
	}
}

// heldByGiver returns what the review queue holds, by giver.
func (s *site) heldByGiver() map[string][]string {
	listed, err := s.ListQuestions(s.t.Context(), &picketv1.ListQuestionsRequest{})
	require.NoError(s.t, err)
	held := map[string][]string{}
	for _, q := range listed.GetQuestions() {
		for _, item := range q.GetHeld() {
			held[q.GetGiver()] = append(held[q.GetGiver()], item.GetObject())
		}
	}
	return held
}

func (s *site) releaseDocument(id string) {
	_, err := s.AnswerQuestion(s.t.Context(),
		&picketv1.AnswerQuestionRequest{Name: "doc:" + id, Verdict: picketv1.Verdict_VERDICT_RELEASE})
	require.NoError(s.t, err)
}

func TestAnIDThatIsInServiceAgainClosesNothingElse(t *testing.T) {
	for way := range 3 {
		for _, newcomer := range []record{{id: "intake", from: list("intake"), day: 2}, {id: "intake", from: list("a", "intake"), day: 2}} {
			s, claim := newSite(t), record{id: "claim", text: list("form", "flood"), from: list("intake"), day: 1}
			s.importRecords("doc:a,viewer,user:lee\ndoc:intake,viewer,user:lee\ndoc:claim,viewer,user:ana\n",
				record{id: "intake", text: claim.text}, record{id: "a", text: list("form", "theft")})
			s.importRecords("", claim)
			newcomer.text = list("form", "theft")
			s.importRecords("", newcomer)
			s.closeSomehow(way, "intake")
			s.importRecords("", newcomer, claim)
			require.Equal(t, list("ana"), s.readersOf("claim"))
			require.Empty(t, s.closings()["claim"], "%d %v", way, newcomer)
		}
	}
}

func TestWhatAMoveItselfCarriesIsNoQuestion(t *testing.T) {
	for way := range 3 {
		s := newSite(t)
		s.importRecords("", record{id: "old", text: list("first")})
		s.importRecords("", record{id: "new", text: list("first"), from: list("old"), day: 1})
		s.importRecords("", record{id: "old", text: list("second"), from: list("old"), day: 2})
		s.closeSomehow(way, "old")
		s.importRecords("", record{id: "third", text: list("second"), from: list("old"), day: 3})
		require.Empty(t, s.closings()["new"])
		require.Len(t, s.closings()["third"], 1)
		require.Empty(t, s.heldByGiver(), way)
	}
}
