package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A heldFeed is read and applied a step at a time.
type heldFeed struct {
	*replica
	t       *testing.T
	store   *fakeStore
	applied []uint64
}

func newHeldFeed(t *testing.T) *heldFeed {
	h := &heldFeed{replica: &replica{node: &node{}, subscribed: keys.NewSet(keys.Control), missing: newMissingSet()}, t: t, store: newFakeStore(1)}
	f := &h.versions
	f.at, f.holding, f.release = h.store.point(), holding{time.Hour, 4}, time.NewTimer(time.Hour)
	f.apply = func(_ []*wire.Op, revision uint64) error {
		h.applied = append(h.applied, revision)
		return nil
	}
	return h
}

// read reports whether the held changes are due after one more batch. meanwhile runs while that is on its way.
func (h *heldFeed) read(mayHold bool, meanwhile func()) bool {
	req := h.nextRequest(&h.versions)
	batch, err := h.store.since(req)
	require.NoError(h.t, err)
	meanwhile()
	return h.take(&h.versions, req, batch, mayHold)
}

func TestChangesAreHeldOnlyWhileTheyAreFewAndNobodyNeedsThem(t *testing.T) {
	plain := &wire.Op{Key: keys.HoldKey}
	for name, story := range map[string]struct {
		ops            []*wire.Op
		mayHold, isDue bool
	}{
		"one more":             {[]*wire.Op{plain}, true, false},
		"enough":               {[]*wire.Op{plain, plain, plain}, true, true},
		"somebody waits":       {[]*wire.Op{plain}, false, true},
		"the stream has ended": {nil, true, true},
		"an epoch":             {[]*wire.Op{{Key: keys.EpochKey}}, true, true},
		"a placement":          {[]*wire.Op{{Key: keys.PlacementKey}}, true, true},
	} {
		h := newHeldFeed(t)
		h.store.write(plain)
		require.False(t, h.read(true, func() {}))
		if story.ops != nil {
			h.store.write(story.ops...)
		}
		require.Equal(t, story.isDue, h.read(story.mayHold, func() {}), name)
	}

	h := newHeldFeed(t)
	h.store.write(plain)
	h.read(true, func() {})
	h.store.wipe(2)
	require.True(t, h.read(true, func() {}))
	require.ErrorIs(t, h.advanceByHeld(&h.versions), errStartOver)
}

// The timer applies what is held at any moment, and the shard's buckets change and change back, also while a batch is on its way.
func TestHeldChangesAreAppliedOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		h, random := newHeldFeed(t), rand.New(rand.NewPCG(seed, 3))
		disturb := func() {
			for range random.IntN(4) {
				if random.IntN(2) == 0 {
					require.NoError(t, h.advanceByHeld(&h.versions))
				} else {
					h.subscribed = keys.NewSet(keys.Control, keys.Bucket(random.IntN(2)))
				}
			}
		}
		var written []uint64
		for range 40 {
			written = append(written, h.store.write(&wire.Op{Key: keys.HoldKey}))
			if h.read(true, disturb) {
				require.NoError(t, h.advanceByHeld(&h.versions))
			}
			disturb()
		}
		h.read(false, func() {})
		require.NoError(t, h.advanceByHeld(&h.versions))
		require.Equal(t, written, h.applied, "seed %d", seed)
	}
}

// The rules go on changing throughout, so the feeds hold what they read, and nobody asks for progress.
func TestAShardCatchesUpAmidASteadyStream(t *testing.T) {
	w := newWorld(t)
	grants := 0
	churn := func() uint64 {
		grants++
		w.versions.write()
		return w.permissions.write(&wire.Op{Key: keys.FactKey("folder:other", keys.Viewer, fmt.Sprint("user:", grants))})
	}
	for range 2 * followBurst {
		churn()
		time.Sleep(5 * time.Millisecond) // so that each is a reply of its own
	}
	w.put("claim", shard0...)
	w.commit(w.put("retracted", shard0...), 0, true)
	last := churn()
	w.eventually(func() bool {
		churn()
		docs, progress, err := w.search(shard0[0])
		return err == nil && fmt.Sprint(docs) == "[claim]" && progress.Permissions >= last
	})
}
