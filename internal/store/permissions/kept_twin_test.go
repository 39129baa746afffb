package permissions_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/store/permissions"
)

var keptSeeds = flag.Uint64("kept-seeds", 40, "how many stories the twin of kept memberships tells")

// liftKept lifts the listed rows that wall a principal off, or all if it is "", in the order of picket lift.
func (f fixture) liftKept(principal string) {
	held := slices.DeleteFunc(f.state().Wishes, func(wish rules.Wish) bool {
		return wish.Reason == picketv1.HeldChange_REASON_UNSPECIFIED || principal != "" && (wish.Subject != principal || !wish.Remove)
	})
	turn := func(wish rules.Wish) int {
		return slices.Index([]bool{wish.Relation == rules.Member && wish.Remove, wish.Relation == rules.Member, true}, true)
	}
	slices.SortFunc(held, func(a, b rules.Wish) int { return rules.CompareRules(a.Rule, b.Rule) })
	slices.SortStableFunc(held, func(a, b rules.Wish) int { return turn(a) - turn(b) })
	req := &request{Lift: true, AllowUnknown: true}
	for _, wish := range held {
		req.Changes = append(req.Changes, wish.Change())
	}
	if len(held) > 0 {
		f.write(req)
	}
}

// Two stores get the same writes and lifts. One's groups have few walls, which leavers get copies of, and the other's have many.
func TestAKeptMembershipOutlastsWhateverCopiesOfWallsWould(t *testing.T) { tellKeptStories(t) }

func TestAGroupsKeptMembershipOutlastsWhateverCopiesOfWallsWould(t *testing.T) {
	permissions.WithMostCopiesForOne(t, 16)
	tellKeptStories(t)
}

func tellKeptStories(t *testing.T) {
	for seed := range *keptSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			steps := rand.New(rand.NewPCG(seed, 0)).Perm(40)
			if tellKeptStory(t, seed, steps) == "" {
				return
			}
			for range 2 { // leave out the steps that don't matter
				for i := len(steps) - 1; i >= 0; i-- {
					if fewer := slices.Delete(slices.Clone(steps), i, i+1); tellKeptStory(t, seed, fewer) != "" {
						steps = fewer
					}
				}
			}
			t.Error(tellKeptStory(t, seed, steps))
		})
	}
}

// tellKeptStory returns the story if it ends in a leak.
func tellKeptStory(t *testing.T, seed uint64, steps []int) (leak string) {
	r := rand.New(rand.NewPCG(seed, 1))
	few, many := newFixture(t), newFixture(t)
	users, groups := [][]string{{"user:ana"}, {"user:ben"}}[:1+r.IntN(2)], [][]string{{"group:g0"}, {"group:g1"}, {"group:g2"}}
	walled, own := []string{"doc:w0", "doc:w1", "doc:w2", "doc:later"}, []string{"doc:own0", "doc:own1", "doc:own2"}
	var story []string
	both := func(what string, do func(f fixture)) {
		story = append(story, what)
		do(few)
		do(many)
	}
	write := func(req *request, row string) {
		both(fmt.Sprint(req, " ", row), func(f fixture) { f.write(proto.CloneOf(req), row) })
	}
	grant := func(principal string, docs ...string) {
		for _, doc := range docs {
			few.feed(doc + ",viewer," + principal)
			many.feed(doc + ",viewer," + principal)
		}
	}
	rename := func(names *[]string, to string) {
		from := (*names)[0]
		*names = slices.Insert(*names, 0, to)
		both("rename "+from+" "+to, func(f fixture) { f.rename(from, to) })
	}
	anyName := func(names []string) string { return pick(r, names[0], pick(r, names...)) }
	for i, names := range groups {
		write(&request{Source: pick(r, "", "hr"), AllowUnknown: true}, walled[i]+",blocked,"+names[0])
		if i == 0 || r.IntN(3) > 0 {
			story = append(story, "many walls against "+names[0])
			many.write(&request{AllowUnknown: true}, wallsAgainst(names[0], 17)...)
		}
		grant(names[0], own[i])
	}
	for _, names := range users {
		grant(names[0], walled...)
	}
	for _, step := range steps {
		r = rand.New(rand.NewPCG(seed, uint64(2+step)))
		user, above := r.IntN(len(users)), r.IntN(len(groups))
		group, member := anyName(groups[above]), anyName(users[user])
		if below := r.IntN(len(groups)); below != above && r.IntN(2) == 0 {
			member = anyName(groups[below])
		}
		row := group + ",member," + member
		if r.IntN(6) == 0 {
			row = pick(r, walled[above], pick(r, walled...)) + ",blocked," + group
		}
		req := &request{Source: pick(r, "", "hr", "hr", "wiki"), KeepWalls: r.IntN(3) > 0, AllowUnknown: true}
		req.Authoritative = req.Source != "" && r.IntN(3) == 0
		switch r.IntN(20) {
		case 0:
			rename(&users[user], fmt.Sprint("user:u", step))
			grant(users[user][0], walled...)
		case 1:
			rename(&groups[above], fmt.Sprint("group:new", step))
			grant(groups[above][0], own[above])
		case 2, 3, 4:
			both("lack "+row, func(f fixture) { f.lack(row) })
		case 5, 6, 7:
			write(req, "-"+row)
		case 8:
			write(req, group+",member_walls,"+member)
		case 9, 10:
			whose := pick(r, "", member, member)
			both("lift "+whose, func(f fixture) { f.liftKept(whose) })
		default:
			write(req, row)
		}
		withCopies, withMemberships := few.Rules(), many.Rules()
		for _, name := range slices.Concat(users...) {
			for _, doc := range slices.Concat(walled, own) {
				if withMemberships.Reads(name, doc, afterEnds) && !withCopies.Reads(name, doc, afterEnds) {
					return fmt.Sprintf("%s reads %s after\n%s", name, doc, strings.Join(story, "\n"))
				}
			}
		}
	}
	return ""
}
