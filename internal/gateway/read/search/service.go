// Package search answers Search. It asks the index for candidates while its fence is on its way, rechecks them at one
// snapshot, and goes back to the index until the answer is full. It chooses among passages, and only package gate can
// make one.
//
// It does no I/O but through its Host, its gate's Source and its fanout.Index, so its tests script those.
package search

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/text/embed"
)

// A Host is what a search needs of its gateway.
type Host interface {
	// Layout returns the shards to ask.
	Layout(ctx context.Context) (*fanout.Layout, error)
	// Synonyms returns the mirror's record of them, or nil. It is no older than any snapshot so far.
	Synonyms() []byte
	// MinSimilarity returns the cluster's setting, or 0. It is no older than any snapshot so far.
	MinSimilarity() float32
	// Admit returns once a user's search that reads so many chunks may work, and describes it to the index.
	Admit(ctx context.Context, user string, chunks int) (fanout.Caller, error)
	// StandAside gives up the search's place, until it is admitted again.
	StandAside(ctx context.Context)
	// Charge counts bytes of content on their way out, and may refuse to hold them.
	Charge(ctx context.Context, bytes int) error
}

// Config is what a Service is made of.
type Config struct {
	Host   Host
	Gate   *gate.Gate
	Index  *fanout.Index
	Tokens token.Codec
	Space  embed.Space
	// Embed asks the cluster's endpoint for a text's vector. It is nil if there is none. isOptional says that the search can do without.
	Embed   func(ctx context.Context, text string, isOptional bool) ([]float32, error)
	Clock   clock.Clock
	Metrics prometheus.Registerer
}

// A Service answers searches. It is safe for concurrent use.
type Service struct {
	Config
	metrics  metrics
	thesauri thesauri
	// awaitingMarking counts the searches in awaitMarking.
	awaitingMarking atomic.Int32
	// readsResaved is held by the one search at a time that reads often saved documents (resaved.go).
	readsResaved sync.Mutex
}

// New returns a Service, and registers its metrics.
func New(config Config) *Service {
	return &Service{Config: config, metrics: newMetrics(config.Metrics)}
}

// Search answers a request whose caller may ask for its user.
func (s *Service) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	one := &search{Service: s, watch: s.stopwatchOf(ctx)}
	resp, err := one.run(fanout.CountRounds(ctx, &one.watch.index), req)
	if err == nil {
		one.describeMeaning(resp)
	}
	return resp, err
}
