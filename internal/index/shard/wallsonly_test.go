package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

func TestWallsOnlyParentsOutlastSweepsAndPassDownNoGrant(t *testing.T) {
	w := newTwin(t, 1, small)
	w.set("folder:top", keys.Blocked, "user:ben", true)
	w.set("folder:top", keys.Viewer, "user:lee", true)
	w.setWallsOnlyParent("folder:bare", "top") // nothing else refers to it
	w.setWallsOnlyParent("folder:low", "bare")
	w.grant("folder:low", "group:staff")
	w.fill("d", 5, in("low"))
	for round := range 60 {
		for _, present := range []bool{true, false} {
			for i := range 100 {
				w.set(fmt.Sprint("folder:", round, "-", i), keys.Parent, "f", present)
			}
			w.flush()
		}
		require.Equal(t, 20, w.count("user:ana", "group:staff"))
		require.Zero(t, w.count("user:ben", "group:staff"))
		require.Zero(t, w.count("user:lee"))
	}
	require.Less(t, len(w.shard.folders.Keys), 3000, "nothing was swept")
	w.set("folder:bare", keys.Parent, "", false)
	w.flush()
	require.Equal(t, 20, w.count("user:ben", "group:staff"))
}

func TestSearchesStayFullAmongMoreLimitedFoldersThanAPlanLooksAt(t *testing.T) {
	w := newTwin(t, 1, small)
	w.grant("folder:top", "group:staff")
	for i := range 300 {
		folder := fmt.Sprint("f", i)
		w.set("folder:"+folder, keys.Parent, "top", true)
		w.set("folder:"+folder, keys.Requires, "group:vetted", i > 0)
		w.fill(folder+"-", 1, in(folder))
	}
	w.awaitMerges()
	require.Equal(t, 4, w.count("group:staff"))
	hits, _ := w.check(w.query(3, "group:staff"))
	require.Len(t, hits, 3)
	hits, _ = w.check(w.query(100, "group:staff", "group:vetted"))
	require.Len(t, hits, 100)
}
