package e2e

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestUnknownFieldsNeverReachAStoresLog(t *testing.T) {
	options := cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}
	c, s := start(t, rig.Options{Options: options})
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	req := changes("doc:memo viewer user:ana")
	req.Changes[0].GetAdd().ProtoReflect().SetUnknown(unknown)

	t.Log("a store refuses them from a node")
	session, err := operator.Open(t.Context(), c.Dir, t.Output())
	require.NoError(t, err)
	defer session.Close()
	encoded, err := req.MarshalVT()
	require.NoError(t, err)
	body, err := (&wire.PermissionCommand{Request: encoded}).MarshalVT()
	require.NoError(t, err)
	for store, body := range [][]byte{token.Permissions: body, token.Versions: unknown} {
		_, err = session.Stores[store].Write(t.Context(), &wire.Command{Stamp: &wire.Point{}, Body: body})
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, "unknown field 999")
	}

	t.Log("a gateway refuses them in a client's write, and drops them from a search")
	s.put(doc("memo", "text"))
	refused(t, errorOf(s.WritePermissions(s.ctx(), req)), connect.CodeInvalidArgument, "changes[0].add has the unknown field 999")
	search := everything("ana")
	search.ProtoReflect().SetUnknown(unknown)
	require.Empty(t, s.search(search).GetResults())
	require.Nil(t, s.get("ana", "memo"))
	c.WaitReady()
}
