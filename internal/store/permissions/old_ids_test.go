package permissions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// declare sends a feed's move as an import does: before its rows, and after them.
func (f fixture) declare(from, to string, isSplit bool) {
	for _, placed := range []bool{false, true} {
		f.move(feedmoves.Renumbering{From: from, To: to, IsSole: true, IsRefilled: isSplit}.Copy(placed))
	}
}

func TestAWallReachesAnOldIDThatTheLastReleaseLinked(t *testing.T) {
	f := newFixture(t)
	f.Protocol = keys.LimitsProtocol
	f.feed("doc:a,parent,folder:claims", "doc:whole,parent,folder:claims", "folder:claims,viewer,user:ana", "folder:claims,viewer,user:ben")
	f.declare("a", "b", false)
	f.declare("b", "c", false)
	f.declare("whole", "part", true)
	f.Protocol = wire.Protocol
	f.feed("doc:c,blocked,user:ana", "doc:part,blocked,user:ana")
	require.False(t, f.reads("ana", "doc:a"))
	require.True(t, f.reads("ben", "doc:a") && f.reads("ana", "doc:whole"))
}

func TestAWallReachesAnOldIDWhoseMoveComesLater(t *testing.T) {
	for _, walled := range []string{"b", "c"} {
		f := newFixture(t)
		f.feed("doc:a,parent,folder:claims", "folder:claims,viewer,user:ana", "folder:claims,viewer,user:ben", "doc:a,blocked,user:ben")
		f.declare("b", "c", false)
		f.feed("doc:" + walled + ",blocked,user:ana")
		f.declare("a", "b", false)
		require.False(t, f.reads("ana", "doc:a"), walled)
		f.feed("-doc:a,blocked,user:ben")
		require.True(t, f.reads("ben", "doc:a"), "its own wall doesn't come back to it")
	}
}
