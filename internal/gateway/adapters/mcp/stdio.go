package mcp

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// batchVersion is the one version of the protocol that has batches.
const batchVersion = "2025-03-26"

// ServeLines serves one client that sends a message on each line, until its input or ctx ends. A bad line gets an error.
func ServeLines(ctx context.Context, server *sdk.Server, in io.Reader, out io.Writer) error {
	screened, pass := io.Pipe()
	s := &lineScreen{out: out}
	go func() { pass.CloseWithError(s.copy(pass, in)) }()
	return server.Run(ctx, &sdk.IOTransport{Reader: screened, Writer: s})
}

// A lineScreen stands between the client and the library. It is the library's io.WriteCloser too, so that no two answers mix.
type lineScreen struct {
	mu  sync.Mutex
	out io.Writer
	// takesBatches says that the client has asked for batchVersion.
	takesBatches bool
}

func (s *lineScreen) Write(answer []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Write(answer)
}

func (*lineScreen) Close() error { return nil }

// copy passes on the good lines, and answers the others.
func (s *lineScreen) copy(to io.Writer, from io.Reader) error {
	lines := bufio.NewReaderSize(from, maxRequestBytes+1)
	for {
		line, readErr := lines.ReadSlice('\n')
		if len(line) <= maxRequestBytes {
			line = bytes.TrimSpace(line)
		}
		var err error
		if refused := s.check(line); refused != nil {
			_, err = s.Write(refused)
		} else if len(line) > 0 {
			_, err = to.Write(withNotificationsApart(line))
		}
		for errors.Is(readErr, bufio.ErrBufferFull) {
			_, readErr = lines.ReadSlice('\n')
		}
		if err != nil {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
}

// check returns the answer to a line that the library can't take, or nil.
func (s *lineScreen) check(line []byte) (answer []byte) {
	if len(line) == 0 {
		return nil
	}
	if _, refused := screen(line); refused != nil {
		return errorResponse(nil, refused)
	}
	var messages []json.RawMessage
	if !s.takesBatches || json.Unmarshal(line, &messages) != nil || len(messages) == 0 {
		messages = []json.RawMessage{line}
	}
	ids := map[jsonrpc.ID]bool{}
	for _, encoded := range messages {
		message, err := jsonrpc.DecodeMessage(encoded)
		if err != nil {
			return errorResponse(line, errorf(jsonrpc.CodeInvalidRequest, "the line is not one JSON-RPC message: %v", err))
		}
		req, isRequest := message.(*jsonrpc.Request)
		if !isRequest || !req.IsCall() {
			continue
		}
		if ids[req.ID] {
			return errorResponse(line, errorf(jsonrpc.CodeInvalidRequest, "each message of a batch needs an id of its own"))
		}
		ids[req.ID] = true
		if req.Method == "initialize" {
			var asked sdk.InitializeParams
			s.takesBatches = json.Unmarshal(req.Params, &asked) == nil && asked.ProtocolVersion == batchVersion
		}
	}
	return nil
}

// withNotificationsApart ends a good line, and gives each notification in a batch a line of its own. The library would wait
// for that to be answered, and so never answer the batch.
func withNotificationsApart(line []byte) (lines []byte) {
	var batch, rest []json.RawMessage
	if line[0] != '[' || json.Unmarshal(line, &batch) != nil {
		return fmt.Appendf(nil, "%s\n", line)
	}
	for _, encoded := range batch {
		message, _ := jsonrpc.DecodeMessage(encoded) // check has decoded it
		if req, isRequest := message.(*jsonrpc.Request); isRequest && !req.IsCall() {
			lines = fmt.Appendf(lines, "%s\n", encoded)
		} else {
			rest = append(rest, encoded)
		}
	}
	if len(rest) == 0 {
		return lines
	}
	encoded, _ := json.Marshal(rest) // all of it came from JSON
	return fmt.Appendf(lines, "%s\n", encoded)
}
