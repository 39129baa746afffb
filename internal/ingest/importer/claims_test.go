package importer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

// mirror is the row of an import with --folders.
func (w *world) mirror(row string) {
	_, err := w.try(&picketv1.WritePermissionsRequest{Source: keys.FolderSource, KeepPins: true}, row)
	require.NoError(w.t, err)
}

func TestOnlyAWholeAndCurrentFileGivesADocumentBackToItsFolder(t *testing.T) {
	const mirrored, placed = "doc:advice,parent,folder:share", "doc:advice,parent,folder:legal"
	rest := members(5)
	for name, lose := range map[string]func(*world){
		"stale":      func(w *world) { w.syncOld(rest...) },
		"cut by one": func(w *world) { w.sync("hr", rest...) },
		"cut twice":  func(w *world) { w.sync("hr", rest[:4]...); w.sync("hr", rest[1:4]...) },
	} {
		w := newWorld(t)
		w.mirror(mirrored)
		w.sync("hr", append(rest, placed)...)
		lose(w)
		w.mirror(mirrored)
		require.False(t, w.has(mirrored) || w.has(placed), name)
		w.load("hr", placed)
		require.True(t, w.has(placed), name)

		lose(w)
		_, err := importer.Sync(t.Context(), w, w.file(rest...), importer.SyncOptions{Source: "hr", Complete: true, AsOf: time.Now()})
		require.NoError(t, err)
		w.mirror(mirrored)
		require.True(t, w.has(mirrored), name)
	}
}

func TestNoCutOfAnyFileEndsAPin(t *testing.T) {
	for _, c := range []struct{ files, lost int }{{1, 1}, {1, 2}, {9, 5}, {9, 1}, {200, 3}, {700, 3}} {
		w := newWorld(t)
		night := func(lost int, joiners ...string) {
			var paths []string
			for n := range c.files {
				rows := numbered(12, fmt.Sprint("group:dept", n, ",member,user:u%d"))
				if n == c.files-1 {
					rows = append(joiners, rows[:12-lost]...)
				}
				paths = append(paths, w.named(fmt.Sprint("dept", n, ".csv"), 0, rows...))
			}
			w.accepts("sync", paths...)
		}
		revoked := fmt.Sprint("group:dept", c.files-1, ",member,user:u11")
		night(0)
		w.byHand("-" + revoked)
		night(c.lost)
		night(c.lost, "group:new,member,user:a")
		night(0, "group:new,member,user:b")
		require.False(t, w.has(revoked), c)
	}
}

func TestALeaverInTheLastRowPutsNoOtherPinInDoubt(t *testing.T) {
	w, rows := newWorld(t), members(6)
	w.sync("hr", rows...)
	w.byHand("-" + rows[0])
	w.waitOutPins(func() { w.sync("hr", rows[1:5]...) })
	require.Empty(t, w.sync("hr", slices.Concat(rows[1:3], rows[:1], list(bensRow), rows[3:5])...))
	require.True(t, w.has(rows[0]))
}

func TestFilesWithDatesInTheirNamesAreCheckedForCuts(t *testing.T) {
	w, rows := newWorld(t), members(1000)
	w.accepts("sync", w.named("hr-01-05.csv", 0, rows...), w.named("extra-01-05.csv", 0, bensRow))
	require.ErrorContains(t, w.run("sync", noDate, w.named("hr-01-06.csv", 0, rows[:960]...)), "cut short")
	require.ErrorContains(t, w.run("sync", noDate, w.named("tuesday.csv", 0, rows[:960]...), w.named("b.csv", 0, bensRow)), "cut short")
}

func TestALaterFileThatEndsInANameGrantsItNothing(t *testing.T) {
	rows := list("group:staff,member,user:ana", "doc:d,viewer,group:staff", "doc:d,blocked,group:deal",
		"group:deal,member,user:lee", "group:board,member,user:lee")
	for _, command := range list("sync", "import") {
		for cut, leaves := range map[string][]string{
			"group:board,member,user:ana": nil, "group:board,member,user:an": nil,
			"group:deal,member,user:ana": list("group:deal,member_walls,user:ana"),
			"group:deal,member,user:new": list("group:deal,member_walls,user:new"),
		} {
			w := newWorld(t)
			w.accepts(command, w.file(rows...)...)
			w.accepts(command, w.rawFile(strings.Join(rows, "\n"))...)
			w.holds(rows)
			w.accepts(command, w.rawFile(strings.Join(append(rows, cut), "\n"))...)
			w.holds(rows, leaves)
			w.accepts(command, w.file(append(rows, cut)...)...)
			w.holds(rows, list(cut))
		}
	}
}

