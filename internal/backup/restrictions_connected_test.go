package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

const leaseSource = keys.ConnectSource + ".staff"

// renew is a connector's, which lets ana read for some hours more. It returns what is held back.
func (o office) renew(hours int) (held []*picketv1.HeldChange) {
	until := time.Now().Truncate(time.Hour).Add(time.Duration(hours) * time.Hour).UTC()
	lease := &picketv1.Relationship{Object: keys.ConnectGroupPrefix + "staff", Relation: "member", Subject: "user:ana", Until: timestamppb.New(until)}
	o.edit(true, func() {
		resp, err := o.permissions.WritePermissions(o.t.Context(), &picketv1.WritePermissionsRequest{
			Source: leaseSource, Authoritative: true, AllowUnknown: true,
			SourceNote: fmt.Appendf(nil, `{"format": 1, "kind": "ldaps", "until": %q}`, until.Format(time.RFC3339)),
			Changes:    []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Add{Add: lease}}},
		})
		require.NoError(o.t, err)
		held = resp.Held
	})
	return held
}

func (o office) leaseNote() string {
	return string(o.records(token.Permissions)[string(keys.NotePrefix)+leaseSource].Value)
}

func TestACatchUpLeavesALeaseToItsConnector(t *testing.T) {
	for _, isRenewedHere := range []bool{false, true} {
		old := newOffice(t)
		old.renew(5)
		old.write(keys.ByHand, "doc:d0,viewer,"+keys.ConnectGroupPrefix+"staff")
		restored := old.restored()
		old.renew(-5)
		note := old.leaseNote()
		if isRenewedHere {
			restored.renew(6)
			note = restored.leaseNote()
		}
		restored.catchUp(old, fromDisks)
		require.Equal(t, isRenewedHere, restored.reads("user:ana", "doc:d0"))
		require.Equal(t, note, restored.leaseNote(), "status has the age of the lease that is in force")
		require.Empty(t, restored.renew(7))
		require.True(t, restored.reads("user:ana", "doc:d0"))
	}
}

// The directory takes ana out of a group in the gap, and has put her back by the next pass.
func TestACatchUpLeavesAMembershipToItsConnector(t *testing.T) {
	const group = keys.ConnectGroupPrefix + "staff/claims"
	old := newOffice(t)
	old.write(keys.ConnectSource, "doc:d0,viewer,"+group, group+",member,user:ana")
	restored := old.restored()
	old.write(keys.ConnectSource, "-"+group+",member,user:ana")
	restored.catchUp(old, fromDisks)
	require.False(t, restored.reads("user:ana", "doc:d0"))
	restored.write(keys.ConnectSource, group+",member,user:ana")
	require.True(t, restored.reads("user:ana", "doc:d0"))
}
