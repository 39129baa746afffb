package scim

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// reaches reports whether a principal has a relation to an object, by itself or through memberships of the given kinds.
func (g rig) reaches(principal, object, relation string, memberships ...string) bool {
	page, err := g.store.ListPermissions(g.t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(g.t, err)
	found := []string{principal}
	for i := 0; i < len(found); i++ {
		for _, change := range page.Permissions {
			switch r := change.GetAdd(); {
			case r.GetSubject() != found[i]:
			case r.Object == object && r.Relation == relation:
				return true
			case slices.Contains(memberships, r.Relation) && !slices.Contains(found, r.Object):
				found = append(found, r.Object)
			}
		}
	}
	return false
}

func (g rig) isWalled(user, doc string) bool {
	return g.reaches(user, doc, "blocked", "member", keys.MemberWalls)
}

func (g rig) isGranted(user, doc string) bool { return g.reaches(user, doc, "viewer", "member") }

func (g rig) held() []*picketv1.HeldChange {
	page, err := g.store.ListPermissions(g.t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(g.t, err)
	return page.Held
}

func (g rig) liftAll() {
	for _, held := range g.held() {
		_, err := g.store.WritePermissions(g.t.Context(),
			&picketv1.WritePermissionsRequest{Lift: true, Changes: []*picketv1.PermissionChange{held.Change}})
		require.NoError(g.t, err)
	}
}

// The twin knows only who is in the group, whatever they called it.
func TestAClosingUnderAnyNameOfAGroupReachesAllItsMembers(t *testing.T) {
	for seed := range uint64(60) {
		g, r := newRig(t), rand.New(rand.NewPCG(seed, 2))
		group, names, members := "/Groups/"+g.group("first", g.user("ana")), []string{"group:first"}, []string{"user:ana"}
		g.write("", "doc:open,viewer,group:first")
		var walls []string
		for step := range 14 {
			name, doc := names[r.IntN(len(names))], fmt.Sprint("doc:", step)
			switch r.IntN(6) {
			case 0, 1:
				names = append(names, fmt.Sprint("group:", step))
				g.set(group, "displayName", fmt.Sprint(step))
				g.write("", fmt.Sprint("doc:open,viewer,group:", step))
			case 2:
				members = append(members, fmt.Sprint("user:", step))
				g.write("hr", fmt.Sprint(name, ",member,user:", step))
			case 3:
				walls = append(walls, doc)
				g.write("", doc+",blocked,"+name)
			case 4:
				member := members[r.IntN(len(members))]
				g.write("", name+",member_walls,"+member)
				require.False(t, g.isGranted(member, "doc:open"), "seed %d, step %d", seed, step)
			default:
				g.write("", doc+",blocked,"+names[len(names)-1], "-"+doc+",blocked,"+names[len(names)-1])
			}
			for _, member := range members {
				require.Equal(t, slices.Contains(walls, doc), g.isWalled(member, doc), "seed %d, step %d", seed, step)
				for _, wall := range walls {
					require.True(t, g.isWalled(member, wall), "seed %d, step %d", seed, step)
				}
			}
		}
	}
}

func TestAFeedEndsItsSuspensionAfterARenameButNotByLackingTheRow(t *testing.T) {
	g := newRig(t)
	jo := "/Users/" + g.user("smith")
	g.write("hr", "user:smith,suspended,true")
	g.set(jo, "userName", "jones")
	require.True(t, g.has("user:jones,suspended,true"))
	g.write("hr", "user:smith,suspended,false")
	require.False(t, g.has("user:jones,suspended,true"))

	g.write("hr", "user:smith,suspended,true")
	set := &rules.Set{}
	require.NoError(t, set.ReadCSV("row", strings.NewReader("user:smith,suspended,false"), nil))
	missing := rules.Step{Rule: set.Sorted()[0]}.Change()
	missing.Missing = true
	_, err := g.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Source: "hr", Changes: []*picketv1.PermissionChange{missing}})
	require.NoError(t, err)
	require.True(t, g.has("user:jones,suspended,true"))
	g.liftAll()
	require.False(t, g.has("user:jones,suspended,true"))
}

func TestALeaversEarlierNamesDoNotCloseANewcomer(t *testing.T) {
	for _, name := range []string{"jones", "Jones"} {
		g := newRig(t)
		jo := "/Users/" + g.user("smith")
		g.set(jo, "userName", "jones")
		g.call(http.StatusOK, "DELETE", jo, "")
		g.user(name)
		g.write("", "doc:a,blocked,user:smith", "doc:a,blocked,user:SMITH")
		require.False(t, g.isWalled("user:"+name, "doc:a"), name)
	}
}

func TestANewGroupGetsADeletedOnesWallsAndItsGrantsWait(t *testing.T) {
	g := newRig(t)
	old := "/Groups/" + g.group("Directors", g.user("chair"))
	g.set(old, "displayName", "Board")
	g.write("", "doc:minutes,viewer,group:Board", "doc:audit,blocked,group:Board")
	g.call(http.StatusOK, "DELETE", old, "")
	g.group("Board", g.user("ben"))
	g.write("", "doc:later,blocked,group:Directors")
	require.True(t, g.isWalled("user:ben", "doc:audit"))
	require.False(t, g.isWalled("user:ben", "doc:later"))
	require.False(t, g.isGranted("user:ben", "doc:minutes"))
	g.liftAll()
	require.True(t, g.isGranted("user:ben", "doc:minutes"))
}

func TestAWriteAfterAnUpgradeDoesOnlyItsOwnWork(t *testing.T) {
	const users = 50
	g := newRig(t)
	g.store.Protocol = 3
	var records []*wire.RawWrite_Entry
	for i := range users {
		g.write("hr", fmt.Sprint("group:team,member,user:user", i))
		name := fmt.Sprint("user:User", i)
		records = append(records, &wire.RawWrite_Entry{Key: keys.DirectoryRecordKey(name), Value: fmt.Appendf(nil, `{"names": [%q]}`, name)},
			&wire.RawWrite_Entry{Key: keys.DirectoryHolderKey(name), Value: []byte(name)})
	}
	g.write("hr", "doc:a,viewer,group:team")
	g.write("hr", "doc:a,blocked,group:team")
	require.NoError(t, g.Write(t.Context(), nil, records))

	g.store.Protocol = wire.Protocol
	before := len(g.store.Keys(nil))
	g.write("", "doc:b,viewer,user:other")
	require.Less(t, len(g.store.Keys(nil))-before, users)
}
