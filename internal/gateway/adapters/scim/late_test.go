package scim

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestARemovalIsNotLateForItsOwnEarlierSteps(t *testing.T) {
	g := newRig(t)
	ana := g.user("ana")
	group := "/Groups/" + g.group("claims", ana)
	g.store.Basis = g.store.Point()
	g.patch(http.StatusOK, group, "remove", "members", []object{{"value": ana}})
	require.False(t, g.has("group:claims,member,user:ana"))
}

func TestALateWriteYieldsToAClosingUnderAFormerName(t *testing.T) {
	for closing, late := range map[string]rules.Rule{
		"user:old,level,0":            {Object: "user:new", Relation: rules.Level, Value: 2},
		"-doc:old,parent,folder:open": {Object: "doc:new", Relation: rules.Parent, Subject: "folder:open"},
	} {
		g, s := newRig(t), &step{}
		g.set("/Users/"+g.user("old"), "userName", "new")
		g.write("", "doc:old,parent,folder:open")
		s.vacate("doc:old", "doc:new")
		require.NoError(t, g.Write(t.Context(), s.changes, nil))
		g.write("", late.String())
		g.write("", closing)
		sent := g.store.Point()
		g.write("", closing)
		g.store.Basis = sent
		changes := []*picketv1.PermissionChange{rules.Step{Rule: late}.Change()}
		_, err := g.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: changes})
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), closing)
	}
}

func TestAClosingIsNotLateForOtherChangesToItsUser(t *testing.T) {
	for _, closing := range []string{"remove", "deactivate", "delete"} {
		g := newRig(t)
		ana := g.user("ana")
		group := "/Groups/" + g.group("claims", ana)
		sent := g.store.Point()
		g.set("/Users/"+ana, "displayName", "Ana")
		g.store.Basis = sent
		switch closing {
		case "remove":
			g.patch(http.StatusOK, group, "remove", "members", []object{{"value": ana}})
		case "deactivate":
			deactivate := func(attributes object) (membership, error) {
				attributes["active"] = false
				return membership{}, nil
			}
			require.NoError(t, directory{g}.applyRemovals(t.Context(), users, ana, deactivate))
		case "delete":
			g.call(http.StatusNoContent, "DELETE", "/Users/"+ana, "")
		}
		require.True(t, g.isSuspended("ana") || !g.has("group:claims,member,user:ana"), closing)
	}
}

// A minority is a store that has applied writes on one replica, and can save no more.
type minority struct{ rig }

func (minority) Write(context.Context, []*picketv1.PermissionChange, []*wire.RawWrite_Entry) error {
	return refusal.Unavailable(refusal.NoMajority, "no majority")
}

func TestARepeatedDeletionFindsNothingOnlyOnceThatIsSaved(t *testing.T) {
	g := newRig(t)
	ana := g.user("ana")
	g.call(http.StatusNoContent, "DELETE", "/Users/"+ana, "")
	require.Equal(t, refusal.NoMajority, refusal.ReasonOf(directory{minority{g}}.remove(t.Context(), users, ana)))
	g.call(http.StatusNotFound, "DELETE", "/Users/"+ana, "")
}
