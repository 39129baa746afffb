package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// ana loses a folder, and after the backup an import takes a file out of that, so the file is withheld. In the restored
// cluster a key without the scope lift then places it by hand.
func TestACatchUpBringsTheDepartureThatWaitsAtAWithheldFile(t *testing.T) {
	write := func(s *site, source string, changes ...*picketv1.PermissionChange) {
		s.edit(true, func() {
			_, err := s.permissions.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Source: source, AllowUnknown: true, Changes: changes})
			require.NoError(t, err)
		})
	}
	add := func(object, relation, subject string) *picketv1.PermissionChange {
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}}}
	}
	moved := func(isPlaced bool) *picketv1.PermissionChange {
		c := &picketv1.CopyRestrictions{From: "doc:a", To: "doc:b", Vacated: true, Strict: true, Placed: isPlaced}
		return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}}
	}
	old, grant := newSite(t), add("folder:pay", "viewer", "user:ana")
	write(old, "", grant, add("folder:open", "viewer", "user:ana"), add("folder:open", "viewer", "user:ben"))
	write(old, keys.FolderSource, add("doc:a", "parent", "folder:pay"))
	write(old, "", &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: grant.GetAdd()}})
	next := old.restored()
	write(old, keys.DefaultSource, moved(false))
	write(old, keys.FolderSource, add("doc:b", "parent", "folder:open"))
	write(old, keys.DefaultSource, moved(true))
	require.False(t, old.permissions.Rules().Reads("user:ben", "doc:b", 0))

	l, _ := next.listFrom(old)
	require.Empty(t, next.apply(l.list, true))
	for _, s := range []*site{old, next} {
		s.permissions.NoLift = true
		write(s, "", add("doc:b", "parent", "folder:open"))
		require.True(t, s.permissions.Rules().Reads("user:ben", "doc:b", 0))
		require.False(t, s.permissions.Rules().Reads("user:ana", "doc:b", 0))
	}
}
