package e2e

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestARepeatGetsTheSameTokenWhicheverSecretItsGatewayUses(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.share("ana", doc("memo", "flood"))
	revoke := func(as *client.Client, requestID string) (string, error) {
		req := changes("-doc:memo viewer user:ana")
		req.RequestId = requestID
		resp, err := as.WritePermissions(s.ctx(), req)
		return resp.GetToken(), err
	}
	answer := func(gateway int, requestID string) string {
		saved, err := revoke(open(t, c, gateway).Client, requestID)
		require.NoError(t, err)
		return saved
	}
	put := docs(doc("note", "hail"))
	put.RequestId = "put"
	firstPut, err := s.PutDocuments(s.ctx(), put)
	require.NoError(t, err)
	before := answer(0, "before")

	t.Log("across a rotation")
	c.Stop("gateway-1")
	picket(t, "rotate", "secret", "--dir", c.Dir)
	rig.Eventually(t, "the new secret signs", func() bool {
		return signerOf(t, c, s.put(doc("other", "sleet"))) != signerOf(t, c, before)
	})
	require.Equal(t, before, answer(0, "before"))
	secondPut, err := open(t, c, 0).PutDocuments(s.ctx(), put)
	require.NoError(t, err)
	require.Equal(t, firstPut.GetToken(), secondPut.GetToken())
	after := answer(0, "after")

	t.Log("a gateway that can't learn of the new secret still takes restrictions, and refuses a repeat that needs it")
	c.Cut([]string{"gateway-1"}, append(c.Role(cluster.Versions), "gateway-0"))
	c.Start("gateway-1")
	meanwhile := answer(1, "meanwhile")
	require.Equal(t, meanwhile, answer(0, "meanwhile"))
	_, err = revoke(once(c, 1), "after")
	refused(t, err, connect.CodeUnavailable)
	c.Heal()
	require.Equal(t, after, answer(1, "after"))
	require.Equal(t, meanwhile, answer(1, "meanwhile"))
}

func TestTheRequestIDOfAKeyStaysUsedAcrossARotation(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	keys := client.Service(s.Client, picketv1connect.NewCredentialServiceClient)
	create := func(name string) (*pb.CreateKeyResponse, error) {
		return keys.CreateKey(s.ctx(), &pb.CreateKeyRequest{Name: name, Scopes: []string{"search"}, RequestId: "one id for two requests"})
	}
	first, err := create("portal")
	require.NoError(t, err)
	picket(t, "rotate", "secret", "--dir", c.Dir)
	rig.Eventually(t, "the new secret signs", func() bool {
		return signerOf(t, c, s.put(doc("other", "sleet"))) != signerOf(t, c, first.Token)
	})

	again, err := create("portal")
	require.NoError(t, err)
	require.Equal(t, []string{first.Secret, first.Token}, []string{again.Secret, again.Token})
	refused(t, errorOf(create("another")), connect.CodeInvalidArgument, "request_id")
}

func TestARepeatGetsItsFirstAnswerThoughBothStoresHaveServedItsID(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	put, revoke := docs(doc("memo", "flood")), changes("-doc:memo viewer user:ana")
	s.share("ana", doc("memo", "hail"))
	put.RequestId, revoke.RequestId = "reused", "reused"
	firstPut, err := s.PutDocuments(s.ctx(), put)
	require.NoError(t, err)
	refused(t, errorOf(s.WritePermissions(s.ctx(), revoke)), connect.CodeInvalidArgument, "request_id")

	c.Pause(c.Role(cluster.Versions)...)
	firstRevoke, err := s.WritePermissions(s.ctx(), revoke)
	require.NoError(t, err)
	c.Resume(c.Role(cluster.Versions)...)
	c.WaitReady()

	secondPut, err := s.PutDocuments(s.ctx(), put)
	require.NoError(t, err)
	require.Equal(t, firstPut.GetToken(), secondPut.GetToken())
	secondRevoke, err := s.WritePermissions(s.ctx(), revoke)
	require.NoError(t, err)
	require.Equal(t, firstRevoke.GetToken(), secondRevoke.GetToken())
	put.Documents[0].Title = "another body"
	refused(t, errorOf(s.PutDocuments(s.ctx(), put)), connect.CodeInvalidArgument, "request_id")
}

// signerOf returns the place in the operator's file of the secret that signed a token.
func signerOf(t *testing.T, c *rig.Cluster, text string) int {
	secrets, err := c.GatewaySecrets()
	require.NoError(t, err)
	return slices.IndexFunc(secrets, func(secret []byte) bool {
		return errorOf(token.NewCodec(secret).Decode(text)) == nil
	})
}
