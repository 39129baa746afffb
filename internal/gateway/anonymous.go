package gateway

import (
	"net"
	"net/http"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/admission"
)

// maxAnonymous bounds the open requests that need no credential. One HTTP/2 connection can leave thousands unfinished.
const maxAnonymous = 1024

// limitAnonymous shares maxAnonymous fairly between the hosts that call.
func limitAnonymous(next http.Handler) http.Handler {
	lane := admission.NewLane(admission.Limits{Name: "requests without a credential", Open: maxAnonymous})
	errors := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.RemoteAddr) // net/http always gives a port
		ticket, err := lane.Open(host)
		if err != nil {
			_ = errors.Write(w, r, err) // the client has gone
			return
		}
		defer ticket.Close()
		next.ServeHTTP(w, r)
	})
}
