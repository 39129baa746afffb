package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/admin/importer"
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
