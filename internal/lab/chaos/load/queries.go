package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	probers = 4
	// probeLimit is the 30 seconds within which a write must become searchable.
	probeLimit = 30 * time.Second
)

// ask sends a query once, not to the gateway named, presenting the tokens of earlier replies.
func (l *Load) ask(query proto.Message, not string, presented ...*reply) *reply {
	presented = slices.DeleteFunc(presented, func(r *reply) bool { return r == nil })
	var tokens []string
	for _, r := range presented {
		tokens = append(tokens, r.token)
	}
	switch req := query.(type) {
	case *picketv1.SearchRequest:
		req.AtLeast = tokens
	case *picketv1.GetDocumentRequest:
		req.AtLeast = tokens
	case *picketv1.CheckRequest:
		req.AtLeast = tokens
	}
	e := l.start(query)
	e.ReadBack = l.readingBack.Load()
	var r *reply
	if assistant := l.keys.assistant.Load(); assistant != nil && rand.IntN(4) == 0 {
		var response proto.Message
		response, e.Outcome = l.pick(not).call(l.ctx, assistant, query, patience())
		e.End = history.Now()
		r = l.finish(e, response, presented)
	} else {
		r = l.once(e, query, not, presented)
	}
	if r.Code == 0 {
		l.lastSnapshot.Store(r)
		if rand.IntN(1000) == 0 {
			l.olderSnapshot.Store(r)
		}
	}
	return r
}

func (l *Load) searchNear(r *rand.Rand, f *file, user string) *picketv1.SearchRequest {
	return &picketv1.SearchRequest{User: user, Vector: near(r, f.centre, 6)}
}

// follow often asks about a file straight after a write to it, at another
// gateway and without the write's token.
func (l *Load) follow(r *rand.Rand, f *file, written *reply) {
	user := oneOf(r, f.readers)
	switch n := r.IntN(10); {
	case written.Code != 0:
	case n < 4:
		req := l.searchNear(r, f, user)
		l.addWords(r, req)
		l.addOptions(r, req, f)
		l.ask(req, written.Gateway)
	case n < 6:
		l.ask(&picketv1.GetDocumentRequest{User: user, DocumentId: f.id}, written.Gateway)
	case n < 8:
		l.ask(l.cite(r, user, f), written.Gateway)
	case n < 9:
		l.useTool(r, user, f, written.Gateway)
	}
}

// browse makes one query of the everyday mix.
func (l *Load) browse(r *rand.Rand) {
	f, user := l.hotFile(r), oneOf(r, l.users)
	if r.IntN(3) == 0 {
		f = oneOf(r, l.files)
	}
	if r.IntN(3) == 0 {
		user = oneOf(r, f.readers)
	}
	if r.IntN(20) == 0 {
		l.searchFreshWords(r, f, user)
		return
	}
	var presented []*reply
	if r.IntN(4) == 0 {
		presented = []*reply{l.lastPermissions.Load(), l.lastVersions.Load(), l.lastSnapshot.Load()}
		presented = slices.DeleteFunc(presented, func(*reply) bool { return r.IntN(3) == 0 })
	}
	if r.IntN(8) == 0 {
		l.ask(&picketv1.GetDocumentRequest{User: user, DocumentId: f.id}, "", presented...)
		return
	}
	req := l.searchNear(r, f, user)
	req.WaitForIndex = len(presented) > 0 && r.IntN(2) == 0
	req.RequireComplete = r.IntN(10) == 0
	switch n := r.IntN(1000); {
	case n < 1:
		req.Limit = 1000
	case n < 15:
		req.Limit = 100
	case n < 100:
		req.Limit = 1 + r.Uint32N(20)
	}
	switch n := r.IntN(100); {
	case n < 5:
		req.Filter = map[string]string{"id": f.id}
	case n < 13:
		req.Filter = map[string]string{"line": oneOf(r, lines)}
	}
	l.addWords(r, req)
	l.addOptions(r, req, f)
	if first := l.ask(req, "", presented...); r.IntN(20) == 0 && req.Limit < 100 {
		l.turnPages(req, first, 1+r.IntN(4))
	}
}

// probe times how late things appear. It owns one document at a time, and in
// turn gives it a new version or a new reader, and searches until that shows.
func (l *Load) probe(ctx context.Context, prober int) {
	r := l.random(100, uint64(prober))
	reader := func(turn int) string { return l.name("prober", prober*8+turn/2%8) }
	for series := 0; ; series++ {
		f := &file{id: l.name("probe", series*probers+prober), centre: oneOf(r, l.files).centre}
		grant := func(turn int) *picketv1.Relationship { return relate("doc:"+f.id, "viewer", "user:"+reader(turn)) }
		l.permit(add(grant(0)))
		for turn := 1; turn < 64; turn++ {
			var written *reply
			if turn%2 == 1 {
				written = l.put(l.version(r, f))
			} else {
				written = l.permit(remove(grant(turn-1)), add(grant(turn)))
			}
			l.await(ctx, l.searchNear(r, f, reader(turn)), &history.Probe{Document: f.id, Version: l.memory.edition(f.id).number, Acked: written.end})
			if !clock.Sleep(ctx, 250*time.Millisecond) {
				return
			}
		}
		l.permit(remove(grant(63)))
	}
}

func (l *Load) await(ctx context.Context, req *picketv1.SearchRequest, probe *history.Probe) {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		e := l.start(req)
		e.Probe = probe
		overdue := e.Start.Sub(probe.Acked) > probeLimit
		resp, answered := l.once(e, req, "", nil).response.(*picketv1.SearchResponse)
		// The prober sees one document, and a snapshot has only its latest version.
		if answered && (len(resp.GetResults()) > 0 || overdue && !resp.GetPartial()) || !clock.Sleep(ctx, pause) {
			return
		}
	}
}
