package transport

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
)

// CallLocal makes a call to the server's own handler, without the network: behind a port mapping a process may be
// unable to dial itself. The handler sees no Caller, and Amend is not applied.
func (s *Server) CallLocal(ctx context.Context, m Method, req, resp Message) error {
	handler := s.handlers[m].Load()
	if handler == nil {
		return refusal.Unavailable(refusal.CatchingUp, "call %d is not served yet", m)
	}
	body, err := req.MarshalVT()
	if err != nil {
		return err
	}
	type answer struct {
		body []byte
		err  error
	}
	answered := make(chan answer, 1)
	(*handler)(ctx, body, func(body []byte, err error) { answered <- answer{slices.Clone(body), err} })
	select {
	case a := <-answered:
		if a.err != nil {
			return a.err
		}
		return resp.UnmarshalVT(a.body)
	case <-ctx.Done():
		return ctx.Err()
	}
}
