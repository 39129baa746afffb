package importer_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

var confirmed = slices.Concat(list("user:carl,suspended,true", "doc:claim,blocked,user:ben", "doc:claim,level,3", "user:ben,level,1",
	"doc:memo,parent,folder:inner", "folder:inner,parent,folder:sealed", "folder:sealed,blocked,group:deal",
	"group:deal,member,group:staff"), staff)

// openings each undo one of the confirmed rows.
var openings = list("user:carl,suspended,false", "-doc:claim,blocked,user:ben", "doc:claim,level,2", "user:ben,level,3",
	"doc:memo,parent,folder:open", "-doc:memo,parent,folder:inner", "-group:staff,member,user:ben")

// late applies a person's write that was sent at an earlier point.
func (w *world) late(basis *wire.Point, row string) error {
	w.store.Basis = basis
	defer func() { w.store.Basis = nil }()
	_, err := w.try(&picketv1.WritePermissionsRequest{AllowUnknown: true}, row)
	return err
}

func TestALateWriteUndoesNoRowThatAnUnchangedLoadConfirmed(t *testing.T) {
	for _, row := range openings {
		w := newWorld(t)
		w.sync("hr", confirmed...)
		basis := w.store.Point()
		w.sync("other", "group:x,member,user:x")
		w.sync("hr", confirmed...)
		err := w.late(basis, row)
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), row)

		basis = w.store.Point()
		w.sync("other", "group:x,member,user:x")
		require.NoError(t, w.late(basis, row), row)
	}
}

func TestASyncSeesARestrictionLiftedWhileItCompared(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", confirmed...)
	w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		w.write = nil
		listed := w.store.Point()
		w.byHand(openings[:3]...)
		w.store.Basis = listed
		defer func() { w.store.Basis = nil }()
		resp, err := w.store.WritePermissions(t.Context(), req)
		if req.BasedOn != "" && refusal.ReasonOf(err) == refusal.StaleBasis { // as the store words it for based_on
			err = refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%v", err)
		}
		return resp, err
	}
	w.sync("hr", confirmed...)
	w.holds(confirmed)
}

func TestAWriteThatIsBasedOnASnapshotShedsNoLaterRestriction(t *testing.T) {
	for _, c := range []struct{ later, write string }{
		{"folder:intake,blocked,user:ana", "doc:claim,parent,folder:shared"},
		{"folder:top,level,2", "-doc:claim,parent,folder:intake"},
		{"folder:top,parent,folder:sealed", "doc:claim,parent,folder:shared"},
		{"doc:claim,blocked,group:sales", "-group:sales,member,user:bob"},
		{"group:deal,member,group:sales", "-group:sales,member,user:bob"},
	} {
		w := newWorld(t)
		w.byHand("doc:claim,parent,folder:intake", "folder:intake,parent,folder:top", "folder:shared,viewer,user:ana",
			"group:sales,member,user:bob", "folder:sealed,blocked,group:deal")
		basis := w.store.Point()
		w.byHand(c.later)
		err := w.late(basis, c.write)
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), c)
		require.NoError(t, w.late(w.store.Point(), c.write), c)
	}
}
