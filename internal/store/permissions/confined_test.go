package permissions_test

import (
	"strings"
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

func TestAConfinedKeyShedsOnlyItsOwnFoldersWalls(t *testing.T) {
	for _, byFolder := range []bool{false, true} {
		s := permissionstest.New(t)
		write := func(row string) error {
			cells := strings.Fields(strings.TrimPrefix(row, "-"))
			r := &picketv1.Relationship{Object: cells[0], Relation: cells[1], Subject: cells[2]}
			change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}}
			if row[0] == '-' {
				change.Change = &picketv1.PermissionChange_Remove{Remove: r}
			}
			_, err := s.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true})
			return err
		}
		for _, row := range []string{
			"doc:marine/hull viewer user:ana", "doc:marine/hull viewer user:ben", "doc:marine/hull parent folder:marine/shut",
			"folder:marine/shut parent folder:marine", "folder:marine parent folder:legal",
			"folder:marine/shut blocked user:ana", "folder:legal blocked user:ben",
		} {
			require.NoError(t, write(row))
		}
		if s.OwnPrefixes = []string{"marine/"}; byFolder {
			s.OwnPrefixes, s.OwnFolders = nil, []string{"marine", "marine/open"}
		}
		require.NoError(t, write("doc:marine/hull parent folder:marine"))
		require.NoError(t, write("doc:marine/hull parent folder:marine/open"))
		require.True(t, s.Rules().Reads("user:ana", "doc:marine/hull", 0))
		require.False(t, s.Rules().Reads("user:ben", "doc:marine/hull", 0))
		require.ErrorContains(t, write("-doc:marine/hull blocked user:ben"), "folder:legal")

		s.OwnPrefixes, s.OwnFolders = nil, nil
		require.NoError(t, write("-doc:marine/hull blocked user:ben"))
		require.True(t, s.Rules().Reads("user:ben", "doc:marine/hull", 0))
	}
}
