package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/confine"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
)

// authorize fences a credential as a query is fenced, so that revoking it takes effect at once.
func (g *gateway) authorize(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		who, procedure := credential.Of(ctx), req.Spec().Procedure
		call := calls.Of(procedure)
		if call.Is(calls.ForUser) { // the read's own fence refreshes the records
			if err := askAs(who, req.Any().(proto.Message).ProtoReflect()); err != nil {
				return nil, err
			}
			resp, err := next(gate.Confine(ctx, who.Folders), req)
			if err = cmp.Or(g.auth.Confirm(ctx, who, calls.RightTo(procedure)), err); err != nil {
				return nil, withoutNodes(who, err)
			}
			return resp, nil
		}
		ctx = g.writes.AskOtherStore(view.ShareStamps(ctx), call, req.Any())
		if err := g.confirmCaller(ctx, procedure); err != nil {
			return nil, err
		}
		if who.Confinement != nil {
			return confine.Serve(ctx, req, next, g.Tokens)
		}
		return next(ctx, req)
	}
}

// confirmCaller judges a request's credential by fresh records.
func (g *gateway) confirmCaller(ctx context.Context, procedure string) error {
	who := credential.Of(ctx)
	if err := g.auth.Refresh(ctx, who); err != nil {
		return withoutNodes(who, err)
	}
	return g.auth.Confirm(ctx, who, calls.RightTo(procedure))
}

// withoutNodes leaves a failed fence's nodes out of its refusal, since the caller's credential may have been revoked.
func withoutNodes(who *credential.Caller, err error) error {
	reason := refusal.ReasonOf(err)
	if who.Name == credential.Admin || reason != refusal.NoMajority && reason != quorum.AwaitingWitnesses {
		return err
	}
	cause, _, _ := strings.Cut(refusal.Message(err), ": ")
	return refusal.Unavailable(reason, "%s", cause)
}

// authenticate says who is calling. Until that is known, a refusal tells nothing of the cluster: its cause is logged.
func (g *gateway) authenticate(r *http.Request) (*credential.Caller, error) {
	who, err := g.auth.Open(r.Context(), r.Header.Get("Authorization"))
	if err == nil || connect.CodeOf(err) == connect.CodeUnauthenticated {
		return who, err
	}
	if r.Context().Err() == nil {
		g.uncheckedLog.Do(func() { g.Log.Warn("a credential could not be checked", "cause", err) })
	}
	return nil, refusal.Unavailable(cmp.Or(refusal.ReasonOf(err), refusal.Unreachable),
		"this gateway can't check the credential now; picket status or the gateway's log says why")
}

// askAs refuses a request for a user that the caller may not ask as, and fills in the user for staff.
func askAs(who *credential.Caller, req protoreflect.Message) error {
	field := req.Descriptor().Fields().ByName("user")
	user := req.Get(field).String()
	err := who.AskAs(&user)
	req.Set(field, protoreflect.ValueOfString(user))
	return err
}

// credentialRecords implements credential.Records.
type credentialRecords struct{ g *gateway }

func (r credentialRecords) Control(ctx context.Context, key []byte) ([]byte, error) {
	value, _, err := r.g.Control(ctx, token.Permissions, key)
	return value, err
}

func (r credentialRecords) Refresh(ctx context.Context) error {
	latest, err := r.g.Stamp(ctx, token.Permissions)
	if err != nil {
		return err
	}
	m, _ := r.g.Follower.Mirror()
	if m == nil { // Control asks the store, until a mirror has got this far
		r.g.Unmirrored.Raise(latest)
		return nil
	}
	timed, cancel := context.WithTimeout(ctx, gate.MirrorTimeout)
	defer cancel()
	if m.Wait(timed, func(p mirror.Progress) bool { return p.Received[token.Permissions].Covers(latest) }) != nil {
		return refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with the permission store")
	}
	return nil
}

func (r credentialRecords) RecentAdminKeys() (copies [2][]byte) {
	for _, s := range token.Stores {
		copies[s], _ = r.g.Mirrored(s, keys.AdminKeysKey, token.Point{})
	}
	return copies
}

// FreshAdminKeys takes the first answer of the two stores, so that either takes writes while the other is down.
// A store that has lost writes may have lost a rotation, so its answer counts only with the other's.
// If both have, every other gateway must answer too, until the key is rotated again.
func (r credentialRecords) FreshAdminKeys(ctx context.Context) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value []byte
		lost  bool
		err   error
	}
	answers := make(chan answer, len(token.Stores))
	var losses [2][]byte
	for _, s := range token.Stores {
		go func() {
			// The hold is read first, since picket release mends the record before it lifts the hold.
			loss, err := r.g.FreshControl(ctx, s, keys.LossKey)
			var value []byte
			if err == nil {
				value, err = r.g.FreshControl(ctx, s, keys.AdminKeysKey)
			}
			losses[s] = loss
			answers <- answer{value, loss != nil, err}
		}()
	}
	first := <-answers
	if first.err == nil && !first.lost {
		return [][]byte{first.value}, nil
	}
	second := <-answers
	if second.err == nil && !second.lost {
		return [][]byte{second.value}, nil
	}
	records, err := [][]byte{first.value, second.value}, cmp.Or(second.err, first.err)
	if err != nil || isRotatedSince(first.value, losses) || isRotatedSince(second.value, losses) {
		return records, err
	}
	others, err := r.g.othersAdminKeys(ctx, losses)
	return append(records, others...), err
}
