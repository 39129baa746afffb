// Package export serves picket.v1.ExportService: what the stores hold, for
// callers who administer it. It acts for no user, so the gateway must let only
// such callers reach it.
//
// It also answers while the cluster is on hold, because that is when the stores
// must be brought back in step. But then it gives no text, whose retraction may be lost.
package export

import (
	"context"

	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// parallelCalls bounds the memory that pages and content take. Further calls wait.
const parallelCalls = 16

// A Fetcher returns verified content. shard is the one that its record names.
type Fetcher func(ctx context.Context, key content.Key, shard int, retracted []uint32) (content.Blob, error)

// Service implements picketv1connect.ExportServiceHandler.
type Service struct {
	// CheckValues, if set, returns what must really be withheld from a version whose metadata is all in doubt.
	CheckValues func(
		ctx context.Context, id string, number uint64, retracted int, withheld fingerprint.Values,
	) (_ fingerprint.Values, current bool)

	stores [2]*store.Client
	tokens token.Codec
	fetch  Fetcher
	// serving returns the refusal that a search would get.
	serving func(context.Context) error
	calls   *semaphore.Weighted
}

// New takes the stores in the order of token.Store.
func New(stores [2]*store.Client, tokens token.Codec, fetch Fetcher, serving func(context.Context) error) *Service {
	return &Service{stores: stores, tokens: tokens, fetch: fetch, serving: serving, calls: semaphore.NewWeighted(parallelCalls)}
}

func (s *Service) tokenOf(which token.Store, at *wire.Position) string {
	return s.tokens.Encode(token.OfWrite(which, token.PointOf(at.GetPoint())))
}
