package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/validate"
)

// placeOf returns the row that files doc:d, if any does.
func (w *world) placeOf() []string {
	return slices.DeleteFunc(w.rows(), func(row string) bool { return !strings.HasPrefix(row, "doc:d,parent,") })
}

func TestARevokedParentHoldsBackTheSameFeedInTheClusterOfAnExport(t *testing.T) {
	const inOpen, inBoard = "doc:d,parent,folder:open", "doc:d,parent,folder:board"
	for _, others := range []int{0, validate.MaxItems} {
		staff := append(numbered(others, "group:staff,member,user:u%d"), "folder:open,viewer,user:ben")
		for _, command := range list("import", "sync") {
			for _, wasFed := range []bool{false, true} {
				old, w := newWorld(t), newWorld(t)
				old.sync("hr", append(list(inOpen), staff...)...)
				if wasFed {
					w.accepts(command, w.rawFile(old.export())...)
				}
				old.byHand("-" + inOpen)
				for range 2 {
					w.accepts(command, w.rawFile(old.export())...)
					require.Equal(t, old.export(), w.export())
				}
				for night, placed := range [][]string{{inOpen}, {inBoard}, nil, {inOpen}} {
					rows := slices.Concat(placed, numbered(night+1, "group:new,member,user:j%d"), staff)
					require.Equal(t, old.sync("hr", rows...), w.sync("hr", rows...), "night %d", night)
					require.Equal(t, old.placeOf(), w.placeOf(), "night %d", night)
					require.True(t, night == 3 || len(w.placeOf()) == 0)
				}
			}
		}
	}
}

func TestAnOldExportsRevokedParentUndoesNoLaterPlacement(t *testing.T) {
	const inOpen, inBoard = "doc:d,parent,folder:open", "doc:d,parent,folder:board"
	w := newWorld(t)
	w.sync("hr", inOpen, "folder:open,viewer,user:ben")
	w.byHand("-" + inOpen)
	export := w.export()
	w.byHand(inBoard)
	w.accepts("import", w.rawFile(export)...)
	require.Equal(t, list(inBoard), w.placeOf())
}

func TestEachExportRepeatsTheLatestPlacement(t *testing.T) {
	const inOpen, inLegal, inBoard = "doc:d,parent,folder:open", "doc:d,parent,folder:legal", "doc:d,parent,folder:board"
	const grant, joiner = "folder:open,viewer,user:ben", "folder:open,viewer,user:joiner"
	for name, since := range map[string]func(*world){
		"a person unfiles it": func(old *world) { old.sync("", grant, joiner); old.byHand("-" + inLegal) },
		"a person moves it":   func(old *world) { old.sync("", grant, joiner); old.byHand(inBoard) },
		"the feed moves it":   func(old *world) { old.sync("", grant, inLegal); old.sync("", grant, inBoard) },
	} {
		t.Run(name, func(t *testing.T) {
			old, w := newWorld(t), newWorld(t)
			old.sync("", grant, inOpen)
			old.byHand(inLegal)
			w.accepts("sync", w.rawFile(old.export())...)
			since(old)
			require.NotContains(t, old.rows(), inLegal)
			old.byHand("user:zoe,level,1")
			w.accepts("sync", w.rawFile(old.export())...)
			// Only the second cluster still has the feed's earlier row on record, and names its folder in the revocation.
			got := strings.Replace(strings.Join(w.rows(), " "), "parent_revoked,folder:open", "parent_revoked,folder:picket-any", 1)
			require.Equal(t, strings.Join(old.rows(), " "), got)
		})
	}
}
