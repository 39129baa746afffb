package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPrefixThatIsCountedInOutdatedPostingsIsPartial(t *testing.T) {
	runScript(t, func(s *script) {
		s.listsFromOutdatedPostings = true
		resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "covid*", Count: true, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
		require.NoError(s.t, err)
		require.True(s.t, resp.Partial)
		require.Contains(s.t, resp.Interpreted, "still being upgraded")
	})
}

func TestASearchOfTitlesIsPartialWhileOneIsYetToBeCompared(t *testing.T) {
	runScript(t, func(s *script) {
		isPartial := func(text string) bool {
			resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: text, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
			require.NoError(t, err)
			return resp.Partial
		}
		s.put("x", "a", 7, 0.9, 0.1)
		require.False(t, isPartial("title:motor"))
		s.retract("x", 1)
		s.catchUp()
		for _, text := range []string{"title:motor", "title:mot*", `title:"motor wording"`} {
			require.True(t, isPartial(text), text)
		}
		require.False(t, isPartial("motor AND wording"))
		s.move("x", "secret")
		s.catchUp()
		require.False(t, isPartial("title:motor"))
	})
}

func TestASearchThatLeftOutUncomparedValuesIsPartialThoughTheyAreClearedMeanwhile(t *testing.T) {
	runScript(t, func(s *script) {
		isPartial := func() bool {
			resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "amount:7", Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
			require.NoError(t, err)
			return resp.Partial
		}
		s.put("x", "a", 7, 0.9, 0.1)
		s.retract("x", 1)
		s.catchUp()
		s.onKeywords = func() { // before the fence that a short answer takes again
			f := s.states[s.latest()]["x"]
			f.isCleared = true
			s.states, s.onKeywords = append(s.states, state{"x": f}), nil
		}
		require.True(t, isPartial())
		s.catchUp()
		require.False(t, isPartial())
	})
}

func TestAChunkWithAGluedLabelIsFoundInPostingsOfEitherFormat(t *testing.T) {
	for _, outdated := range []bool{false, true} {
		runScript(t, func(s *script) {
			s.keepsLabels = outdated
			s.putTexts("x", "a", map[string]string{"n": "1"}, "Your RefCLM-2026-004417 is settled.")
			s.putTexts("y", "a", map[string]string{"n": "2"}, "Ana Kowalski Email.ana@larkmoor.example")
			s.catchUp()
			for text, want := range map[string]bool{
				"settled CLM-2026-004417": true, "Email.ana@larkmoor.example": true, `"Email.ana@larkmoor.example"`: true,
				"ana@larkmoor.example": !outdated, "settled -CLM-2026-004417": outdated,
			} {
				for _, order := range []string{"", "n:asc"} {
					resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: text, Sort: order, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
					require.NoError(s.t, err)
					require.False(s.t, resp.Partial, "%s, outdated: %t", text, outdated)
					require.Equal(s.t, want, len(resp.Results) == 1, "%s, by %q, outdated: %t", text, order, outdated)
				}
			}
		})
	}
}

func TestASearchByVectorNamesTheSignsThatItCannotObey(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9)
		var embedded []float32
		s.tamper = func(req *wire.ShardSearchRequest) { embedded = req.Vector }
		ask := func(req *request) (interpreted string, _ []float32) {
			req.User, req.Mode = "ana", picketv1.SearchMode_SEARCH_MODE_VECTOR
			resp, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			return resp.Interpreted, embedded
		}
		for text, sign := range map[string]string{
			"flood -cargo": "cargo", "flood AND roof": "AND", "flood subsid*": "subsid*", "flood line:marine": "line:", "flood NEAR roof": "NEAR",
			"+flood": "+flood", `“burst pipe”`: "quotation marks", "(flood OR roof": "plain words",
		} {
			for _, vector := range [][]float32{nil, anyVector} {
				interpreted, _ := ask(&request{Text: text, Vector: vector})
				require.Contains(s.t, interpreted, sign, text)
			}
			interpreted, _ := ask(&request{Text: text, Plain: true})
			require.Empty(s.t, interpreted, text)
		}
		interpreted, ofFlood := ask(&request{Text: "flood"})
		require.Empty(s.t, interpreted)
		_, withoutCargo := ask(&request{Text: "flood -cargo"})
		require.Equal(s.t, ofFlood, withoutCargo, "an excluded word is not sought")

		_, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "subsid*", Mode: picketv1.SearchMode_SEARCH_MODE_VECTOR})
		require.ErrorContains(s.t, err, "search by keyword")
	})
}
