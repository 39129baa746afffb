package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
			require.Equal(t, old.rows(), w.rows())
		})
	}
}
