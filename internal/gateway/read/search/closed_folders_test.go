package search

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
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

// A search by a vector alone names the lost folder, so its shard skips a document that has just left it. That move is a grant
// which the shard lacks, and promise 5 lets it be late, but no longer than any other.
func TestADocumentThatLeftALostFolderIsLateByVectorOnlyAsAnyGrantIs(t *testing.T) {
	runScript(t, func(s *script) {
		s.isFaithful = true
		for i := range 200 {
			s.put(fmt.Sprint("deal", i), "lost", 1, 0.9)
		}
		s.put("earlier", "lost", 1, 0.5)
		s.put("later", "lost", 1, 0.4)
		s.move("earlier", "a")
		s.catchUp()
		ctx, stop := context.WithCancel(s.t.Context())
		defer stop()
		go s.service.Index.WatchLag(ctx, [2]fanout.Store{scriptStore{s, token.Permissions}, scriptStore{s, token.Versions}})
		time.Sleep(time.Second)
		s.move("later", "a")
		require.Equal(t, []string{"earlier/0"}, s.find(&request{}))

		time.Sleep(fanout.MaxLag + time.Second)
		require.Equal(t, []string{"earlier/0", "partial"}, s.find(&request{}))
		s.catchUp()
		require.Equal(t, []string{"earlier/0", "later/0"}, s.find(&request{}))
	})
}

// A scriptStore is a fanout.Store.
type scriptStore struct {
	*script
	of token.Store
}

func (s scriptStore) Newest() *wire.Point {
	s.mu.Lock()
	defer s.mu.Unlock()
	return pairAt(s.latest())[s.of].Wire()
}

func (scriptStore) Silence() time.Duration { return 0 }

func (scriptStore) LastChangeAt(context.Context, time.Time) (*wire.Point, error) { return nil, nil }
