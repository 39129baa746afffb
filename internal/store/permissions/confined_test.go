package permissions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAConfinedKeySharesNothingThatHasMovedSinceItsCheck(t *testing.T) {
	s := permissionstest.New(t)
	write := func(relation, subject string) error {
		row := &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: "doc:hull", Relation: relation, Subject: subject}}
		_, err := s.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: row}}})
		return err
	}
	require.NoError(t, write("parent", "folder:marine"))
	s.Premises = []*wire.RawWrite_Entry{{
		Key: keys.FactKey("doc:hull", keys.Parent, ""), Expected: keys.FactValue([]byte("marine"), []string{keys.ByHand}),
	}}
	require.NoError(t, write("viewer", "user:ana"))
	require.NoError(t, write("parent", "folder:legal"))
	require.ErrorContains(t, write("viewer", "user:bo"), "has just moved")
}
