package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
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
