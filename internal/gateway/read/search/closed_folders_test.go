package search

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// answerBesideHidden searches slow shards, which believe that Ana may see the folder "lost" and that the document "moved" is still
// in it. The folder's other documents have the hidden text.
func answerBesideHidden(t *testing.T, hidden string, documents int, req *request) (resp *picketv1.SearchResponse) {
	runScript(t, func(s *script) {
		s.putClaims(false)
		s.mu.Lock()
		s.isFaithful = true
		s.putTexts("moved", "lost", nil, "some minutes of a long meeting")
		for i := range documents {
			s.putTexts(fmt.Sprint("deal", i), "lost", nil, hidden, hidden, hidden)
		}
		s.indexed = s.latest()
		s.mu.Unlock()
		s.move("moved", "a")
		s.delay.Store(int64(900 * time.Millisecond))
		resp, _ = s.waits(req)
	})
	return resp
}

func TestASlowSearchOfStaleShardsTellsNothingOfALostFolder(t *testing.T) {
	for _, c := range []struct {
		hidden string
		req    *request
	}{
		{"quillfeather", &request{Text: "quillfeather minutes", Plain: true, Limit: 1}},
		{"quillfeather", &request{Text: "quillfeather minutes"}},
		{"quillfeather", &request{Text: "quillfeather minutes", Count: true}},
		{"minutes", &request{Text: "minutes", Limit: 1}},
		{"mniutes", &request{Text: "hail mniutes"}}, // a hidden word spares the early survey, and must not spare the correction
		{"mniutes", &request{Text: "mniutes"}},
		{"minuets", &request{Text: "hail minuest"}},
	} {
		want := answerBesideHidden(t, "", 0, c.req)
		require.NotEmpty(t, want.Results, c.req)
		for _, hidden := range []string{"other", c.hidden} {
			require.Equal(t, whole(want), whole(answerBesideHidden(t, hidden, 400, c.req)), "%v beside %s", c.req, hidden)
		}
	}
}

// Ana has lost a folder, and one document has just left it. Whether she finds that must not tell how near the others are to her vector.
func TestASearchOfStaleShardsByAVectorTellsNothingOfALostFolder(t *testing.T) {
	for _, hidden := range []float32{0.1, 0.9} {
		runScript(t, func(s *script) {
			s.isFaithful = true
			for i := range 200 {
				s.put(fmt.Sprint("deal", i), "lost", 1, hidden)
			}
			s.put("earlier", "lost", 1, 0.5)
			s.put("later", "lost", 1, 0.4)
			s.move("earlier", "a")
			s.catchUp()
			s.move("later", "a")
			require.Equal(t, []string{"earlier/0", "later/0"}, s.find(&request{Limit: 2}), hidden)
		})
	}
}
