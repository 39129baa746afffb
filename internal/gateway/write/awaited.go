package write

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/awaited"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A cluster on hold may lack any document or version of its gap. What restricts one is noted for the release (package awaited).

// mayLackWrites reports whether a store has been restored, or has lost writes, and waits for its release.
// It asks the other store only in a restored cluster, whose hold is in the permission store.
func (svc *Service) mayLackWrites(ctx context.Context, of token.Store) (bool, error) {
	found, err := svc.GetLatest(ctx, of, &wire.GetRequest{Keys: [][]byte{keys.HoldKey, keys.LossKey, keys.RestoredKey}})
	if slices.ContainsFunc(found, func(op *wire.Op) bool { return !bytes.Equal(op.Key, keys.RestoredKey) }) {
		return true, err
	}
	if len(found) == 0 || of == token.Permissions {
		return false, err
	}
	return svc.mayLackWrites(ctx, token.Permissions)
}

// mayHaveNotes spares a cluster that serves all reads of them. A gateway hears of a hold before an operator can.
func (svc *Service) mayHaveNotes() bool {
	m, err := svc.Follower.Mirror()
	return err == nil && (m.Control(token.Permissions, keys.HoldKey) != nil || m.Control(token.Versions, keys.LossKey) != nil)
}

// settleNotes follows a request that has been applied. That is the later word, so no note of its kind may undo what follows it.
// A note that stays only closes more, so a failure here doesn't fail the request.
func (svc *Service) settleNotes(ctx context.Context, req writeRequest) {
	if !svc.mayHaveNotes() {
		return
	}
	read := &wire.GetRequest{}
	for _, r := range restrictionsIn(req) {
		if len(r.Chunks) == 0 {
			read.Prefixes = append(read.Prefixes, r.Prefix())
		}
	}
	notes, err := svc.GetLatest(ctx, token.Versions, read)
	var settled []*wire.RawWrite_Entry
	for _, note := range notes {
		settled = append(settled, &wire.RawWrite_Entry{Key: note.Key, Delete: true})
	}
	if len(settled) > 0 {
		err = svc.writeNotes(ctx, settled)
	}
	if err != nil {
		svc.Log.Warn("the release will repeat a restriction that has been applied", "cause", err)
	}
}

// noteIfAwaited follows a request, given its refusal if it had one, and returns what to tell its caller.
// A catch-up keeps what was refused in its own list.
func (svc *Service) noteIfAwaited(ctx context.Context, req writeRequest, refused error) error {
	if strings.HasPrefix(req.GetRequestId(), keys.CatchUpRequest) {
		return refused
	}
	if refused == nil {
		svc.settleNotes(ctx, req)
	}
	reason := refusal.ReasonOf(refused)
	if reason != refusal.Unknown && reason != refusal.Conflict {
		return refused
	}
	restrictions := slices.DeleteFunc(restrictionsIn(req), func(r awaited.Restriction) bool { return r.Kind == awaited.Expiry && r.Expires.IsZero() })
	isAwaited, err := svc.mayLackWrites(ctx, token.Versions)
	if isAwaited {
		isAwaited, err = svc.lacksAny(ctx, req, restrictions)
	}
	if err != nil || !isAwaited {
		return cmp.Or(err, refused)
	}
	if !protocol.InForce(wire.MendsProtocol) {
		return refusal.New(connect.CodeOf(refused), reason, "%s; %s", refusal.Message(refused), awaited.Unfinalized)
	}
	err = svc.writeNotes(ctx, awaited.Entries(restrictions...))
	if refusal.ReasonOf(err) == refusal.Conflict {
		return refusal.New(connect.CodeOf(refused), reason, "%s; %s", refusal.Message(refused), awaited.TooLate)
	} else if err != nil {
		return err
	}
	if isOnHold, err := svc.mayLackWrites(ctx, token.Versions); err != nil || !isOnHold { // a release has come and gone meanwhile
		return cmp.Or(err, refused)
	}
	if len(restrictions) > 1 { // those of the documents that are here needn't wait for the others
		for _, r := range restrictions {
			if err := svc.repeatOne(ctx, r); err != nil {
				return err
			}
		}
	}
	return refusal.New(connect.CodeOf(refused), awaited.Noted, "%s. %s", refusal.Message(refused), awaited.Promise)
}

