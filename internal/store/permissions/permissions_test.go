package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

type request = picketv1.WritePermissionsRequest

type fixture struct {
	*permissionstest.Store
	t *testing.T
}

func newFixture(t *testing.T, rows ...string) fixture {
	f := fixture{permissionstest.New(t), t}
	if len(rows) > 0 {
		f.write(&request{AllowUnknown: true}, rows...)
	}
	return f
}

// try sends rows of CSV, of which those that begin with "-" are removals.
func (f fixture) try(req *request, rows ...string) (*picketv1.WritePermissionsResponse, error) {
	for _, row := range rows {
		row, remove := strings.CutPrefix(row, "-")
		set := &rules.Set{}
		require.NoError(f.t, set.ReadCSV("row", strings.NewReader(row), nil))
		req.Changes = append(req.Changes, rules.Step{Rule: set.Sorted()[0], Remove: remove}.Change())
	}
	return f.WritePermissions(f.t.Context(), req)
}

func (f fixture) write(req *request, rows ...string) *picketv1.WritePermissionsResponse {
	f.t.Helper()
	resp, err := f.try(req, rows...)
	require.NoError(f.t, err)
	return resp
}

func (f fixture) refuses(code connect.Code, req *request, rows ...string) {
	f.t.Helper()
	_, err := f.try(req, rows...)
	require.Error(f.t, err, rows)
	require.Equal(f.t, code, connect.CodeOf(err), err)
}

func (f fixture) rows() (rows []string) {
	page, err := f.ListPermissions(f.t.Context(), &picketv1.ListPermissionsRequest{})
	require.NoError(f.t, err)
	for _, change := range page.Permissions {
		rule, err := rules.Listed(change)
		require.NoError(f.t, err)
		rows = append(rows, rule.String())
	}
	return rows
}

var walled = []string{
	"doc:a,parent,folder:inner", "folder:inner,parent,folder:sealed", "folder:open,viewer,group:staff",
	"folder:sealed,blocked,group:deal", "folder:sealed,level,3", "user:carl,suspended,true",
	"group:deal,member,group:team", "group:team,member,user:ben",
}

func TestACallerWithoutTheScopeLiftsNothingByAnyRoute(t *testing.T) {
	for _, row := range []string{"-folder:sealed,blocked,group:deal", "folder:sealed,level,2", "user:carl,suspended,false"} {
		f := newFixture(t, walled...)
		f.NoLift = true
		f.refuses(connect.CodePermissionDenied, &request{}, row)
		require.Len(t, f.write(&request{Source: "hr"}, row).Held, 1)
		f.refuses(connect.CodePermissionDenied, &request{Source: "hr", Lift: true}, row)
		require.ElementsMatch(t, walled, f.rows())
	}
	for rows, kept := range map[string][]string{
		"-group:team,member,user:ben":        {"folder:sealed,blocked,user:ben"},
		"-group:deal,member,group:team":      {"folder:sealed,blocked,group:team"},
		"doc:a,parent,folder:open":           {"doc:a,blocked,group:deal", "doc:a,level,3"},
		"-folder:inner,parent,folder:sealed": {"folder:inner,blocked,group:deal", "folder:inner,level,3"},
		"-group:deal,member,group:team -group:team,member,user:ben": {
			"folder:sealed,blocked,group:team", "folder:sealed,blocked,user:ben",
		},
		"group:picket-hold-1,member,user:ben group:deal,member,group:picket-hold-1 " +
			"-group:team,member,user:ben -group:picket-hold-1,member,user:ben": {"folder:sealed,blocked,user:ben"},
	} {
		f := newFixture(t, walled...)
		f.NoLift = true
		resp := f.write(&request{}, strings.Fields(rows)...)
		require.NotContains(t, resp.Changed, false)
		require.Len(t, resp.Held, len(kept), rows)
		require.Subset(t, f.rows(), kept)

		admin := newFixture(t, walled...)
		require.Empty(t, admin.write(&request{}, strings.Fields(rows)...).Held)
	}
}

