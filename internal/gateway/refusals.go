package gateway

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
)

const (
	// maxGRPCMessage keeps an error within the 8 KB of trailers that gRPC clients take. It is sent twice, encoded.
	maxGRPCMessage = 1400
	// mostDrainedByServer is how much of an unread body net/http reads before it resets the connection.
	mostDrainedByServer = 256 << 10
	drainBodyTimeout    = 5 * time.Second
)

// shortenForGRPC keeps a long refusal from arriving as resource_exhausted.
func shortenForGRPC(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if err == nil || req.Peer().Protocol != connect.ProtocolGRPC {
			return resp, err
		}
		return nil, refusal.Shorten(err, maxGRPCMessage)
	}
}

// refuseUnread answers a request whose body has not been read. Many HTTP/1 clients send all of
// a body before they look for an answer, so a large one is then read and thrown away.
func refuseUnread(w http.ResponseWriter, r *http.Request, err error) {
	errors := connect.NewErrorWriter()
	if r.ProtoMajor != 1 || r.ContentLength <= mostDrainedByServer || r.Header.Get("Expect") != "" {
		_ = errors.Write(w, r, err) // the client has gone
		return
	}
	answer, control := httptest.NewRecorder(), http.NewResponseController(w)
	_ = errors.Write(answer, r, err) // a recorder takes anything
	maps.Copy(w.Header(), answer.Header())
	w.Header().Set("Content-Length", strconv.Itoa(answer.Body.Len()))
	w.Header().Set("Connection", "close")
	// Each of these fails only if the client has gone.
	_ = control.EnableFullDuplex()
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w)
	_ = control.Flush()
	_ = control.SetReadDeadline(time.Now().Add(drainBodyTimeout))
	_, _ = io.Copy(io.Discard, r.Body)
}
