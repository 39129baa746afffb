package questions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/write/questions"
)

func (c *cluster) listing(name string) *picketv1.ListQuestionsResponse {
	c.t.Helper()
	resp, err := c.ListQuestions(c.t.Context(), &picketv1.ListQuestionsRequest{Name: name})
	require.NoError(c.t, err)
	return resp
}

func objectsOf(listed []*picketv1.Question) (objects []string) {
	for _, question := range listed {
		for _, held := range question.Held {
			objects = append(objects, held.Object)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(objects)))
}

// Each way to release doc:a alone looks at the queue, and returns the request that a person then sends.
var releasesOfOne = map[string]func(c *cluster) *picketv1.AnswerQuestionRequest{
	"the holder's name and state": func(c *cluster) *picketv1.AnswerQuestionRequest {
		return &picketv1.AnswerQuestionRequest{Name: "doc:a", Verdict: release, ExpectedState: c.listing("doc:a").State}
	},
	"its row in the question": func(c *cluster) *picketv1.AnswerQuestionRequest {
		question := c.listing(questions.NameOf("doc:hr")).Questions[0]
		return &picketv1.AnswerQuestionRequest{Name: question.Name, Holder: "doc:a", Verdict: release, ExpectedState: question.Held[0].State}
	},
	"no state, after a listing of all": func(c *cluster) *picketv1.AnswerQuestionRequest {
		c.list()
		return &picketv1.AnswerQuestionRequest{Name: "doc:a", Verdict: release}
	},
	"no state, after a listing of the holder": func(c *cluster) *picketv1.AnswerQuestionRequest {
		c.listing("doc:a")
		return &picketv1.AnswerQuestionRequest{Name: "doc:a", Verdict: release}
	},
}

// Two paragraphs leave a walled file, and a person reads the question. Before they answer, a sentence moves on to a memo.
func TestAReleaseOpensNothingThatCameAfterItsListing(t *testing.T) {
	for name, look := range releasesOfOne {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.write("", "doc:hr blocked user:ana")
			c.suspect("doc:hr", "doc:a")
			c.suspect("doc:hr", "doc:b")
			stale := look(c)
			c.suspect("doc:a", "doc:memo")
			_, err := c.AnswerQuestion(t.Context(), stale)
			require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
			c.has("doc:memo", "blocked user:ana")

			resp, err := c.AnswerQuestion(t.Context(), look(c))
			require.NoError(t, err)
			require.Equal(t, []string{"doc:a", "doc:memo"}, objectsOf(resp.Answered))
			c.has("doc:memo")
			c.has("doc:b", "blocked user:ana")
		})
	}
}

func TestAReleaseLiftsNoWallThatCameAfterItsListing(t *testing.T) {
	for name, look := range releasesOfOne {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.write("", "doc:hr blocked user:ana")
			c.copy(&picketv1.CopyRestrictions{From: "doc:hr", To: "doc:a", Provisional: true, Vacated: true})
			stale := look(c)
			c.write("", "doc:hr blocked user:ben")
			c.Caller = "a colleague"
			c.list()
			c.Caller = ""
			_, err := c.ListQuestions(t.Context(), &picketv1.ListQuestionsRequest{Unread: true})
			require.NoError(t, err)
			_, err = c.AnswerQuestion(t.Context(), stale)
			require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
			c.has("doc:a", "blocked user:ana", "blocked user:ben")
		})
	}
}

// A person reads the question about a file. More text then comes to that file, under the wall that it has already.
func TestAReleaseOpensNoTextThatCameAfterItsListing(t *testing.T) {
	for story, more := range map[string]func(*cluster){
		"from the same giver": func(c *cluster) { c.ask(suspicion("doc:hr", "doc:a", 2)) },
		"from another":        func(c *cluster) { c.suspect("doc:pay", "doc:a") },
	} {
		for name, look := range releasesOfOne {
			t.Run(story+", "+name, func(t *testing.T) {
				c := newCluster(t)
				c.write("", "doc:hr blocked user:ana", "doc:pay blocked user:ana")
				c.suspect("doc:hr", "doc:a")
				stale := look(c)
				more(c)
				if _, err := c.AnswerQuestion(t.Context(), stale); stale.Holder == "" || err != nil { // a row answers one giver
					require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
				}
				c.has("doc:a", "blocked user:ana")

				c.list()
				more(c) // the next import finds nothing new
				c.answer("doc:a", release)
				c.has("doc:a")
			})
		}
	}
}

