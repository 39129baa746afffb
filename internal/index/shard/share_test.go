package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/segment/segcopy"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// A replicaSet is shards that see the same changes, and share their merges without sockets.
type replicaSet struct {
	twins     []*twin
	exchanges map[string]*segcopy.Exchange
	// tamper, if set, may change or fail each piece of a segment.
	tamper func(piece []byte) error

	mu  sync.Mutex
	log strings.Builder
}

func newReplicaSet(t *testing.T, replicas int, tamper func([]byte) error) *replicaSet {
	set := &replicaSet{exchanges: map[string]*segcopy.Exchange{}, tamper: tamper}
	names := make([]string, replicas)
	for i := range names {
		names[i] = fmt.Sprint("replica-", i)
	}
	tuning, log := small, slog.New(slog.NewTextHandler(set, nil))
	tuning.batchRows, tuning.minorRows = 100, tuning.costlyRows
	for i, name := range names {
		w := newTwin(t, 1, tuning) // the same seed makes the same documents
		w.shard.Close()
		w.shard = open(w.dir, embed.DefaultSpace, w.source, log, tuning)
		set.twins = append(set.twins, w)
		set.exchanges[name] = segcopy.New(segcopy.Config{
			Dir: w.dir, Self: name, Log: log, Call: set.callsOf(name),
			Peers: func() []string { return slices.Delete(slices.Clone(names), i, i+1) },
		})
	}
	for i, w := range set.twins {
		w.shard.Share(set.exchanges[names[i]])
		w.grant("folder:f", "user:ana")
		w.fill("d", 50, in("f")) // 200 rows, in two segments that wait for Settle
	}
	for _, w := range set.twins {
		w.shard.Settle()
	}
	for _, w := range set.twins {
		w.awaitMerges()
	}
	return set
}

func (set *replicaSet) Write(line []byte) (int, error) {
	set.mu.Lock()
	defer set.mu.Unlock()
	return set.log.Write(line)
}

func (set *replicaSet) logged(text string) int {
	set.mu.Lock()
	defer set.mu.Unlock()
	return strings.Count(set.log.String(), text)
}

func (set *replicaSet) callsOf(caller string) func(context.Context, string, wire.Method, []byte) ([]byte, error) {
	return func(_ context.Context, peer string, m wire.Method, body []byte) ([]byte, error) {
		if m == wire.MethodListSegments {
			return set.exchanges[peer].List().MarshalVT()
		}
		var req wire.ReadSegmentRequest
		if err := req.UnmarshalVT(body); err != nil {
			return nil, err
		}
		piece, err := set.exchanges[peer].Read(caller, &req)
		if len(piece) > 0 && set.tamper != nil {
			err = set.tamper(piece)
		}
		return piece, err
	}
}

func (set *replicaSet) requireWhole(t *testing.T) {
	for _, w := range set.twins {
		require.Equal(t, 200, w.count("user:ana"))
		require.Equal(t, 1, w.shard.Stats().Segments)
		require.Eventually(t, func() bool { return len(w.files("")) == len(suffixes()) }, time.Minute, time.Millisecond)
	}
}

func TestAMergeIsMadeOnceForAShard(t *testing.T) {
	set := newReplicaSet(t, 10, nil)
	set.requireWhole(t)
	require.Eventually(t, func() bool { return set.logged("adopted a peer's") == 9 }, time.Minute, time.Millisecond)
	require.Equal(t, 1, set.logged("merged segments"))
}

func TestReplicasThatAreBeingSearchedWaitForAPeersTurn(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "merged.vectors"), []byte("rows"), 0o600))
	set, names := &replicaSet{exchanges: map[string]*segcopy.Exchange{}}, []string{"source", "first", "second"}
	for i, name := range names {
		set.exchanges[name] = segcopy.New(segcopy.Config{
			Dir: dir, Self: name, Log: quiet, Call: set.callsOf(name),
			Peers: func() []string { return slices.Delete(slices.Clone(names), i, i+1) },
		})
		dir = t.TempDir()
	}
	set.exchanges["source"].Offer(map[string]int{"merged": 1000})
	routine := segcopy.Merge{Rows: 1000, Largest: 950, Searched: true}

	copied, _ := set.exchanges["first"].Obtain(ctx, routine)
	require.Equal(t, "merged", copied)
	copied, mergeHere := set.exchanges["second"].Obtain(ctx, routine)
	require.Empty(t, copied)
	require.False(t, mergeHere)

	set.exchanges["first"].Finish()
	require.Eventually(t, func() bool {
		copied, _ = set.exchanges["second"].Obtain(ctx, routine)
		return copied == "merged"
	}, time.Minute, 10*time.Millisecond)
}

