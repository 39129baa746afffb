package index

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestCommittedContentIsFoundAndRetractedContentIsNot(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", shard0...)
	w.put("b", shard0...)
	w.stage("never committed", shard0...)
	w.requireFinds(shard0, "a", "b")
	before := w.status(shard0[0]).Digest

	w.stop(shard0[1])
	w.commit(a, 0, true)
	w.start(shard0[1])
	w.requireFinds(shard0, "b")
	require.NotEqual(t, before, w.status(shard0[0]).Digest)
}

func TestMissingContentIsFetchedFromWhoeverHasIt(t *testing.T) {
	w := newWorld(t)
	w.put("from a peer", shard0[0])
	w.put("from the stand-in", shard1...)
	w.commit(w.stage("from anywhere", shard1[1]), 0, false)
	w.requireFinds(shard0, "from a peer", "from anywhere", "from the stand-in")

	w.stop(shard0[0])
	require.NoError(t, os.RemoveAll(w.dataDir(shard0[0])))
	w.start(shard0[0])
	w.eventually(func() bool {
		docs, _, err := w.search(shard0[0])
		return err == nil && len(docs) == 3
	})
}

func TestUnreachableContentIsOwnedUpToAndHoldsNothingElseUp(t *testing.T) {
	w := newWorld(t)
	old := w.put("old", shard0...)
	w.caughtUp(shard0...)
	lost := w.stage("lost", shard1...)
	w.stop(shard1...)
	revision := w.commit(lost, 1, false)
	w.commit(old, 0, true)
	w.put("new", shard0...)
	w.eventually(func() bool {
		docs, progress, _ := w.search(shard0[0])
		covered := keys.Set(progress.GetCovers()).Has(keys.Partition("lost"))
		require.False(t, covered && progress.Versions >= revision, "it claims what it lacks")
		return fmt.Sprint(docs) == "[new]" && !covered && progress.Versions > revision
	})
	require.Contains(t, w.status(shard0[0]).Problem, "no index node that answers")

	w.stop(shard0[0])
	w.start(shard0[0])
	w.eventually(func() bool { _, _, err := w.search(shard0[0]); return err == nil })
	docs, progress, _ := w.search(shard0[0])
	require.Equal(t, []string{"new"}, docs)
	require.False(t, keys.Set(progress.Covers).Has(keys.Partition("lost")))
	require.True(t, keys.Set(progress.Covers).Has(keys.Partition("new")))
	require.False(t, w.status(shard0[0]).Ready)

	w.start(shard1[0])
	w.requireFinds(shard0, "lost", "new")
	require.Empty(t, w.status(shard0[0]).Problem)
}

func TestCutOffItServesStaleHintsButNotAfterAStart(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", shard0...)
	w.caughtUp(shard0...)
	w.versions.edit(func() { w.versions.cutOff = true })
	w.stop(shard0[1])
	w.start(shard0[1])

	docs, _, err := w.search(shard0[0])
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, docs)
	w.eventually(func() bool { return bytes.Contains([]byte(w.status(shard0[1]).GetProblem()), []byte("version store")) })
	_, _, err = w.search(shard0[1])
	require.Equal(t, refusal.CatchingUp, refusal.ReasonOf(err))
	require.True(t, w.holds(shard0[1], a))

	w.versions.edit(func() { w.versions.cutOff = false })
	w.requireFinds(shard0, "a")
}

func TestDamagedContentIsRepaired(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", shard0...)
	w.caughtUp(shard0...)
	w.stop(shard0[0])
	path := filepath.Join(w.dataDir(shard0[0]), "content", "00000001.blobs")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(data, []byte("text of"), []byte("test of"), 1), 0o600))
	w.start(shard0[0])
	w.eventually(func() bool { return w.holds(shard0[0], a) })
	w.requireFinds(shard0, "a")
}

func TestAMalformedBlobIsRefused(t *testing.T) {
	w := newWorld(t)
	err := w.peers[shard0[0]].Call(t.Context(), wire.MethodStage, &wire.StageRequest{Blobs: [][]byte{[]byte("nonsense")}}, &wire.Empty{})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}

func TestOnlyAClosedEpochMakesContentDead(t *testing.T) {
	w := newWorld(t)
	name := shard0[0]
	superseded, retracted := w.put("a", shard0...), w.put("b", shard0...)
	live, abandoned := w.put("a", shard0...), w.stage("c", shard0...)
	w.commit(retracted, 0, true)
	w.advanceEpoch(1)
	slow := w.stage("slow", shard0...)
	w.advanceEpoch(1)
	w.eventually(func() bool {
		return !w.holds(name, superseded) && !w.holds(name, retracted) && !w.holds(name, abandoned)
	})
	time.Sleep(5 * sweepEvery)
	w.commit(slow, 0, false)
	w.awaitSweeps(name)
	require.True(t, w.holds(name, live) && w.holds(name, slow))
	w.requireFinds(shard0, "a", "slow")
}