func TestAKeptWallSurvivesACycleOfGroups(t *testing.T) {
	f := newFixture(t, "doc:a,blocked,group:x", "group:x,member,group:y", "group:y,member,user:ben")
	f.write(&request{Source: "hr"}, "-group:x,member,group:y", "group:y,member,group:x")
	f.write(&request{}, "-doc:a,blocked,group:x")
	f.write(&request{Source: "hr"}, "group:x,member,group:y")
	require.Contains(t, f.rows(), "doc:a,blocked,group:y")
}

func TestLevelsAndMovesMustNotBeMisspelt(t *testing.T) {
	f := newFixture(t, walled...)
	for _, row := range []string{"doc:a,parent,folder:saeled", "user:bne,level,0", "user:bne,level,1", "doc:b,level,1"} {
		f.refuses(connect.CodeNotFound, &request{}, row)
	}
	f.write(&request{}, "doc:typo,level,0", "user:typo,suspended,false")
	f.refuses(connect.CodeNotFound, &request{}, "doc:typo,blocked,user:ben")
	f.refuses(connect.CodeNotFound, &request{}, "user:typo,suspended,true")

	f.write(&request{}, "doc:b,level,1", "doc:b,parent,folder:open")
	f.write(&request{}, "doc:b,parent,folder:new") // it sheds nothing
	f.write(&request{}, "doc:a,parent,folder:newer", "folder:newer,viewer,group:team")
}

func TestARemovalSaysWhatStillAllowsItsSubject(t *testing.T) {
	f := newFixture(t, "doc:a,parent,folder:f", "folder:f,viewer,group:all", "group:all,member,group:g",
		"group:g,member,user:ben")
	still := func(row string) string { return fmt.Sprint(f.write(&request{CheckEffect: true}, row).StillAllowed) }
	require.Contains(t, still("-doc:a,viewer,user:ben"), "folder:f")
	require.Contains(t, still("-group:all,member,user:ben"), "group:g")
	f.write(&request{}, "folder:f,level,1")
	require.Equal(t, "[]", still("-doc:a,viewer,user:ben"))
}

func TestARemovalUnderAnOldIDSaysWhatStillAllowsTheNewOne(t *testing.T) {
	f := newFixture(t, "doc:old,viewer,user:ben", "folder:open,viewer,user:ben")
	f.move(&copying{From: "doc:old", To: "doc:new", Vacated: true})
	f.feed("doc:new,parent,folder:open")
	still := f.write(&request{CheckEffect: true}, "-doc:old,viewer,user:ben").StillAllowed
	require.True(t, f.reads("ben", "doc:new"))
	require.Len(t, still, 1)
	require.Equal(t, "folder:open", still[0].Object)
}

func TestANewIDGetsWhatClosedTheOldOne(t *testing.T) {
	f := newFixture(t, "doc:old,blocked,user:ben", "doc:old,level,2", "doc:old,parent,folder:quarantine",
		"-doc:old,viewer,user:ana", "doc:old,viewer,user:eve")
	before := f.rows()
	f.write(&request{Source: "default", Changes: []*picketv1.PermissionChange{{
		Change: &picketv1.PermissionChange_CopyRestrictions{
			CopyRestrictions: &picketv1.CopyRestrictions{From: "doc:old", To: "doc:new"},
		},
	}}})
	require.Len(t, f.write(&request{Source: keys.FolderSource}, "doc:new,parent,folder:tree", "doc:new,viewer,user:ana").Held, 2)
	require.ElementsMatch(t, append(before, "doc:new,blocked,user:ben", "doc:new,level,2",
		"doc:new,parent,folder:quarantine"), f.rows())
}

func link(child, parent int) string { return fmt.Sprintf("folder:%d,parent,folder:%d", child, parent) }

