package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMoveBesideABadRowCountsNoViewersAboveAWallsOnlyParent(t *testing.T) {
	stays := list("folder:open,viewer,user:ana", "folder:sub,parent,folder:open", "folder:legal,viewer,user:counsel",
		"folder:sealed,parent_walls,folder:open", "folder:inner,parent,folder:sealed")
	for _, move := range []struct {
		from, to string
		losesAna bool
	}{{"open", "sealed", true}, {"sub", "inner", true}, {"sealed", "legal", false}, {"inner", "legal", false}, {"sealed", "sub", false}} {
		w, before := newWorld(t), "doc:d,parent,folder:"+move.from
		w.accepts("sync", w.file(slices.Concat(list(before), stays)...)...)
		moved := slices.Concat(list("doc:d,parent,folder:"+move.to), stays)
		require.Error(t, w.run("sync", noDate, w.file(slices.Concat(list("group:staff,membr,user:joiner"), moved)...)...))
		require.Equal(t, !move.losesAna, w.has(before), move)
		w.accepts("sync", w.file(moved...)...)
		w.holds(moved)
	}
}
