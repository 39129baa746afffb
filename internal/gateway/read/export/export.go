// Package export serves picket.v1.ExportService: what the stores hold, for
// callers who administer it. It acts for no user, so the gateway must let only
// such callers reach it.
//
// It also answers while the cluster is on hold, because that is when the stores
// must be brought back in step. But then it gives no text, whose retraction may be lost.
// A standby and a fenced cluster, which nobody can bring in step, list nothing.
package export

import (
	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// parallelCalls bounds the memory that pages and content take. Further calls wait.
const parallelCalls = 16

// Service implements picketv1connect.ExportServiceHandler.
type Service struct {
	stores [2]*store.Client
	tokens token.Codec
	gate   *gate.Gate
	fetch  gate.Fetcher
	calls  *semaphore.Weighted
}

// New takes the stores in the order of token.Store.
func New(stores [2]*store.Client, tokens token.Codec, g *gate.Gate, fetch gate.Fetcher) *Service {
	return &Service{stores: stores, tokens: tokens, gate: g, fetch: fetch, calls: semaphore.NewWeighted(parallelCalls)}
}

func (s *Service) tokenOf(which token.Store, at *wire.Position) string {
	return s.tokens.Encode(token.OfWrite(which, token.PointOf(at.GetPoint())))
}