// The store begins as the release's, so this also covers the heights that are worked out at the upgrade.
func TestTheLimitOnDepthIsExact(t *testing.T) {
	const chains, length = 8, validate.MaxFolderDepth / 4
	f, r, parents := newFixture(t), rand.New(rand.NewPCG(1, 2)), map[int]int{}
	var rows []string
	for i := range chains * length {
		if i%length > 0 {
			parents[i], rows = i-1, append(rows, link(i, i-1))
		}
	}
	f.Replaying = true
	f.write(&request{}, rows...)
	f.Replaying = false
	chain := func(folder int) (chain []int) {
		for ok := true; ok; folder, ok = parents[folder] {
			chain = append(chain, folder)
		}
		return chain
	}
	tooDeep := 0
	for range 300 {
		child, parent := r.IntN(chains)*length, r.IntN(chains)*length+length-1-r.IntN(3)
		old, had := parents[child]
		if had && r.IntN(4) == 0 {
			f.write(&request{}, "-"+link(child, old))
			delete(parents, child)
			continue
		}
		if slices.Contains(chain(parent), child) {
			_, err := f.try(&request{}, link(child, parent))
			require.Error(t, err)
			continue
		}
		parents[child] = parent
		deepest := 0
		for i := range chains {
			deepest = max(deepest, len(chain(i*length+length-1)))
		}
		if deepest <= validate.MaxFolderDepth {
			f.write(&request{}, link(child, parent))
			continue
		}
		tooDeep++
		f.refuses(connect.CodeInvalidArgument, &request{}, link(child, parent))
		if parents[child] = old; !had {
			delete(parents, child)
		}
	}
	require.Greater(t, tooDeep, 10)
}

func TestADeeperTreeOfTheReleaseStaysUsable(t *testing.T) {
	f := newFixture(t)
	var rows []string
	for i := range 2 * validate.MaxFolderDepth {
		rows = append(rows, link(i+1, i))
	}
	f.Replaying = true
	f.write(&request{}, rows...)
	f.Replaying = false
	f.write(&request{}, append(rows, "doc:a,parent,folder:500")...)
	f.refuses(connect.CodeInvalidArgument, &request{}, link(1000, 500))
	f.write(&request{}, link(400, 0))
}

func TestWallsOfTheReleaseAreFoundWhileTheirIndexIsBeingBuilt(t *testing.T) {
	f := newFixture(t)
	f.Replaying = true
	for batch := range 3 {
		req := &request{AllowUnknown: true}
		for i := range validate.MaxItems {
			wall := rules.Rule{Object: fmt.Sprint("doc:", batch, "-", i), Relation: rules.Blocked, Subject: "group:other"}
			req.Changes = append(req.Changes, rules.Step{Rule: wall}.Change())
		}
		f.write(req)
	}
	f.write(&request{AllowUnknown: true}, "folder:last,blocked,group:g", "group:g,member,user:a", "group:g,member,user:b")
	f.Replaying = false
	for _, user := range []string{"user:a", "user:b"} {
		require.Len(t, f.write(&request{Source: "default"}, "-group:g,member,"+user).Held, 1)
	}
}

// A replica that replays the release's log must end with the bytes of one that the release brought there.
func TestEntriesOfTheReleaseKeepTheirMeaning(t *testing.T) {
	f := newFixture(t)
	f.Replaying = true
	f.write(&request{}, "user:new,level,2", "doc:a,parent,folder:f", "group:g,member,user:new", "folder:f,blocked,group:g")
	resp := f.write(&request{}, "-group:g,member,user:new", "doc:a,parent,folder:typo", "doc:b,level,0")
	require.Equal(t, []bool{true, true, false}, resp.Changed)
	var got []string
	for _, op := range f.Keys(nil) {
		got = append(got, string(keys.Name(op.Key))+"="+string(op.Value))
	}
	require.ElementsMatch(t, []string{
		"\x01ap=typo", "\x01fbgroup:g=", "\x08user:newl=\x02", "doc:b=", "folder:f=", "folder:typo=", "group:g=", "user:new=",
	}, got)
}

func TestARequestToLiftStillRestrictsAndRevokes(t *testing.T) {
	for _, source := range []string{"", "hr"} {
		f := newFixture(t, "doc:a,viewer,user:ben", "user:ben,level,3", "doc:a,level,1")
		restrictions := []string{"doc:a,blocked,user:ben", "user:ben,suspended,true", "user:ben,level,1", "doc:a,level,2"}
		resp := f.write(&request{Source: source, Lift: true}, append(restrictions, "-doc:a,viewer,user:ben")...)
		require.NotContains(t, resp.Changed, false)
		require.ElementsMatch(t, restrictions, f.rows())
	}
}
