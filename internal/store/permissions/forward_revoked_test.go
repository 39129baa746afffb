package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

// whoReads applies the contract's rule naively, to a store without levels or walls-only links.
func (f fixture) whoReads(doc string) (users []string) {
	stored := f.Rules()
	for _, user := range []string{"ana", "ben", "cy"} {
		if stored.Reads("user:"+user, doc, afterEnds) {
			users = append(users, user)
		}
	}
	return users
}

// moveInto moves text to an id in a mirrored folder, as import --folders does. A host is placed already.
func (f fixture) moveInto(folder string, c *copying) {
	if !c.Placed {
		_, err := f.tryLinks("default", c)
		require.NoError(f.t, err)
	}
	f.place(keys.FolderSource, c.To, folder)
	c.Placed = true
	f.move(c)
}

func newShare(t *testing.T, rows ...string) fixture {
	f := newFixture(t, rows...)
	f.write(&request{Source: keys.FolderSource, AllowUnknown: true}, "folder:hr,parent,folder:share", "folder:pay,parent,folder:hr",
		"folder:general,parent,folder:share", "doc:0,parent,folder:pay")
	return f
}

// The twin is a store in which nothing is revoked.
func TestAMoveIsWithheldIfItWouldUndoAFoldersRevocation(t *testing.T) {
	closed, served := 0, 0
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 12))
		user := func() string { return pick(r, "user:ana", "user:ben", "user:cy") }
		viewer := func(folders ...string) string {
			return "folder:" + pick(r, folders...) + ",viewer," + pick(r, user(), user(), "group:a")
		}
		rows := []string{
			viewer("hr", "pay"), "folder:pay,viewer,user:leaver", viewer("hr", "pay", "share"), viewer("share", "general"), viewer("other"),
			"group:a,member," + user(), "group:a,member," + user(),
		}
		f, twin := newShare(t, rows...), newShare(t, rows...)
		revoked := pick(r, rows[0], rows[0], rows[1], "folder:hr,parent,folder:share", "folder:pay,parent,folder:hr")
		f.write(&request{KeepWalls: true}, "-"+revoked)
		had, kept := twin.whoReads("doc:0"), f.whoReads("doc:0")
		folder, kind := pick(r, "general", "other"), r.IntN(4)
		for _, store := range []fixture{f, twin} {
			store.moveInto(folder, &copying{From: "doc:0", To: "doc:1", Guessed: kind > 0, Placed: kind > 1, Vacated: kind < 3, Refilled: kind == 3})
		}
		got, open := f.whoReads("doc:1"), twin.whoReads("doc:1")
		if slices.ContainsFunc(open, func(user string) bool { return slices.Contains(had, user) && !slices.Contains(kept, user) }) {
			require.Empty(t, got, "seed %d: %q, -%s", seed, rows, revoked)
			closed++
		} else if _, user, ok := strings.Cut(revoked, "user:"); ok {
			require.Equal(t, open, got, "seed %d: %q, without %s", seed, rows, user)
			served++
		}
	}
	require.Greater(t, min(closed, served), 100)
}

func TestMovesThatGiveNothingBackCloseNothing(t *testing.T) {
	f := newShare(t, "folder:share,viewer,group:staff", "group:staff,member,group:clerks", "group:clerks,member,user:ana",
		"group:staff,member,user:ben", "folder:general,viewer,user:leaver")
	f.place(keys.FolderSource, "doc:menu", "general")
	f.write(&request{Source: "hr"}, "folder:hr,viewer,group:clerks")
	f.write(&request{KeepWalls: true}, "-folder:general,viewer,user:leaver", "-folder:hr,parent,folder:share")
	f.moveInto("share", &copying{From: "doc:menu", To: "doc:lunch", Vacated: true})
	require.Equal(t, []string{"ana", "ben"}, f.whoReads("doc:lunch"))
	f.moveInto("hr", &copying{From: "doc:0", To: "doc:1", Vacated: true})

	// The folder is renamed, and its feed learns that first.
	f.write(&request{Source: "hr"}, "folder:people,viewer,group:clerks")
	f.lack("folder:hr,viewer,group:clerks")
	f.moveInto("share", &copying{From: "folder:hr", To: "folder:people", Vacated: true})
	f.moveInto("people", &copying{From: "doc:1", To: "doc:2", Vacated: true})
	require.Equal(t, []string{"ana"}, f.whoReads("doc:2"))
	require.NotContains(t, fmt.Sprint(f.rows()), "blocked")
}

