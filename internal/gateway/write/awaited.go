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

// noteIfAwaited follows a request's refusal, and returns what to tell its caller.
// A catch-up keeps what was refused in its own list.
func (svc *Service) noteIfAwaited(ctx context.Context, req writeRequest, refused error) error {
	reason := refusal.ReasonOf(refused)
	if reason != refusal.Unknown && reason != refusal.Conflict || strings.HasPrefix(req.GetRequestId(), keys.CatchUpRequest) {
		return refused
	}
	restrictions := restrictionsIn(req)
	isAwaited, err := svc.mayLackWrites(ctx, token.Versions)
	if isAwaited {
		isAwaited, err = svc.lacksAny(ctx, restrictions)
	}
	if err != nil || !isAwaited {
		return cmp.Or(err, refused)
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
	if m, err := svc.Follower.Mirror(); err == nil && m.Control(token.Permissions, keys.HoldKey) == nil && m.Control(token.Versions, keys.LossKey) == nil {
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
		if _, err = svc.Hold(ctx, &picketv1.HoldRequest{DocumentId: r.Document, Reason: r.Reason}); err == nil {
			err = svc.writeNotes(ctx, []*wire.RawWrite_Entry{{Key: note.Key, Delete: true}})
		}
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
		if req.ExpiresAt == nil {
			return nil
		}
		for _, id := range req.DocumentIds {
			all = append(all, awaited.Restriction{Kind: awaited.Expiry, Document: id, Expires: req.ExpiresAt.AsTime()})
		}
	case *picketv1.HoldRequest:
		all = append(all, awaited.Restriction{Kind: awaited.Hold, Document: req.DocumentId, Reason: req.Reason})
	case *picketv1.PurgeRequest:
		all = append(all, awaited.Restriction{Kind: awaited.Purge, Document: req.DocumentId, Also: req.Also, Spare: req.Spare})
	}
	return all
}
