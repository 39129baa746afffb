package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// These names have one keys.Hash.
const oneName, itsTwin = "claim-255909f2a29cd208", "claim-a0dd626e78dac39a"

func TestNamesWithOneHashAreKeptApart(t *testing.T) {
	require.Equal(t, keys.Hash(oneName), keys.Hash(itsTwin))
	t.Run("documents", func(t *testing.T) {
		w := newTwin(t, 1, small)
		w.grant("doc:"+oneName, "user:ana")
		w.grant("doc:"+itsTwin, "user:ben")
		w.update(w.put(oneName, 1, nil), w.put(itsTwin, 2, nil))
		require.Equal(t, []int{1, 2}, []int{w.count("user:ana"), w.count("user:ben")})
	})
	t.Run("folders", func(t *testing.T) {
		w := newTwin(t, 1, small)
		w.fill("one", 1, in(oneName))
		w.fill("twin", 2, in(itsTwin))
		w.set("folder:"+itsTwin, keys.Blocked, "user:ana", true)
		w.grant("folder:"+oneName, "user:ana")
		require.Equal(t, 4, w.count("user:ana"))
	})
	t.Run("principals", func(t *testing.T) {
		w := newTwin(t, 1, small)
		w.fill("d", 3, in("f"))
		w.set("doc:d0", keys.Blocked, itsTwin, true)
		w.grant("folder:f", oneName)
		require.Equal(t, []int{12, 0}, []int{w.count(oneName), w.count(itsTwin)})
	})
	t.Run("filters", func(t *testing.T) {
		w := newTwin(t, 1, small)
		w.grant("doc:a", "user:ana")
		w.grant("doc:b", "user:ana")
		w.update(w.put("a", 1, map[string]string{oneName: "x"}), w.put("b", 2, map[string]string{itsTwin: "x"}))
		q := w.query(10, "user:ana")
		q.require(oneName, "x")
		hits, _ := w.check(q)
		require.Len(t, hits, 1)
	})
}

func TestNamesThatAreGoneAreForgotten(t *testing.T) {
	w := newTwin(t, 1, small)
	w.fill("d", 2, in("f"))
	w.set("doc:d0", keys.Blocked, "user:walled", true)
	w.grant("doc:later", "user:ben")
	w.grant("folder:f", "user:ana")
	for round := range 100 {
		for _, present := range []bool{true, false} {
			for i := range 100 {
				w.set(fmt.Sprint("doc:", round, "-", i), keys.Viewer, fmt.Sprint("user:", round, "-", i), present)
				w.set(fmt.Sprint("folder:", round, "-", i), keys.Parent, "f", present)
			}
			w.flush()
		}
	}
	require.Less(t, w.shard.docNames.Len(), 2000)
	require.Less(t, w.shard.principalNames.Len(), 2000)
	require.Less(t, len(w.shard.folders.Keys), 2000)
	w.update(w.put("later", 1, nil))
	require.Equal(t, []int{8, 4, 1}, []int{w.count("user:ana"), w.count("user:ana", "user:walled"), w.count("user:ben")})
}

func TestFoldersThatReuseNumbersInheritNothingFromThem(t *testing.T) {
	w := world{newTwin(t, 1, small), 40, 20, 4, false}
	for round := range 60 {
		for _, present := range []bool{true, false} {
			for i := range 100 {
				passing := fmt.Sprint("folder:passing", round, "-", i)
				w.set(passing, keys.Parent, w.name("f", w.folders), present)
				w.set(passing, keys.Level, "\x02", present && i%2 == 0)
				w.set(w.name("doc:d", w.docs), keys.Parent, passing[len("folder:"):], present || w.oneIn(20))
			}
			w.flush()
			w.change()
			w.check(w.randomQuery())
		}
	}
	require.Less(t, len(w.shard.folders.Keys), 3000)
}
