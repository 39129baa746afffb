package search

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// putClaims writes a few documents. With seesMuch, it adds some whose lots are so low that they stand for thousands.
func (s *script) putClaims(seesMuch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wordsBringText = true
	s.delay.Store(int64(time.Millisecond))
	s.putTexts("one", "a", nil, "the cellar flooded", "claim CLM-2026-004417")
	s.putTexts("two", "a", nil, "storm and flood", "roof")
	s.putTexts("three", "b", nil, "hail damage")
	var perShard [scriptShards]int
	for i := 0; seesMuch && min(perShard[0], perShard[1]) < keyword.SampleSize; i++ {
		doc := fmt.Sprint("filler", i)
		if home := s.layout.Home(doc); keyword.LotOf(doc, 0) < math.MaxUint64/1000 && perShard[home] < keyword.SampleSize {
			perShard[home]++
			s.putTexts(doc, "a", nil, "nothing")
		}
	}
	s.indexed = s.latest()
}

// waits returns a search's response, and those of its actions that waited for the index or the stores.
func (s *script) waits(req *request) (*picketv1.SearchResponse, string) {
	ctx, watch := s.service.Time(s.t.Context())
	req.User, req.RequireComplete = "ana", true
	resp, err := s.service.Search(ctx, req)
	require.NoError(s.t, err)
	var waits []string
	for action := range strings.FieldsSeq(watch.Trace()) {
		if strings.Contains(action, "*") || strings.Contains(action, "fence") || strings.Contains(action, "CatchUp") {
			waits = append(waits, action)
		}
	}
	return resp, strings.Join(waits, " ")
}

// Every answer here is short, and none takes a second fence for that.
func TestEachKindOfSearchKeepsToItsRounds(t *testing.T) {
	for _, c := range []struct {
		name                 string
		req                  *request
		seesMuch, seesLittle string
		corrected            string
	}{
		{"a vector", &request{Vector: anyVector, Limit: 1}, "Begin*", "Begin*", ""},
		{"a claim number", &request{Text: "CLM-2026-004417"}, "Begin*", "Begin*", ""},
		{"one word", &request{Text: "hail"}, "Begin*", "Begin*", ""},
		{"two words", &request{Text: "hail cellar"}, "Begin**", "Begin**", ""},
		{"a count", &request{Text: "hail cellar", Count: true}, "Begin**", "Begin**", ""},
		{"context", &request{Text: "hail cellar", Context: 1}, "Begin** Open*", "Begin** Open*", ""},
		{"a sort", &request{Text: "hail cellar", Sort: "other:asc", Plain: true}, "Begin* Open*", "Begin* Open*", ""},
		{"a word that nothing has", &request{Text: "hail zzyzx"}, "Begin**", "Begin**", ""},
		{"a typo", &request{Text: "hail celalr"}, "Begin** Respell*", "Begin** Respell*", "cellar"},
		{"a typo alone", &request{Text: "celalr"}, "Begin* Survey* Respell*", "Begin* Survey* Respell*", "cellar"},
		{"two typos", &request{Text: "hial celalr"}, "Begin** Respell*", "Begin** Respell*", "hail cellar"},
	} {
		for seesMuch, want := range map[bool]string{true: c.seesMuch, false: c.seesLittle} {
			runScript(t, func(s *script) {
				s.putClaims(seesMuch)
				s.waits(&request{Text: "roof damage"})
				resp, waits := s.waits(c.req)
				require.Equal(t, want, waits, "%s, for a user who sees much: %v", c.name, seesMuch)
				require.NotEmpty(t, resp.Results, c.name)
				var words []string
				for _, correction := range resp.Corrections {
					words = append(words, correction.Words...)
				}
				require.Equal(t, c.corrected, strings.Join(words, " "), c.name)
			})
		}
	}
}

