package filetree

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
)

// Somebody has revoked a member of a gate that more files need than one request holds.
func TestAHeldRowHoldsUpNoLaterBatch(t *testing.T) {
	changes := make([]*picketv1.PermissionChange, 2*validate.MaxItems+1)
	for i := range changes {
		changes[i] = add("group:gate", "member", "group:claims")
	}
	sent := 0
	_, err := (&Source{}).write(t.Context(), func(_ context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		sent += len(req.Changes)
		return &picketv1.WritePermissionsResponse{Held: []*picketv1.HeldChange{{Change: req.Changes[0]}}}, nil
	}, changes)
	require.ErrorContains(t, err, "picket lift")
	require.Equal(t, len(changes), sent)
}
