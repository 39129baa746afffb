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
		isAwaited, err = svc.lacksAny(ctx, restrictions)
	}
	if err != nil || !isAwaited {
		return cmp.Or(err, refused)
	}
	if !protocol.InForce(wire.MendsProtocol) {
		return refusal.New(connect.CodeOf(refused), reason, "%s. %s", refusal.Message(refused), awaited.Unfinalized)
	}
	err = svc.writeNotes(ctx, awaited.Entries(restrictions...))
	if refusal.ReasonOf(err) == refusal.Conflict {
		return refusal.New(connect.CodeOf(refused), reason, "%s. %s", refusal.Message(refused), awaited.TooLate)
	} else if err != nil {
		return err
	}
	if isOnHold, err := svc.mayLackWrites(ctx, token.Versions); err != nil || !isOnHold { // a release has come and gone meanwhile
		return cmp.Or(err, refused)
	}
	return refusal.New(connect.CodeOf(refused), awaited.Noted, "%s. %s", refusal.Message(refused), awaited.Promise)
}

func (svc *Service) writeNotes(ctx context.Context, entries []*wire.RawWrite_Entry) error {
	w := write{Service: svc, store: token.Versions, command: &wire.Command{RequestId: rand.Text(), Author: credential.Of(ctx).Name, Stamp: &wire.Point{}}}
	_, err := w.commit(ctx, &wire.VersionCommand{Raw: &wire.RawWrite{Entries: entries}}, &wire.VersionResult{})
	return err
}

// holdIfAwaited follows a put, before it is acknowledged. A legal hold can't wait for the release, since the next load,
// retraction or purge would erase what it is to keep.
func (svc *Service) holdIfAwaited(ctx context.Context, documents []*picketv1.Document) error {
	if _, err := svc.Follower.Mirror(); err == nil && !svc.mayHaveNotes() {
		return nil
	}
	notes, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{awaited.PrefixOf(awaited.Hold)}})
	if err != nil {
		return err
	}
	for _, note := range notes {
		r, err := awaited.Parse(note.Value)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(documents, func(doc *picketv1.Document) bool { return doc.Id == r.Document }) {
			continue
		}
		_, err = svc.Hold(ctx, &picketv1.HoldRequest{DocumentId: r.Document, Reason: r.Reason})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // a load may have skipped it
			return refusal.Unavailable(refusal.CatchingUp, "%q is stored, but its legal hold isn't (%s): send it again", r.Document, refusal.Message(err))
		}
	}
	return nil
}

// lacksAny reports whether the store lacks the document or the version that any of some restrictions names.
func (svc *Service) lacksAny(ctx context.Context, restrictions []awaited.Restriction) (bool, error) {
	read := &wire.GetRequest{}
	for _, r := range restrictions {
		read.Keys = append(read.Keys, keys.VersionKey(r.Document))
	}
	found, err := svc.GetLatest(ctx, token.Versions, read)
	if err != nil {
		return false, err
	}
	numbers := map[string]uint64{}
	for _, op := range found {
		var record wire.Version
		if err := record.UnmarshalVT(op.Value); err != nil {
			return false, err
		}
		numbers[string(keys.Name(op.Key))] = record.Number
	}
	return slices.ContainsFunc(restrictions, func(r awaited.Restriction) bool {
		return numbers[r.Document] == 0 || r.Version != nil && *r.Version != numbers[r.Document]
	}), nil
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
