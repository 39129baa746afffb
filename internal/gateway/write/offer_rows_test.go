package write

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestWhatTakesADocumentOutOfServiceGoesFirstAndNeedsNoDate(t *testing.T) {
	for name, cmd := range map[string]*wire.VersionCommand{
		"a feed's row": {Rows: []*wire.FeedRow{{Id: "a"}}},
		"a file":       {Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "a"}}},
		"a retraction": {Retracts: []*wire.VersionCommand_Retract{{Id: "a"}}},
		"a past end":   {Time: 5, Expire: &wire.VersionCommand_Expire{Ids: []string{"a"}, Expires: new(int64(4))}},
	} {
		require.True(t, restrictsDocuments(cmd), name)
		require.False(t, mayOpenDocuments(cmd), name)
	}
	require.True(t, mayOpenDocuments(&wire.VersionCommand{Time: 5, Expire: &wire.VersionCommand_Expire{Ids: []string{"a"}}}))
}

func TestOnlyWhatCannotOpenGoesWithoutADate(t *testing.T) {
	row := func(relation string) *picketv1.Relationship { return &picketv1.Relationship{Relation: relation} }
	for name, c := range map[string]struct {
		change          *picketv1.PermissionChange
		mayLift, closes bool
	}{
		"a revocation":              {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row("viewer")}}, true, true},
		"a wall":                    {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row("blocked")}}, true, true},
		"a leaver who keeps walls":  {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row("member")}}, false, true},
		"a leaver who sheds walls":  {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row("member")}}, true, false},
		"the removal of a wall":     {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: row("blocked")}}, true, false},
		"a level, which may be lax": {&picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{}}}, true, false},
	} {
		require.Equal(t, c.closes, onlyCloses(&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{c.change}}, c.mayLift), name)
	}
}
