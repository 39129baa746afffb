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

// The policy of "4 Mill Lane" is renamed. That of "4 Mill Lane, flat 2" takes its old id without saying so, and is closed.
func TestWhatClosesAnOldIDIsListedAndOneReleaseEndsIt(t *testing.T) {
	const form = "This policy covers the building against fire, flood and storm. Premises: 4 Mill Lane"
	moved, newcomer := feedLine("new", form, "old"), feedLine("old", form+", flat 2")
	lapsed := `{"expires_at": "2020-01-01", ` + newcomer[1:]
	for name, closeOldID := range map[string]func(*site){
		"a load's expiry":         func(s *site) { s.loadLines(lapsed) },
		"an expiry beside a move": func(s *site) { s.loadLines(lapsed, moved) },
		"a person's expiry":       func(s *site) { s.closeSomehow(1, "old") },
		"a retraction":            func(s *site) { s.closeSomehow(0, "old") },
		"a wall":                  func(s *site) { s.closeSomehow(2, "old") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.loadLines(feedLine("old", form))
			if name != "an expiry beside a move" {
				s.loadLines(moved)
				s.loadLines(newcomer, moved)
			}
			closeOldID(s)
			require.Len(t, s.closings()["new"], 1)
			require.Equal(t, map[string][]string{"doc:old": {"doc:new"}}, s.heldByGiver())

			s.releaseDocument("new")
			for range 2 {
				s.loadLines(lapsed, moved)
				require.Empty(t, s.closings()["new"])
				require.NotEmpty(t, s.closings()["old"])
				require.Contains(t, s.live(), "new")
				require.Empty(t, s.heldByGiver())
				closeOldID(s)
			}
		})
	}
}

func TestAnIDThatIsReusedWithATimeClosesNothingElse(t *testing.T) {
	for way := range 3 {
		for _, newcomer := range []record{{id: "intake", day: 2}, {id: "intake", from: list("a"), day: 2}} {
			s, claim := newSite(t), record{id: "claim", text: list("form", "flood"), from: list("intake")}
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
		s.importRecords("", record{id: "old", text: list("second"), day: 2})
		s.closeSomehow(way, "old")
		s.importRecords("", record{id: "third", text: list("second"), from: list("old"), day: 3})
		require.Empty(t, s.closings()["new"])
		require.Len(t, s.closings()["third"], 1)
		require.Empty(t, s.heldByGiver(), way)
	}
}

// A leaflet has a part of a bundle that fewer may read. An edit that names the bundle again may bring it the rest.
func TestAnUndatedRepeatOpensNoMoreOfItsOldID(t *testing.T) {
	for viewer, isRefused := range map[string]bool{"ana": true, "lee": false} {
		s := newSite(t)
		s.syncRows("doc:bundle,viewer,user:lee\ndoc:leaflet,viewer,user:" + viewer + "\n")
		s.importRecords("", record{id: "bundle", text: list("public", "advice")})
		leaflet := record{id: "leaflet", text: list("public"), from: list("bundle")}
		for range 2 {
			s.importRecords("", leaflet)
		}
		leaflet.text = list("public", "advice")
		err := s.tryRecords(leaflet)
		require.Equal(t, isRefused, err != nil, err)
		require.Equal(t, !isRefused, slices.Contains(s.paragraphs(), "leaflet advice"))
		leaflet.day = 1
		s.importRecords("", leaflet)
		require.NotContains(t, s.readersOf("leaflet"), "ana")
	}
}
