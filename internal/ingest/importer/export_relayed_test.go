package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func (w *world) readings() (allowed []string) {
	stored := w.store.Rules()
	for i := range 9 {
		if user, doc := fmt.Sprint("user:u", i/3), fmt.Sprint("doc:d", i%3); stored.Reads(user, doc, time.Now().UnixMicro()) {
			allowed = append(allowed, user+" "+doc)
		}
	}
	return allowed
}

func TestAPersonsMoveHoldsBackTheSameFeedInTheClusterOfAnExport(t *testing.T) {
	const inOpen, inLegal, grant = "doc:d,parent,folder:open", "doc:d,parent,folder:legal", "folder:open,viewer,user:ben"
	for _, command := range list("import", "sync") {
		old, w := newWorld(t), newWorld(t)
		old.sync("hr", grant, inOpen)
		old.byHand(inLegal)
		w.accepts(command, w.rawFile(old.export())...)
		require.Equal(t, old.export(), w.export())
		for night, row := range list(inOpen, inLegal, inOpen) {
			rows := append(numbered(night+1, "group:new,member,user:j%d"), row, grant)
			require.Equal(t, old.sync("hr", rows...), w.sync("hr", rows...), "night %d", night)
			require.Equal(t, old.placeOf(), w.placeOf(), "night %d", night)
		}
		require.Equal(t, list(inOpen), w.placeOf(), "the feed has agreed, so its next move counts")
	}
}

func TestARevokedParentBringsOnlyTheWallsThatItBringsInTheExportsCluster(t *testing.T) {
	const grant = "doc:d0,viewer,user:u0"
	for _, folder := range list("folder:board", "folder:later") {
		old, w := newWorld(t), newWorld(t)
		old.sync("feed", "doc:d0,parent,folder:board", grant)
		old.byHand("-doc:d0,parent,folder:board")
		old.sync("feed", "doc:d0,parent,"+folder, grant)
		old.byHand(folder + ",blocked,user:u0")
		w.accepts("import", w.rawFile(old.export())...)
		require.Equal(t, old.readings(), w.readings(), folder)
		for _, cluster := range []*world{old, w} {
			cluster.byHand(folder + ",blocked,user:u1")
			cluster.sync("feed", "doc:d0,viewer,user:u1", "doc:d0,parent,"+folder, grant)
		}
		require.Equal(t, old.readings(), w.readings(), folder)
		require.Equal(t, folder == "folder:board", len(w.readings()) > 0)
	}
}

// A feed moves documents and folders, and a person revokes. Then both clusters get the feed's further nights.
func TestTheClusterOfAnExportKeepsOutWhomDeparturesKeepOut(t *testing.T) {
	withDepartures := 0
	for seed := range uint64(60) {
		r, old, w := rand.New(rand.NewPCG(seed, 2)), newWorld(t), newWorld(t)
		grants := list("folder:f0,viewer,group:g", "folder:f1,viewer,user:u0", "folder:f1,viewer,user:u1", "folder:f2,viewer,group:h",
			"folder:f2,viewer,user:u2", "group:h,member,user:u0", "group:h,member,user:u1")
		night := func(n int) []string {
			rows := append(list(fmt.Sprint("group:new,member,user:j", n)), fmt.Sprint("group:g,member,user:u", r.IntN(3)))
			for doc := range 3 {
				rows = append(rows, fmt.Sprintf("doc:d%d,parent,folder:f%d", doc, r.IntN(3)))
			}
			return append(rows, grants...)
		}
		for n := range 4 {
			old.sync("hr", night(n)...)
			old.byHand("-" + grants[r.IntN(5)])
		}
		export := old.export()
		withDepartures += min(1, strings.Count(export, ",departure,"))
		w.accepts(list("import", "sync")[seed%2], w.rawFile(export)...)
		require.Subset(t, old.readings(), w.readings(), "seed %d", seed)
		if !strings.Contains(export, ",member_left,") {
			require.Equal(t, old.readings(), w.readings(), "seed %d", seed)
		}
		require.Equal(t, export, w.export(), "seed %d", seed)
		for n := 4; n < 7; n++ {
			rows := night(n)
			old.sync("hr", rows...)
			w.sync("hr", rows...)
			require.Subset(t, old.readings(), w.readings(), "seed %d, night %d", seed, n)
		}
	}
	require.Greater(t, withDepartures, 30)
}

func TestADryRunNamesAnExportsDeparturesAndWritesNone(t *testing.T) {
	old, w := newWorld(t), newWorld(t)
	old.sync("hr", "doc:d0,parent,folder:f0", "folder:f0,viewer,user:u0", "folder:f1,viewer,user:u0")
	old.byHand("-folder:f0,viewer,user:u0")
	old.sync("hr", "doc:d0,parent,folder:f1", "folder:f0,viewer,user:u0", "folder:f1,viewer,user:u0")
	report, err := importer.Sync(t.Context(), w, w.rawFile(old.export()), importer.SyncOptions{Source: "hr", DryRun: true})
	require.NoError(t, err)
	require.Len(t, report.Departures, 1)
	require.Contains(t, report.Departures[0], "doc:d0")
	require.NotContains(t, w.export(), "departure")
}

func TestAnExportWithADamagedDepartureGrantsNothing(t *testing.T) {
	old, w := newWorld(t), newWorld(t)
	old.sync("hr", "doc:d0,parent,folder:f0", "folder:f0,viewer,user:u0", "folder:f1,viewer,user:u0")
	old.byHand("-folder:f0,viewer,user:u0")
	old.sync("hr", "doc:d0,parent,folder:f1", "folder:f0,viewer,user:u0", "folder:f1,viewer,user:u0")
	damaged := strings.Replace(old.export(), ",departure_rules,", ",departure_rules,A", 1)
	_, err := importer.Import(t.Context(), w, w.rawFile(damaged), importer.Options{})
	require.ErrorContains(t, err, "export them again")
	require.Empty(t, w.readings())
}

func TestAnExportThatLacksAnOldBackupsMovesLoadsOnlyWhereItCameFrom(t *testing.T) {
	old, w := newWorld(t), newWorld(t)
	grants := list("folder:job,viewer,user:u0", "folder:f1,viewer,user:u1", "doc:d0,parent,folder:f1")
	old.sync("hr", append(list("folder:picket-restored,parent,folder:job"), grants...)...)
	old.byHand("-folder:job,viewer,user:u0")
	old.sync("hr", append(list("folder:picket-restored,parent,folder:f1"), grants...)...)
	export := old.export()
	require.Contains(t, export, "folder:picket-restored,departure,")

	_, err := importer.Import(t.Context(), w, w.rawFile(export), importer.Options{})
	require.ErrorContains(t, err, "restore a backup")
	_, err = importer.Sync(t.Context(), w, w.rawFile(export), importer.SyncOptions{Source: "hr"})
	require.ErrorContains(t, err, "restore a backup")
	require.Empty(t, w.readings())

	_, err = importer.Import(t.Context(), old, old.rawFile(export), importer.Options{})
	require.NoError(t, err)
}
