package write

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/sockets"
)

// A write's basis must be a revision that existed while its caller was still waiting
// (see state.Guard). It comes from one of three places:
//
//   - The request's based_on. A refusal is final.
//   - The header header.Basis, which our clients send. The gateway never changes
//     it. A client that gets a refusal is still waiting, and sends a newer one.
//   - For a bare request, what the gateway knew shortly before it read the request. The
//     gateway tries a newer one only if the caller is still connected after that was learned.
//
// A proxy may keep the connection of a caller that has gone. So a bare write gets no newer basis than the store's point
// when the request reached this host. Only those that replace the directory's records, and open nothing, may.
// Even those may not if they arrived during a stall, however short.
// If such a write has been held up for longer than a caller would surely wait, it gets what the gateway knew as it read the request.
//
// A request may have lain unread through a stall of the gateway, and its caller may have
// gone long ago. So "shortly before" is counted in ticks, which stand still in a stall,
// and after a long stall the connection is not believed either.
const (
	basisTick  = 25 * time.Millisecond
	basisTicks = 10
	// heldUp is how long one attempt at a bare write may take, before its caller may have given up unseen.
	heldUp = 250 * time.Millisecond
	// longStall is no longer, since a caller can tell no difference.
	longStall = heldUp
	// hearingDelay lets a gateway hear of the writes that others acknowledged just before it read a request.
	hearingDelay = 2 * basisTick
	// landingTries is how often the kernel is asked about a request, while each question takes longer than landingSlack.
	landingTries, landingSlack = 3, time.Millisecond
)

// A sample is what the gateway knew at one tick.
type sample struct {
	pair token.Pair
	at   time.Time
}

// recentPast keeps the last few samples.
type recentPast struct {
	mu      sync.Mutex
	samples []sample // oldest first
	// stallEnded is when the last long stall ended.
	stallEnded time.Time
	// turnHeldUp is when a write that others may have been waiting behind was last found to be held up.
	turnHeldUp time.Time
}

func (p *recentPast) add(s sample) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalledUntil(s.at) {
		p.stallEnded = s.at
	}
	p.samples = append(p.samples[max(0, len(p.samples)+1-basisTicks):], s)
}

func (p *recentPast) stalledUntil(now time.Time) bool {
	return len(p.samples) > 0 && now.Sub(p.samples[len(p.samples)-1].at) > longStall
}

func (p *recentPast) oldest() sample {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.samples) == 0 {
		return sample{}
	}
	return p.samples[0]
}

// stalledSince also sees a stall that has just ended, before the next tick.
func (p *recentPast) stalledSince(s sample, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stallEnded.After(s.at) || p.stalledUntil(now)
}

// missedTickAt reports whether the gateway was not running at some time in the recent past: a whole tick is missing there.
func (p *recentPast) missedTickAt(t, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := now
	for _, s := range slices.Backward(p.samples) {
		if !s.at.After(t) {
			return next.Sub(s.at) > 2*basisTick
		}
		next = s.at
	}
	return len(p.samples) == basisTicks // the request has lain unread for longer than all of them
}

// noteTurn takes the start and the end of an attempt that a write has made in its turn.
func (p *recentPast) noteTurn(began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ended.Sub(began) > heldUp {
		p.turnHeldUp = ended
	}
}

func (p *recentPast) turnHeldUpSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.turnHeldUp.After(t)
}

func (svc *Service) sampleRevisions(ctx context.Context) {
	clock.Every(ctx, basisTick, func() { svc.past.add(sample{pair: svc.newestKnown(), at: time.Now()}) })
}

func (svc *Service) newestKnown() (pair token.Pair) {
	for _, s := range token.Stores {
		pair[s] = token.PointOf(svc.Stores[s].Newest())
	}
	return pair
}

// An arrival is what was known when a request's header was read.
type arrival struct {
	before sample
	header string
	// read is when that was. known is what the gateway knew then, or a moment later. It is nil if there is a header.
	read  time.Time
	known *atomic.Pointer[token.Pair]
	// landed is when a bare request reached this host. The kernel's count may make it a few ticks late, and a hold-up early.
	landed time.Time
	// inStall says that the gateway was not running then, so that the request lay unread while other gateways went on.
	inStall bool
	// onlyRecords says that the write replaces the directory's records, and otherwise only suspends.
	onlyRecords bool
	// steps has the revisions of the request's writes so far, if it makes several. It is not late for those.
	steps []uint64
	// wrote is set once any write of the request has been saved.
	wrote *atomic.Bool
}

type arrivalKey struct{}

