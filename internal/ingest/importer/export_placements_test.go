package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/validate"
)

const inOpen, inLegal, inBoard = "doc:d,parent,folder:open", "doc:d,parent,folder:legal", "doc:d,parent,folder:board"

// placeOf returns the row that files doc:d, if any does.
func (w *world) placeOf() []string {
	return slices.DeleteFunc(w.rows(), func(row string) bool { return !strings.HasPrefix(row, "doc:d,parent,") })
}

func TestAFeedPlacesADocumentAlikeInTheClusterOfAnExport(t *testing.T) {
	for _, others := range []int{0, validate.MaxItems} {
		staff := append(numbered(others, "group:staff,member,user:u%d"), "folder:open,viewer,user:ben", "folder:legal,viewer,user:lea")
		for _, byHand := range list(inLegal, "-"+inOpen) {
			for _, command := range list("import", "sync") {
				old, w := newWorld(t), newWorld(t)
				old.sync("", append(list(inOpen), staff...)...)
				old.byHand(byHand)
				for range 2 {
					w.accepts(command, w.rawFile(old.export())...)
					require.Equal(t, old.export(), w.export())
				}
				for night, row := range list(inOpen, inBoard, inLegal, inLegal) {
					rows := slices.Concat(list(row), numbered(night+1, "group:new,member,user:j%d"), staff)
					require.Equal(t, old.sync("", rows...), w.sync("", rows...), "%s, night %d", byHand, night)
					require.Equal(t, old.placeOf(), w.placeOf(), "%s, night %d", byHand, night)
				}
				rows := append(numbered(5, "group:new,member,user:j%d"), staff...)
				old.sync("", rows...)
				w.sync("", rows...)
				require.Empty(t, w.placeOf(), "a feed that has agreed with the person owns the row")
			}
		}
	}
}

func TestEachExportRepeatsAPersonsLatestPlacement(t *testing.T) {
	for _, command := range list("import", "sync") {
		old, w := newWorld(t), newWorld(t)
		old.sync("", inOpen, "folder:open,viewer,user:ben")
		for _, byHand := range list("folder:legal,viewer,user:lea", inLegal, inBoard, "-"+inBoard) {
			old.byHand(byHand)
			w.accepts(command, w.rawFile(old.export())...)
			require.Equal(t, old.placeOf(), w.placeOf(), byHand)
		}
	}
}

func TestAnOldExportUndoesNoLaterPlacement(t *testing.T) {
	for _, byHand := range list(inLegal, "-"+inOpen) {
		w := newWorld(t)
		w.sync("", inOpen, "folder:open,viewer,user:ben")
		w.byHand(byHand)
		export := w.export()
		w.byHand(inBoard)
		w.accepts("import", w.rawFile(export)...)
		require.Equal(t, list(inBoard), w.placeOf())
	}
}
