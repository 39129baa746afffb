package scim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

// sync sends what picket sync does for a whole file.
func (g rig) sync(source string, rows ...string) {
	page, err := g.store.ListPermissions(g.t.Context(), &picketv1.ListPermissionsRequest{WithSources: true})
	require.NoError(g.t, err)
	current, wanted := &rules.State{}, &rules.Set{}
	require.NoError(g.t, current.AddPage(page))
	require.NoError(g.t, wanted.ReadCSV("file", strings.NewReader("object,relation,subject\n"+strings.Join(rows, "\n")), nil))
	diff, err := rules.Compare(current, wanted, source, rules.Drop)
	require.NoError(g.t, err)
	req := &picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true}
	for _, step := range diff.AtOnce() {
		req.Changes = append(req.Changes, step.Change())
	}
	if len(req.Changes) > 0 {
		_, err = g.store.WritePermissions(g.t.Context(), req)
		require.NoError(g.t, err)
	}
}

func (g rig) isSuspended(name string) bool { return g.has("user:" + name + ",suspended,true") }

// The twin knows one person, and what each source last said of them under any name.
func TestOnlyItsFeedOrAPersonEndsASuspensionAndItsFeedAlwaysCan(t *testing.T) {
	names := []string{"kim", "Kim", "roe", "ROE", "lee"}
	for seed := range uint64(400) {
		g, r := newRig(t), rand.New(rand.NewPCG(seed, 3))
		name, had, active := "kim", []string{"kim"}, true
		path := "/Users/" + g.user(name)
		// said has the names that each feed has suspended since it last resumed the person.
		said := map[string][]string{}
		// byHand says that a person has suspended them, and excused that one has resumed them since a feed's word.
		byHand, excused := false, map[string]bool{}
		var log []string
		for range 16 {
			feed, used := []string{"hr", "legal"}[r.IntN(2)], had[r.IntN(len(had))]
			if r.IntN(4) == 0 {
				used = strings.ToUpper(name)
			}
			act := []string{"rename", "rename", "rename", "true", "true", "both", "lack", "false", "false", "active", "hand"}[r.IntN(11)]
			switch act {
			case "rename":
				name = names[r.IntN(len(names))]
				g.set(path, "userName", name)
				had, used = append(had, name), name
			case "true", "both":
				rows := []string{"user:" + used + ",suspended,true"}
				if act == "both" && used != name {
					rows = append(rows, "user:"+name+",suspended,false")
				}
				g.sync(feed, rows...)
				excused[feed] = excused[feed] && len(said[feed]) > 0
				said[feed] = append(said[feed], used)
			case "lack":
				g.sync(feed)
			case "false":
				g.sync(feed, "user:"+name+",suspended,false")
				delete(said, feed)
			case "active":
				active = !active
				g.set(path, "active", active)
			case "hand":
				if seed%2 == 0 || !active {
					continue
				}
				isSuspending := r.IntN(2) == 0
				g.write("", fmt.Sprint("user:", name, ",suspended,", isSuspending))
				byHand, act = isSuspending, fmt.Sprint("hand ", isSuspending)
				for feed := range said {
					excused[feed] = excused[feed] || !isSuspending
				}
			}
			log = append(log, fmt.Sprint(act, " ", feed, " ", used))
			isDue := func(feed string) bool { return !excused[feed] }
			isTouched := slices.ContainsFunc(log, func(line string) bool { return strings.HasPrefix(line, "hand") })
			if byHand || !active || slices.ContainsFunc(slices.Collect(maps.Keys(said)), isDue) {
				require.True(t, g.isSuspended(name), "seed %d: %q", seed, log)
			} else if !isTouched { // a person's word is for one name at a time
				require.False(t, g.isSuspended(name), "seed %d: %q", seed, log)
			}
		}
	}
}

func TestAFeedThatFollowsARenameLeavesNothingToLift(t *testing.T) {
	g := newRig(t)
	kim := "/Users/" + g.user("kim")
	g.sync("hr", "user:kim,suspended,true")
	g.set(kim, "userName", "roe")
	g.sync("hr", "user:roe,suspended,true")
	require.Empty(t, g.held())
	g.sync("hr", "user:roe,suspended,false")
	require.Empty(t, g.held())
	require.False(t, g.isSuspended("roe"))
	require.True(t, g.isSuspended("kim"))
}

func TestLiftingAMissingRowEndsOnlyThatFeedsSuspension(t *testing.T) {
	g := newRig(t)
	kim := "/Users/" + g.user("kim")
	g.sync("hr", "user:kim,suspended,true")
	g.set(kim, "userName", "roe")
	g.set(kim, "active", false)
	g.sync("hr")
	require.Len(t, g.held(), 1)
	g.liftAll()
	require.True(t, g.isSuspended("kim") && g.isSuspended("roe"))
	g.set(kim, "active", true)
	require.False(t, g.isSuspended("roe"))
}

func TestResumingANewcomerResumesNobodyWhoHadTheName(t *testing.T) {
	for _, taken := range []string{"kim", "roe"} {
		g := newRig(t)
		kim := "/Users/" + g.user("kim")
		g.sync("hr", "user:kim,suspended,true")
		g.set(kim, "userName", "roe")
		g.set(kim, "userName", "lee")
		g.user(taken)
		g.sync("hr", "user:"+taken+",suspended,false")
		g.write("", "user:"+taken+",suspended,false")
		require.True(t, g.isSuspended("lee"), taken)
		g.sync("hr", "user:lee,suspended,false")
		require.False(t, g.isSuspended("lee"), taken)
	}
}

func TestNoLoadMayTakeTheStoresOwnSource(t *testing.T) {
	resume := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Resume{Resume: "user:kim"}}
	req := &picketv1.WritePermissionsRequest{Source: "other-names", Changes: []*picketv1.PermissionChange{resume}}
	_, err := newRig(t).store.WritePermissions(t.Context(), req)
	require.ErrorContains(t, err, "other-names")
}
