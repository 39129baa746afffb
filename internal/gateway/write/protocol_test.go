package write

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestACommandHasNoFieldThatItsStoreMayNotKnow(t *testing.T) {
	for full, fitted := range map[proto.Message]proto.Message{
		&wire.PermissionCommand{MayLift: true, Confined: true, OwnPrefixes: []string{"a/"}, OwnFolders: []string{"b"}}: &wire.PermissionCommand{
			MayLift: true,
		},
		&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "a", StaysAt: 1}}}: &wire.VersionCommand{
			Puts: []*wire.VersionCommand_Put{{Id: "a"}},
		},
		&wire.VersionCommand{Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "a", SourceVersion: new(uint64(0))}}}: &wire.VersionCommand{
			Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "a"}},
		},
	} {
		for inForce, want := range map[uint32]proto.Message{6: fitted, 7: full} {
			sent := proto.Clone(full)
			require.NoError(t, fitProtocol(t.Context(), sent, func(context.Context, *wire.GetRequest) (*wire.GetResponse, error) {
				return &wire.GetResponse{Position: &wire.Position{Protocol: inForce}}, nil
			}))
			require.True(t, proto.Equal(want, sent), "protocol %d: %v", inForce, sent)
		}
	}
}
