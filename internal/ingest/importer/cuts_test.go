package importer_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// loadExport puts a joiner at the top of each file, whose name makes it a new one.
func (w *world) loadExport(command, joiner string, files [][]string) error {
	var paths []string
	for i, rows := range files {
		top := fmt.Sprint("group:new", i, ",member,user:", joiner)
		paths = append(paths, w.named(fmt.Sprint("part", i, ".csv"), 0, append(list(top), rows...)...))
	}
	return w.run(command, noDate, paths...)
}

// joinedExport has rows that repeat within its files, and between them.
func joinedExport(r *rand.Rand) [][]string {
	files, rows := make([][]string, 1+r.IntN(3)), members(9)
	for i := range files {
		for range 7 {
			files[i] = append(files[i], rows[r.IntN(len(rows))])
		}
	}
	return files
}

func reordered(r *rand.Rand, files [][]string) (other [][]string) {
	for _, rows := range files {
		rows = slices.Clone(rows)
		r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		other = append(other, rows)
	}
	return other
}

// revokeLost revokes by hand each row that a cut takes from an export.
func (w *world) revokeLost(whole, cut [][]string) (lost []string) {
	for _, row := range slices.Concat(whole...) {
		if !slices.Contains(slices.Concat(cut...), row) {
			w.byHand("-" + row)
			lost = append(lost, row)
		}
	}
	return lost
}

func TestACutExportLeavesWhatItsWholeTwinDoes(t *testing.T) {
	for seed := range uint64(5) {
		r := rand.New(rand.NewPCG(seed, 5))
		whole := joinedExport(r)
		for point := range 7 * len(whole) {
			cut, other := slices.Clone(whole), r.IntN(len(whole))
			cut[other] = whole[other][:4+r.IntN(4)]
			cut[point/7] = whole[point/7][:point%7]
			for _, first := range list("sync", "import") {
				after := func(second [][]string) string {
					w := newWorld(t)
					require.NoError(t, w.loadExport(first, "a", whole))
					w.revokeLost(whole, cut)
					require.NoError(t, w.loadExport("sync", "b", second))
					require.NoError(t, w.loadExport("sync", "c", second))
					require.NoError(t, w.loadExport("sync", "d", whole))
					return w.export()
				}
				require.Equal(t, after(whole), after(cut), "%s of %q, cut to %q", first, whole, cut)
			}
		}
	}
}

func TestACutOfAnExportInAnotherOrderEndsNoPin(t *testing.T) {
	rows := members(9)
	for turn := 1; turn < len(rows); turn++ {
		turned := slices.Concat(rows[turn:], rows[:turn])
		// A cut right after the old last row leaves the old order, and so is the file of some honest leavers.
		for point := range rows {
			if point == len(rows)-turn || point == len(rows)-turn-1 {
				continue
			}
			w, whole, cut := newWorld(t), [][]string{rows}, [][]string{turned[:point]}
			require.NoError(t, w.loadExport("sync", "a", whole))
			lost := w.revokeLost(whole, cut)
			require.NoError(t, w.loadExport("sync", "b", cut))
			require.NoError(t, w.loadExport("sync", "b", cut))
			require.NoError(t, w.loadExport("sync", "c", whole))
			require.False(t, slices.ContainsFunc(lost, w.has), cut)
		}
	}
}

func TestCutsOfAnExportInItsNewOrderEndNoPinHoweverManyThereAre(t *testing.T) {
	for seed := range uint64(40) {
		r, w, rows := rand.New(rand.NewPCG(seed, 7)), newWorld(t), members(30)
		old := slices.Clone(rows)
		slices.Reverse(old)
		require.NoError(t, w.loadExport("sync", "a", [][]string{old}))
		w.byHand("-" + rows[28])
		for night := range 2 + r.IntN(4) {
			require.NoError(t, w.loadExport("sync", fmt.Sprint("b", night), [][]string{rows[:22+r.IntN(7)]}))
		}
		require.NoError(t, w.loadExport("sync", "c", [][]string{rows}))
		require.False(t, w.has(rows[28]), "seed %d", seed)
	}
}

