package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
)

// One short request moves a folder in which thousands of documents have a revocation, and each takes a departure.
// The store gives up on it in the applying thread, which costs a revision, and then takes it as a rehearsed write.
func TestAShortWriteThatIsMuchWorkIsTakenAtASecondTry(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:claim parent folder:open", "folder:closed viewer user:ana", "folder:closed viewer user:bo")
	s.permit(append(each(4000, "doc:%d parent folder:claim"), each(4000, "doc:%d viewer user:ana")...)...)
	s.put(doc("7", "flood"))
	s.permit(each(4000, "-doc:%d viewer user:ana")...)

	feed := c.Client(client.Config{Key: createKey(t, c, "--scope=permissions", "feed"), RetryFor: rig.Patience})
	before, err := feed.WritePermissions(s.ctx(), changes("-doc:7 viewer user:ana")) // which gives the client a basis
	require.NoError(t, err)
	move := changes("folder:claim parent folder:closed")
	move.RequestId = "move"
	moved, err := feed.WritePermissions(s.ctx(), move)
	require.NoError(t, err)
	repeated, err := feed.WritePermissions(s.ctx(), move)
	require.NoError(t, err)
	require.Equal(t, moved.Token, repeated.Token)
	require.Empty(t, s.search(everything("ana")).Results)
	require.Equal(t, "7", s.get("bo", "7").Document.Id)

	secrets, err := c.GatewaySecrets()
	require.NoError(t, err)
	revision := func(text string) uint64 {
		decoded, err := token.NewCodec(secrets...).Decode(text)
		require.NoError(t, err)
		return decoded.Pair[token.Permissions].Revision
	}
	require.GreaterOrEqual(t, revision(moved.Token), revision(before.Token)+2)
}
