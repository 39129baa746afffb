package permissions_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
)

// move sends links as an import does: once before the new ids are in their folders, and once after.
func (f fixture) move(links ...*copying) {
	f.t.Helper()
	for range 2 {
		_, err := f.tryLinks("default", links...)
		require.NoError(f.t, err)
		for _, c := range links {
			c.Placed = true
		}
	}
}

func (f fixture) held() map[string]*picketv1.HeldChange {
	page, err := f.ListPermissions(f.t.Context(), &picketv1.ListPermissionsRequest{OnlyHeld: true})
	require.NoError(f.t, err)
	held := map[string]*picketv1.HeldChange{}
	for _, change := range page.Held {
		wish, err := rules.WishOf(change)
		require.NoError(f.t, err)
		if change.Reason == picketv1.HeldChange_REASON_GUESSED {
			held[wish.Rule.String()] = change
		}
	}
	return held
}

func (f fixture) liftGuess(row string) {
	f.t.Helper()
	held := f.held()
	require.Contains(f.t, held, row)
	f.write(&request{Lift: true, AllowUnknown: true, Changes: []*picketv1.PermissionChange{held[row].Change}})
}

// The twin knows which file is which. It has the files at each id that is in use, and those that last left each other.
func TestAClosingOfAnOldIDReachesItsFilesPlacesAndNoOther(t *testing.T) {
	type stay struct{ next []*stay } // of a file at an id
	reached := 0
	for seed := range uint64(300) {
		f, r := newFixture(t), rand.New(rand.NewPCG(seed, 8))
		ids := strings.Fields("doc:a doc:b doc:c doc:d doc:e doc:f doc:g")
		live, vacant := map[string]*stay{"doc:a": {}, "doc:b": {}}, map[string]*stay{}
		var log []string
		for night := range uint64(25) {
			r.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
			used := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return live[id] == nil })
			free := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return live[id] != nil })
			var links []*copying
			arrive := func(id string) *stay {
				live[id], vacant[id] = &stay{}, nil
				return live[id]
			}
			leave := func(id string, to ...*stay) {
				live[id].next, vacant[id], live[id] = to, live[id], nil
			}
			moved := func(from, to string) {
				links = append(links, &copying{From: from, To: to, Vacated: true, Guessed: r.IntN(2) == 0})
			}
			refilled := func(from, to string) {
				links = append(links, &copying{From: from, To: to, Refilled: true, FromVersion: night + 1})
			}
			switch act := r.IntN(9); {
			case len(used) > 1 && (act == 0 || len(free) < 2): // a merge
				moved(used[0], used[1])
				leave(used[0], live[used[1]])
			case act == 1: // a split
				moved(used[0], free[0])
				moved(used[0], free[1])
				leave(used[0], arrive(free[0]), arrive(free[1]))
			case act == 2: // an unrelated file
				links = append(links, &copying{From: free[0], To: free[0]})
				arrive(free[0])
			case act == 8: // a file is deleted, and an unrelated one takes its id
				links = append(links, &copying{From: used[0], To: used[0], Refilled: true})
				arrive(used[0])
			case act == 3: // an archived file, whose id a new one takes
				refilled(used[0], free[0])
				leave(used[0], arrive(free[0]))
				arrive(used[0])
			case act == 4 && len(used) > 1: // the same, but a renamed one takes it
				moved(used[1], used[0])
				refilled(used[0], free[0])
				leave(used[0], arrive(free[0]))
				leave(used[1], arrive(used[0]))
			case act == 5 && len(used) > 1: // a swap
				refilled(used[0], used[1])
				refilled(used[1], used[0])
				first, second := live[used[0]], live[used[1]]
				first.next, second.next = []*stay{arrive(used[1])}, []*stay{arrive(used[0])}
			default:
				moved(used[0], free[0])
				leave(used[0], arrive(free[0]))
			}
			log = append(log, fmt.Sprintln(links))
			f.move(links...)

			old := pick(r, ids...)
			want := map[*stay]bool{}
			for queue := []*stay{cmp.Or(live[old], vacant[old], &stay{})}; len(queue) > 0; queue = queue[1:] {
				if !want[queue[0]] {
					want[queue[0]], queue = true, append(queue, queue[0].next...)
				}
			}
			f.write(&request{AllowUnknown: true}, fmt.Sprintf("%s,blocked,user:%d", old, night))
			rows := f.rows()
			for id, file := range live {
				isWalled := slices.Contains(rows, fmt.Sprintf("%s,blocked,user:%d", id, night))
				require.True(t, file == nil || want[file] == isWalled, "seed %d: a wall on %s, at %s: %v\n%v", seed, old, id, isWalled, log)
				if file != nil && isWalled && id != old {
					reached++
				}
			}
			if night == 8 && seed%3 > 0 {
				break
			}
		}
	}
	require.Greater(t, reached, 1000)
}

