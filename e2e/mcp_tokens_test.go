package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestMCPTakesOnlyTokensForPicketAndNamesItsSnapshots(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	memo := doc("memo", "flood cover")
	memo.MetadataLists = map[string]*structpb.ListValue{"perils": {Values: []*structpb.Value{structpb.NewStringValue("storm")}}}
	s.texts("ana", s.share("ana", memo)...)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	provider := &oidctest.Server{
		Algorithms: []string{oidc.ES256}, PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.ES256}},
	}
	issuer := httptest.NewServer(provider)
	defer issuer.Close()
	provider.SetIssuer(issuer.URL)
	picket(t, "sign-in", "--dir", c.Dir, "--issuer", issuer.URL, "--audience", "console", "--audience", "assistant",
		"--resource", "https://picket.example/mcp", "--scope", "search")
	mint := func(claims string) string {
		return oidctest.SignIDToken(key, "k", oidc.ES256,
			fmt.Sprintf(`{"iss": %q, "sub": "ana", "exp": %d, %s}`, issuer.URL, time.Now().Add(time.Hour).Unix(), claims))
	}
	type stamped struct {
		Snapshot string
		Results  []stamped
		Lists    map[string][]string `json:"metadata_lists"`
	}
	call := func(token, tool, arguments string) (status int, challenge string, content stamped) {
		body := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": %q, "arguments": %s}}`, tool, arguments)
		req, err := http.NewRequestWithContext(s.ctx(), http.MethodPost, c.URL(0)+"/mcp", strings.NewReader(body))
		require.NoError(t, err)
		req.Header = http.Header{
			"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"},
		}
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		var answer struct {
			Result struct{ StructuredContent stamped }
		}
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&answer))
		return resp.StatusCode, resp.Header.Get("WWW-Authenticate"), answer.Result.StructuredContent
	}

	for _, claims := range []string{
		`"aud": "assistant"`, `"aud": "console"`, `"aud": ["assistant", "https://picket.example/mcp"], "azp": "assistant"`,
	} {
		status, challenge, _ := call(mint(claims), "search", `{"query": "flood"}`)
		require.Equal(t, http.StatusUnauthorized, status, claims)
		require.Contains(t, challenge, "resource_metadata")
		require.Contains(t, challenge, `scope="search"`)
		_, err := c.Client(client.Config{Key: mint(claims)}).Search(s.ctx(), everything(""))
		require.NoError(t, err, "the API takes an ID token")
	}

	access := mint(`"aud": "https://picket.example/mcp", "azp": "assistant", "scope": "search"`)
	for tool, arguments := range map[string]string{"search": `{"query": "flood"}`, "get": `{"document_id": "memo"}`, "check": `{"citations": []}`} {
		status, _, content := call(access, tool, arguments)
		require.Equal(t, http.StatusOK, status)
		require.NotNil(t, s.decode(content.Snapshot).GetTime(), tool)
		switch lists := map[string][]string{"perils": {"storm"}}; tool {
		case "search":
			require.Equal(t, []stamped{{Snapshot: content.Snapshot, Lists: lists}}, content.Results)
		case "get":
			require.Equal(t, lists, content.Lists)
		}
	}

	// A client that is told of no scope asks for none.
	requireScope := func(scope string) {
		_, challenge, _ := call(mint(`"aud": "console"`), "search", `{"query": "flood"}`)
		require.Contains(t, challenge, fmt.Sprintf("scope=%q", scope))
		req, err := http.NewRequestWithContext(s.ctx(), http.MethodGet, c.URL(0)+"/.well-known/oauth-protected-resource/mcp", nil)
		require.NoError(t, err)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		var metadata map[string]any
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&metadata))
		require.Equal(t, []any{scope}, metadata["scopes_supported"])
	}
	requireScope("search")
	picket(t, "sign-in", "--dir", c.Dir, "--issuer", issuer.URL, "--audience", "console", "--resource", "https://picket.example/mcp")
	requireScope("openid")
}
