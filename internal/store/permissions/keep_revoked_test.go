package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
)

// whoReads applies the contract's rule naively, to a store without levels or walls-only links.
func (f fixture) whoReads(doc string) (users []string) {
	rows := f.rows()
	follow := func(names []string, relation string, from, to int) (found []string) {
		for _, row := range rows {
			if cells := strings.Split(row, ","); cells[1] == relation && slices.Contains(names, cells[from]) {
				found = append(found, cells[to])
			}
		}
		return found
	}
	for _, user := range []string{"ana", "ben", "cy"} {
		chain, principals := []string{doc}, []string{"user:" + user}
		for range 4 {
			chain, principals = append(chain, follow(chain, "parent", 0, 2)...), append(principals, follow(principals, "member", 2, 0)...)
		}
		names := func(p string) bool { return slices.Contains(principals, p) }
		if slices.ContainsFunc(follow(chain, "viewer", 0, 2), names) && !slices.ContainsFunc(follow(chain, "blocked", 0, 2), names) {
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
func TestTextThatLeavesAFolderLosesJustThoseWhoWereRevokedFromIt(t *testing.T) {
	closed, served := 0, 0
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 12))
		user := func() string { return pick(r, "user:ana", "user:ben", "user:cy") }
		viewer := func(folders ...string) string {
			return "folder:" + pick(r, folders...) + ",viewer," + pick(r, user(), user(), "group:a", "group:b", "user:leaver")
		}
		rows := []string{
			viewer("hr", "pay"), viewer("hr", "pay", "share"), viewer("share", "general"), viewer("general", "other"), viewer("vault"),
			"group:a,member," + user(), "group:b,member," + user(), "group:a,member," + pick(r, user(), "group:b"),
		}
		f, twin := newShare(t, rows...), newShare(t, rows...)
		revoked := pick(r, rows[0], rows[0], "folder:hr,parent,folder:share", "folder:pay,parent,folder:hr")
		f.write(&request{KeepWalls: true}, "-"+revoked)
		without := func(all, some []string) []string {
			return slices.DeleteFunc(all, func(user string) bool { return slices.Contains(some, user) })
		}
		lost := without(twin.whoReads("doc:0"), f.whoReads("doc:0"))
		for step := range 2 {
			folder, to, kind := pick(r, "general", "other", "vault"), fmt.Sprint("doc:", step+1), r.IntN(4)
			for _, store := range []fixture{f, twin} {
				store.moveInto(folder, &copying{
					From: fmt.Sprint("doc:", step), To: to, Guessed: kind > 0, Placed: kind > 1, Vacated: kind < 3, Refilled: kind == 3,
				})
			}
			got, want := f.whoReads(to), without(twin.whoReads(to), lost)
			require.Subset(t, want, got, "seed %d: %q, -%s", seed, rows, revoked)
			if !strings.Contains(fmt.Sprint(f.rows()), "blocked,group:") { // which holds for all of its members
				require.ElementsMatch(t, want, got, "seed %d: %q, -%s", seed, rows, revoked)
			}
			closed, served = closed+len(twin.whoReads(to))-len(want), served+len(got)
		}
	}
	require.Greater(t, min(closed, served), 200)
}

func TestMovesThatGiveNothingBackKeepNoWall(t *testing.T) {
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

func TestAFoldersRevocationOutlivesTheOldIDsRowsUntilItIsLifted(t *testing.T) {
	f := newShare(t, "folder:share,viewer,user:ana")
	f.place("hr", "doc:old", "pay")
	f.write(&request{KeepWalls: true}, "-folder:pay,parent,folder:hr")
	f.lack("doc:old,parent,folder:pay")
	f.moveInto("general", &copying{From: "doc:old", To: "doc:new", Vacated: true})
	require.Empty(t, f.whoReads("doc:new"))

	page, err := f.ListPermissions(t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(t, err)
	require.Len(t, page.Held, 1)
	f.write(&request{Lift: true, Changes: []*picketv1.PermissionChange{page.Held[0].Change}})
	f.moveInto("share", &copying{From: "doc:new", To: "doc:newer", Vacated: true})
	require.Equal(t, []string{"ana"}, f.whoReads("doc:newer"))
}

// The twin is a store whose feed gives the new place its readers before the text moves.
func TestAFoldersRevocationsHoldWhetherTheSyncOrTheImportComesFirst(t *testing.T) {
	closed, served := 0, 0
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 13))
		user := func() string { return pick(r, "user:ana", "user:ben", "user:cy") }
		rows := []string{
			"folder:hr,viewer," + pick(r, user(), "group:a"), "folder:pay,viewer," + user(), "group:a,member," + user(), "group:a,member," + user(),
		}
		night := []string{
			pick(r, "folder:archive", "folder:root", "doc:1") + ",viewer," + pick(r, user(), "group:a", "group:new"),
			"folder:archive,parent,folder:root", "group:new,member," + pick(r, user(), "group:a"),
		}
		r.Shuffle(len(night), func(i, j int) { night[i], night[j] = night[j], night[i] })
		revoked, batch, isRenamed := pick(r, rows[0], "folder:pay,parent,folder:hr"), 1+r.IntN(3), r.IntN(2) == 0
		var got [2][]string
		for order := range got {
			f := newShare(t)
			f.write(&request{Source: "acl", AllowUnknown: true}, rows...)
			lost := f.whoReads("doc:0")
			f.write(&request{KeepWalls: true}, "-"+revoked)
			lost = slices.DeleteFunc(lost, func(user string) bool { return slices.Contains(f.whoReads("doc:0"), user) })
			for step := range 2 {
				if step == order {
					f.moveInto("archive", &copying{From: "doc:0", To: "doc:1", Vacated: true})
					continue
				}
				if isRenamed {
					f.write(&request{Source: "acl"}, "-"+rows[0])
				}
				for part := range slices.Chunk(night, batch) {
					f.write(&request{Source: "acl", AllowUnknown: true}, part...)
				}
			}
			got[order] = f.whoReads("doc:1")
			for _, user := range lost {
				require.NotContains(t, got[order], user, "seed %d, order %d: %q, -%s, %q", seed, order, rows, revoked, night)
			}
			closed, served = closed+len(lost), served+len(got[order])
		}
		require.Equal(t, got[1], got[0], "seed %d: %q, -%s, %q", seed, rows, revoked, night)
	}
	require.Greater(t, min(closed, served), 200)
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

