package load

import (
	crand "crypto/rand"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

var scopes = []string{"search", "permissions", "documents", "audit", "admin"}

type key struct {
	history.Key
	secret string
	// caller is how the audit trail names the key.
	caller string
}

func adminKey(secret string) *key {
	// No backup holds it, which is to say that it was made after any.
	described := history.Key{Name: "admin " + crand.Text()[:4], Scope: "admin", Created: math.MaxInt64}
	return &key{Key: described, secret: secret, caller: "admin"}
}

// keyring is the keys that the clients have had, revoked ones included.
type keyring struct {
	// assistant makes some of the searches, and is never revoked.
	assistant atomic.Pointer[key]
	oldAdmin  atomic.Pointer[key]

	mu  sync.Mutex
	all []*key
}

func (k *keyring) add(made *key) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = append(k.all, made)
}

// last returns up to n keys, the newest last.
func (k *keyring) last(n int) []*key {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.all[max(0, len(k.all)-n):])
}

func (l *Load) createKey(scope string) *key {
	name := l.keyName()
	request := &picketv1.CreateKeyRequest{Name: name, Scopes: []string{scope}, RequestId: crand.Text()}
	made, _ := l.insist(request).(*picketv1.CreateKeyResponse)
	return l.keepKey(name, scope, made.GetSecret())
}

func (l *Load) keyName() string { return l.prefix + "-" + strings.ToLower(crand.Text()[:10]) }

func (l *Load) keepKey(name, scope, secret string) *key {
	k := &key{Key: history.Key{Name: name, Scope: scope, Created: history.Now()}, secret: secret, caller: "key:" + name}
	l.keys.add(k)
	return k
}

// cycleKey makes a key and revokes it, and tries it at every gateway right after each.
func (l *Load) cycleKey(r *rand.Rand) {
	k := l.createKey(oneOf(r, scopes))
	l.useEverywhere(k)
	clock.Sleep(l.ctx, time.Duration(r.IntN(400))*time.Millisecond)
	l.retire(k, func() bool { return l.insist(&picketv1.RevokeKeyRequest{Name: k.Name}) != nil })
}

// insist repeats a call that has no cause to fail, and records each refusal. It returns nil if the run ends first.
func (l *Load) insist(request proto.Message) (response proto.Message) {
	_ = l.repeatUntil(func() bool {
		var outcome history.Outcome
		if response, outcome, _ = l.persist(request); outcome.Code != 0 && outcome.Known() {
			l.recorder.Note(history.Surprise, refusalOf(request, outcome).Error())
		}
		return response != nil
	})
	return response
}

// HandOutKey makes a key for a feed of permissions on the command line, lets the feed overstep, and revokes the key.
func (l *Load) HandOutKey(r *rand.Rand, picket command.Runner) (err error) {
	name := l.keyName()
	secret, err := picket.Run(l.ctx, "key create", "--scope", "permissions", name)
	if err != nil {
		return nil // a fault may fail it, and then nobody has the secret
	}
	k := l.keepKey(name, "permissions", strings.TrimSpace(string(secret)))
	l.overstep(k)
	l.retire(k, func() bool {
		err = picket.Insist(l.ctx, r, nil, "key revoke", name)
		return err == nil
	})
	return err
}

// overstep tries to lift restrictions with a key that lacks the scope lift. It also revokes
// a grant under the request id that the admin key made it with, which is no repeat.
func (l *Load) overstep(k *key) {
	for _, w := range l.prepareLateWrites("overstep") {
		switch w.kind {
		case "wall", "walled-member", "suspension", "level":
			l.restrict(w.testCase, w.restrict, true)
			l.pick("").call(l.ctx, k, w.open, patience())
		case "grant":
			l.must(w.open)
			revocation := w.restrict.(*picketv1.WritePermissionsRequest)
			revocation.RequestId = w.open.(*picketv1.WritePermissionsRequest).GetRequestId()
			switch _, outcome := l.pick("").call(l.ctx, k, revocation, patience()); {
			case outcome.Code == 0:
				l.noteRestriction(w.testCase, revocation, true)
			case outcome.Known():
				l.recorder.Note(history.Surprise, refusalOf(revocation, outcome).Error())
			}
		default:
			continue
		}
		l.look(w.testCase)
	}
	l.moveAwayFromRevocation(k)
}

