package export

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// ListPermissions returns one page of the permission store.
func (s *Service) ListPermissions(
	ctx context.Context, req *picketv1.ListPermissionsRequest,
) (*picketv1.ListPermissionsResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	if req.GetOnlyDepartures() {
		return s.listDepartures(ctx, req)
	}
	p, err := s.readPage(ctx, token.Permissions, PermissionBuckets(req), req.GetPageToken())
	if err != nil {
		return nil, err
	}
	later, err := s.endsBeyond(ctx, &p)
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListPermissionsResponse{NextPageToken: p.next, Token: p.token}
	resp.DatesMissingRows, resp.TakesNoteSwaps = protocol.InForce(wire.RulesProtocol), protocol.InForce(wire.MendsProtocol)
	if req.GetOnlyNotes() && req.GetOnlyHeld() && req.GetPageToken() == "" { // no feed's closings wait for the other store
		resp.Time = s.storesTime(ctx)
	}
	err = AddPermissions(resp, req, p.ops, later...)
	if !protocol.InForce(wire.MendsProtocol) { // release 0.4.0 may have to load the export
		resp.Pins = slices.DeleteFunc(resp.Pins, hasClaimsBeneath)
	}
	return resp, err
}

func hasClaimsBeneath(change *picketv1.PermissionChange) bool {
	var pin wire.PermissionPin
	return pin.UnmarshalVT(change.GetExportedPin()) == nil && len(pin.Beneath) > 0
}

// storesTime returns nil rather than keep a connector's closings waiting for the version store.
func (s *Service) storesTime(ctx context.Context) *timestamppb.Timestamp {
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	fence, err := s.gate.Fence(brief)
	if err != nil {
		return nil
	}
	return timestamppb.New(time.UnixMicro(fence.Time).Add(-fence.Uncertainty))
}

// endsBeyond keeps a grant from being listed without its end, whose key comes after all the like grants of its owner.
// It leaves a page's last owner to the next page. If that owner fills the page, it reads ahead, and returns its ends.
func (s *Service) endsBeyond(ctx context.Context, p *page) (ends []*wire.Op, _ error) {
	if p.next == "" || len(p.ops) == 0 || !keys.BucketOf(p.ops[len(p.ops)-1].GetKey()).HoldsFacts() {
		return nil, nil
	}
	last, err := keys.ParseFact(p.ops[len(p.ops)-1].GetKey(), nil)
	if err != nil {
		return nil, err
	}
	owner := keys.FactPrefix(last.Name())
	if first := slices.IndexFunc(p.ops, func(op *wire.Op) bool { return bytes.HasPrefix(op.GetKey(), owner) }); first > 0 {
		p.ops, p.rest.start = p.ops[:first], p.ops[first].GetKey()
		p.next = p.rest.encode()
		return nil, nil
	}
	prefix, ahead := keys.FactKey(last.Name(), keys.ViewerEnd, ""), p.rest
	if last.Bucket == keys.Principals {
		prefix = keys.FactKey(last.Name(), keys.MemberEnd, "")
	}
	for ahead.start = prefix; bytes.HasPrefix(ahead.start, prefix); {
		next, err := s.readPage(ctx, token.Permissions, keys.NewSet(last.Bucket), ahead.encode())
		if err != nil {
			return nil, err
		}
		ends, ahead = append(ends, next.ops...), next.rest
	}
	return ends, nil
}

// endsIn returns the time of each end among some keys, by its key.
func endsIn(ops []*wire.Op) map[string]int64 {
	ends := map[string]int64{}
	for _, op := range ops {
		if !keys.BucketOf(op.GetKey()).HoldsFacts() {
			continue
		}
		if fact, err := keys.ParseFact(op.GetKey(), op.GetValue()); err == nil && fact.Relation.IsEnd() {
			ends[string(op.GetKey())] = fact.Until
		}
	}
	return ends
}

// PermissionBuckets returns the buckets that a listing reads.
func PermissionBuckets(req *picketv1.ListPermissionsRequest) keys.Set {
	if req.GetOnlyNotes() {
		return keys.NewSet(keys.Control)
	}
	if req.GetOnlyHeld() {
		return keys.NewSet(keys.Pinned, keys.Control)
	}
	buckets := keys.Through(keys.Principals)
	if req.GetWithSources() && !req.GetOnlyDepartures() {
		buckets.Add(keys.Pinned)
		buckets.Add(keys.Control)
	}
	return buckets
}