func TestAMoveInALastLineWithoutAnEndStillLeavesTheOldFolder(t *testing.T) {
	w := newWorld(t)
	w.load("hr", "doc:plan,parent,folder:open")
	w.accepts("import", w.rawFile("doc:plan,parent,folder:board")...)
	w.holds(list("doc:plan,parent_walls,folder:board"))
}

func TestRowsThatBringWallsMustNotBeMisspelt(t *testing.T) {
	for row, want := range map[string]string{
		"group:Team,member,user:di":               `did you mean "group:team"`,
		"doc:d,parent,folder:Quarantine":          `did you mean "folder:quarantine"`,
		"group:team,member_walls,user:id":         `"user:id" is unknown`,
		"doc:d,parent_walls,folder:qaurantine":    `"folder:qaurantine" is unknown`,
		"di,suspended,true\nuser:x,suspended,yes": "no valid row",
	} {
		w := newWorld(t)
		w.sync("hr", walled...)
		require.ErrorContains(t, w.run("import", noDate, w.named("f.csv", 0, row)), want, row)
		if strings.Contains(row, "_walls") {
			_, err := w.try(&picketv1.WritePermissionsRequest{}, row)
			require.Equal(t, refusal.Unknown, refusal.ReasonOf(err), row)
		}
		if want == "no valid row" {
			w.holds(walled, list("user:x,suspended,true"))
		} else {
			w.holds(walled)
		}
	}
}

func TestALetterThatQuotesARowGrantsNothing(t *testing.T) {
	for _, quoted := range list(bensRow, "object,relation,subject\n"+bensRow) {
		w := newWorld(t)
		require.ErrorContains(t, w.run("import", noDate, w.named("letter.txt", 0, "Dear Ben, we refuse this:", "", quoted)), "both text and rows")
		w.accepts("import", w.named("rows.txt", 0, quoted))
		w.holds(list(bensRow))
	}
}

func TestACutCopyOfAMonthOldHourlyExportGrantsNothing(t *testing.T) {
	w, rows := newWorld(t), members(30)
	w.accepts("sync", w.named("hr.csv", 0, append(list(bensRow), rows...)...))
	for n := range 300 {
		w.accepts("sync", w.named("hr.csv", 0, append(list(fmt.Sprint("group:temps,member,user:t", n)), rows...)...))
	}
	w.findsStale("import", w.named("hr.csv", 0, append(list(bensRow), rows[:27]...)...))
	require.False(t, w.has(bensRow))
}

func TestACycleWithAPersonsMoveHoldsBackOnlyTheMove(t *testing.T) {
	const reversed, leaver = "folder:a,parent,folder:b", "folder:b,viewer,user:leaver"
	for _, own := range [][]string{nil, list("folder:b,parent,folder:top")} {
		w := newWorld(t)
		w.sync("dms", slices.Concat(list(leaver, "folder:a,parent,folder:top"), own, staff)...)
		w.byHand("folder:b,parent,folder:a")
		night := slices.Concat(list(reversed, "user:carl,suspended,true"), own, staff)
		require.Contains(t, w.load("dms", night...), "+ "+reversed)
		require.True(t, w.has("user:carl,suspended,true"))
		require.Contains(t, w.sync("dms", night...), "+ "+reversed)
		require.False(t, w.has(leaver) || w.has(reversed))
		if own != nil {
			require.Equal(t, 2, w.lift(w.held()))
			w.holds(night)
		}
	}
}

func TestAnImportMayReverseFoldersThatItsTreeHadNested(t *testing.T) {
	w, rows := newWorld(t), list("folder:a,parent,folder:b", "folder:b,parent,folder:top")
	w.mirror("folder:b,parent,folder:a")
	require.Empty(t, w.load("dms", rows...))
	w.holds(rows)
}

func TestARefusedLoadStillSharesRestrictionsAndLeavesSharedGrants(t *testing.T) {
	const suspended = "user:carl,suspended,true"
	w := newWorld(t)
	w.sync("hr", append(list(suspended), staff...)...)
	w.sync("security", staff...)
	rows := list(suspended, "user:tomm,suspended,true", staff[0], staff[2])
	_, err := importer.Sync(t.Context(), w, w.file(rows...), importer.SyncOptions{Source: "security"})
	require.ErrorContains(t, err, "user:tomm")
	require.Equal(t, list("- "+suspended), w.sync("hr", "user:carl,suspended,false", staff[0], staff[2]))
	w.holds(list(suspended, staff[0], staff[2]))
}

