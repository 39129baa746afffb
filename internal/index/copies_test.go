package index

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// replaceDisk brings a node back with nothing, and waits until it says that it is ready.
func (w *world) replaceDisk(name string) {
	w.stop(name)
	require.NoError(w, os.RemoveAll(w.dataDir(name)))
	w.start(name)
	w.caughtUp(name)
}

func TestDocumentsWithOneHashBothKeepTheirCopies(t *testing.T) {
	const one, twin = "claim-255909f2a29cd208", "claim-a0dd626e78dac39a"
	require.Equal(t, keys.Hash(one), keys.Hash(twin))
	w := newWorld(t)
	first, second := w.put(one, shard0...), w.put(twin, shard0...)
	w.requireFinds(shard0, one, twin)
	for _, name := range shard0 {
		w.replaceDisk(name)
		w.awaitSweeps(name)
		require.True(t, w.holds(name, first) && w.holds(name, second))
	}
	w.requireFinds(shard0, one, twin)

	w.commit(first, 0, true)
	w.requireFinds(shard0, twin)
}

func TestAStandInRepairsWhatItsOwnerLacks(t *testing.T) {
	w := newWorld(t)
	w.stop(shard0...)
	kept, missed, retracted := w.put("kept", shard1...), w.put("missed", shard1[0]), w.put("retracted", shard1...)
	w.eventually(func() bool { return w.holds(shard1[1], missed) })
	w.pin("backup", time.Hour) // so that the peer still has the retracted text to offer
	w.commit(retracted, 1, true)
	for _, name := range shard1 {
		w.replaceDisk(name)
		require.True(t, w.holds(name, kept) && w.holds(name, missed), "%s is ready without its copies", name)
		require.False(t, w.holds(name, retracted))
	}
	w.start(shard0...)
	w.requireFinds(shard0, "kept", "missed")
}
