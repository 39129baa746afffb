package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func (w *world) syncBad(want string, paths []string) {
	w.t.Helper()
	_, err := importer.Sync(w.t.Context(), w, paths, importer.SyncOptions{Source: "hr"})
	require.ErrorContains(w.t, err, want)
}

// The twin is the same night without its bad row, and without what it grants.
func TestABadRowKeepsNoLeaverAndGrantsNothing(t *testing.T) {
	bad := list("group:staff,member", "group:staff,member,", "doc:d,blokced,user:new", "doc:d,viewer,ana", `doc:d,viewer,"user:new`,
		`doc:d,viewer,user:"new"x`, "doc:d,viewer,user:Zo\xeb", "doc:d,level,high", "doc:d,viewer,user:Lee,Ann", "doc:d,viewer,user:*",
		"user:u1,suspended,false", "user:u2,level,3", "folder:a,parent,folder:b", "\x00\x00", "group:staff,membr,user:u3",
		"group:staff,member,user:u3,note", "doc:d,veiwer,group:staff", "doc:d,viewer,\"user:a\ndoc:d,viewer,user:b\"")
	copyOf := map[string]string{
		"group:staff,membr,user:u3": "group:staff,member,user:u3", "group:staff,member,user:u3,note": "group:staff,member,user:u3",
		"doc:d,veiwer,group:staff": "doc:d,viewer,group:staff",
	}
	for seed := range uint64(10 * len(bad)) {
		w, r, row := newWorld(t), rand.New(rand.NewPCG(seed, 0)), bad[int(seed)%len(bad)]
		stays := append(numbered(20, "group:staff,member,user:u%d"), "doc:d,viewer,group:staff", "folder:b,parent,folder:a")
		w.sync("hr", slices.Concat(list(bensRow, "user:u2,level,3"), stays)...)

		closes := list("user:u1,suspended,true", "doc:d,blocked,user:u4", "user:u2,level,1")
		rows := slices.Concat(stays, closes, list("group:staff,member,user:new"))
		rows = slices.DeleteFunc(rows, func(good string) bool { return good == copyOf[row] })
		r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		place := r.IntN(len(rows) + 1)
		want := fmt.Sprintf(".csv:%d", place+2)
		if strings.HasPrefix(row, "folder:") {
			want = "inside itself"
		}
		w.syncBad(want, w.file(slices.Insert(rows, place, row)...))
		require.ElementsMatch(t, slices.Concat(stays, closes), w.rows(), "seed %d: %q", seed, row)

		w.sync("hr", slices.Concat(stays, closes, list("group:staff,member,user:new"))...)
		require.True(t, w.has("group:staff,member,user:new"), "seed %d: %q", seed, row)
	}
}

func TestADamagedFileWipesNobody(t *testing.T) {
	const header = "object,relation,subject\n"
	for _, size := range []int{4, 400} {
		rows := numbered(size, "group:staff,member,user:u%d")
		whole := header + strings.Join(rows, "\n") + "\n"
		cut, _, _ := strings.Cut(whole, "member,user:u2\n")
		for _, text := range list(strings.ReplaceAll(whole, "user:", ""), strings.ReplaceAll(whole, "\n", ",x\n"),
			strings.Replace(whole, "user:", "", size*3/4), cut, header+"\x00\x00\n") {
			w := newWorld(t)
			w.sync("hr", rows...)
			_, err := importer.Sync(t.Context(), w, w.rawFile(text), importer.SyncOptions{Source: "hr", MaxRemovals: new(size)})
			require.ErrorContains(t, err, ".csv:")
			w.holds(rows)
			_, err = importer.Sync(t.Context(), w, w.file(rows...), importer.SyncOptions{Source: "hr"})
			require.NoError(t, err, "the mended file is not stale")
		}
	}
}

func TestABadRowsOwnSuspensionCountsAndAnOlderFileUndoesNothing(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", staff...)
	w.syncBad(".csv:4", w.file(staff[0], staff[2], "user:carl,suspended,true,left in May"))
	w.syncBad("stale", w.file(staff...))
	w.holds(list(staff[0], staff[2], "user:carl,suspended,true"))
}

func TestAFirstFileThatEndsInALevelGrantsNothingUnderIt(t *testing.T) {
	w := newWorld(t)
	w.accepts("import", w.rawFile("doc:d,viewer,user:ana\ndoc:d,level,1")...)
	require.False(t, w.has("doc:d,viewer,user:ana"))
	w.accepts("import", w.file("doc:d,viewer,user:ana", "doc:d,level,12")...)
	w.holds(list("doc:d,viewer,user:ana", "doc:d,level,12"))
}