func TestTextThatReturnsToARevokedFolderHasItsReadersAgain(t *testing.T) {
	f := newPayroll(t)
	f.place(keys.FolderSource, "folder:sub0", "pay")
	f.place(keys.FolderSource, "doc:in0", "sub0")
	for step, folder := range []string{"general", "pay", "general", "share", "pay", "general"} {
		move := func(id, into string) {
			f.moveInto(into, &copying{From: fmt.Sprint(id, step), To: fmt.Sprint(id, step+1), Vacated: true})
		}
		move("doc:", folder)
		move("folder:sub", folder)
		move("doc:in", fmt.Sprint("sub", step+1))
		for _, id := range []string{"doc:", "doc:in"} {
			require.Equal(t, map[string][]string{"pay": {"ben"}}[folder], f.whoReads(fmt.Sprint(id, step+1)), "%s, step %d", id, step)
		}
	}
	f.write(&request{}, "doc:6,blocked,group:staff")
	f.moveInto("pay", &copying{From: "doc:6", To: "doc:7", Vacated: true})
	require.Empty(t, f.whoReads("doc:7"), "a person's wall stays")
}

func TestLaterGrantsThatAPersonMeansKeepNoWall(t *testing.T) {
	f := newPayroll(t)
	f.place(keys.FolderSource, "doc:a", "pay")
	f.place(keys.FolderSource, "doc:x", "pay")
	f.moveInto("vault", &copying{From: "doc:a", To: "doc:b", Vacated: true})
	f.write(&request{}, "doc:b,viewer,user:ana")
	f.moveInto("general", &copying{From: "doc:x", To: "doc:y", Vacated: true})
	f.write(&request{}, "-doc:y,blocked,group:staff")
	f.write(&request{Source: "acl"}, "folder:general,viewer,group:staff", "group:staff,member,user:cy")

	f.moveInto("hr", &copying{From: "folder:pay", To: "folder:wages", Vacated: true})
	f.moveInto("wages", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	f.write(&request{}, "folder:wages,parent,folder:hr")
	require.Equal(t, []string{"ana", "ben", "cy"}, f.whoReads("doc:1"))
	require.NotContains(t, fmt.Sprint(f.rows()), "blocked")
}

func TestAPartOfARevokedFolderThatMovesDoesNotPassForIt(t *testing.T) {
	f := newPayroll(t)
	for _, to := range []string{"folder:people/pay", "folder:archive"} {
		f.moveInto("hr", &copying{From: "folder:pay", To: to, Vacated: true, Guessed: true})
	}
	f.moveInto("archive", &copying{From: "doc:0", To: "doc:1", Vacated: true})
	f.write(&request{Source: "acl"}, "folder:archive,viewer,group:staff")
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

func TestARevokedFolderThatIsEmptiedIntoAnOpenOneStaysClosed(t *testing.T) {
	for order := range 2 {
		f := newPayroll(t)
		for step := range 2 {
			if step == order {
				f.write(&request{Source: "acl"}, "folder:archive,viewer,group:staff")
				continue
			}
			f.moveInto("hr", &copying{From: "folder:pay", To: "folder:archive", Vacated: true})
			f.moveInto("archive", &copying{From: "doc:0", To: "doc:1", Vacated: true})
		}
		require.NotContains(t, f.whoReads("doc:1"), "ana", "order %d", order)
	}
}