func TestALoweredClearanceEndsWithItsFeed(t *testing.T) {
	w, whole := newWorld(t), append(list("user:ben,level,3"), staff...)
	w.sync("hr", whole...)
	w.byHand("user:ben,level,2")
	w.syncOld(staff...)
	w.holds(staff, list("user:ben,higher_level_revoked,0"))
	w.sync("hr", whole...)
	w.holds(staff, list("user:ben,level,2", "user:ben,higher_level_revoked,2"))
	w.sync("hr", staff...)
	w.holds(staff, list("user:ben,higher_level_revoked,0"))
}

func TestAWallsOnlyRowEndsAGrantBeforeDocumentsAreReplaced(t *testing.T) {
	const wallsOnly = "group:staff,member_walls,user:ben"
	current, wanted := &rules.State{}, &rules.Set{}
	w := newWorld(t)
	for _, step := range w.steps(staff...) {
		current.Put(step.Rule)
	}
	wanted.Put(w.steps(wallsOnly)[0].Rule)
	diff, err := rules.Compare(current, wanted, "hr", rules.Keep)
	require.NoError(t, err)
	require.Equal(t, "[+ "+wallsOnly+"]", fmt.Sprint(diff.Plan(list("doc:claim")).Close))
	require.Equal(t, "[+ "+wallsOnly+"]", fmt.Sprint(diff.Restrictions()))
}

func TestStrayQuotesSwallowNoRows(t *testing.T) {
	for text, refused := range map[string]bool{
		"object,relation,subject,note\ndoc:a,viewer,user:b,\"\ndoc:a,blocked,user:c,x\ndoc:a,viewer,user:c,\"\n": true,
		"note;object;relation;subject\n\";doc:a;blocked;user:c\n\";doc:a;viewer;user:c\n":                        true,
		"object,note,relation,subject\ndoc:a,\",blocked,user:c\ndoc:b,\",viewer,user:c\n":                        true,
		"object,relation,subject,note\ndoc:a,viewer,user:b,\"asked by user:c,\nas a viewer\"\n":                  false,
	} {
		err := (&rules.Set{}).ReadCSV("f.csv", strings.NewReader(text), list("note=no-end"))
		require.Equal(t, refused, err != nil, text, err)
	}
}

// abandon interrupts an import at its first write of a row, and returns that write.
func (w *world) abandon(row string, paths []string) (late *picketv1.WritePermissionsRequest) {
	change := w.steps(row)[0].Change().String()
	w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		if slices.ContainsFunc(req.Changes, func(c *picketv1.PermissionChange) bool { return c.String() == change }) {
			late = req
			return nil, errInterrupted
		}
		return w.store.WritePermissions(w.t.Context(), req)
	}
	require.ErrorIs(w.t, w.run("import", noDate, paths...), errInterrupted)
	w.write = nil
	return late
}

func TestNoLaterImportRevivesOneThatWasOvertaken(t *testing.T) {
	const wrong = "doc:claim,viewer,user:outsider"
	for name, overtake := range map[string]func(*world){
		"by a sync of the same export": func(w *world) { w.sync("hr", staff...) },
		"by its next edition":          func(w *world) { w.load("hr", members(4)...) },
	} {
		w := newWorld(t)
		w.sync("hr", staff...)
		late := w.abandon(wrong, w.file(append(members(4), wrong)...))
		overtake(w)
		w.load("hr", "doc:claim,viewer,user:joiner")
		_, err := w.store.WritePermissions(t.Context(), late)
		require.Equal(t, refusal.Overtaken, refusal.ReasonOf(err), name)
	}
}

func TestAnInterruptedImportsTemporaryWallsComeDownOrAreListed(t *testing.T) {
	const grant = "doc:claim,viewer,user:new"
	isHeld := func(w *world) bool { return strings.Contains(w.export(), keys.HoldPrefix) }
	big := slices.Concat(list("doc:claim,parent,folder:settled"), members(10_000), list(grant))
	for name, finish := range map[string]func(*world){
		"the next edition": func(w *world) { w.load("hr", big[:9000]...) },
		"other rows, and lift": func(w *world) {
			require.NotEmpty(t, w.load("hr", numbered(10_001, "group:others,member,user:o%d")...))
			require.True(t, isHeld(w))
			w.lift(w.held())
		},
	} {
		w := newWorld(t)
		w.load("hr", "doc:claim,parent,folder:open", "folder:open,viewer,user:ana")
		w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
			if isHeld(w) {
				return nil, errInterrupted
			}
			return w.store.WritePermissions(t.Context(), req)
		}
		require.ErrorIs(t, w.run("import", noDate, w.file(big...)...), errInterrupted)
		w.write = nil
		finish(w)
		require.False(t, isHeld(w), name)
		require.Empty(t, w.held(), name)
	}
}