func TestAnUnnumberedRefillClosesBothFiles(t *testing.T) {
	f := newFixture(t)
	f.move(&copying{From: "doc:a", To: "doc:b", Vacated: true})
	f.move(&copying{From: "doc:b", To: "doc:c", Refilled: true})
	f.write(&request{AllowUnknown: true}, "doc:a,blocked,user:ana", "doc:a,parent,folder:open")
	require.Subset(t, f.rows(), []string{"doc:b,blocked,user:ana", "doc:c,blocked,user:ana"})
	require.Empty(t, f.parentOf("doc:b")+f.parentOf("doc:c"))
}

func TestANewcomerToAMiddleNameCutsNobodyOff(t *testing.T) {
	f := newFixture(t)
	f.rename("user:smith", "user:jones")
	f.rename("user:jones", "user:brown")
	f.rename("user:jones", "user:jones")
	f.write(&request{AllowUnknown: true}, "user:smith,suspended,true")
	require.ElementsMatch(t, []string{"user:smith,suspended,true", "user:brown,suspended,true"}, f.rows())
}

func TestALateCopyEndsNoLink(t *testing.T) {
	for _, next := range []*copying{
		{From: "doc:b", To: "doc:c", Vacated: true}, {From: "doc:b", To: "doc:c", Refilled: true, FromVersion: 1},
	} {
		f := newFixture(t, "doc:a,level,1")
		basis := f.Point()
		f.move(&copying{From: "doc:a", To: "doc:b", Vacated: true})
		f.move(next)
		f.Basis = basis
		_, err := f.tryLinks("default", &copying{From: "doc:a", To: "doc:b", Vacated: true})
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err))
	}
}

func TestWhatAGuessClosesIsListedAndCanBeLifted(t *testing.T) {
	f := newFixture(t, "doc:a,blocked,user:ana", "doc:host,viewer,user:cy", "doc:host,level,1")
	f.move(&copying{From: "doc:a", To: "doc:host", Vacated: true, Guessed: true, Placed: true})
	before := []string{"doc:host,viewer,user:cy", "doc:host,level,1"}
	f.write(&request{AllowUnknown: true}, "doc:a,level,3", "-doc:a,viewer,user:cy")
	require.Subset(t, f.rows(), []string{"doc:host,blocked,user:ana", "doc:host,level,3"})
	require.NotContains(t, f.rows(), before[0])
	require.Len(t, f.held(), 3)
	for row := range f.held() {
		f.liftGuess(row)
	}
	require.ElementsMatch(t, append(before, "doc:a,blocked,user:ana", "doc:a,level,3"), f.rows())

	f.move(&copying{From: "doc:a", To: "doc:exact", Vacated: true})
	require.Empty(t, f.held())
	f.move(&copying{From: "doc:a", To: "doc:guess", Vacated: true, Guessed: true})
	f.feed("doc:guess,blocked,user:ana", "doc:guess,level,3")
	require.Empty(t, f.held(), "a feed has since asked for them")
}

func TestTheWallsOfAGroupsGroupsReachItsNewName(t *testing.T) {
	for _, protocol := range []uint32{3, 4} {
		f := newFixture(t, "doc:a,blocked,group:insiders")
		f.Protocol = protocol
		f.rename("group:old", "group:new")
		f.Protocol = 4
		f.feed("group:insiders,member,group:old")
		f.feed("doc:b,blocked,group:insiders")
		require.Subset(t, f.rows(), []string{"doc:a,blocked,group:new", "doc:b,blocked,group:new"})
	}
}

func TestARenameCarriesAPinFromEarlierInItsRequest(t *testing.T) {
	f := newFixture(t)
	rename := func(from, to string) *picketv1.PermissionChange {
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: &copying{From: from, To: to}}}
	}
	revoke := rules.Step{Rule: rules.Rule{Object: "doc:a", Relation: rules.Viewer, Subject: "user:a"}, Remove: true}.Change()
	_, err := f.WriteUnchecked(&request{AllowUnknown: true, Changes: []*picketv1.PermissionChange{
		rename("user:x", "user:y"), revoke, rename("user:a", "user:b"), rename("user:b", "user:c"),
	}})
	require.NoError(t, err)
	f.feed("doc:a,viewer,user:c")
	require.Empty(t, f.rows())
}
