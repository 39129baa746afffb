package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func wallsAgainst(group string, n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprint("doc:", i, ",blocked,", group))
	}
	return rows
}

func TestLeavingCostsTheSameWhateverWallsTheGroupHas(t *testing.T) {
	const membership = "group:team,member,user:ben"
	cost := func(walls int) int {
		f := newFixture(t)
		f.feed(append(wallsAgainst("group:walled", walls), membership, "group:walled,member,group:team", "doc:0,viewer,user:ben")...)
		f.Reads = 0
		f.lack(membership)
		reads := f.Reads
		require.False(t, f.reads("ben", "doc:0"))
		require.Len(t, f.state().Wishes, 1)
		return reads
	}
	require.Equal(t, cost(17), cost(3000))
}

func TestEndingAWallCostsTheSameHoweverManyHaveLeftOtherGroups(t *testing.T) {
	cost := func(leavers int) int {
		f := newFixture(t, wallsAgainst("group:walled", 3)...)
		f.write(&request{}, "-doc:0,blocked,group:walled")
		for i := range leavers {
			membership := fmt.Sprint("group:other,member,user:", i)
			f.feed(membership)
			f.write(&request{}, "-"+membership)
		}
		f.Reads = 0
		f.write(&request{}, "-doc:1,blocked,group:walled")
		return f.Reads
	}
	require.Equal(t, cost(1), cost(100))
}

func TestAMembershipThatProtocol7KeptOutlastsAWallsEnd(t *testing.T) {
	f := newFixture(t, "doc:0,viewer,user:ben")
	f.Protocol = keys.ReadersProtocol
	walls := wallsAgainst("group:walled", 10_001)
	f.feed(walls[:5000]...)
	f.feed(append(walls[5000:], "group:walled,member,user:ben")...)
	f.lack("group:walled,member,user:ben")
	require.Len(t, f.state().Wishes, 1)
	f.Protocol = wire.RulesProtocol
	f.write(&request{}, "-doc:0,blocked,group:walled")
	require.False(t, f.reads("ben", "doc:0"))
}

func TestAnEntryOfProtocol7StillCopiesEachWall(t *testing.T) {
	f := newFixture(t)
	f.Protocol = keys.ReadersProtocol
	f.feed(append(wallsAgainst("group:walled", 40), "group:walled,member,user:ben")...)
	f.lack("group:walled,member,user:ben")
	require.Len(t, f.state().Wishes, 40)
}

// An authoritative feed has many walls against a group, and a person some. Its leavers keep just the person's.
func TestAnAuthoritativeFeedsOwnWallsDoNotCountAsMany(t *testing.T) {
	f := newFixture(t)
	f.feed(wallsAgainst("group:walled", 40)...)
	for _, user := range []string{"ana", "ben"} {
		f.feed("group:walled,member,user:"+user, "doc:0,viewer,user:"+user, "doc:1,viewer,user:"+user)
	}
	f.write(&request{}, "doc:1,blocked,group:walled")
	f.write(&request{Source: "hr", Authoritative: true}, "-group:walled,member,user:ana", "-group:walled,member,user:ben")
	for _, user := range []string{"ana", "ben"} {
		require.True(t, f.reads(user, "doc:0"))
		require.False(t, f.reads(user, "doc:1"))
	}
}

// People and groups join, leave and are renamed, by hand and by two feeds, and nobody lifts anything. One wall has many
// beside it, one a few, and one enough to make many only with the second's. Whoever has been behind one stays there.
func TestNoLeaverShedsAWallWhetherItIsCopiedOrNot(t *testing.T) {
	for seed := range uint64(40) {
		f, r := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		users, groups, docs := []string{"ana", "ben"}, []string{"group:g0", "group:g1", "group:g2", "group:g3"}, []string{"doc:a", "doc:b", "doc:c"}
		for i, beside := range []int{20, 9, 9} {
			f.feed(append(wallsAgainst(groups[i], beside), docs[i]+",blocked,"+groups[i], docs[i]+",viewer,user:ana", docs[i]+",viewer,user:ben")...)
		}
		walled := map[string]bool{}
		for step := range 60 {
			user, above := r.IntN(len(users)), r.IntN(len(groups))
			member := "user:" + users[user]
			if below := r.IntN(len(groups)); below > above && r.IntN(2) == 0 {
				member = groups[below]
			}
			row := groups[above] + ",member," + member
			switch source := []string{"", "hr", "directory-copy"}[r.IntN(3)]; r.IntN(12) {
			case 0:
				name := fmt.Sprint("u", step)
				f.rename("user:"+users[user], "user:"+name)
				users[user] = name
				for _, doc := range docs {
					f.feed(doc + ",viewer,user:" + name)
				}
			case 1:
				name := fmt.Sprint("group:new", step)
				f.rename(groups[above], name)
				groups[above] = name
			case 2, 3:
				f.lack(row)
			case 4, 5, 6:
				f.write(&request{Source: source, KeepWalls: true, AllowUnknown: true}, "-"+row)
			default:
				f.write(&request{Source: source, AllowUnknown: true}, row)
			}
			for i, name := range users {
				for _, doc := range docs {
					key, reads := fmt.Sprint(i, doc), f.reads(name, doc)
					require.False(t, walled[key] && reads, "seed %d, step %d: %s reads %s", seed, step, name, doc)
					walled[key] = !reads
				}
			}
		}
	}
}