// AddPermissions adds the keys of those buckets to a page. The ends of their grants may be among some later keys.
func AddPermissions(page *picketv1.ListPermissionsResponse, req *picketv1.ListPermissionsRequest, ops []*wire.Op, later ...*wire.Op) error {
	ends := endsIn(slices.Concat(ops, later))
	for _, op := range ops {
		if source, isNote := bytes.CutPrefix(op.GetKey(), keys.NotePrefix); isNote {
			if page.SourceNotes == nil {
				page.SourceNotes = map[string][]byte{}
			}
			page.SourceNotes[string(source)] = op.GetValue()
		}
		if keys.BucketOf(op.GetKey()) == keys.Control {
			continue
		}
		if keys.BucketOf(op.GetKey()) == keys.Pinned {
			if err := addPin(page, req, op); err != nil {
				return err
			}
			continue
		}
		fact, err := keys.ParseFact(op.GetKey(), op.GetValue())
		if err != nil {
			return err
		}
		if fact.Relation.IsEnd() && !req.GetWithSources() || fact.Relation.IsOfDepartures() {
			continue
		}
		change := fact.Change(true)
		if end := fact.Relation.End(); end != 0 && len(ends) > 0 && !fact.WallsOnly {
			change.GetAdd().Until = keys.EndTimestamp(ends[string(keys.FactKey(fact.Name(), end, string(fact.Target)))])
		}
		page.Permissions = append(page.Permissions, change)
		if req.GetWithSources() {
			page.Sources = append(page.Sources, fact.SourcesAndRelays())
		}
	}
	return nil
}

func listsFolder(pin *wire.PermissionPin, folder []byte) bool {
	return slices.ContainsFunc(pin.Wishes, func(wish *wire.PermissionPin_Wish) bool {
		return wish.Reason != 0 && bytes.Equal(wish.Target, folder)
	})
}

// isFeedsParent reports whether a pin on a parent holds back a source's own row, and no guess.
func isFeedsParent(wish *wire.PermissionPin_Wish) bool {
	return wish.Present && len(wish.Target) > 0 && picketv1.HeldChange_Reason(wish.Reason) != picketv1.HeldChange_REASON_GUESSED
}

func addPin(page *picketv1.ListPermissionsResponse, req *picketv1.ListPermissionsRequest, op *wire.Op) error {
	fact, err := keys.ParseFact(keys.Name(op.GetKey()), nil)
	if err != nil {
		return err
	}
	var pin wire.PermissionPin
	if err := pin.UnmarshalVT(op.GetValue()); err != nil {
		return err
	}
	if exported := keys.ExportedPin(fact, &pin); len(exported) > 0 && !req.GetOnlyHeld() {
		if fact.Relation == keys.Parent {
			fact.Target = []byte(keys.AnyFolder)
		}
		change := fact.Change(false)
		change.ExportedPin, page.Pins = exported, append(page.Pins, change)
	}
	isGrant, isClearance := fact.Relation == keys.Viewer || fact.Relation == keys.MemberOf, fact.Relation == keys.Level && !fact.Restricts()
	if pin.Closed && !pin.Reopened && !req.GetOnlyHeld() {
		if isGrant || isClearance {
			page.Revoked = append(page.Revoked, fact.Change(isGrant))
		} else if fact.Relation == keys.Parent {
			fact.Target = []byte(keys.AnyFolder)
			if i := slices.IndexFunc(pin.Wishes, isFeedsParent); i >= 0 {
				fact.Target = pin.Wishes[i].Target
			}
			page.Revoked = append(page.Revoked, fact.Change(true))
		}
	}
	for _, wish := range pin.Wishes {
		held := keys.Held(fact, wish)
		if held.Reason == picketv1.HeldChange_REASON_GUESSED && len(wish.Displaced) > 0 && !listsFolder(&pin, wish.Displaced) {
			back := &wire.PermissionPin_Wish{Source: wish.Source, Reason: wish.Reason, Present: true, Target: wish.Displaced}
			page.Held = append(page.Held, keys.Held(fact, back))
		}
		if held.Reason != picketv1.HeldChange_REASON_UNSPECIFIED {
			page.Held = append(page.Held, held)
		} else if !req.GetOnlyHeld() {
			page.Pinned = append(page.Pinned, held.Change)
		}
	}
	return nil
}
