// Package load plays a small company's clients against a cluster, through the
// public API alone, and records every call. It judges nothing.
package load

import (
	"context"
	crand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/text/embed"
)

// Config says where the cluster is, and how hard to drive it.
type Config struct {
	Gateways map[string]string // URLs by name
	Key      string
	Trust    *tls.Config

	Seed      uint64
	Documents int
	// Space is that of the cluster's vectors.
	Space embed.Space
	// Queries and Writes are rates, in calls a second. Sequences, probes and the
	// queries that follow an acknowledgment come on top.
	Queries, Writes float64
	// HistoryKeep is how long the cluster keeps its history and its trails.
	HistoryKeep time.Duration
}

// Load is the clients of one run.
type Load struct {
	caller
	*company
	config    Config
	began     history.Time
	memory    memory
	keys      keyring
	userKeys  map[string]*key // by user; it never changes once the company is made
	finished  finished
	cases     atomic.Int64 // how many have been made
	signingIn sync.Mutex
	// moving is held for reading while a write that moves one of the company's things has no outcome.
	moving sync.RWMutex

	// The latest acknowledgments, whose tokens queries present.
	lastPermissions, lastVersions, lastSnapshot, olderSnapshot atomic.Pointer[reply]
	readingBack                                                atomic.Bool
}

// New returns clients that give up when ctx ends. They call abandon, which must
// end ctx, if the run can't go on.
func New(ctx context.Context, abandon context.CancelCauseFunc, config Config, recorder *history.Recorder) *Load {
	l := &Load{config: config, began: history.Now(), memory: newMemory()}
	l.ctx, l.abandon, l.recorder = ctx, abandon, recorder
	l.company = newCompany(l.random(0, 0), strings.ToLower(crand.Text()[:5]), config.Documents, config.Space.Dimensions)
	l.addLimits(l.random(0, 100))
	l.admin.Store(adminKey(config.Key))
	l.SetGateways(config.Gateways)
	return l
}

// SetGateways tells the clients where the gateways are now. It takes URLs by name.
func (l *Load) SetGateways(urls map[string]string) {
	var gateways []*gateway
	for name, url := range urls {
		gateways = append(gateways, newGateway(name, url, l.config.Trust))
	}
	l.gateways.Store(&gateways)
}

// random returns the choices of one turn of one activity.
func (l *Load) random(activity, turn uint64) *rand.Rand {
	return rand.New(rand.NewPCG(l.config.Seed, activity<<48|turn))
}

// Populate writes the company's first permissions and documents.
func (l *Load) Populate() error {
	r := l.random(0, 1)
	changes := slices.Clone(l.backbone)
	for _, t := range l.toggles {
		changes = append(changes, t.draw(r))
	}
	var documents []*picketv1.Document
	for _, f := range l.files {
		changes = append(changes, l.moveFile(r, f), l.classify(r, "doc:"+f.id))
		for _, t := range f.toggles {
			changes = append(changes, t.draw(r))
		}
		documents = append(documents, l.version(r, f))
	}
	var errs []error
	for batch := range slices.Chunk(changes, 2000) {
		errs = append(errs, l.permit(batch...).err())
	}
	for batch := range slices.Chunk(documents, 200) {
		errs = append(errs, l.put(batch...).err())
	}
	l.keys.assistant.Store(l.createKey("search"))
	l.createUserKeys()
	return errors.Join(errs...)
}

func (r *reply) err() error {
	if r.Code == 0 {
		return nil
	}
	return fmt.Errorf("%s answered %v: %s", r.Gateway, r.Code, r.Message)
}

// Run starts calls until ctx ends, and then waits for every write's outcome.
func (l *Load) Run(ctx context.Context) {
	var group sync.WaitGroup
	for i, activity := range []struct {
		rate float64
		most int // at once
		turn func(*rand.Rand)
	}{
		{l.config.Queries, 256, l.browse},
		{l.config.Writes * 0.6, 48, l.changePermissions},
		{l.config.Writes * 0.4, 48, l.changeVersions},
		{l.config.Writes * 0.05, 8, l.crossStores},
		{l.config.Writes * 0.03, 8, l.replayOld},
		{l.config.Queries * 0.1, 32, l.explain},
		{l.config.Queries * 0.2, 32, l.useRecentKey},
		{l.config.Writes * 0.04, 4, l.cycleKey},
		{2, 2, l.askWhoSaw},
		{0.2, 1, func(*rand.Rand) { l.list() }},
		{l.config.Queries * 0.1, 32, l.checkCitations},
		{l.config.Queries * 0.1, 32, l.assist},
	} {
		group.Go(func() {
			var turns errgroup.Group
			turns.SetLimit(activity.most)
			ticker := time.NewTicker(time.Duration(float64(time.Second) / activity.rate))
			defer ticker.Stop()
			for turn := uint64(0); ctx.Err() == nil; turn++ {
				select {
				case <-ctx.Done():
					continue
				case <-ticker.C:
				}
				turns.TryGo(func() error {
					activity.turn(l.random(uint64(i+1), turn))
					return nil
				})
			}
			_ = turns.Wait() // turns return no errors
		})
	}
	for n := range probers {
		group.Go(func() { l.probe(ctx, n) })
	}
	group.Go(func() { l.weighAfterRevoking(ctx) })
	group.Go(func() { l.useSearchBox(ctx) })
	group.Wait()
}

// Wait returns once every call that has ended is in the record.
func (l *Load) Wait() { l.pending.Wait() }