func TestARenameGivesALeaverNoGrantOfTheGroup(t *testing.T) {
	for _, c := range []struct{ from, to, user, group string }{
		{"user:ben", "user:benny", "benny", "group:walled"},
		{"group:walled", "group:renamed", "ben", "group:renamed"},
	} {
		f := newFixture(t)
		f.feed(append(wallsAgainst("group:walled", 40), "group:walled,member,user:ben")...)
		f.lack("group:walled,member,user:ben")
		f.rename(c.from, c.to)
		f.feed("doc:own,viewer,"+c.group, "doc:0,viewer,user:"+c.user)
		require.False(t, f.reads(c.user, "doc:own"), c.to)
		require.False(t, f.reads(c.user, "doc:0"), c.to)
		require.Less(t, len(f.state().Wishes), 3, "no wall is copied")
	}
}

// Two stores get the same writes. One's groups have a wall each, which leavers get copies of, and the other's have many.
func TestAKeptMembershipOpensNothingThatCopiesOfWallsWouldNot(t *testing.T) {
	for seed := range uint64(25) {
		few, many, r := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 1))
		users, groups := []string{"ana", "ben"}, []string{"group:g0", "group:g1", "group:g2"}
		var docs, story []string
		both := func(what string, do func(f fixture)) {
			story = append(story, what)
			do(few)
			do(many)
		}
		write := func(req *request, row string) {
			both(fmt.Sprint(req, " ", row), func(f fixture) { f.write(proto.CloneOf(req), row) })
		}
		rename := func(from, to string) { both("rename "+from+" "+to, func(f fixture) { f.rename(from, to) }) }
		grant := func(doc, principal string) {
			few.feed(doc + ",viewer," + principal)
			many.feed(doc + ",viewer," + principal)
		}
		for i, group := range groups {
			walled, own := fmt.Sprint("doc:walled", i), fmt.Sprint("doc:own", i)
			few.write(&request{AllowUnknown: true}, walled+",blocked,"+group)
			many.write(&request{AllowUnknown: true}, append(wallsAgainst(group, 17), walled+",blocked,"+group)...)
			grant(walled, "user:ana")
			grant(walled, "user:ben")
			grant(own, group)
			docs = append(docs, walled, own)
		}
		for step := range 25 {
			user, above := r.IntN(len(users)), r.IntN(len(groups))
			member := "user:" + users[user]
			if below := r.IntN(len(groups)); below != above && r.IntN(3) == 0 {
				member = groups[below]
			}
			row := groups[above] + ",member," + member
			req := &request{Source: []string{"", "hr", "hr", "wiki"}[r.IntN(4)], KeepWalls: true, AllowUnknown: true}
			req.Authoritative = req.Source != "" && r.IntN(3) == 0
			switch r.IntN(14) {
			case 0:
				name := fmt.Sprint("u", step)
				rename("user:"+users[user], "user:"+name)
				users[user] = name
				for i := range groups {
					grant(docs[2*i], "user:"+name)
				}
			case 1:
				name := fmt.Sprint("group:new", step)
				rename(groups[above], name)
				groups[above] = name
				grant(docs[2*above+1], name)
			case 2, 3, 4:
				both("lack "+row, func(f fixture) { f.lack(row) })
			case 5, 6:
				write(req, "-"+row)
			case 7:
				write(req, groups[above]+",member_walls,"+member)
			default:
				write(req, row)
			}
			for _, name := range users {
				for _, doc := range docs {
					require.False(t, many.reads(name, doc) && !few.reads(name, doc), "seed %d: %s reads %s after\n%s", seed, name, doc, strings.Join(story, "\n"))
				}
			}
		}
	}
}

