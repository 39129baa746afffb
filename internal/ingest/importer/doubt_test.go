package importer_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

const bensRow = "group:staff,member,user:ben"

// unsortedExport returns an unsorted export whose last rows are ben's and one more.
func unsortedExport() (rows []string) {
	for i := range 300 {
		rows = append(rows, fmt.Sprint("group:staff,member,user:u", i))
	}
	return append(rows, bensRow, "doc:d,viewer,group:staff", "group:staff,member,user:last")
}

func (w *world) has(row string) bool { return slices.Contains(w.rows(), row) }

func (w *world) dated(fromNow time.Duration, rows ...string) []string {
	paths, at := w.file(rows...), time.Now().Add(fromNow)
	require.NoError(w.t, os.Chtimes(paths[0], at, at))
	return paths
}

// syncOld syncs a file that was written yesterday, after a newer one.
func (w *world) syncOld(rows ...string) {
	_, err := importer.Sync(w.t.Context(), w, w.dated(-24*time.Hour, rows...), importer.SyncOptions{Source: "hr"})
	require.ErrorContains(w.t, err, "--as-of")
}

func TestOnlyAWholeAndCurrentFileEndsAPin(t *testing.T) {
	whole := unsortedExport()
	withoutBen := slices.DeleteFunc(unsortedExport(), func(row string) bool { return row == bensRow })
	for name, nights := range map[string]func(*world){
		"cut short again and again": func(w *world) {
			for range 12 {
				w.sync("hr", whole[:297]...)
			}
			w.sync("hr", whole...)
		},
		"an old file that lacks the row": func(w *world) { w.syncOld(withoutBen...); w.sync("hr", whole...) },
		"an old file, once the feed agrees": func(w *world) {
			w.waitOutPins(func() { w.sync("hr", withoutBen...) })
			w.syncOld(whole...)
			require.False(t, w.has(bensRow))
			w.load("hr", whole...) // lists the row, which the stale file didn't even ask for
		},
		"an import, once the feed agrees": func(w *world) { w.waitOutPins(func() { w.sync("hr", withoutBen...) }); w.load("hr", whole...) },
	} {
		w := newWorld(t)
		w.sync("hr", whole...)
		w.byHand("-" + bensRow)
		nights(w)
		require.False(t, w.has(bensRow), name)
		require.Len(t, w.held(), 1, name)

		w.sync("hr", withoutBen...)
		require.Empty(t, w.held(), name)
	}

	w := newWorld(t)
	w.sync("hr", whole...)
	w.byHand("-" + bensRow)
	w.waitOutPins(func() { w.sync("hr", withoutBen...) })
	require.Empty(t, w.sync("hr", append(withoutBen, bensRow)...))
	require.True(t, w.has(bensRow), "someone who leaves and is hired again needs no operator")
}

func TestAnOldFileResumesNobody(t *testing.T) {
	const suspended, resumed = "user:ben,suspended,true", "user:ben,suspended,false"
	for name, suspend := range map[string]func(*world){
		"a sync":    func(w *world) { w.sync("hr", bensRow, suspended) },
		"an import": func(w *world) { w.load("hr", bensRow, suspended) },
		"a refused sync": func(w *world) {
			_, err := importer.Sync(t.Context(), w, w.file(bensRow, suspended, "doc:x,blocked,user:y"), importer.SyncOptions{Source: "hr"})
			require.Error(t, err)
		},
		"a file of the future": func(w *world) {
			_, err := importer.Sync(t.Context(), w, w.dated(time.Hour, bensRow, suspended), importer.SyncOptions{Source: "hr"})
			require.NoError(t, err)
		},
	} {
		w := newWorld(t)
		_, err := importer.Sync(t.Context(), w, w.dated(-48*time.Hour, bensRow), importer.SyncOptions{Source: "hr"})
		require.NoError(t, err)
		suspend(w)
		_, err = importer.Import(t.Context(), w, w.dated(-time.Hour, resumed), importer.Options{Source: "hr"})
		require.ErrorContains(t, err, "--as-of", name)
		w.syncOld(bensRow, resumed)
		require.True(t, w.has(suspended), name)

		_, err = importer.Sync(t.Context(), w, w.dated(time.Hour, bensRow, resumed), importer.SyncOptions{Source: "hr"})
		require.NoError(t, err)
		require.False(t, w.has(suspended), name)
	}
}

