package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
)

// A gateway has just started, and still signs with the oldest secret when another asks for its trail.
func TestAShowingsSnapshotIsSpeltAsItsClientGotIt(t *testing.T) {
	old, rotated := cluster.NewGatewaySecret(), cluster.NewGatewaySecret()
	s, snapshot := &Service{Config: Config{Tokens: token.NewCodec(rotated, old)}}, token.Token{}
	snapshot.Pair[token.Versions].Revision = 7
	showings := []*picketv1.Showing{{Snapshot: token.NewCodec(old).Encode(snapshot)}}
	s.signAgain(showings)
	require.Equal(t, token.NewCodec(rotated).Encode(snapshot), showings[0].Snapshot)
}
