package mcp

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"
)

// badMessages has the id and the code of each one's answer, and part of its cause.
var badMessages = []struct {
	message, id string
	code        int
	cause       string
}{
	{strings.Repeat("[", 500_000), "null", -32700, "nested"},
	{`{"a": tru, "b":` + strings.Repeat("[", 10_000), "null", -32700, "not JSON"},
	{`{"jsonrpc": "2.0", "id": 1, "method": "ping"} {}`, "null", -32700, "not JSON"},
	{"[" + strings.Repeat("0,", 100_000) + "0]", "null", -32600, "names and values"},
	{`[]`, "null", -32600, ""},
	{`17`, "null", -32600, ""},
	{`[{"jsonrpc": "2.0", "id": 1, "method": "ping"}]`, "null", -32600, ""},
	{`{"jsonrpc": "2.0", "id": {}, "method": "ping"}`, "null", -32600, ""},
	{`{"jsonrpc": "1.0", "id": "a", "method": "ping"}`, `"a"`, -32600, "version"},
	{`{"jsonrpc": "2.0", "id": 2, "method": 3}`, "2", -32600, ""},
	{`{"jsonrpc": "2.0", "id": 3, "method": "tools/call"}`, "3", -32600, "params"},
	{`{"jsonrpc": "2.0", "id": 4, "method": "tools/forge"}`, "4", -32601, "tools/forge"},
	{`{"jsonrpc": "2.0", "id": 5, "method": "tools/call", "params": {"name": "forge"}}`, "5", -32602, "forge"},
}

func requireError(t *testing.T, answer []byte, id string, code int, cause string) {
	t.Helper()
	var got struct {
		Version string          `json:"jsonrpc"`
		ID      json.RawMessage `json:"id"`
		Error   struct {
			Code    int    `json:"code"`
			Message string `json:"message"`
		} `json:"error"`
	}
	require.NoError(t, json.Unmarshal(answer, &got), "%s", answer)
	require.Equal(t, []any{"2.0", id, code}, []any{got.Version, string(got.ID), got.Error.Code}, "%s", answer)
	require.Contains(t, got.Error.Message, cause)
}

func TestABadBodyGetsAnErrorOfJSONRPC(t *testing.T) {
	server := NewServer(nil, "ana", "")
	protocol := sdk.NewStreamableHTTPHandler(func(*http.Request) *sdk.Server { return server },
		&sdk.StreamableHTTPOptions{Stateless: true, JSONResponse: true})
	post := func(body string) *httptest.ResponseRecorder {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
		r.Header = http.Header{
			"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}, "Mcp-Protocol-Version": {"2025-06-18"},
		}
		serveScreened(protocol, w, r)
		require.Equal(t, "application/json", w.Header().Get("Content-Type"))
		return w
	}
	for _, bad := range badMessages {
		w := post(bad.message)
		requireError(t, w.Body.Bytes(), bad.id, bad.code, bad.cause)
		require.Equal(t, bad.code == -32601 || bad.code == -32602, w.Code == http.StatusOK, "%s", w.Body)
	}
	requireError(t, post("").Body.Bytes(), "null", -32700, "not JSON")
	require.JSONEq(t, `{"jsonrpc": "2.0", "id": 1, "result": {}}`, post(`{"jsonrpc": "2.0", "id": 1, "method": "ping"}`).Body.String())
}

// converse begins a session over lines, and returns a function that sends one and reads the answer.
func converse(t *testing.T, version string) (ask func(line string) []byte) {
	in, toServer := io.Pipe()
	fromServer, out := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- ServeLines(context.WithoutCancel(t.Context()), NewServer(nil, "ana", ""), in, out)
		_ = errors.Join(out.Close(), in.Close()) // a pipe always closes
	}()
	t.Cleanup(func() {
		require.NoError(t, toServer.Close())
		require.NoError(t, <-ended)
	})
	answers := bufio.NewReader(fromServer)
	ask = func(line string) []byte {
		go func() { _, _ = io.WriteString(toServer, line+"\n") }() // the answer tells
		answer, err := answers.ReadBytes('\n')
		require.NoError(t, err, "%.80s", line)
		return answer
	}
	ask(`{"jsonrpc": "2.0", "id": 0, "method": "initialize", "params": {"protocolVersion": "` + version + `"}}`)
	return ask
}

func TestABadLineGetsAnErrorAndEndsNoSession(t *testing.T) {
	const ping = `{"jsonrpc": "2.0", "id": 1, "method": "ping"}`
	ask := converse(t, "2025-06-18")
	for _, bad := range badMessages {
		requireError(t, ask(bad.message), bad.id, bad.code, bad.cause)
	}
	requireError(t, ask(`"`+strings.Repeat("a", 3*maxRequestBytes)+`"`), "null", -32600, "bytes")
	require.JSONEq(t, `{"jsonrpc": "2.0", "id": 1, "result": {}}`, string(ask("\r\n "+ping+" \r")))

	ask = converse(t, batchVersion)
	for _, bad := range []string{"[]", "[[]]", "[" + ping + "," + ping + "]"} {
		requireError(t, ask(bad), "null", -32600, "")
	}
	require.JSONEq(t, `[{"jsonrpc": "2.0", "id": 1, "result": {}}]`, string(ask("["+ping+"]")))
}

func TestABatchWithNotificationsIsAnswered(t *testing.T) {
	const ping, pong = `{"jsonrpc": "2.0", "id": 1, "method": "ping"}`, `{"jsonrpc": "2.0", "id": 1, "result": {}}`
	const note = `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 9}}`
	synctest.Test(t, func(t *testing.T) { // in which a missing answer is a deadlock
		ask := converse(t, batchVersion)
		for _, lines := range []string{"[" + note + "," + ping + "]", "[" + note + "," + ping + "," + note + "]", "[" + note + "]\n[" + ping + "]"} {
			require.JSONEq(t, "["+pong+"]", string(ask(lines)))
		}
	})
}

func TestNoSchemaHasAListOfTypes(t *testing.T) {
	listed := string(converse(t, "2025-06-18")(`{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`))
	require.Contains(t, listed, `"enum":["hybrid","keyword","vector"]`)
	require.Contains(t, listed, `"type":"array"`)
	require.NotContains(t, listed, `"type":[`)
}