func TestAReleaseUnderAnOldNameSaysThatTheFileHasMoved(t *testing.T) {
	c := newCluster(t)
	c.load(&picketv1.Document{Id: "a"}, clause)
	c.write("", "doc:hr blocked user:ana")
	c.suspect("doc:hr", "doc:a")
	stale := releasesOfOne["its row in the question"](c)
	c.copy(&picketv1.CopyRestrictions{From: "doc:a", To: "doc:renamed", Placed: true, Vacated: true})
	moved := &picketv1.WithdrawFilesRequest_File{DocumentId: "a", Version: 1, MovedTo: "renamed"}
	_, err := c.versions.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{moved}})
	require.NoError(t, err)
	_, err = c.AnswerQuestion(t.Context(), stale)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	c.has("doc:renamed", "blocked user:ana")
}

func TestAnAnswerChangesOnlyWhatWasListedForIt(t *testing.T) {
	const documents = 7
	for seed := range uint64(60) {
		c, random := newCluster(t), rand.New(rand.NewPCG(seed, 1))
		name := func(i int) string { return fmt.Sprint("doc:", i) }
		c.write("", "doc:0 blocked user:ana", "doc:1 blocked user:ben", "doc:2 level 2")
		for range 8 {
			giver := random.IntN(documents - 1)
			c.suspect(name(giver), name(giver+1+random.IntN(documents-1-giver)))
		}
		for listed := c.list(); len(listed) > 0; listed = c.list() {
			question := listed[random.IntN(len(listed))]
			held := question.Held[random.IntN(len(question.Held))]
			req := &picketv1.AnswerQuestionRequest{Name: question.Name, Holder: held.Object, Verdict: release, ExpectedState: held.State}
			shown := append([]string{held.Object}, held.PassedTo...)
			if own := c.listing(held.Object); random.IntN(2) == 0 {
				req, shown = &picketv1.AnswerQuestionRequest{Name: held.Object, Verdict: release, ExpectedState: own.State}, objectsOf(own.Questions)
			}
			var before [documents][]string
			for i := range before {
				before[i] = c.facts(name(i))
			}
			resp, err := c.AnswerQuestion(t.Context(), req)
			if err != nil {
				require.ErrorContains(t, err, "got this through another", "seed %d", seed)
				shown = nil
			}
			require.ElementsMatch(t, shown, objectsOf(resp.GetAnswered()), "seed %d", seed)
			for i := range before {
				require.True(t, slices.Equal(before[i], c.facts(name(i))) || slices.Contains(shown, name(i)), "seed %d: %s", seed, name(i))
			}
		}
	}
}

// One file waits under the question of each message of a long thread. Allocations stand for the work of the listing.
func TestListingIsLinearInTheGiversOfOneHolder(t *testing.T) {
	work := func(givers int) float64 {
		c := newCluster(t)
		for i := range givers {
			s := suspicion(fmt.Sprint("doc:giver-", i), "doc:reply", 1)
			s.Waits = true
			c.ask(s)
		}
		require.Len(t, c.list(), givers)
		return testing.AllocsPerRun(1, func() { c.list() })
	}
	require.Less(t, work(120), 6*work(30))
}

// A new folder has taken a wall, and a person reads the question. Before they answer, a file is saved deep in that folder.
func TestAReleaseOfAFolderOpensOnlyTheFilesThatWereListed(t *testing.T) {
	for _, namesState := range []bool{true, false} {
		c := newCluster(t)
		c.write("", "folder:old blocked user:ben", "doc:a parent folder:new", "folder:inner parent folder:new", "doc:other parent folder:old")
		c.suspect("folder:old", "folder:new")
		look := func(want ...string) *picketv1.AnswerQuestionRequest {
			question := c.list()[0]
			require.Equal(t, want, question.Held[0].GetContents().GetDocuments())
			req := &picketv1.AnswerQuestionRequest{Name: question.Name, Verdict: release}
			if namesState {
				req.ExpectedState = question.State
			}
			return req
		}
		stale := look("doc:a")
		c.write("", "doc:salaries parent folder:inner")
		_, err := c.AnswerQuestion(t.Context(), stale)
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
		c.has("folder:new", "blocked user:ben")

		_, err = c.AnswerQuestion(t.Context(), look("doc:a", "doc:salaries"))
		require.NoError(t, err)
		c.has("folder:new")
	}
}
