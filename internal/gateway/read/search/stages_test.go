package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// whole is summary, with the corrections.
func whole(resp *picketv1.SearchResponse) []string { return append(summary(resp), resp.Interpreted) }

// One patch gives a claim the name that is being corrected, and marks a memo. It comes after each number of calls in turn, and the
// shards index it as the mirror hears of it, before, or only when the search waits.
func TestACorrectionHoldsAtItsAnswersSnapshot(t *testing.T) {
	corrected := map[bool]bool{}
	for _, kind := range []*request{{}, {Count: true}, {Sort: "other:asc"}} {
		for step := range 72 {
			runScript(t, func(s *script) {
				s.mu.Lock()
				s.putTexts("letter", "a", nil, "Smith wrote")
				s.putTexts("memo", "a", nil, "cellar")
				s.putTexts("claim", "a", map[string]string{"who": "Jones"}, "flood")
				s.indexed = s.latest()
				s.beforeOtherCall = func() { s.indexed = s.latest() }
				s.beforeSearch = func() {
					if s.searches != step/3 {
						return
					}
					mirrored := s.mirrored
					s.patchTo("claim", map[string]string{"who": "Smyth"})
					s.patchTo("memo", map[string]string{"renamed": "yes"})
					switch step % 3 {
					case 0:
						s.indexed = s.latest()
					case 1:
						s.indexed, s.mirrored = s.latest(), mirrored
					}
				}
				s.mu.Unlock()
				req := proto.CloneOf(kind)
				req.User, req.Text, req.RequireComplete = "ana", "Smyth cellar", true
				resp, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				found := map[string]*picketv1.Result{}
				for _, r := range resp.Results {
					found[r.DocumentId] = r
				}
				isPatched := found["memo"].Metadata["renamed"] == "yes"
				require.Equal(s.t, isPatched, found["claim"] != nil, "%v at step %d", kind, step)
				require.False(s.t, isPatched && len(resp.Corrections) > 0, "%v at step %d", kind, step)
				corrected[len(resp.Corrections) > 0] = true
			})
		}
	}
	require.Len(t, corrected, 2)
}

// A patch makes another chunk of a listed document its best, after the shards have answered.
func TestASortedSearchHasTheBestChunkOfAPatchedDocument(t *testing.T) {
	runScript(t, func(s *script) {
		s.mu.Lock()
		s.putTexts("x", "a", map[string]string{"status": "closed"}, "a flood was one of several perils that were listed in passing", "roof leak")
		s.indexed = s.latest()
		s.beforeOtherCall = func() { s.indexed = s.latest() }
		s.beforeSearch = func() {
			if s.searches == scriptShards-1 {
				s.patchTo("x", map[string]string{"status": "open"})
			}
		}
		s.mu.Unlock()
		req := &request{User: "ana", Text: "flood OR (status:open AND roof AND leak)", Sort: "status:desc", RequireComplete: true}
		found, err := s.service.Search(s.t.Context(), req)
		require.NoError(s.t, err)
		require.Equal(s.t, "roof leak", found.Results[0].Text)
		require.Equal(s.t, whole(s.askAtRest(req, found)), whole(found))
	})
}

// Documents have more names than are indexed. Some lose their first, of any length, and the shards never hear of that.
func TestAWithheldNameCrowdsOutNoOtherOnAStaleShard(t *testing.T) {
	kinds := []*request{
		{Text: "okonjo"}, {Text: "okonjo storm"}, {Text: "okonjo", Count: true, Limit: 1}, {Text: "okonjo", Sort: "other:asc"}, {Text: "okonja"},
	}
	for seed := range uint64(40) {
		runScript(t, func(s *script) {
			random := rand.New(rand.NewPCG(seed, 3))
			informants := map[string]string{}
			s.mu.Lock()
			for _, doc := range strings.Fields("a b c d") {
				informants[doc] = strings.Repeat("Anne ", 3+random.IntN(3)) + "Quill"
				values := map[string]string{"informant": informants[doc], "witness": "Okonjo"}
				for i := range 15 {
					values[fmt.Sprint("party", i)] = fmt.Sprintf("Jan Maria Van Berg%c", 'a'+i)
				}
				s.putTexts(doc, "a", values, "storm damage", "hail")
			}
			s.indexed = s.latest()
			s.mu.Unlock()
			for _, doc := range strings.Fields("a b c")[random.IntN(3):] {
				marks := fingerprint.AllValues(&picketv1.Document{Metadata: map[string]string{"informant": informants[doc]}})
				s.write(doc, func(f *file) { f.withheld, f.withheldAt = marks, s.latest()+1 })
			}
			req := proto.CloneOf(kinds[seed%uint64(len(kinds))])
			req.User, req.RequireComplete = "ana", true
			found, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			require.NotEmpty(s.t, found.Results, "seed %d", seed)
			require.Equal(s.t, whole(s.askAtRest(req, found)), whole(found), "seed %d", seed)
		})
	}
}
