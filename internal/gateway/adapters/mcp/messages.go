package mcp

import (
	"encoding/json"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"larkmoor.example/picket/internal/schema/apijson"
)

// The protocol's library answers a malformed message in plain text over HTTP, and ends the session over standard input.
// So both screen their messages here, and answer as JSON-RPC says.

const (
	maxRequestBytes = 1 << 20
	// maxRequestParts is many times what a tool's largest valid call has.
	maxRequestParts = 50_000
)

func errorf(code int64, format string, args ...any) *jsonrpc.Error {
	return &jsonrpc.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// screen bounds a message's size, depth and parts, since the library decodes it several times over. It returns the parts.
func screen(message []byte) (parts int, _ *jsonrpc.Error) {
	if len(message) > maxRequestBytes {
		return 0, errorf(jsonrpc.CodeInvalidRequest, "the request has more than %d bytes", maxRequestBytes)
	}
	census := apijson.CountAll(message)
	switch {
	case census.Err != nil:
		return 0, errorf(jsonrpc.CodeParseError, "the request can't be parsed: %v", census.Err)
	case census.Parts > maxRequestParts:
		return 0, errorf(jsonrpc.CodeInvalidRequest, "the request has more than %d names and values", maxRequestParts)
	case !json.Valid(message): // the count ends at the damage, where a lenient parser might go on
		return 0, errorf(jsonrpc.CodeParseError, "the request is not JSON")
	}
	return census.Parts, nil
}

// errorResponse answers a message that has passed screen. Its id is null if the message is nil, or has no valid one.
func errorResponse(message []byte, refused *jsonrpc.Error) []byte {
	var asked struct {
		ID json.RawMessage `json:"id"`
	}
	var id any
	_ = json.Unmarshal(message, &asked)
	_ = json.Unmarshal(asked.ID, &id)
	if _, err := jsonrpc.MakeID(id); err != nil {
		asked.ID = nil
	}
	encoded, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": asked.ID, "error": refused}) // all of it came from JSON
	return append(encoded, '\n')
}