func TestLiftPassesOverAKeptMembershipThatIsWantedAnew(t *testing.T) {
	for _, source := range []string{"", "legal"} {
		f := newFixture(t)
		f.feed(append(wallsAgainst("group:walled", 40), "group:walled,member,user:ben", "doc:0,viewer,user:ben")...)
		f.lack("group:walled,member,user:ben")
		f.write(&request{Source: source}, "group:walled,member_walls,user:ben")
		f.liftListed(hand)
		require.False(t, f.reads("ben", "doc:0"), source)

		f.write(&request{KeepWalls: true}, "-group:walled,member,user:ben")
		require.False(t, f.reads("ben", "doc:0"), source)
		f.liftListed(hand)
		require.True(t, f.reads("ben", "doc:0"), source)
	}
}

// One of a user's names has left the group, and the other is in it.
func TestLiftingAKeptMembershipFreesNoMemberUnderAnotherName(t *testing.T) {
	for _, member := range []string{"ben", "benny"} {
		f := newFixture(t, "doc:0,viewer,user:benny", "doc:own,viewer,group:walled")
		f.feed(append(wallsAgainst("group:walled", 40), "group:walled,member,user:ben")...)
		f.lack("group:walled,member,user:ben")
		f.rename("user:ben", "user:benny")
		f.feed("group:walled,member,user:" + member)
		f.liftListed(hand)
		require.False(t, f.reads("benny", "doc:0"), member)
		require.True(t, f.reads(member, "doc:own"), member)

		f.lack("group:walled,member,user:" + member)
		f.liftListed(hand)
		require.True(t, f.reads("benny", "doc:0"), member)
	}
}

func TestLiftingAKeptMembershipNeitherMakesNorEndsARevocation(t *testing.T) {
	const membership = "group:walled,member,user:ben"
	for _, isRevoked := range []bool{false, true} {
		f := newFixture(t, "doc:0,viewer,user:ben", "doc:own,viewer,group:walled")
		f.feed(append(wallsAgainst("group:walled", 40), membership)...)
		if isRevoked {
			f.write(&request{KeepWalls: true}, "-"+membership)
		} else {
			f.lack(membership)
		}
		f.liftListed(hand)
		require.True(t, f.reads("ben", "doc:0"))
		f.feed(membership)
		require.Equal(t, !isRevoked, f.reads("ben", "doc:own"))
	}
}

func TestALiftThatWasListedBeforeALeaverRejoinedShedsNoWall(t *testing.T) {
	const membership = "group:walled,member,user:ben"
	f := newFixture(t, "doc:0,viewer,user:ben")
	f.feed(append(wallsAgainst("group:walled", 40), membership)...)
	f.lack(membership)
	listed := f.state().Wishes[0].Change()
	f.feed(membership)
	f.write(&request{Lift: true, Changes: []*picketv1.PermissionChange{listed}})
	require.False(t, f.reads("ben", "doc:0"))
}

// Ben's old name is in the walled group itself, and his new one only in a team that leaves it, before or after the rename.
func TestLiftingWhatATeamKeptFreesNobodyWhoseOldNameIsInTheGroup(t *testing.T) {
	const nesting = "group:walled,member,group:team"
	for _, walls := range []int{1, 40} {
		for _, leavesFirst := range []bool{true, false} {
			f := newFixture(t, "doc:0,viewer,user:benny")
			f.feed(append(wallsAgainst("group:walled", walls), nesting, "group:walled,member,user:ben", "group:team,member,user:benny")...)
			if leavesFirst {
				f.lack(nesting)
			}
			f.rename("user:ben", "user:benny")
			f.lack(nesting)
			f.liftKept("")
			assert.False(t, f.reads("benny", "doc:0"), "%d walls; the team leaves first: %t", walls, leavesFirst)
		}
	}
}

func TestALeaverStaysBehindAWallUntilWhatTheyKeptIsLifted(t *testing.T) {
	for _, row := range []string{"-doc:0,blocked,group:walled", "-group:walled,member,group:team", "-group:team,member,user:ben", "-group:walled,member,user:ben"} {
		f := newFixture(t, "doc:0,viewer,user:ben")
		f.feed(append(wallsAgainst("group:walled", 40), "group:walled,member,group:team", "group:team,member,user:ben")...)
		f.lack("group:team,member,user:ben")
		f.write(&request{}, row)
		assert.False(t, f.reads("ben", "doc:0"), row)
		f.liftKept("user:ben")
		assert.True(t, f.reads("ben", "doc:0"), row)
	}
}

