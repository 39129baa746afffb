package fanout

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestALargeReplyThatIsArrivingIsSeldomAskedForAgain(t *testing.T) {
	for _, c := range []struct {
		isArriving bool
		takes      time.Duration
		copies     int32
	}{{true, 4 * time.Second, 1}, {true, 12 * time.Second, 2}, {false, 4 * time.Second, 3}} {
		runScript(t, 1, 3, func(s *script) {
			blob := s.blobAt(0, "text")
			change(s.nodes[0], func(n *fakeNode) {
				n.isSending.Store(c.isArriving)
				n.blob, n.delay = blob, func(m wire.Method, _ string) time.Duration {
					if m == wire.MethodFetch && n.large > 0 {
						return c.takes
					}
					return time.Millisecond
				}
			})
			_, err := s.FetchRemains(s.t.Context(), s.layout, content.Key{Doc: "0", ID: 1}, 0)
			require.NoError(s.t, err)
			var copies int32
			for _, n := range s.nodes[0] {
				copies += n.patient.Load()
			}
			require.Equal(s.t, c.copies, copies)
		})
	}
}

func TestALargeReadLeavesAReplicaThatFallsSilentInMidReply(t *testing.T) {
	for ping, movesOn := range map[time.Duration]bool{80 * time.Millisecond: false, time.Minute: true} {
		runScript(t, 1, 3, func(s *script) {
			blob := s.blobAt(0, "text")
			var first atomic.Pointer[fakeNode]
			change(s.nodes[0], func(n *fakeNode) {
				n.isSending.Store(true)
				n.blob, n.delay = blob, func(wire.Method, string) time.Duration {
					if n.large > 0 && first.CompareAndSwap(nil, n) {
						return 4 * time.Second
					} else if first.Load() == n {
						return ping
					}
					return time.Millisecond
				}
			})
			began := time.Now()
			_, err := s.FetchRemains(s.t.Context(), s.layout, content.Key{Doc: "0", ID: 1}, 0)
			require.NoError(s.t, err)
			require.Equal(s.t, movesOn, time.Since(began) < 300*time.Millisecond, time.Since(began))
		})
	}
}

func TestContentIsAbsentOnlyIfEveryNodeThatCouldHaveItSaysSo(t *testing.T) {
	runScript(t, 2, 2, func(s *script) {
		fetch := func(l *Layout) error {
			_, err := s.FetchRemains(s.t.Context(), l, content.Key{Doc: "d", ID: 1}, 0)
			require.Error(s.t, err)
			return err
		}
		require.ErrorIs(s.t, fetch(s.layout), ErrAbsent)

		placement, err := FirstPlacement([]int{0, 1, 2}).MarshalVT()
		require.NoError(s.t, err)
		grown, err := s.Layout(placement)
		require.NoError(s.t, err)
		require.NotErrorIs(s.t, fetch(grown), ErrAbsent, "this host's cluster.json lacks shard 2")

		old := *s.layout
		old.config = &cluster.Config{}
		require.NotErrorIs(s.t, fetch(&old), ErrAbsent, "nodes have come or gone since the fetch began")

		pause(s.nodes[1][0])
		require.NotErrorIs(s.t, fetch(s.layout), ErrAbsent)
	})
}

func TestTheFullestCopyIsFoundWhicheverReplicaHasIt(t *testing.T) {
	for whole := range 3 {
		runScript(t, 1, 3, func(s *script) {
			blob := s.blobAt(0, "text")
			erased := func() []uint32 {
				found, err := s.FetchFullest(s.t.Context(), s.layout, blob.Key(), 0)
				require.NoError(s.t, err)
				return found.Blanks()
			}
			change(s.nodes[0], func(n *fakeNode) { n.blob = blob.Blank([]uint32{0}) })
			require.Len(s.t, erased(), 1)
			change(s.nodes[0][whole:whole+1], func(n *fakeNode) { n.blob = blob })
			require.Empty(s.t, erased())
		})
	}
}

// Every replica has a wrong word in memory, as they would after copying one segment.
func TestTextThatFailsItsSealIsFetchedFromTheDurableContent(t *testing.T) {
	runScript(t, 1, 3, func(s *script) {
		blob := s.sealer.Encode(1, &picketv1.Document{Id: "1", Chunks: []*picketv1.Chunk{{Text: "flood is covered"}}})
		stored := blob.AppendPassage(nil, 0)
		change(s.nodes[0], func(n *fakeNode) {
			n.scores, n.passage = []float32{1}, func(req *wire.FetchRequest) []byte {
				if req.Stored {
					return stored
				}
				return bytes.Replace(stored, []byte("flood"), []byte("theft"), 1)
			}
		})
		found, _ := s.search(Caller{}, 1)
		winner := found.candidate(&found.sources[0], 0)
		missing, err := found.Open(s.t.Context(), []*Candidate{winner}, func() error { return nil })
		require.NoError(s.t, err)
		require.Empty(s.t, missing)
		require.True(s.t, found.sources[0].storedText)
	})
}
