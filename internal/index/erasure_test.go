package index

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/watch"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// onDisk reports whether a node's content files have the text.
func (w *world) onDisk(name, text string) bool {
	paths, _ := filepath.Glob(filepath.Join(w.dataDir(name), "content", "*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, []byte(text))
	})
}

func (w *world) awaitErased(names []string, texts ...string) {
	w.Helper()
	for _, name := range names {
		w.eventually(func() bool {
			return !slices.ContainsFunc(texts, func(text string) bool { return w.onDisk(name, text) })
		})
	}
}

func (w *world) pin(name string, life time.Duration) {
	key := append(bytes.Clone(keys.PinPrefix), name...)
	w.versions.write(&wire.Op{Key: key, Value: keys.PinValue(time.Now().Add(life))})
}

// putWithClause puts a document whose second chunk is "clause of" and its id. It returns what retracts that chunk.
func (w *world) putWithClause(doc string, to ...string) (key content.Key, retractClause func()) {
	blob := sealer.Encode(w.random.Uint64(), &picketv1.Document{Id: doc, Chunks: []*picketv1.Chunk{
		{Text: "text of " + doc, Vector: w.vector()}, {Text: "clause of " + doc, Vector: w.vector()},
	}})
	w.send(blob, to...)
	key = blob.Key()
	w.save(doc, &wire.Version{Number: 1, Content: key.ID, Chunks: 2})
	return key, func() {
		w.save(doc, &wire.Version{Number: 1, Content: key.ID, Chunks: 2, RetractedChunks: []uint32{1}, Marked: 1})
	}
}

func TestARetractedChunkIsErasedAndNeverCopied(t *testing.T) {
	w := newWorld(t)
	key, retractClause := w.putWithClause("a", shard0...)
	w.pin("backup0", time.Hour)
	retractClause()
	w.place(0, 1)
	w.requireFinds(everyone, "a")
	watch.Never(t, func() bool { return !w.onDisk(shard0[0], "clause of a") }, 20*sweepEvery, sweepEvery)
	require.False(t, w.onDisk(shard1[0], "clause of a") || w.onDisk(shard1[1], "clause of a"))

	backups := 0 // each begins before the last one ends
	w.eventually(func() bool {
		w.pin(fmt.Sprint("backup", backups+1), time.Hour)
		w.pin(fmt.Sprint("backup", backups), -time.Hour)
		backups++
		return !w.onDisk(shard0[0], "clause of a") && !w.onDisk(shard0[1], "clause of a")
	})
	w.stop(shard0[0])
	w.start(shard0[0])
	w.requireFinds(everyone, "a")
	require.True(t, w.holds(shard0[0], key))
}

func TestAStandInErasesRetractedChunksToo(t *testing.T) {
	w := newWorld(t)
	w.stop(shard0...)
	_, retractClause := w.putWithClause("a", shard1...)
	retractClause()
	w.awaitErased(shard1, "clause of a")
	w.start(shard0...)
	w.requireFinds(shard0, "a")
}

func TestANodeErasesAsSoonAsItIsBack(t *testing.T) {
	w := newWorld(t)
	name := shard0[0]
	w.stop(everyone...)
	w.config.Settings.StagingEpoch = time.Hour // no node runs for that long
	w.start(name)
	_, retractClause := w.putWithClause("a", name)
	retracted := w.put("retracted", name)
	w.put("superseded", name)
	for i := range 12 { // too many for a compaction
		w.put(fmt.Sprint(i), name)
	}
	w.stop(name)

	retractClause()
	w.save("retracted", &wire.Version{Number: 1, Content: retracted.ID, Chunks: 1, Retracted: true, Marked: 2})
	w.save("superseded", &wire.Version{Number: 2, Content: 1, Chunks: 1, Retracted: true})
	w.advanceEpoch(2)
	w.start(name)
	w.awaitErased([]string{name}, "clause of a", "text of retracted", "text of superseded")
	require.True(t, w.onDisk(name, "text of a"))
}

func TestAStoreThatWentBackCondemnsNothingUntilItIsReleased(t *testing.T) {
	w := newWorld(t)
	w.put("lost", shard0...)
	w.caughtUp(shard0...)
	w.stop(everyone...)
	w.versions.wipe(token.Successor(2, 4))
	w.versions.write(&wire.Op{Key: keys.LossKey, Value: []byte("went back")})
	w.place(0, -1)
	w.advanceEpoch(100)
	w.start(shard0...)
	w.caughtUp(shard0...)
	watch.Never(t, func() bool { return !w.onDisk(shard0[0], "text of lost") }, 20*sweepEvery, sweepEvery)
	w.versions.write(&wire.Op{Key: keys.LossKey, Deleted: true})
	w.awaitErased(shard0, "text of lost")
}

func TestAFollowerThatLacksACommitCondemnsNoCopyThatIsStagedAgain(t *testing.T) {
	w := newWorld(t)
	w.advanceEpoch(5)
	w.caughtUp(everyone...)
	w.versions.edit(func() { w.versions.lagsAt = w.versions.point().Revision })
	w.epoch = 0 // as for committed content
	for _, doc := range []string{"committed", "stray"} {
		blob := sealer.Encode(w.random.Uint64(), &picketv1.Document{Id: doc, Chunks: []*picketv1.Chunk{{Text: "text of " + doc, Vector: w.vector()}}})
		if doc == "committed" {
			w.commit(blob.Key(), 0, false)
		}
		w.send(blob, shard0...)
	}
	w.awaitErased(shard0, "text of stray")
	for _, name := range shard0 {
		require.True(t, w.onDisk(name, "text of committed"))
	}
	w.versions.edit(func() { w.versions.lagsAt = 0 })
	w.requireFinds(shard0, "committed")
}

func TestSupersededTextIsErasedThoughItsHeadIsDamaged(t *testing.T) {
	w := newWorld(t)
	name := shard0[0]
	w.put("policy", shard0...)
	w.stop(name)
	path := filepath.Join(w.dataDir(name), "content", "00000001.blobs")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(data, []byte("policy"), []byte("polica"), 1), 0o600))
	w.save("policy", &wire.Version{Number: 2, Content: 1, Chunks: 1, Retracted: true})
	w.start(name)
	w.awaitErased([]string{name}, "text of policy")
}
