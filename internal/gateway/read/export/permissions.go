package export

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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
	p, err := s.readPage(ctx, token.Permissions, PermissionBuckets(req), req.GetPageToken())
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListPermissionsResponse{NextPageToken: p.next, Token: p.token}
	return resp, AddPermissions(resp, req, p.ops)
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
	if req.GetWithSources() {
		buckets.Add(keys.Pinned)
		buckets.Add(keys.Control)
	}
	return buckets
}

// AddPermissions adds the keys of those buckets to a page.
func AddPermissions(page *picketv1.ListPermissionsResponse, req *picketv1.ListPermissionsRequest, ops []*wire.Op) error {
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
		page.Permissions = append(page.Permissions, fact.Change(true))
		if req.GetWithSources() {
			page.Sources = append(page.Sources, fact.Sources())
		}
	}
	return nil
}

func listsFolder(pin *wire.PermissionPin, folder []byte) bool {
	return slices.ContainsFunc(pin.Wishes, func(wish *wire.PermissionPin_Wish) bool {
		return wish.Reason != 0 && bytes.Equal(wish.Target, folder)
	})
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
