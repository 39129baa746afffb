package search

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

func finalizeProtocol(t *testing.T) {
	t.Cleanup(func() {
		_, err := protocol.Open(t.TempDir())
		require.NoError(t, err)
	})
	record, err := protocol.Open(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, record.Adopt(wire.RulesProtocol))
}

// putFloods gives three chunks both words of "flood roof", and four nearer ones only one.
func putFloods(s *script) {
	s.isFaithful = true
	for i := range 3 {
		s.put(fmt.Sprint("flood roof ", i), "a", 1, 0.3-float32(i)/100)
	}
	for i := range 4 {
		s.put(fmt.Sprint("flood ", i), "a", 1, 0.5-float32(i)/100)
	}
	s.put("flooding", "a", 1, 0.55)
	s.put("wordless", "a", 1, 0.6)
}

func TestTheFirstPageKeepsItsLastPlaceForTheNearestChunkWithAWord(t *testing.T) {
	finalizeProtocol(t)
	runScript(t, func(s *script) {
		putFloods(s)
		req := &request{Text: "flood roof", Limit: 3}
		require.Equal(t, []string{"flood roof 0/0", "flood roof 1/0", "flood 0/0"}, s.find(req))
		require.Equal(t, []string{"flood roof 2/0", "flooding/0", "flood 1/0"}, s.find(req))
		require.Equal(t, []string{"flood 2/0", "flood 3/0"}, s.find(req))

		require.Equal(t, []string{"flood roof 0/0"}, s.find(&request{Text: "flood roof", Limit: 1}))
		require.Equal(t, []string{"flooding/0", "flood 0/0"}, s.find(&request{Text: "flood roof", Limit: 5})[3:])
	})
}

// The shards haven't heard that the nearest chunks were moved away or retracted.
func TestNoHiddenChunkCostsTheNearestItsPlace(t *testing.T) {
	finalizeProtocol(t)
	runScript(t, func(s *script) {
		putFloods(s)
		for i := range 3 {
			if doc := fmt.Sprint("flood ", i); i == 1 {
				s.retract(doc, 0)
			} else {
				s.move(doc, "closed")
			}
			want := []string{"flood roof 0/0", fmt.Sprintf("flood %d/0", i+1)}
			require.Equal(t, want, s.find(&request{Text: "flood roof", Limit: 2}))
		}
	})
}

func TestTheNearestChunkCountsAgainstItsDocumentsCap(t *testing.T) {
	finalizeProtocol(t)
	runScript(t, func(s *script) {
		putFloods(s)
		s.put("attic x", "a", 1, 0.4, 0.58) // only its first chunk has the word "x/0"
		req := &request{Text: "attic x/0 flood", Limit: 3, MaxPerDocument: 1}
		require.Equal(t, "attic x/0", s.find(&request{Text: req.Text, Limit: 3, MaxPerDocument: 1})[0], "the best never gives way")

		s.put("flood attic x", "a", 1, 0.4)
		require.Equal(t, []string{"flood attic x/0", "attic x/0"}, s.find(&request{Text: req.Text, Limit: 3})[:2])
		found := s.find(req)
		require.Len(t, found, 3)
		require.Contains(t, found, "attic x/1")
		for req.PageToken != "" {
			found = append(found, s.find(req)...)
		}
		require.NotContains(t, found, "attic x/0")
		require.Len(t, found, 10)
	})
}

// offerNearest takes a match whose text has a word.
func (n fakeShard) offerNearest(req *wire.ShardSearchRequest, resp *wire.ShardSearchResponse, c *wire.Candidate) {
	isNearer := c.Similarity >= req.NearestFloor && (resp.Nearest == nil || c.Similarity > resp.Nearest.Similarity)
	if req.Keywords.WantsNearest && isNearer && n.wantsChunk(req, c.Document, c.Chunk) {
		resp.Nearest = c
	}
}
