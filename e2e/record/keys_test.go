package record

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "larkmoor.example/picket/gen/picket/v1"
)

var scopes = []string{"search", "permissions", "documents", "audit", "admin"}

// rights is the table in docs/credentials.md, without admin, which may do everything.
var rights = map[string][]string{
	"Search": {"search"}, "GetDocument": {"search"}, "WritePermissions": {"permissions"}, "PutDocuments": {"documents"},
	"ListPermissions": {"permissions", "audit"}, "ListDocuments": {"documents", "audit"}, "Explain": {"audit"},
	"FetchDocuments": {}, "ListKeys": {},
}

var calls = slices.Sorted(maps.Keys(rights))

func (k *key) may(call string) bool {
	return k.scope == "admin" || slices.Contains(rights[call], k.scope)
}

func (l *load) createKey(rng *rand.Rand, scope string) *key {
	k := &key{name: fmt.Sprint("k", rng.Uint64()), scope: scope}
	_, err := l.persist(rng, func(ctx context.Context, g gateway) error {
		made, err := g.CreateKey(ctx, &pb.CreateKeyRequest{Name: k.name, Scopes: []string{scope}, RequestId: "the-request-for-" + k.name})
		k.secret = made.GetSecret()
		return err
	})
	l.answered("CreateKey", err)
	l.add(func() { l.keys = append(l.keys, k) })
	return k
}

// cycleKey makes a key and revokes it, and tries it at every gateway right after each.
func (l *load) cycleKey(rng *rand.Rand) {
	k := l.createKey(rng, pick(rng, scopes))
	everywhere := func() {
		var tries sync.WaitGroup
		for _, g := range l.gateways {
			call := pick(rng, slices.DeleteFunc(slices.Clone(calls), func(call string) bool { return !k.may(call) }))
			mark := rng.Uint64()
			tries.Go(func() { l.use(g, k, call, mark) })
		}
		tries.Wait()
	}
	everywhere()
	time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond)
	when, err := l.persist(rng, func(ctx context.Context, g gateway) error {
		_, err := g.RevokeKey(ctx, &pb.RevokeKeyRequest{Name: k.name})
		return err
	})
	if l.answered("RevokeKey", err) {
		l.add(func() { k.revoked = when })
		everywhere()
	}
}

func (l *load) useRecentKey(rng *rand.Rand, g gateway) {
	var k *key
	l.add(func() { k = pick(rng, l.keys[max(0, len(l.keys)-pick(rng, []int{2, 2, 5, 100})):]) })
	l.use(g, k, pick(rng, calls), rng.Uint64())
}

func (l *load) use(g gateway, k *key, call string, mark uint64) {
	u := use{key: k, call: call, mark: fmt.Sprint("user:mark-", mark)}
	var err error
	u.span, _, err = k.call(attempt, func(ctx context.Context) error { return g.try(ctx, call, u.mark) })
	switch {
	case err == nil:
		u.outcome = served
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		u.outcome, err = unauthenticated, nil
	case connect.CodeOf(err) == connect.CodePermissionDenied:
		u.outcome, err = denied, nil
	case connect.CodeOf(err) == connect.CodeAborted: // a listing's replica failed
		return
	}
	l.answered("call with a named key", err)
	l.add(func() { l.uses = append(l.uses, u) })
}

// try makes a call that changes nothing in the model.
func (g gateway) try(ctx context.Context, call, mark string) (err error) {
	switch call {
	case "Search":
		_, err = g.Search(ctx, &pb.SearchRequest{User: "steady", Text: "flood", Limit: 1})
	case "GetDocument":
		_, err = g.GetDocument(ctx, &pb.GetDocumentRequest{User: "steady", DocumentId: steady[0]})
	case "WritePermissions":
		_, err = g.WritePermissions(ctx, &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{relate(true, "group:marks", "member", mark)}})
	case "PutDocuments":
		_, err = g.PutDocuments(ctx, &pb.PutDocumentsRequest{Documents: []*pb.Document{{Id: "ungranted", Chunks: []*pb.Chunk{{Text: mark}}}}})
	case "ListPermissions":
		_, err = g.ListPermissions(ctx, &pb.ListPermissionsRequest{})
	case "ListDocuments":
		_, err = g.ListDocuments(ctx, &pb.ListDocumentsRequest{})
	case "Explain":
		_, err = g.Explain(ctx, &pb.ExplainRequest{User: "steady", DocumentId: steady[0]})
	case "FetchDocuments":
		_, err = g.FetchDocuments(ctx, &pb.FetchDocumentsRequest{DocumentIds: steady[:1]})
	case "ListKeys":
		_, err = g.ListKeys(ctx, &pb.ListKeysRequest{})
	}
	return err
}

func (j *judge) checkKeys() {
	for _, u := range j.uses {
		if u.outcome == unknown {
			continue
		}
		revoked := u.key.revoked
		switch {
		case !revoked.end.IsZero() && u.start.After(revoked.end):
			// A gateway may name the missing scope first: either way nothing is served.
			refused := u.outcome == unauthenticated || u.outcome == denied && !u.key.may(u.call)
			j.expect("key revoked", refused, "%s with %s had outcome %d, %v after its revocation", u.call, u.key.name, u.outcome, u.start.Sub(revoked.end))
		case revoked.start.IsZero() || u.end.Before(revoked.start):
			j.expect("key works", u.outcome != unauthenticated, "%s refused the live key %s", u.call, u.key.name)
		}
		if u.outcome != unauthenticated {
			j.expect("key scope", (u.outcome == served) == u.key.may(u.call), "%s with scope %s had outcome %d", u.call, u.key.scope, u.outcome)
		}
		if u.call == "WritePermissions" {
			j.expect("key's write", (j.listed["group:marks member "+u.mark] > 0) == (u.outcome == served), "%s had outcome %d, but the store disagrees", u.mark, u.outcome)
		}
	}
}
