package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/rig"
)

// losingOneAnswer returns a client whose first write that succeeds gets no answer, once meanwhile has run.
func losingOneAnswer(t *testing.T, c *rig.Cluster, meanwhile func()) *client.Client {
	gateway, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	var isLost atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.Method == http.MethodPost && resp.StatusCode == http.StatusOK && !isLost.Swap(true) {
			meanwhile()
			_, _ = io.Copy(io.Discard, resp.Body)
			resp.StatusCode, resp.Header, resp.Body = http.StatusBadGateway, http.Header{}, io.NopCloser(&bytes.Buffer{})
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	key, err := c.AdminKey()
	require.NoError(t, err)
	through, err := client.New(client.Config{URLs: []string{server.URL}, Key: key})
	require.NoError(t, err)
	t.Cleanup(through.Close)
	return through
}

func TestAWriteWithoutARequestIDIsAppliedOnce(t *testing.T) {
	c, s := start(t, twoGateways)
	keysOf := func(through *client.Client) picketv1connect.CredentialServiceClient {
		return client.Service(through, picketv1connect.NewCredentialServiceClient)
	}
	_, err := keysOf(s.Client).CreateKey(s.ctx(), &pb.CreateKeyRequest{Name: "portal", Scopes: []string{"watch"}})
	require.NoError(t, err)
	narrow := func() {
		_, err := keysOf(s.Client).SetKeyScopes(s.ctx(), &pb.SetKeyScopesRequest{Name: "portal", Scopes: []string{"watch"}})
		assert.NoError(t, err)
	}
	_, err = keysOf(losingOneAnswer(t, c, narrow)).SetKeyScopes(s.ctx(), &pb.SetKeyScopesRequest{Name: "portal", Scopes: []string{"search", "watch"}})
	require.NoError(t, err)
	listed, err := keysOf(s.Client).ListKeys(s.ctx(), &pb.ListKeysRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"watch"}, listed.Keys[0].Scopes)

	remove := func() {
		_, err := s.WriteSynonyms(s.ctx(), &pb.WriteSynonymsRequest{RemoveAll: true})
		assert.NoError(t, err)
	}
	_, err = losingOneAnswer(t, c, remove).WriteSynonyms(s.ctx(), &pb.WriteSynonymsRequest{Add: []*pb.SynonymRule{{Words: []string{"car", "auto"}}}})
	require.NoError(t, err)
	rules, err := s.ListSynonyms(s.ctx(), &pb.ListSynonymsRequest{})
	require.NoError(t, err)
	require.Empty(t, rules.Rules)
}