// NoteArrival must come before anything that may wait, such as reading the body.
func (svc *Service) NoteArrival(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !calls.Of(r.URL.Path).Is(calls.ForUser) {
			known := svc.newestKnown() // before the clock is read, so that it is no newer than its date
			arrived := arrival{before: svc.past.oldest(), header: r.Header.Get(header.Basis), read: time.Now(), wrote: new(atomic.Bool)}
			if arrived.header == "" {
				arrived.land(func() time.Duration { return sockets.LayUnread(r.Context()) })
				arrived.inStall = svc.past.missedTickAt(arrived.landed, arrived.read)
				defer svc.listen(&arrived, known).Stop()
			}
			r = r.WithContext(context.WithValue(r.Context(), arrivalKey{}, arrived))
		}
		next.ServeHTTP(w, r)
	})
}

// land dates a request by how long the kernel says that it has lain unread. Wherever the gateway is held up, that never
// makes the date later: the clock is read before the kernel is asked. It may make it earlier, so a slow question is asked again.
func (a *arrival) land(layUnread func() time.Duration) {
	for range landingTries {
		asked := time.Now()
		if landed := asked.Add(-layUnread()); landed.After(a.landed) {
			a.landed = landed
		}
		if time.Since(asked) <= landingSlack {
			break
		}
	}
	if a.landed.After(a.read) {
		a.landed = a.read
	}
	if a.before.at.After(a.landed) {
		a.before.pair = token.Pair{}
	}
}

// listen sets an arrival's known, and sets it again after hearingDelay.
func (svc *Service) listen(a *arrival, known token.Pair) *time.Timer {
	a.known = &atomic.Pointer[token.Pair]{}
	a.known.Store(&known)
	return time.AfterFunc(hearingDelay, func() {
		if heard := svc.newestKnown(); time.Since(a.read) <= heldUp {
			a.known.Store(&heard)
		}
	})
}

// SendBasis gives a client that sent a basis its next one.
func (svc *Service) SendBasis(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if req.Header().Get(header.Basis) == "" {
			return resp, err
		}
		basis := svc.Tokens.Encode(token.Token{Pair: svc.newestKnown()})
		if err == nil {
			resp.Header().Set(header.Basis, basis)
		} else if refused, ok := errors.AsType[*connect.Error](err); ok && refusal.ReasonOf(err) == refusal.StaleBasis {
			refused.Meta().Set(header.Basis, basis)
		}
		return resp, err
	}
}

// setBasis gives the command its first basis.
func (w *write) setBasis(ctx context.Context, basedOn string) (err error) {
	w.arrival = ctx.Value(arrivalKey{}).(arrival)
	basis := w.arrival.before.pair[w.store]
	switch {
	case basedOn != "":
		w.command.BasedOn = true
		basis, err = w.basedOn(basedOn)
	case w.arrival.header != "":
		known, _ := w.Tokens.Decode(w.arrival.header) // one that can't be read is as old as can be
		basis = known.Pair[w.store]
	}
	w.command.Basis, w.command.OwnRevisions = basis.Wire(), w.arrival.steps
	return err
}

// basedOn returns the point of the write's store in a token.
func (w *write) basedOn(text string) (token.Point, error) {
	t, err := w.Tokens.Decode(text)
	if err == nil && t.Pair[w.store] == (token.Point{}) {
		err = refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"based_on says nothing of the %s: give a snapshot, or the token of a write to that store", w.store)
	}
	return t.Pair[w.store], err
}

// renewBasis follows a refusal for a stale basis. It returns nil if the command may be sent again.
func (w *write) renewBasis(ctx context.Context, stale error) error {
	began := time.Now()
	latest, err := w.Stores[w.store].Fence(ctx) // sendBasis learns of it too
	switch {
	case err != nil:
		return err
	case w.arrival.header != "":
		return stale
	case sockets.HungUp(ctx) || w.past.stalledSince(w.arrival.before, time.Now()):
		return refusal.Unavailable(refusal.CatchingUp, "this gateway has stalled, and %s: send it again", refusal.Message(stale))
	}
	if !w.arrival.onlyRecords || w.arrival.inStall {
		return w.baseOnLanding(ctx, stale)
	}
	if w.past.noteTurn(began, time.Now()); w.slow || w.past.turnHeldUpSince(w.arrival.read) {
		if latest = w.arrival.known.Load()[w.store].Wire(); latest.GetRevision() <= w.command.Basis.GetRevision() {
			return refusal.Unavailable(refusal.CatchingUp, "the write was held up, and %s: send it again", refusal.Message(stale))
		}
	}
	w.command.Basis = latest
	return nil
}

// baseOnLanding gives a bare write the newest basis that it can have.
func (w *write) baseOnLanding(ctx context.Context, stale error) error {
	landed, err := w.Stores[w.store].PointAt(ctx, w.arrival.landed, w.command.Basis.GetRevision())
	if err != nil {
		return err
	}
	if landed == nil || token.PointOf(w.command.Basis).Covers(token.PointOf(landed)) {
		return refusal.Unavailable(refusal.CatchingUp, "another write overtook it, and %s: send it again", refusal.Message(stale))
	}
	w.command.Basis = landed
	return nil
}