func TestACutOfWhatWasImportedBetweenSyncsEndsNoPin(t *testing.T) {
	rows := members(12)
	for _, imports := range [][][]string{{rows}, {rows[6:]}, {rows, rows[:8]}} {
		w := newWorld(t)
		require.NoError(t, w.loadExport("sync", "a", [][]string{rows[:6]}))
		for i, imported := range imports {
			require.NoError(t, w.loadExport("import", fmt.Sprint("b", i), [][]string{imported}))
		}
		w.byHand("-" + rows[9])
		require.NoError(t, w.loadExport("sync", "c", [][]string{rows[:8]}))
		require.NoError(t, w.loadExport("sync", "d", [][]string{rows[:8]}))
		require.NoError(t, w.loadExport("sync", "e", [][]string{rows}))
		require.False(t, w.has(rows[9]), imports)
	}
}

func TestAnHonestExportRehiresWithoutAnOperator(t *testing.T) {
	for seed := range uint64(60) {
		r, w := rand.New(rand.NewPCG(seed, 6)), newWorld(t)
		without := joinedExport(r)
		without[0] = append(numbered(2, "group:own,member,user:o%d"), without[0]...)
		with := slices.Clone(without)
		with[0] = append(list(bensRow), with[0]...)
		require.NoError(t, w.loadExport(list("sync", "import")[seed%2], "a", with))
		w.byHand("-" + bensRow)
		w.load("hr", numbered(3, "group:visitors,member,user:v%d")...)
		if seed%3 == 0 {
			require.NoError(t, w.loadExport("sync", "b", reordered(r, without)))
			without, with = reordered(r, without), reordered(r, with)
		}
		w.waitOutPins(func() { require.NoError(t, w.loadExport("sync", "c", without)) })
		require.NoError(t, w.loadExport("sync", "d", with))
		require.True(t, w.has(bensRow), "seed %d", seed)
	}
}

func TestAnImportedFileThatIsCutToItsHeaderEndsNoPin(t *testing.T) {
	staff, board := numbered(200, "group:staff,member,user:s%d"), numbered(6, "group:board,member,user:b%d")
	for _, empty := range list("board1.csv", "board2.csv", "holds.csv") {
		w := newWorld(t)
		require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, staff[2:]...)))
		require.NoError(t, w.run("import", noDate, w.named("board1.csv", 0, board...)))
		w.byHand("-" + board[3])
		header := w.named(empty, 0)
		require.NoError(t, os.WriteFile(header, []byte("object,relation,subject\n"), 0o600))
		require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, staff[1:]...), header))
		whole := w.named("board3.csv", 0, append(list("group:board,member,user:new"), board...)...)
		require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, staff...), whole))
		require.False(t, w.has(board[3]), empty)

		without := slices.Concat(list("group:board,member,user:new"), board[:3], board[4:])
		w.waitOutPins(func() {
			require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, staff...), w.named("board3.csv", 0, without...)))
		})
		rehired := append(list("group:board,member,user:newer", "group:board,member,user:new"), board...)
		require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, staff...), w.named("board3.csv", 0, rehired...)))
		require.True(t, w.has(board[3]), "after %s, a whole file without the row ends the pin", empty)
	}
}

// These nights have the same bytes as those of an honest leaver and rehire beside a file that is honestly empty.
func TestARowThatMovedToAFileThatIsCutToItsHeaderKeepsItsPin(t *testing.T) {
	w, staff := newWorld(t), numbered(200, "group:staff,member,user:s%d")
	moved, header := staff[48], w.named("temps.csv", 0)
	night := func(joiners int, rows []string) {
		require.NoError(t, os.WriteFile(header, []byte("object,relation,subject\n"), 0o600))
		rows = append(numbered(joiners, "group:staff,member,user:j%d"), rows...)
		require.NoError(t, w.run("sync", noDate, w.named("staff.csv", 0, rows...), header))
	}
	w.accepts("sync", w.named("staff.csv", 0, staff...))
	w.accepts("import", w.named("temps.csv", 0, numbered(3, "group:staff,member,user:t%d")...))
	night(1, staff)
	w.byHand("-" + moved)
	night(2, slices.Delete(slices.Clone(staff), 48, 49)) // the whole temps.csv has the row now
	night(3, slices.Delete(slices.Clone(staff), 48, 49))
	night(4, staff)
	require.False(t, w.has(moved))
}