func TestCallsSideBySideAreOneRoundHoweverLateTheyBegin(t *testing.T) {
	runScript(t, func(s *script) {
		after := func(delay time.Duration, calls int) func(context.Context) error {
			return surely(func(ctx context.Context) {
				time.Sleep(delay)
				for range calls {
					s.service.Index.Search(ctx, s.layout, &wire.ShardSearchRequest{Vector: anyVector, Limit: 1}, pairAt(1))
				}
			})
		}
		var rounds fanout.Rounds
		ctx := fanout.CountRounds(s.t.Context(), &rounds)
		require.NoError(t, round{after(time.Millisecond, 1), after(0, 1), after(2*time.Millisecond, 1)}.run(ctx))
		require.EqualValues(t, 1, rounds.Count())
		require.NoError(t, round{after(0, 1), after(0, 1), after(time.Millisecond, 2)}.run(ctx))
		require.EqualValues(t, 3, rounds.Count())
	})
}

func TestWhoSeesLittleIsRememberedAndChangesNoScore(t *testing.T) {
	runScript(t, func(s *script) {
		s.putClaims(false)
		first, waits := s.waits(&request{Text: "hail cellar"})
		require.Equal(t, "Begin***", waits)
		second, waits := s.waits(&request{Text: "hail cellar"})
		require.Equal(t, "Begin**", waits)
		require.Equal(t, whole(first), whole(second))

		s.putClaims(true)
		first, _ = s.waits(&request{Text: "hail cellar", Plain: true}) // the slice lacks the words, and would bring a survey
		calls := s.searches
		second, _ = s.waits(&request{Text: "hail cellar", Plain: true})
		require.Equal(t, 1+scriptShards, s.searches-calls, "the user now sees much")
		require.Equal(t, whole(first), whole(second))
	})
}

func TestWitnessesOfOneDocumentAreReadInOneRound(t *testing.T) {
	runScript(t, func(s *script) {
		s.mu.Lock()
		s.putTexts("survey", "a", nil, "a cellar", "another cellar", "a collar")
		s.isFaithful = true
		s.mu.Unlock()
		s.putClaims(true)
		resp, waits := s.waits(&request{Text: "hail cillar", Limit: 1})
		require.ElementsMatch(t, []string{"cellar", "collar"}, resp.Corrections[0].Words)
		require.Equal(t, "Begin** Respell*", waits)
	})
}

// The typo is one slip from "floode", which is no word but has the stem of one.
func TestAGuessedSpellingThatNoChunkHasIsNotOffered(t *testing.T) {
	runScript(t, func(s *script) {
		s.putClaims(true)
		resp, _ := s.waits(&request{Text: "hail xloode"})
		require.Empty(t, resp.Corrections)
		require.Len(t, resp.Results, 1)
	})
}

func TestALaterPageIsCorrectedWithoutASearchAsTyped(t *testing.T) {
	runScript(t, func(s *script) {
		s.putClaims(true)
		all, _ := s.waits(&request{Text: "hail celalr"})
		first, _ := s.waits(&request{Text: "hail celalr", Limit: 1})
		second, waits := s.waits(&request{Text: "hail celalr", Limit: 1, PageToken: first.NextPageToken})
		require.Equal(t, "Begin* Respell*", waits)
		require.Equal(t, summary(all)[1], summary(second)[0])
	})
}

func TestASortedPageThatLacksACommonWordSurveysNoShard(t *testing.T) {
	runScript(t, func(s *script) {
		s.putClaims(true)
		s.mu.Lock()
		for i := range 8 {
			s.putTexts(fmt.Sprint("more", i), "a", nil, "hail")
		}
		s.indexed = s.latest()
		s.mu.Unlock()
		resp, waits := s.waits(&request{Text: "hail nothing", Sort: "other:asc", Limit: 1})
		require.Equal(t, "nothing", resp.Results[0].Text)
		require.Equal(t, "Begin* Open*", waits)
	})
}

// The slice and the page lack several words that are only rare, so the first survey has no neighbours of the last word.
func TestAStrangeWordAfterManyRareOnesTakesOneMoreSurvey(t *testing.T) {
	runScript(t, func(s *script) {
		s.putClaims(true)
		s.mu.Lock()
		words := []string{"amber", "birch", "cedar", "daisy", "ember", "fennel", "ginger", "hazel", "indigo"}
		for _, word := range words {
			s.putTexts(word, "a", nil, word)
		}
		s.indexed = s.latest()
		s.mu.Unlock()
		resp, waits := s.waits(&request{Text: strings.Join(words, " ") + " zzyzx", Limit: 1})
		require.Len(t, resp.Results, 1)
		require.Equal(t, "Begin** Survey*", waits)
	})
}