func (svc *Service) writeNotes(ctx context.Context, entries []*wire.RawWrite_Entry) error {
	w := write{Service: svc, store: token.Versions, command: &wire.Command{RequestId: rand.Text(), Author: credential.Of(ctx).Name, Stamp: &wire.Point{}}}
	_, err := w.commit(ctx, &wire.VersionCommand{Raw: &wire.RawWrite{Entries: entries}}, &wire.VersionResult{})
	return err
}

// repeatAwaited follows a put, before it is acknowledged. The next load could replace what a hold is to keep, or copy what is
// to be retracted, so those can't wait for the release. What is refused here is left for that.
func (svc *Service) repeatAwaited(ctx context.Context, documents []*picketv1.Document, saved string) error {
	if _, err := svc.Follower.Mirror(); err == nil && !svc.mayHaveNotes() {
		return nil
	}
	if arrived := ctx.Value(arrivalKey{}).(arrival); saved != "" { // or a purge would be refused as older than the text that it is for
		arrived.header = saved
		ctx = context.WithValue(ctx, arrivalKey{}, arrived)
	}
	read := &wire.GetRequest{}
	for _, doc := range documents {
		for _, id := range append([]string{doc.Id}, doc.MovedFrom...) {
			read.Prefixes = append(read.Prefixes, awaited.PrefixOf(id))
		}
	}
	notes, err := svc.GetLatest(ctx, token.Versions, read)
	values := make([][]byte, len(notes))
	for i, note := range notes {
		values[i] = note.Value
	}
	restrictions, malformed := awaited.Parse(values...)
	err = cmp.Or(err, malformed)
	for _, r := range restrictions {
		if err == nil && len(r.Chunks) == 0 {
			err = svc.repeatOne(ctx, r)
		}
	}
	if err != nil {
		return refusal.Unavailable(refusal.CatchingUp, "the documents are stored, but their noted restrictions aren't (%s): send it again", refusal.Message(err))
	}
	return nil
}

// repeatOne returns only an error that may pass.
func (svc *Service) repeatOne(ctx context.Context, r awaited.Restriction) error {
	found, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.VersionKey(r.Document)}})
	if err != nil || len(found) == 0 {
		return err
	}
	if err := r.Repeat(ctx, svc, found[0].Value); refusal.MayPass(err) {
		return err
	}
	return ctx.Err()
}

// lacksAny reports whether the store may lack the document or the version that any of a request's restrictions names.
func (svc *Service) lacksAny(ctx context.Context, req writeRequest, restrictions []awaited.Restriction) (bool, error) {
	records, err := svc.readRestricted(ctx, req)
	return slices.ContainsFunc(restrictions, func(r awaited.Restriction) bool {
		record := records[r.Document]
		return record.GetNumber() == 0 || r.Version != nil && *r.Version != record.Number || svc.hadLeftBeforeGap(record)
	}), err
}

// restrictionsIn has one for each document, so that one which never comes holds up no other.
func restrictionsIn(req writeRequest) (all []awaited.Restriction) {
	switch req := req.(type) {
	case *picketv1.RetractDocumentsRequest:
		for _, r := range req.Retractions {
			if r.Inherited { // a loader's, which tries again by itself
				return nil
			}
			all = append(all, awaited.Restriction{
				Kind: awaited.Retraction, Document: r.DocumentId, Version: r.ExpectedVersion, Chunks: r.Chunks, Also: req.Also, Spare: req.Spare,
			})
		}
	case *picketv1.SetExpiryRequest:
		r := awaited.Restriction{Kind: awaited.Expiry}
		if req.ExpiresAt != nil {
			r.Expires = req.ExpiresAt.AsTime()
		}
		for _, r.Document = range req.DocumentIds {
			all = append(all, r)
		}
	case *picketv1.HoldRequest:
		all = append(all, awaited.Restriction{Kind: awaited.Hold, Document: req.DocumentId, Reason: req.Reason})
	case *picketv1.PurgeRequest:
		all = append(all, awaited.Restriction{Kind: awaited.Purge, Document: req.DocumentId, Also: req.Also, Spare: req.Spare})
	}
	return all
}