func TestTheLastPersonInAFileMayLeave(t *testing.T) {
	w, whole := newWorld(t), unsortedExport()
	w.sync("hr", slices.Concat(whole, numbered(12, "group:team%d,member,user:leaver"))...)
	w.sync("hr", whole...)
	w.holds(whole)
}

func TestTheEndOfAFileIsComparedWithItsLastOne(t *testing.T) {
	w, whole := newWorld(t), unsortedExport()
	w.sync("hr", whole...)
	_, err := importer.Sync(t.Context(), w, w.file(whole[:len(whole)-11]...), importer.SyncOptions{Source: "hr"})
	require.ErrorContains(t, err, "cut short")

	// A leaver, and a joiner in a last line that has no line end.
	night := strings.Join(append(whole[1:], "group:staff,member,user:new"), "\n")
	_, err = importer.Sync(t.Context(), w, w.rawFile(night), importer.SyncOptions{Source: "hr"})
	require.NoError(t, err)
	require.False(t, w.has(whole[0]))
}

var walled = []string{
	"folder:all,viewer,group:staff", "group:staff,member,user:di", "doc:Claim-99,parent,folder:all",
	"folder:quarantine,parent,folder:all", "folder:quarantine,blocked,group:staff",
	"doc:d,viewer,group:team", "group:team,member,user:x", "folder:all,blocked,group:team",
}

func TestAMisspeltNameInAWalledPlaceIsRefused(t *testing.T) {
	for row, meant := range map[string]string{
		"group:team,member,user:Di": `"user:di"`, "doc:claim-99,parent,folder:quarantine": `"doc:Claim-99"`,
		"doc:Claim-99,blocked,user:DI": `"user:di"`,
	} {
		w := newWorld(t)
		w.sync("hr", walled...)
		if strings.Contains(row, "blocked") {
			w.byHand(row) // as the first release stored it, unchecked
		}
		_, err := importer.Sync(t.Context(), w, w.file(append(slices.Clone(walled), row)...), importer.SyncOptions{Source: "hr"})
		require.ErrorContains(t, err, "did you mean "+meant, row)
	}
}

func TestARefusedLoadStillBringsTheWallsOfGroupsAndFolders(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", walled...)
	rows := []string{"group:team,member,user:di", "doc:Claim-99,parent,folder:quarantine", "doc:d,blocked,user:nobody"}
	_, err := importer.Import(t.Context(), w, w.file(rows...), importer.Options{Source: "hr"})
	require.ErrorContains(t, err, "user:nobody")
	require.True(t, w.has("folder:all,blocked,user:di") && w.has("doc:Claim-99,blocked,group:staff"))
	require.False(t, w.has(rows[0]) || w.has(rows[1]), "they would grant too")

	w.load("hr", rows[:2]...)
	require.True(t, w.has(rows[0]) && w.has(rows[1]))
}

func TestAMoveFromBehindManyWallsIsWrittenInParts(t *testing.T) {
	base := slices.Concat(numbered(150, "group:staff,member,user:u%d"), numbered(150, "folder:old,blocked,user:u%d"))
	moved, kept := numbered(150, "doc:d%d,parent,folder:new"), "doc:d149,blocked,user:u149"
	for _, sameWalls := range []bool{false, true} {
		w, rows := newWorld(t), append(slices.Clone(base), "folder:new,viewer,group:staff")
		if sameWalls {
			rows = append(rows, numbered(150, "folder:new,blocked,user:u%d")...)
		}
		w.sync("hr", slices.Concat(numbered(150, "doc:d%d,parent,folder:old"), rows)...)
		w.sync("hr", slices.Concat(moved, rows)...)
		require.Subset(t, w.rows(), moved)
		require.Equal(t, !sameWalls, w.has(kept))
	}
}

func TestAMonthlyFeedThatIsCutTwiceEndsNoPin(t *testing.T) {
	w, whole := newWorld(t), unsortedExport()
	_, err := importer.Sync(t.Context(), w, w.dated(-40*24*time.Hour, whole...), importer.SyncOptions{Source: "hr"})
	require.NoError(t, err)
	w.byHand("-" + bensRow)
	w.sync("hr", whole[:297]...)
	w.sync("hr", whole[:297]...)
	w.loaded = append(w.loaded, fileOf("hr", whole))
	w.sync("hr", whole...)
	require.False(t, w.has(bensRow))
}

