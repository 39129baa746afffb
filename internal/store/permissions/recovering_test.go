package permissions_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// In the gap a feed wrote some rows, and a person then closed one. The operator repeats both, in either order.
func TestARestrictionOnHoldBindsTheLoadThatFollows(t *testing.T) {
	for _, c := range []struct {
		byHand string
		load   []string
		oneOf  []string
	}{
		{"user:a,level,1", []string{"user:a,level,3"}, []string{"user:a,level,1"}},
		{
			"-group:g,member,user:a", []string{"group:g,member,user:a"},
			[]string{"doc:d,blocked,user:a", "group:g,member_walls,user:a"},
		},
		{"-group:g,member,group:h", []string{"group:g,member,group:h"}, []string{"doc:d,blocked,group:h"}},
		{"-doc:e,parent,folder:f", []string{"doc:e,parent,folder:f"}, []string{"doc:e,blocked,user:b"}},
	} {
		for _, loadsFirst := range []bool{false, true} {
			f := newFixture(t)
			f.feed("doc:d,blocked,group:g", "folder:f,blocked,user:b")
			hold := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: keys.HoldKey, Value: []byte("restored")}}}
			_, err := f.WriteWithRecords(&picketv1.WritePermissionsRequest{}, hold)
			require.NoError(t, err)
			if loadsFirst {
				f.feed(c.load...)
			}
			require.Equal(t, loadsFirst, len(f.write(&request{KeepWalls: true}, c.byHand).UnknownNames) == 0, c.byHand)
			f.feed(c.load...)
			require.True(t, slices.ContainsFunc(f.rows(), func(row string) bool { return slices.Contains(c.oneOf, row) }), "%s: %v", c.byHand, f.rows())
			require.NotContains(t, f.rows(), c.load[0])
		}
	}
}
