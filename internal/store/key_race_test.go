package store_test

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

// A slow copy of a request derives its key from the secret before a rotation, and commits just ahead of the repeat.
func TestARepeatOfCreateKeyAcrossARotationReturnsTheKeyThatIsStored(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 0)
	g.machine = permissions.Machine{}
	g.startAll()
	req := &picketv1.CreateKeyRequest{Name: "feed", Scopes: []string{"search"}, RequestId: strings.Repeat("r", 16)}
	before, after := []byte("before"), []byte("after")

	var stored wire.KeyRecord
	var receipt string
	write := func(_ context.Context, req *picketv1.CreateKeyRequest, entry *wire.RawWrite_Entry) (string, error) {
		switch {
		case req.RequestId == receipt:
			return "", nil
		case stored.Hash != nil && len(entry.Expected) == 0:
			return "", refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the record has changed")
		}
		g.writeRaw(entry)
		receipt = req.RequestId
		return "", stored.UnmarshalVT(entry.Value)
	}
	slow := &credential.Service{Permissions: g.client, Secrets: func() [][]byte { return [][]byte{before} }, Write: write}
	repeat := &credential.Service{
		Permissions: g.client, Secrets: func() [][]byte { return [][]byte{after, before} },
		Write: func(ctx context.Context, hidden *picketv1.CreateKeyRequest, entry *wire.RawWrite_Entry) (string, error) {
			if stored.Hash == nil {
				_, err := slow.CreateKey(ctx, req)
				require.NoError(t, err)
			}
			return write(ctx, hidden, entry)
		},
	}
	made, err := repeat.CreateKey(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, stored.Hash, cluster.HashKey(made.Secret))
}