func TestAFileThatNeverHasAFinalLineEndGrantsNothingToHalfAName(t *testing.T) {
	const halfOfAnnabel = "group:staff,member,user:ann"
	w, whole := newWorld(t), unsortedExport()
	options := importer.SyncOptions{Source: "hr"}
	_, err := importer.Sync(t.Context(), w, w.rawFile(strings.Join(whole, "\n")), options)
	require.NoError(t, err)
	cut := strings.Join(whole[:len(whole)-3], "\n") + "\n" + halfOfAnnabel
	_, err = importer.Sync(t.Context(), w, w.rawFile(cut), options)
	require.ErrorContains(t, err, "cut short")
	require.False(t, w.has(halfOfAnnabel))
}

func TestANameThatIsCutShortIsNotGranted(t *testing.T) {
	const whole, cut = "group:board,member,user:anabel", "group:board,member,user:ana"
	rows := []string{"group:staff,member,user:ana", "doc:d,viewer,group:board"}
	cutFile := func(w *world, rows ...string) []string { return w.rawFile(strings.Join(append(rows, cut), "\n")) }
	sync := func(w *world, paths []string, complete bool) []string {
		report, err := importer.Sync(t.Context(), w, paths, importer.SyncOptions{Source: "hr", Complete: complete})
		require.NoError(t, err)
		return report.Warnings
	}
	load := func(w *world, paths []string) []string {
		report, err := importer.Import(t.Context(), w, paths, importer.Options{Source: "hr"})
		require.NoError(t, err)
		return report.Warnings
	}
	for name, test := range map[string]func(*world) []string{
		"the file has the longer name": func(w *world) []string {
			return load(w, cutFile(w, "group:staff,member,user:anabel"))
		},
		"the cluster has it": func(w *world) []string {
			w.byHand("group:other,member,user:anabel")
			return load(w, cutFile(w, rows...))
		},
		"nobody has it, and it is the source's first file": func(w *world) []string {
			return load(w, cutFile(w, rows...))
		},
		"nobody has it, but the file had a line end": func(w *world) []string {
			w.sync("hr", rows...)
			return sync(w, cutFile(w, rows...), false)
		},
	} {
		w := newWorld(t)
		require.Len(t, test(w), 1, name)
		require.False(t, w.has(cut), name)
		w.sync("hr", append(w.rows(), whole)...)
		require.True(t, w.has(whole), name)
	}

	w := newWorld(t)
	w.sync("hr", append(rows, cut)...)
	w.byHand("group:other,member,user:anabel")
	require.Empty(t, sync(w, cutFile(w, rows...), false), "the row is not new")
	require.True(t, w.has(cut))
	w.byHand("-" + cut)
	sync(w, cutFile(w, rows...), false)
	w.sync("hr", append(rows, cut)...)
	require.False(t, w.has(cut), "leaving the row out ends no pin")

	w = newWorld(t)
	w.byHand("group:other,member,user:anabel")
	require.Empty(t, load(w, w.rawFile(`group:staff,member,"user:ana"`)), "a quote closes the name")
	require.Empty(t, sync(w, cutFile(w, rows...), true), "the operator says that the file is whole")
	require.True(t, w.has(cut))
}

func TestASyncThatLeavesOutAnImportedFileEndsNoPin(t *testing.T) {
	w, temps := newWorld(t), list("doc:d,viewer,user:t1", "doc:d,viewer,user:t2", "doc:d,viewer,user:t3")
	w.sync("hr", unsortedExport()...)
	w.load("hr", temps...)
	w.byHand("-" + temps[0])
	w.sync("hr", append(list("doc:d,viewer,user:joiner"), unsortedExport()...)...)
	w.sync("hr", append(list("doc:d,viewer,user:joiner", temps[0]), unsortedExport()...)...)
	require.False(t, w.has(temps[0]))
}

func TestAPinStandsAgainWhenAllThatACutTookComesBack(t *testing.T) {
	w, whole := newWorld(t), unsortedExport()
	w.sync("hr", whole...)
	w.byHand("-" + whole[1])
	w.sync("hr", whole[3:]...)
	for night := range 2 {
		w.sync("hr", slices.Concat(list(fmt.Sprint("doc:d,viewer,user:joiner", night)), whole[3:], whole[:3])...)
		require.True(t, w.has(whole[0]))
		require.False(t, w.has(whole[1]))
		require.Len(t, w.held(), 1)
	}
}
