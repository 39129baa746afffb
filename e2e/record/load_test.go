package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/clustertest"
)

// attempt is how long a client waits for one gateway.
const attempt = 3 * time.Second

// A load is the clients of one cluster.
type load struct {
	*record
	gateways         []gateway
	admin, assistant *key
	seeds            *rand.Rand
	running          context.Context
	workers          sync.WaitGroup
}

// repeat runs a client until the load stops.
func (l *load) repeat(pause time.Duration, act func(*rand.Rand)) {
	rng := rand.New(rand.NewPCG(l.seeds.Uint64(), 0))
	l.workers.Go(func() {
		for l.running.Err() == nil {
			act(rng)
			select {
			case <-l.running.Done():
			case <-time.After(time.Duration(rng.Int64N(2 * int64(pause)))):
			}
		}
	})
}

func (l *load) start() {
	for _, g := range l.gateways {
		l.repeat(60*time.Millisecond, l.writeSomething)
		for range 3 {
			l.repeat(60*time.Millisecond, func(rng *rand.Rand) { l.readSomething(rng, g) })
		}
		l.repeat(100*time.Millisecond, func(rng *rand.Rand) { l.explain(rng, g) })
		l.repeat(40*time.Millisecond, func(rng *rand.Rand) { l.useRecentKey(rng, g) })
	}
	l.repeat(100*time.Millisecond, l.cycleKey)
	l.repeat(100*time.Millisecond, l.cycleKey)
	l.repeat(time.Second, l.askWhoSaw)
}

// answered counts a call, and reports whether it succeeded.
func (l *load) answered(call string, err error) bool {
	switch {
	case err == nil:
		l.count(call + " answered")
	case transient(err):
		l.count(call + " refused or lost")
	default:
		l.add(func() { l.surprises = append(l.surprises, fmt.Sprint(call, ": ", err)) })
	}
	return err == nil
}

// persist repeats a write at any gateway until its outcome is known.
func (l *load) persist(rng *rand.Rand, send func(context.Context, gateway) error) (span, error) {
	start := time.Now()
	for ; ; time.Sleep(30 * time.Millisecond) {
		g := pick(rng, l.gateways)
		when, _, err := l.admin.call(attempt, func(ctx context.Context) error { return send(ctx, g) })
		if err == nil || !transient(err) {
			return span{start, when.end}, err
		}
		if time.Since(start) > 2*clustertest.Patience {
			return span{}, connect.NewWireError(connect.CodeUnknown, fmt.Errorf("never settled: %w", err))
		}
		l.count("write attempt with an unknown outcome")
	}
}

func (l *load) save(rng *rand.Rand, w write) {
	id := fmt.Sprint(rng.Uint64())
	var err error
	w.span, err = l.persist(rng, func(ctx context.Context, g gateway) error {
		switch {
		case w.changes != nil:
			saved, err := g.WritePermissions(ctx, &pb.WritePermissionsRequest{Changes: w.changes, RequestId: id, AllowUnknown: true})
			w.store, w.token, w.changed = permissions, saved.GetToken(), saved.GetChanged()
			return err
		case w.put != nil:
			saved, err := g.PutDocuments(ctx, &pb.PutDocumentsRequest{Documents: w.put, RequestId: id})
			w.store, w.token, w.numbers = versions, saved.GetToken(), saved.GetVersions()
			return err
		case w.retract != nil:
			saved, err := g.RetractDocuments(ctx, &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{w.retract}, RequestId: id})
			w.store, w.token = versions, saved.GetToken()
			return err
		}
		w.expiry.RequestId = id
		saved, err := g.SetExpiry(ctx, w.expiry)
		w.store, w.token = versions, saved.GetToken()
		return err
	})
	overtaken := w.retract.GetExpectedVersion() > 0 && connect.CodeOf(err) == connect.CodeFailedPrecondition
	if !overtaken && l.answered("write", err) {
		l.add(func() { l.writes, l.latest[w.store] = append(l.writes, w), w.token })
	}
}

func (l *load) writeSomething(rng *rand.Rand) {
	id := pick(rng, changing)
	switch n := rng.IntN(20); {
	case n < 9:
		l.save(rng, write{changes: []*pb.PermissionChange{randomChange(rng), randomChange(rng)}})
	case n < 16:
		l.save(rng, write{put: []*pb.Document{newVersion(rng, id)}})
	case n < 17:
		l.save(rng, write{retract: &pb.Retraction{DocumentId: id}})
	case n < 18:
		l.save(rng, write{expiry: &pb.SetExpiryRequest{DocumentIds: []string{id}, ExpiresAt: timestamppb.New(time.Now().Add(time.Second).Truncate(time.Microsecond))}})
	default:
		if r, ok := l.recentRead(rng); ok && r.user != "steady" && len(r.results) > 0 {
			seen := pick(rng, r.results)
			l.save(rng, write{retract: &pb.Retraction{DocumentId: seen.DocumentId, Chunks: []uint32{seen.Chunk}, ExpectedVersion: &seen.Version}})
		}
	}
	if r, err := pick(rng, l.gateways).get(l.admin, attempt, pick(rng, users), id); l.answered("GetDocument", err) {
		l.add(func() { l.reads = append(l.reads, r) })
	}
}

func (l *load) recentRead(rng *rand.Rand) (r read, ok bool) {
	l.add(func() {
		if ok = len(l.reads) > 0; ok {
			r = pick(rng, l.reads[max(0, len(l.reads)-pick(rng, []int{20, 20, 5000})):])
		}
	})
	return r, ok && !r.notFound
}

func (l *load) readSomething(rng *rand.Rand, g gateway) {
	request := &pb.SearchRequest{User: pick(rng, readers), Vector: vector(rng), Limit: pick(rng, []uint32{10, everything}), RequireComplete: rng.IntN(8) == 0}
	switch rng.IntN(4) {
	case 0:
		request.WaitForIndex = true
		l.add(func() { request.AtLeast = []string{l.latest[permissions], l.latest[versions]} })
	case 1:
		if r, ok := l.recentRead(rng); ok {
			request.AtLeast = []string{r.snapshot}
		}
	}
	if r, err := g.search(pick(rng, []*key{l.admin, l.assistant}), attempt, request); l.answered("Search", err) {
		l.add(func() { l.reads = append(l.reads, r) })
	}
}

func (l *load) explain(rng *rand.Rand, g gateway) {
	e := explanation{request: &pb.ExplainRequest{User: pick(rng, users), DocumentId: pick(rng, changing)}}
	if r, ok := l.recentRead(rng); ok && rng.IntN(2) == 0 {
		e.request.Snapshot = r.snapshot
	}
	var err error
	e.span, _, err = l.admin.call(attempt, func(ctx context.Context) (err error) {
		e.answer, err = g.Explain(ctx, e.request)
		return err
	})
	if l.answered("Explain", err) {
		l.add(func() { l.explanations = append(l.explanations, e) })
	}
}

func (l *load) askWhoSaw(rng *rand.Rand) {
	w := whoSaw{document: pick(rng, changing)}
	var err error
	w.span, _, err = l.admin.call(attempt, func(ctx context.Context) (err error) {
		w.answer, err = pick(rng, l.gateways).WhoSaw(ctx, &pb.WhoSawRequest{DocumentId: w.document, Limit: 10000})
		return err
	})
	// Only a list that claims to be complete promises anything.
	if l.answered("WhoSaw", err) && len(w.answer.Problems) == 0 && !w.answer.More {
		l.add(func() { l.whoSaws = append(l.whoSaws, w) })
	}
}