func TestAMembershipIsListedWheneverItIsOnlyKept(t *testing.T) {
	const membership = "group:walled,member_walls,user:ben"
	f := newFixture(t, append(wallsAgainst("group:walled", 40), "doc:0,viewer,user:ben")...)
	repeated := &picketv1.Relationship{Object: "group:walled", Relation: "member_walls", Subject: "user:ben"}
	_, err := f.WriteUnchecked(&request{AllowUnknown: true, Changes: []*picketv1.PermissionChange{{ // as a catch-up does
		Source: keys.Kept, Change: &picketv1.PermissionChange_Add{Add: repeated},
	}}})
	require.NoError(t, err)
	require.Len(t, f.state().Wishes, 1)
	f.feed(membership)
	require.Empty(t, f.state().Wishes)
	f.lack(membership)
	require.False(t, f.reads("ben", "doc:0"))
	f.liftListed(hand)
	require.True(t, f.reads("ben", "doc:0"))
}

// The agency is one of the contractors. ben works for it under a new name, and ana leaves it afterwards.
func TestATeamsLeavingCostsTheSameWhateverWallsTheGroupHas(t *testing.T) {
	const nesting = "group:contractors,member,group:agency"
	cost := func(walls int) int {
		f := newFixture(t)
		f.feed(append(wallsAgainst("group:contractors", walls), nesting, "group:agency,member,user:ana", "group:agency,member,user:old",
			"doc:claim,viewer,group:contractors", "doc:0,viewer,user:ana", "doc:0,viewer,user:ben", "doc:0,viewer,user:cy")...)
		f.Reads = 0
		f.rename("user:old", "user:ben")
		f.lack(nesting)
		reads := f.Reads
		require.Empty(t, f.whoReads("doc:claim"))
		f.feed("group:agency,member,user:cy", "-group:agency,member,user:ana")
		f.write(&request{}, "-doc:0,blocked,group:contractors")
		require.Equal(t, []bool{false, false, false}, []bool{f.reads("ana", "doc:0"), f.reads("ben", "doc:0"), f.reads("cy", "doc:0")})
		return reads
	}
	require.Equal(t, cost(1100), cost(3000))
}

func TestOneLeaverGetsABoundedNumberOfCopiesOfManyGroupsWalls(t *testing.T) {
	f := newFixture(t, "group:claims,member,user:ben", "doc:299-0,viewer,user:ben")
	for site := range 300 {
		f.feed(append(numbered(fmt.Sprintf("doc:%d-%%d,blocked,group:site%03d", site, site), 16), fmt.Sprintf("group:site%03d,member,group:claims", site))...)
	}
	require.Less(t, len(f.write(&request{Source: "hr"}, "-group:claims,member,user:ben").Held), 1300)
	require.False(t, f.reads("ben", "doc:299-0"))
}

// The department is in a group for each claim. One of those has a wall, and a departure names another.
func TestLeaversOfAWidelyNestedTeamShareTheWalkThroughItsGroups(t *testing.T) {
	cost := func(sites int, leaving *request) int {
		f := newFixture(t, "doc:walled,blocked,group:site0", "doc:walled,viewer,user:u20", "doc:moved,parent,folder:old", "folder:open,viewer,user:u20")
		f.feed(append(numbered("group:site%d,member,group:claims", sites), numbered("group:claims,member,user:u%d", 21)...)...)
		f.write(&request{}, "-folder:old,viewer,group:site1")
		f.NoLift = true
		f.write(&request{}, "doc:moved,parent,folder:open")
		f.NoLift = false
		for i, row := range numbered("-group:claims,member,user:u%d", 21) {
			if f.write(proto.CloneOf(leaving), row); i == 0 {
				f.Reads = 0
			}
		}
		require.False(t, f.reads("u20", "doc:moved"))
		require.Equal(t, leaving.Source == "", f.reads("u20", "doc:walled"))
		return f.Reads
	}
	for _, leaving := range []*request{{Source: "hr"}, {}} {
		require.Equal(t, cost(10, leaving), cost(2000, leaving))
	}
}
