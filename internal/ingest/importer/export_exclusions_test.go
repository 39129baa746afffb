package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARowThatRevokesAMemberKeepsTheGroupsWalls(t *testing.T) {
	w := newWorld(t)
	w.byHand("group:traders,member,user:ben", "doc:deal,viewer,user:ben", "doc:deal,blocked,group:traders")
	w.accepts("import", w.file("group:traders,member_revoked,user:ben")...)
	require.True(t, w.has("doc:deal,blocked,user:ben"))
}

func TestAnExportOfOnlyRevocationsLoads(t *testing.T) {
	w := newWorld(t)
	w.byHand("doc:d,viewer,user:dee")
	w.byHand("-doc:d,viewer,user:dee")
	w.loadsAnywhere()

	// They come first in an export, so they are also what a cut may leave of one.
	fed := newWorld(t)
	fed.accepts("sync", fed.file("doc:d,viewer,user:ana")...)
	require.ErrorContains(t, fed.run("sync", noDate, fed.rawFile(w.export())...), "--max-removals")
	require.True(t, fed.has("doc:d,viewer,user:ana"))
}

func TestACutBesideHonestLeaversEndsNoPin(t *testing.T) {
	most, cut := numbered(4000, "doc:d,viewer,user:u%d"), numbered(3, "doc:d,viewer,user:z%d")
	for _, c := range []struct {
		leavers  int
		back     []string
		isRehire bool
	}{{7, cut, false}, {150, cut, false}, {100, cut[1:2], true}} {
		w, stayers := newWorld(t), most[c.leavers:]
		w.accepts("sync", w.file(slices.Concat(cut, most)...)...)
		w.byHand("-" + cut[1])
		w.accepts("sync", w.file(stayers...)...)
		w.accepts("sync", w.file(slices.Concat(list("doc:d,viewer,user:joiner"), stayers, c.back)...)...)
		require.Equal(t, c.isRehire, w.has(cut[1]), c.leavers)
	}
}