func TestAPinStopsReclaiming(t *testing.T) {
	w := newWorld(t)
	superseded := w.put("a", shard0...)
	w.versions.write(&wire.Op{Key: append(bytes.Clone(keys.PinPrefix), 'x'), Value: keys.PinValue(time.Now().Add(time.Hour))})
	w.put("a", shard0...)
	w.advanceEpoch(2)
	watch.Never(t, func() bool { return !w.holds(shard0[0], superseded) }, 20*sweepEvery, sweepEvery)
	w.versions.write(&wire.Op{Key: append(bytes.Clone(keys.PinPrefix), 'x'), Value: keys.PinValue(time.Now().Add(-time.Hour))})
	w.eventually(func() bool { return !w.holds(shard0[0], superseded) })
}

func TestContentOutlivesItsStores(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", shard0...)
	w.caughtUp(shard0...)
	w.permissions.wipe(11)
	w.versions.wipe(12 << 56) // of another origin
	w.place(0, -1)
	w.awaitSweeps(shard0[0])
	w.requireFinds(shard0)
	require.True(t, w.holds(shard0[0], a))
	require.Contains(t, w.status(shard0[0]).Problem, "earlier history")
}

func TestAStandInKeepsContentUntilEveryOwnerHasIt(t *testing.T) {
	w := newWorld(t)
	w.stop(shard0[1])
	a := w.put("a", shard1...)
	w.requireFinds(shard0[:1], "a")
	w.awaitSweeps(shard1[0])
	require.True(t, w.holds(shard1[0], a))

	w.start(shard0[1])
	w.eventually(func() bool { return !w.holds(shard1[0], a) && !w.holds(shard1[1], a) })
	w.awaitSweeps(shard0[0])
	require.True(t, w.holds(shard0[0], a) && w.holds(shard0[1], a))
}

func TestANodeVouchesOnlyAsOwnerUnderTheSamePlacement(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", everyone...)
	w.caughtUp(everyone...)
	vouches := func(name string, history, generation uint64) bool {
		var resp wire.HoldsResponse
		require.NoError(t, w.peers[name].Call(t.Context(), wire.MethodHolds, &wire.HoldsRequest{
			Slots: []*wire.Slot{{Document: keys.Hash("a"), Content: a.ID}}, Vouch: &wire.HoldsRequest_Vouch{History: history, Generation: generation},
		}, &resp))
		return resp.Held[0]
	}
	require.True(t, vouches(shard0[0], 2, 1))
	require.False(t, vouches(shard0[0], 2, 2))
	require.False(t, vouches(shard0[0], 3, 1))
	require.False(t, vouches(shard1[0], 2, 1))
}

func TestPartitionsMoveAwayAndBack(t *testing.T) {
	w := newWorld(t)
	a, b := w.put("a", shard0...), w.put("b", shard0...)
	c := w.stage("c", shard0...)
	var once sync.Once
	w.versions.edit(func() {
		w.versions.duringScan = func() { once.Do(func() { w.commit(c, 0, false); w.commit(b, 0, true) }) }
	})
	w.place(0, 1)
	w.eventually(func() bool { docs, _, _ := w.search(shard1[0]); return fmt.Sprint(docs) == "[a c]" })
	w.requireFinds(everyone, "a", "c")

	w.place(1, -1)
	w.advanceEpoch(2)
	w.caughtUp(everyone...)
	w.eventually(func() bool {
		docs, progress, _ := w.search(shard0[0])
		covered := keys.Set(progress.Covers).Has(keys.Partition("a"))
		require.True(t, !covered || len(docs) == 2, "it covers what it has forgotten")
		return !covered && !w.holds(shard0[0], a) && !w.holds(shard0[1], a)
	})

	w.permissions.write(&wire.Op{Key: keys.FactKey("doc:c", keys.Blocked, "user:ana")})
	w.put("d", shard1...)
	w.place(1, 0)
	w.requireFinds(everyone, "a", "d")
}

func TestContentThatCouldNotBeStoredIsNotCalledLost(t *testing.T) {
	w := newWorld(t)
	dir := filepath.Join(w.dataDir(shard0[0]), "content")
	require.NoError(t, os.Rename(dir, dir+".away")) // which fails writes, as a full disk does
	revision := w.commit(w.stage("memo", shard0[1]), 0, false)
	w.eventually(func() bool {
		_, progress, _ := w.search(shard0[0])
		return progress.GetVersions() >= revision // it no longer waits for the content
	})
	require.Contains(t, w.status(shard0[0]).Problem, "can't store content")

	require.NoError(t, os.Rename(dir+".away", dir))
	w.stage("other", shard0[0]) // a write that succeeds shows that the disk is well
	require.NotContains(t, w.status(shard0[0]).Problem, "no index node that answers")
	w.requireFinds(shard0, "memo")
}
