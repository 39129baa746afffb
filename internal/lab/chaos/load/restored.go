package load

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// mostKeysTried bounds how many keys a restored cluster is asked about.
const mostKeysTried = 1000

// Restored is the company's clients at a cluster that a backup is loaded into.
type Restored struct {
	*Load
	old *Load
}

// At returns the clients of a restored cluster. The old cluster's must have stopped writing.
func (l *Load) At(gateways map[string]string, secret string, stage history.Restored) *Restored {
	clients := &Load{company: l.company, config: l.config}
	clients.ctx, clients.abandon, clients.recorder = l.ctx, l.abandon, l.recorder
	clients.admin.Store(adminKey(secret))
	clients.SetGateways(gateways)
	clients.restored.Store(&stage)
	return &Restored{Load: clients, old: l}
}

// Reach says how far the restore has come.
func (r *Restored) Reach(stage history.Restored) { r.restored.Store(&stage) }

// Knock asks for text in every way, until ctx ends.
func (l *Load) Knock(ctx context.Context) {
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for r := rand.New(rand.NewPCG(rand.Uint64(), 0)); clock.Sleep(ctx, 10*time.Millisecond); {
				l.knock(r)
				fetch := &picketv1.FetchDocumentsRequest{DocumentIds: []string{oneOf(r, l.files).id}}
				l.once(l.start(fetch), fetch, "", nil)
			}
		})
	}
	group.Wait()
}

// knock asks as an auditor, who may see most things.
func (l *Load) knock(r *rand.Rand) *reply {
	f := oneOf(r, l.files)
	if r.IntN(2) == 0 {
		return l.ask(l.searchNear(r, f, f.readers[1]), "")
	}
	return l.ask(&picketv1.GetDocumentRequest{User: f.readers[1], DocumentId: f.id}, "")
}

// SaysHeld reports whether a gateway refuses a query because the cluster is held.
func (l *Load) SaysHeld() bool { return l.knock(l.random(0, rand.Uint64N(1<<32))).Reason == "HELD" }

// RetractSomeChunks retracts the first chunk of a few files that have never changed.
func (l *Load) RetractSomeChunks() {
	for _, f := range l.files[len(l.files)/2:][:8] {
		version := l.memory.edition(f.id).number
		l.retract(&picketv1.Retraction{DocumentId: f.id, ExpectedVersion: &version, Chunks: []uint32{0}})
	}
}

// Planted is some cases that were made open, to be closed later or in another cluster.
type Planted []*testCase

// Plant makes n open cases.
func (l *Load) Plant(n int) (planted Planted) {
	for range n {
		c := l.newCase("planted")
		l.must(c.put())
		l.must(byHand(add(c.grant())))
		planted = append(planted, c)
	}
	return planted
}

// Close revokes half of the cases, and retracts the others.
func (l *Load) Close(planted Planted) {
	for i, c := range planted {
		l.restrict(c, []proto.Message{byHand(remove(c.grant())), c.retraction()}[i%2], true)
	}
}

// LookAt looks at each case until it has an answer.
func (l *Load) LookAt(planted Planted) (err error) {
	for _, c := range planted {
		err = errors.Join(err, l.repeatUntil(func() bool { return l.look(c) }))
	}
	return err
}

// RevokeMeanwhile tries revocations while the cluster is held, until ctx ends. It returns those that were taken.
func (r *Restored) RevokeMeanwhile(ctx context.Context, planted Planted) (revoked Planted) {
	for len(planted) > 0 && clock.Sleep(ctx, 20*time.Millisecond) {
		if !r.SaysHeld() {
			continue // a write would keep the restore from beginning
		}
		c := planted[0]
		planted = planted[1:]
		request := byHand(remove(c.grant()))
		if response, _ := r.call(r.pick(""), request, time.Second); response != nil {
			r.noteRestriction(c, request, true)
			revoked = append(revoked, c)
		}
	}
	return revoked
}

// Inspect makes the released cluster show what it holds.
func (r *Restored) Inspect() error {
	random, caughtUp := r.random(0, 4), r.restored.Load().CaughtUp.Any()
	ids := slices.Sorted(maps.Keys(r.old.memory.editions))
	errs := []error{r.old.finished.revisit(r.Load, r.mustKnow)}
	if !caughtUp {
		errs = append(errs, r.repeatUntil(func() bool { return r.list().Code == 0 }))
		for batch := range slices.Chunk(ids, 100) {
			request := &picketv1.FetchDocumentsRequest{DocumentIds: batch}
			errs = append(errs, r.untilKnown(r.start(request), request).err())
		}
	}
	anywhere := near(random, r.files[0].centre, 16)
	for _, line := range lines {
		errs = append(errs, r.askEach(r.users, func(user string) proto.Message {
			return &picketv1.SearchRequest{
				User: user, Vector: anywhere, Limit: 1000,
				Filter: map[string]string{"line": line}, RequireComplete: true,
			}
		}))
	}
	for _, old := range []*reply{r.old.lastPermissions.Load(), r.old.lastVersions.Load(), r.old.lastSnapshot.Load()} {
		query := r.searchNear(random, r.files[0], r.users[0])
		errs = append(errs, r.repeatUntil(func() bool { return r.ask(query, "", old).Known() }))
	}
	search := &picketv1.SearchRequest{User: r.name("nobody", 0), Text: "flood"}
	for _, k := range append(r.old.keys.last(mostKeysTried), r.old.keys.assistant.Load()) {
		errs = append(errs, r.repeatUntil(func() bool { return r.use(r.pick(""), k, search) }))
	}
	return errors.Join(errs...)
}

// mustKnow reports whether the backup, or a catch-up from both stores, has brought the outcome of a trial along.
func (r *Restored) mustKnow(trial revisit) bool {
	stage := r.restored.Load()
	return trial.since < stage.Began || !trial.held && stage.CaughtUp.Permissions && stage.CaughtUp.Versions
}

// PutAgain gives the busiest files new versions, whose numbers the old cluster must not have used.
func (r *Restored) PutAgain() error {
	random := r.random(0, 5)
	request := &picketv1.PutDocumentsRequest{RequestId: r.name("put-again", 0)}
	for _, f := range r.files[:min(len(r.files)/2, 100)] {
		d := r.version(random, f)
		d.Reinstate = true
		request.Documents = append(request.Documents, d)
	}
	return r.untilKnown(r.start(request), request).err()
}
