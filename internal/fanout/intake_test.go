package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func TestPutsGoByAMajorityOfTheVotersThatAskForAPace(t *testing.T) {
	runScript(t, 2, 3, func(s *script) {
		voters, point := s.nodes[0], token.Point{History: 1, Revision: 5}
		lacks := func(shard int) bool {
			time.Sleep(2 * time.Second)
			return s.Intake().Lacks([]int{shard}, point)
		}
		require.False(t, lacks(0), "nodes of the last release ask for none")
		require.Zero(t, s.Intake().Lead)

		change(voters, func(n *fakeNode) { n.putLead = 3_600_000 })
		require.False(t, lacks(0), "a first load")
		change(voters[:1], func(n *fakeNode) { n.putLead, n.revision = 1000, 5 })
		require.True(t, lacks(0))
		require.False(t, lacks(1))
		require.Equal(t, time.Second, s.Intake().Lead)

		change(voters[1:2], func(n *fakeNode) { n.revision = 5 })
		require.False(t, lacks(0), "one slow voter holds up nothing")
		pause(voters[2])
		require.False(t, lacks(0), "one paused voter holds up nothing")

		point.Revision = 6
		require.True(t, lacks(0))
		require.False(t, s.Intake().Lacks([]int{0}, token.Point{History: 2, Revision: 6}), "the store has gone back")
		pause(voters[1])
		require.False(t, lacks(0), "another shard stands in")
	})
}
