package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
)

// newShare adds to an office what a share's connector writes for a file that "claims", and a group of a domain that
// isn't connected, may read. Ben has an account, and is in neither.
func newShare(t *testing.T) (s *site, gate, foreign string) {
	s, gate, foreign = newOffice(t), connect.Own("files", "any:1"), connect.Principal("S-1-5-21-7-8-9-500")
	s.addAccount("2", "ben")
	s.pass()
	lease := connect.Lease("files")
	s.write(connect.NotePrefix+"files", rule(lease, "member", connect.Everyone))
	s.write(connect.RuleSource, rule(gate, "member", sid("claims")), rule(gate, "member", foreign),
		rule(gate, "member", connect.Own("files", "local:S-1-5-32-545")),
		rule("folder:files", "viewer", lease), rule("folder:files", "requires", lease), rule("folder:files", "requires", gate))
	s.write("", rule("doc:files/a", "parent", "folder:files"))
	require.True(t, s.reads("ana", "files/a"))
	return s, gate, foreign
}

func TestOnlyAConnectorPutsAnybodyInItsGroups(t *testing.T) {
	s, gate, foreign := newShare(t)
	for _, group := range []string{
		gate, foreign, sid("claims"), sid("1"), sid("unused"), connect.Principal(testDomain), connect.Everyone,
		connect.Lease("files"), connect.Lease("staff"), connect.Own("staff", "id:1"),
	} {
		for _, source := range []string{"", "hr", "connected"} {
			_, err := s.store.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{
				Changes: []*picketv1.PermissionChange{rule(group, "member", "user:ben")}, Source: source, AllowUnknown: true,
			})
			require.False(t, s.reads("ben", "files/a"), group)
			require.ErrorContains(t, err, "only picket connect", group)
		}
	}
	s.write("", rule(connect.Principal("S-1-5-21-4-5-6-500"), "member", "user:ben"), rule(sid("other"), memberWalls, "user:ben"))
	require.False(t, s.reads("ben", "files/a"))
	s.write("", rule(connect.Own("files", "local:S-1-5-32-545"), "member", "user:ben"))
	require.True(t, s.reads("ben", "files/a"))
}

func TestAPersonsGrantOpensNoConnectedFile(t *testing.T) {
	s, _, _ := newShare(t)
	for _, change := range []*picketv1.PermissionChange{
		rule("doc:files/a", "viewer", "user:ben"),
		rule("folder:files", "viewer", "user:ben"),
		rule("doc:files/a", "viewer", connect.Everyone),
		rule("doc:files/a", "inherit", "false"),
		rule("doc:files/a", "parent", "folder:elsewhere"),
	} {
		s.write("", change)
		require.False(t, s.reads("ben", "files/a"), change)
	}
}