// moveAwayFromRevocation has such a key move a document from a folder that its reader has lost to one that they view.
// The departure must keep them out.
func (l *Load) moveAwayFromRevocation(k *key) {
	c := l.newCase("overstep.departure")
	grant, open := relate(c.folder(), "viewer", c.user()), c.folder()+".open"
	l.must(c.put())
	l.must(byHand(add(grant), add(relate(open, "viewer", c.user())), add(relate(c.doc(), "parent", c.folder()))))
	l.restrict(c, byHand(remove(grant)), true)
	l.pick("").call(l.ctx, k, byHand(add(relate(c.doc(), "parent", open))), patience())
	l.look(c)
}

// retire records that revoke ends a key, and then tries the key at every gateway.
func (l *Load) retire(k *key, revoke func() bool) {
	e := l.recorder.Start(history.KeyRevoked)
	if !revoke() {
		return // the run has been abandoned
	}
	e.End, e.Key = history.Now(), &k.Key
	l.recorder.Add(e)
	l.useEverywhere(k)
}

// RotateAdminKey has the clients change over to the key that rotate returns. The old one must then be dead.
func (l *Load) RotateAdminKey(rotate func() (secret string, err error)) (err error) {
	old := l.admin.Load()
	l.rotating.Store(true)
	defer l.rotating.Store(false)
	l.retire(old, func() bool {
		var secret string
		if secret, err = rotate(); err == nil {
			l.admin.Store(adminKey(secret))
		}
		return err == nil
	})
	l.keys.add(old)
	l.keys.oldAdmin.Store(old)
	return err
}

// TryOldAdminKey makes every kind of call at every gateway with the admin key that was last replaced.
func (l *Load) TryOldAdminKey() { l.useAtEachGateway(l.keys.oldAdmin.Load(), 1) }

// TryStrayKey makes calls at every gateway with a secret that must not work, as if it had just been revoked.
func (l *Load) TryStrayKey(description, secret string) {
	k := adminKey(secret)
	k.Name = description + " " + crand.Text()[:4]
	l.retire(k, func() bool { return true })
}

func (l *Load) useEverywhere(k *key) { l.useAtEachGateway(k, 3) }

// useAtEachGateway makes one in so many of the kinds of call.
func (l *Load) useAtEachGateway(k *key, oneIn int) {
	var group sync.WaitGroup
	for _, g := range *l.gateways.Load() {
		for _, request := range l.harmlessCalls() {
			if rand.IntN(oneIn) == 0 {
				group.Go(func() { l.use(g, k, request) })
			}
		}
	}
	group.Wait()
}

func (l *Load) useRecentKey(r *rand.Rand) {
	recent := l.keys.last(oneOf(r, []int{2, 2, 5, 100}))
	l.use(l.pick(""), oneOf(r, recent), oneOf(r, l.harmlessCalls()))
}

// harmlessCalls returns a request of each kind, none of which changes the company.
func (l *Load) harmlessCalls() []proto.Message {
	nobody, ungranted := l.name("nobody", 0), l.name("ungranted", 0)
	mark := add(relate("group:"+l.prefix+history.MarksSuffix, "member", "user:"+l.prefix+"-"+crand.Text()))
	return []proto.Message{
		&picketv1.SearchRequest{User: nobody, Text: "flood", Limit: 1},
		&picketv1.GetDocumentRequest{User: nobody, DocumentId: ungranted},
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{mark}},
		&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{
			{Id: ungranted, Chunks: []*picketv1.Chunk{{Text: "flood"}}, Reinstate: true},
		}},
		&picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{{DocumentId: l.name("misspelt", 0)}}},
		&picketv1.ListPermissionsRequest{},
		&picketv1.ListDocumentsRequest{},
		&picketv1.ExplainRequest{User: nobody, DocumentId: ungranted},
		&picketv1.FetchDocumentsRequest{DocumentIds: []string{ungranted}},
		&picketv1.ListKeysRequest{},
	}
}

// use makes one call with a key, and reports whether the gateway said anything of the key.
func (l *Load) use(g *gateway, k *key, request proto.Message) bool {
	used := k.Key
	used.Call = callName(request)
	if req, ok := request.(*picketv1.WritePermissionsRequest); ok {
		used.Mark = req.GetChanges()[0].GetAdd().GetSubject()
	}
	e := l.recorder.Start(history.KeyUsed)
	e.Key, e.Restored = &used, l.restored.Load()
	_, e.Outcome = g.call(l.ctx, k, request, patience())
	e.End = history.Now()
	if e.Code == connect.CodeNotFound { // the key was let through to the store
		e.Code = 0
	}
	answered := e.Code == 0 || e.Code == connect.CodeUnauthenticated || e.Code == connect.CodePermissionDenied
	l.recorder.Add(e)
	return answered
}