func TestALoadThatGoesOnEndsAMerge(t *testing.T) {
	tuning := small
	tuning.rewriteRate = 1e-3 // any inflow is a load
	w := newTwin(t, 1, tuning)
	w.fill("d", 10, in("f"))
	ctx, stop := w.shard.untilOvertaken(t.Context(), 200)
	defer stop()
	w.fill("few", 10, in("f"))
	watch.Never(t, func() bool { return ctx.Err() != nil }, 2*overtakenEvery, overtakenEvery/4)
	w.fill("many", 30, in("f"))
	require.Eventually(t, func() bool { return ctx.Err() != nil }, time.Minute, time.Millisecond)
}

func TestAReplicaMergesForItselfIfCopiesFail(t *testing.T) {
	for name, tamper := range map[string]func([]byte) error{
		"damaged": func(piece []byte) error { piece[len(piece)/2] ^= 1; return nil },
		"cut off": func([]byte) error { return errors.New("the peer has gone") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			set := newReplicaSet(t, 2, tamper)
			set.requireWhole(t)
			require.Equal(t, 2, set.logged("merged segments"))
			require.Zero(t, set.logged("adopted"))
		})
	}
}

// The peer's segment is of another moment: it has documents that are gone here, and lacks others.
func TestAnAdoptedSegmentChangesNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := world{newTwin(t, seed, small), 100, 30, 5, seed%2 == 0}
			s := w.shard
			s.stop() // the test does the workers' jobs
			s.workers.Wait()
			for s.Stats().Documents < 30 {
				w.change()
			}
			found, kept, rests := 0, 0, 0
			between := func() {
				for range 4 {
					hits, _ := w.check(w.randomQuery())
					found += len(hits)
					kept += w.checkPassages(hits[:min(len(hits), 8)], s.hasWords()) // large postings need the workers
				}
				w.change()
			}
			for round := range 30 {
				path := filepath.Join(w.dir, fmt.Sprint("peer", round))
				saveAsPeer(w, path)
				between()
				between()
				copied, err := s.loadSegment(t.Context(), path)
				require.NoError(t, err)
				h, err := s.planAdoption(t.Context(), copied)
				require.NoError(t, err)
				rests += len(h.outputs()) - 1
				for _, step := range []func(){h.watch, h.prepare, h.install, h.readdress} {
					between()
					step()
				}
				require.Empty(t, s.forwarded)
				between()
			}
			require.Greater(t, found, 300, "too few hits to show anything")
			require.Positive(t, kept)
			require.Positive(t, rests)
		})
	}
}

// saveAsPeer saves a merge of the shard's segments, in which one row is erased, and leaves the shard as it was.
func saveAsPeer(w world, path string) {
	s := w.shard
	theirs, _, err := s.build(w.t.Context(), s.segments, s.survivors(s.segments))
	require.NoError(w.t, err)
	defer theirs.close()
	row := uint32(w.rng.IntN(theirs.Rows()))
	require.NoError(w.t, theirs.erase([]sets.Run{{Start: row, End: row + 1}}, ""))
	require.NoError(w.t, theirs.save(path))
}

func TestErasingWaitsForAReaderAndThenRefusesItsEdition(t *testing.T) {
	set := newReplicaSet(t, 1, nil)
	w, exchange := set.twins[0], set.exchanges["replica-0"]
	set.requireWhole(t)
	var offer *wire.SegmentOffer
	var before []byte
	var err error
	req := &wire.ReadSegmentRequest{Suffix: vectorsSuffix}
	require.Eventually(t, func() bool {
		offers := exchange.List().Offers
		if len(offers) != 1 || offers[0].LiveRows != 200 {
			return false
		}
		offer, req.Edition = offers[0], offers[0].Edition
		before, err = exchange.Read("reader", req)
		return err == nil
	}, time.Minute, time.Millisecond)

	w.update(Update{Doc: "d0"})
	w.shard.Erase()
	require.Eventually(t, func() bool {
		again, err := exchange.Read("reader", req)
		require.NoError(t, err)
		require.Equal(t, before, again)
		_, err = exchange.Read("latecomer", req)
		_, _ = exchange.Read("latecomer", &wire.ReadSegmentRequest{Done: true})
		return err != nil
	}, time.Minute, time.Millisecond)

	_, err = exchange.Read("reader", &wire.ReadSegmentRequest{Done: true})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return exchange.List().Offers[0].Edition != offer.Edition },
		time.Minute, time.Millisecond)
	after, err := os.ReadFile(filepath.Join(w.dir, offer.Name+vectorsSuffix))
	require.NoError(t, err)
	require.NotEqual(t, before, after)
	_, err = exchange.Read("reader", req)
	require.ErrorContains(t, err, "has changed")
}
