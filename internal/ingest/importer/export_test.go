package importer_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// loadsAnywhere checks that the world's export needs no flag, here or in an empty cluster.
func (w *world) loadsAnywhere() {
	w.t.Helper()
	export := w.export()
	for _, command := range list("import", "sync") {
		empty := newWorld(w.t)
		empty.accepts(command, empty.rawFile(export)...)
		require.Equal(w.t, export, empty.export())
	}
	w.accepts("import", w.rawFile(export)...)
}

func TestAnExportWithALeaversWallLoads(t *testing.T) {
	w, rows := newWorld(t), append(slices.Clone(staff), "doc:claim,blocked,group:deal", "group:deal,member,user:ben")
	w.sync("", append(rows, "group:deal,member,user:leaver", "group:staff,member,user:gone", "user:gone,suspended,true")...)
	w.sync("", rows...)
	require.True(t, w.has("doc:claim,blocked,user:leaver"))
	w.byHand("doc:ungranted,level,2", "user:Ben,suspended,true", "group:deal,member,user:CARL", "user:joiner,level,1")
	w.loadsAnywhere()

	edited := w.export() + "doc:claim,blocked,user:bne\n"
	empty := newWorld(t)
	require.ErrorContains(t, empty.run("import", noDate, empty.rawFile(edited)...), `"user:bne" is unknown`)
}

func TestAnyExportLoads(t *testing.T) {
	for seed := range uint64(40) {
		s := &story{
			world: newWorld(t), r: rand.New(rand.NewPCG(seed, 5)),
			sayers: map[string]map[string]bool{}, closed: map[string]map[string]bool{},
		}
		for range 20 {
			s.changeByHand()
		}
		s.byHand(staff[0])
		s.loadsAnywhere()
	}
}

func TestAnExportCarriesRevocationsAndEndsWithoutAGrant(t *testing.T) {
	const carlsRow = "group:staff,member,user:carl"
	old, whole := newWorld(t), append(list(carlsRow, "doc:d,viewer,user:dee"), unsortedExport()...)
	old.sync("hr", whole...)
	old.accepts("import", old.rawFile("object,relation,subject,until\n"+carlsRow+",2020-01-01\n")...)
	old.byHand("-"+bensRow, "-"+carlsRow, "-doc:d,viewer,user:dee")
	old.loadsAnywhere()

	w := newWorld(t)
	w.accepts("import", w.rawFile(old.export())...)
	w.sync("hr", whole...)
	require.False(t, w.has(bensRow) || w.has("doc:d,viewer,user:dee"))
	require.Equal(t, old.export(), w.export())
	w.byHand(carlsRow)
	require.Contains(t, w.export(), carlsRow+",2020-01-01")
}

func TestAnExportCarriesLoweredClearances(t *testing.T) {
	feed := append(list("user:ana,level,2", "user:ben,level,2", "user:carl,level,2"), unsortedExport()...)
	old := newWorld(t)
	old.sync("hr", feed...)
	old.byHand("user:ben,level,0", "user:carl,level,1")
	old.loadsAnywhere()
	for _, command := range list("import", "sync") {
		w := newWorld(t)
		w.accepts(command, w.rawFile(old.export())...)
		w.accepts(command, w.rawFile(old.export())...)
		w.sync("hr", feed...)
		require.False(t, w.has("user:ben,level,2") || w.has("user:carl,level,2"), command)
		require.Equal(t, old.export(), w.export())

		w.byHand("user:carl,level,0")
		w.accepts("import", w.rawFile("user:carl,higher_level_revoked,1\nuser:ana,higher_level_revoked,1\n")...)
		require.False(t, w.has("user:carl,level,1"), "the row raises nothing")
		require.True(t, w.has("user:ana,level,1"))
	}
}