func newPayroll(t *testing.T) fixture {
	f := newShare(t, "folder:share,viewer,group:staff", "group:staff,member,user:ana", "group:staff,member,user:ben", "folder:pay,viewer,user:ben")
	f.write(&request{KeepWalls: true}, "-folder:pay,parent,folder:hr")
	return f
}

func TestARevokedParentCountsAfterItsOwnRowsHaveGone(t *testing.T) {
	f := newPayroll(t)
	f.write(&request{Source: keys.FolderSource}, "-folder:hr,parent,folder:share")
	f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	require.NotContains(t, f.whoReads("doc:1"), "ana")
}

func TestARenamedFolderKeepsAReaderWhoAlsoViewsItsRevokedParent(t *testing.T) {
	f := newPayroll(t)
	f.write(&request{Source: "acl"}, "folder:hr,viewer,user:cy", "folder:pay,viewer,user:cy")
	f.write(&request{Source: "acl"}, "-folder:pay,viewer,user:cy", "folder:wages,viewer,user:cy")
	f.moveInto("hr", &copying{From: "folder:pay", To: "folder:wages", Vacated: true})
	f.moveInto("wages", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	require.Equal(t, []string{"cy"}, f.whoReads("doc:1"))
}

func TestAFileThatLeavesARevokedFolderIsWithheldUntilItReturns(t *testing.T) {
	f := newPayroll(t)
	f.moveInto("archive", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	f.write(&request{Source: "acl"}, "folder:archive,viewer,group:staff")
	require.Empty(t, f.whoReads("doc:1"))
	f.moveInto("general", &copying{From: "doc:1", To: "doc:2", Vacated: true})
	require.Empty(t, f.whoReads("doc:2"))
	f.moveInto("pay", &copying{From: "doc:2", To: "doc:0", Vacated: true})
	require.Equal(t, []string{"ben"}, f.whoReads("doc:0"))
}

func TestAFolderThatLeavesARevokedOneKeepsItsOwnTeam(t *testing.T) {
	f := newPayroll(t)
	f.place(keys.FolderSource, "folder:sub", "pay")
	f.place(keys.FolderSource, "doc:a", "sub")
	f.moveInto("general", &copying{From: "folder:sub", To: "folder:moved", Vacated: true})
	f.moveInto("moved", &copying{From: "doc:a", To: "doc:b", Vacated: true})
	f.write(&request{Source: "acl", AllowUnknown: true}, "folder:moved,viewer,user:cy")
	require.Equal(t, []string{"cy"}, f.whoReads("doc:b"))
}

func TestDeletingACopyInARevokedFolderLeavesTheOriginalServed(t *testing.T) {
	f := newPayroll(t)
	f.moveInto("general", &copying{From: "doc:0", To: "doc:original", Vacated: true, Guessed: true, Placed: true, Unchanged: true})
	require.Equal(t, []string{"ana", "ben"}, f.whoReads("doc:original"))
}

func TestTheReadsOfAMoveGrowWithFilesPlusViewers(t *testing.T) {
	reads := func(files, users int) int {
		rows, revoked := []string{"folder:pay,viewer,group:staff"}, []string{}
		for i := range users {
			rows = append(rows, fmt.Sprint("folder:general,viewer,user:u", i), fmt.Sprint("group:staff,member,user:u", i),
				fmt.Sprint("folder:pay,viewer,user:u", i))
			revoked = append(revoked, "-"+rows[len(rows)-1])
		}
		f := newShare(t, rows...)
		f.write(&request{}, revoked...)
		var copies []*copying
		for i := range files {
			c := &copying{From: fmt.Sprint("doc:old", i), To: fmt.Sprint("doc:new", i), Vacated: true, Placed: true}
			f.place(keys.FolderSource, c.From, "pay")
			f.place(keys.FolderSource, c.To, "general")
			f.write(&request{Source: "acl", AllowUnknown: true}, fmt.Sprint(c.From, ",viewer,user:u", i))
			copies = append(copies, c)
		}
		f.Reads = 0
		f.move(copies...)
		require.Contains(t, f.rows(), "doc:new0,parent,folder:general")
		return f.Reads
	}
	require.Equal(t, reads(40, 50)-reads(10, 50), reads(40, 200)-reads(10, 200))
}

func newPayrollWithoutAna(t *testing.T) fixture {
	f := newShare(t, "folder:general,viewer,user:ana", "folder:pay,viewer,user:ana", "folder:hr,viewer,user:cy", "folder:general,viewer,user:ben")
	f.write(&request{}, "-folder:pay,viewer,user:ana")
	return f
}

func TestAFolderThatTakesInARevokedOneKeepsItsOwnFilesServed(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.place(keys.FolderSource, "folder:news", "general")
	f.place(keys.FolderSource, "doc:own", "news")
	f.moveInto("general", &copying{From: "folder:pay", To: "folder:news", Vacated: true, Guessed: true, Host: "folder:news"})
	f.moveInto("news", &copying{From: "doc:0", To: "doc:1", Vacated: true, Host: "folder:news"})
	require.Equal(t, []string{"ana", "ben"}, f.whoReads("doc:own"))
	require.Empty(t, f.whoReads("doc:1"))
}

func TestAFolderWithARevokedViewerIsWithheldUntilItReturns(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.moveInto("general", &copying{From: "folder:pay", To: "folder:moved", Vacated: true})
	f.moveInto("moved", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	require.Empty(t, f.whoReads("doc:1"))
	f.moveInto("hr", &copying{From: "folder:moved", To: "folder:pay", Vacated: true})
	f.moveInto("pay", &copying{From: "doc:1", To: "doc:0", Vacated: true})
	require.Equal(t, []string{"cy"}, f.whoReads("doc:0"))
}

func TestAWithheldNameIsFreeOnceItsFileHasGoneBack(t *testing.T) {
	next := map[string]string{"pay": "doc:0", "general": "doc:2"}
	for folder, readers := range map[string][]string{"pay": {"ana", "ben"}, "general": nil} {
		f := newPayrollWithoutAna(t)
		f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true})
		f.moveInto(folder, &copying{From: "doc:1", To: next[folder], Vacated: true})
		f.moveInto("general", &copying{From: "doc:1", To: "doc:1"})
		require.Equal(t, readers, f.whoReads("doc:1"), folder)
		f.moveInto("general", &copying{From: next[folder], To: "doc:1", Vacated: true})
		require.Empty(t, f.whoReads("doc:1"), folder)
	}
}

// moveHR moves a folder, its subfolder and the file in that.
func (f fixture) moveHR(into, from, to string) {
	f.moveInto(into, &copying{From: "folder:hr" + from, To: "folder:hr" + to, Vacated: true})
	f.moveInto("hr"+to, &copying{From: "folder:pay" + from, To: "folder:pay" + to, Vacated: true})
	f.moveInto("pay"+to, &copying{From: "doc:0" + from, To: "doc:0" + to, Vacated: true})
}

func TestASubfolderWithARevokedViewerIsWithheldUntilItsParentReturns(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.moveHR("general", "", "b")
	require.Empty(t, f.whoReads("doc:0b"))
	require.Contains(t, f.rows(), "folder:hrb,parent,folder:general")
	f.moveHR("share", "b", "")
	require.Equal(t, []string{"cy"}, f.whoReads("doc:0"))
}

// The twin is a store in which nothing is revoked. A move into share is a rename.
func TestAMoveOfTheFolderAboveClosesOnlyWhatTheRevokedWouldRegain(t *testing.T) {
	closed := 0
	for seed := range uint64(120) {
		r := rand.New(rand.NewPCG(seed, 13))
		viewer := func() string { return ",viewer," + pick(r, "user:ana", "user:ben", "user:cy", "group:a") }
		revoked, team := "folder:pay,viewer,"+pick(r, "user:ana", "user:ana", "user:leaver"), viewer()
		rows := []string{revoked, "folder:share" + viewer(), "folder:general" + viewer(), "group:a,member,user:ana"}
		f, twin := newShare(t, rows...), newShare(t, rows[1:]...)
		f.write(&request{}, "-"+revoked)
		into, feedIsFirst, couldRead := pick(r, "general", "general", "share"), r.IntN(2) == 0, false
		for _, store := range []fixture{f, twin} {
			store.write(&request{Source: "acl"}, "folder:hr"+team)
			couldRead = slices.Contains(store.whoReads("doc:0"), "ana")
			store.write(&request{Source: "acl", AllowUnknown: true}, "folder:hrb"+team)
			if feedIsFirst {
				store.write(&request{Source: "acl"}, "-folder:hr"+team)
			}
			store.moveHR(into, "", "b")
		}
		want := twin.whoReads("doc:0b")
		if strings.HasSuffix(revoked, "ana") && !couldRead && slices.Contains(want, "ana") {
			want = nil
			closed++
		}
		require.Equal(t, want, f.whoReads("doc:0b"), "seed %d", seed)
	}
	require.Positive(t, closed)
}
