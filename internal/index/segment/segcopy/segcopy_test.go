package segcopy

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestWhichOffersSuit(t *testing.T) {
	afterLoad, routine := Merge{Rows: 25e6, Largest: 1e6, Ratio: 16}, Merge{Rows: 25.8e6, Largest: 25e6, Ratio: 16}
	for name, c := range map[string]struct {
		merge Merge
		rows  uint64
		suits bool
	}{
		"the same merge":                 {afterLoad, 25e6, true},
		"one from the load's middle":     {afterLoad, 21e6, false},
		"the same, while a load goes on": {Merge{Rows: 25e6, Largest: 1e6, Ratio: 0.25}, 21e6, true},
		"one made a few minutes ago":     {routine, 25.6e6, true},
		"another's largest input":        {routine, 25e6, false},
		"far more than the merge":        {Merge{Rows: 2e6, Largest: 1e6, Ratio: 16}, 25e6, false},
	} {
		assert.Equal(t, c.suits, c.merge.suits(&wire.SegmentOffer{LiveRows: c.rows}), name)
	}
}

// Each replica knows only the one before it, and takes its files as they grow.
func TestFilesOfManyPiecesPassAlongAChain(t *testing.T) {
	files := map[string][]byte{
		"s.long": make([]byte, 5*pieceSize+1), "s.even": make([]byte, pieceSize), "s.empty": {},
	}
	source := New(Config{Dir: t.TempDir()})
	for name, data := range files {
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		require.NoError(t, os.WriteFile(filepath.Join(source.Dir, name), data, 0o600))
	}
	source.Offer(map[string]int{"s": 100})

	var copying sync.WaitGroup
	for range 3 {
		e := New(Config{
			Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Call: callTo(source),
			Peers: func() []string { return []string{"previous"} },
		})
		source = e
		copying.Go(func() {
			assert.Eventually(t, func() bool {
				copied, _ := e.Obtain(t.Context(), Merge{Rows: 100, Largest: 10})
				return copied == "s"
			}, time.Minute, time.Millisecond)
			for name, want := range files {
				got, err := os.ReadFile(filepath.Join(e.Dir, name))
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(want, got), name)
			}
		})
	}
	copying.Wait()
}

func callTo(peer *Exchange) func(context.Context, string, wire.Method, []byte) ([]byte, error) {
	return func(ctx context.Context, _ string, m wire.Method, body []byte) ([]byte, error) {
		for m == wire.MethodListSegments && len(peer.List().Offers) == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if m == wire.MethodListSegments {
			return peer.List().MarshalVT()
		}
		var req wire.ReadSegmentRequest
		if err := req.UnmarshalVT(body); err != nil {
			return nil, err
		}
		return peer.Read("next", &req)
	}
}