func TestAMendedFileIsStaleOnlyIfSomeoneMayHaveLeft(t *testing.T) {
	others := append(numbered(20, "group:staff,member,user:u%d"), "doc:d,viewer,group:staff")
	for bad, good := range map[string]string{
		"group:staff,member,ana": "group:staff,member,user:ana", "staff,member,user:ana": "group:staff,member,user:ana",
		"group:staff,member,user:Zo\xeb": "group:staff,member,user:Zoë", "doc:d,veiwer,user:ana": "doc:d,viewer,user:ana",
		"group:staff,member,иван": "group:staff,member,user:иван", "doc:d,parent,open": "doc:d,parent,folder:open",
	} {
		w, whole := newWorld(t), slices.Concat(list(good), others)
		w.accepts("sync", w.file(whole...)...)
		for range 2 {
			w.syncBad(".csv:2", w.file(slices.Concat(list(bad), others)...))
			w.holds(others)
		}
		w.accepts("sync", w.file(whole...)...)
		w.holds(whole)

		w.syncBad(".csv:2", w.file(slices.Concat(list(bad), others[1:])...))
		w.findsStale("sync", w.file(whole...)...)
		w.accepts("sync", w.file(slices.Concat(list(good), others[1:])...)...)
		w.accepts("sync", w.file(others[1:]...)...) // the good rows of a bad night are no replaced file
		w.holds(others[1:])
	}
	for _, bad := range list("group:staff,member,", "group:staff,member,newcomer", "doc:d,blokced,user:ana") {
		for _, left := range list("group:staff,member,user:ana", "doc:d,viewer,user:ana") {
			w, whole := newWorld(t), slices.Concat(list(left), others)
			w.accepts("sync", w.file(whole...)...)
			w.syncBad(".csv:2", w.file(slices.Concat(list(bad), others)...))
			w.findsStale("sync", w.file(whole...)...)
			w.holds(others)
		}
	}
}

func TestAMoveBesideABadRowTakesItsReadersAway(t *testing.T) {
	stays := list("folder:open,viewer,user:ana", "folder:legal,viewer,user:counsel", "folder:also,viewer,user:ana",
		"folder:sub,parent,folder:open", "doc:other,parent,folder:open")
	for _, command := range list("sync", "import") {
		for _, bad := range list("group:staff,membr,user:joiner", "doc:other,blocked,user:misspelt") {
			for _, thing := range list("doc:d", "folder:f") {
				for to, losesAna := range map[string]bool{"folder:legal": true, "folder:also": false, "folder:sub": false} {
					w, before := newWorld(t), thing+",parent,folder:open"
					w.accepts(command, w.file(slices.Concat(list(before), stays)...)...)
					moved := slices.Concat(list(thing+",parent,"+to), stays)
					require.Error(t, w.run(command, noDate, w.file(slices.Concat(list(bad), moved)...)...))
					require.Equal(t, !losesAna, w.has(before), "%s of %s to %s", command, thing, to)
					require.False(t, w.has(moved[0]))
					w.accepts(command, w.file(moved...)...)
					w.holds(moved)
				}
			}
		}
	}
}

func TestAnImportAppliesWhatItsGoodRowsClose(t *testing.T) {
	for _, bad := range list("group:staff,member,", "doc:d,level,high", "folder:a,parent,folder:b\nfolder:b,parent,folder:a") {
		w, before := newWorld(t), list("doc:d,viewer,user:ana", "doc:d,viewer,user:ben")
		yesterday := append(list("user:ana,suspended,false"), before...)
		w.accepts("import", w.file(yesterday...)...)
		closes, grant := list("user:ana,suspended,true", "doc:d,blocked,user:ben"), "doc:d,viewer,user:new"
		require.ErrorContains(t, w.run("import", noDate, w.file(slices.Concat(list(bad, grant), closes)...)...), ".csv:")
		w.holds(before, closes)
		w.findsStale("import", w.file(yesterday...)...)
		w.accepts("import", w.file(append(list(grant), closes...)...)...)
		w.holds(before, closes, list(grant))
	}
}

func TestABadRowSkipsNoMoveToWhereAViewerHasEnded(t *testing.T) {
	const header, viewers = "object,relation,subject,until\n", "folder:closed,viewer,user:carl,2020-01-01\nfolder:open,viewer,user:carl,\n"
	w := newWorld(t)
	w.accepts("sync", w.rawFile(header+"doc:a,parent,folder:open,\n"+viewers)...)
	require.ErrorContains(t, w.run("sync", noDate, w.rawFile(header+"doc:a,parent,folder:closed,\ndoc:b,viewr,user:ana,\n"+viewers)...), "viewr")
	require.NotContains(t, w.export(), "doc:a,parent,folder:open")
}
