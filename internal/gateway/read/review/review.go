// Package review serves picket.v1.AccessService. Each question is answered whole from a frozen copy of the mirror,
// and its answer is then kept for a while, to be read page by page.
package review

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	mostChanges   = 500_000
	freezeTimeout = 30 * time.Second
	followWaitMs  = 100
)

// Config is what the service needs of its gateway.
type Config struct {
	// Name is the gateway's, and Gateways returns those of all.
	Name     string
	Gateways func() []string
	Server   *transport.Server
	Peers    *transport.Peers

	Permissions *store.Client
	Tokens      token.Codec
	Mirror      func() (*mirror.Mirror, error)
	// Snapshot returns the snapshot that a query would get now.
	Snapshot func(context.Context) (token.Token, error)
}

// Service implements picketv1connect.AccessServiceHandler.
type Service struct {
	Config
	// frozen allows one copy of the mirror, and so one processor's work.
	frozen   *semaphore.Weighted
	listings listings
}

// New also serves its pages to other gateways.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, frozen: semaphore.NewWeighted(1)}
	cfg.Server.Handle(wire.MethodListingPage, transport.Handler(s.pageForPeer))
	return s
}

// WhoCan lists a document's readers.
func (s *Service) WhoCan(ctx context.Context, req *picketv1.WhoCanRequest) (*picketv1.WhoCanResponse, error) {
	resp := &picketv1.WhoCanResponse{}
	return resp, s.serve(ctx, req.PageToken, resp, func() (*listing, error) {
		if err := cmp.Or(validate.Known(req), validate.ID("document_id", req.DocumentId)); err != nil {
			return nil, err
		}
		return s.ask(ctx, func(f *mirror.Frozen) (*listing, error) {
			all, err := f.WhoCan(ctx, req.DocumentId)
			return listingOf(all, func(users []string, p page) transport.Message {
				return &picketv1.WhoCanResponse{Users: users, Total: p.total, Snapshot: p.snapshot, NextPageToken: p.next}
			}), err
		}, req.DocumentId)
	})
}

// CanSee lists a user's documents.
func (s *Service) CanSee(ctx context.Context, req *picketv1.CanSeeRequest) (*picketv1.CanSeeResponse, error) {
	resp := &picketv1.CanSeeResponse{}
	return resp, s.serve(ctx, req.PageToken, resp, func() (*listing, error) {
		if err := cmp.Or(validate.Known(req), validate.ID("user", req.User)); err != nil {
			return nil, err
		}
		return s.ask(ctx, func(f *mirror.Frozen) (*listing, error) {
			return listingOf(f.CanSee(req.User), func(documents []mirror.Visible, p page) transport.Message {
				some := &picketv1.CanSeeResponse{Total: p.total, Snapshot: p.snapshot, NextPageToken: p.next}
				for _, d := range documents {
					some.Documents = append(some.Documents,
						&picketv1.VisibleDocument{DocumentId: string(d.ID), Version: d.Version, Chunks: d.Chunks})
				}
				return some
			}), nil
		})
	})
}

// Preview has the store say what a write would change, pins and kept walls included, and compares access with and without.
func (s *Service) Preview(ctx context.Context, req *picketv1.PreviewRequest) (*picketv1.PreviewResponse, error) {
	resp := &picketv1.PreviewResponse{}
	return resp, s.serve(ctx, req.PageToken, resp, func() (*listing, error) {
		command, err := commandOf(req, credential.Of(ctx))
		if err != nil {
			return nil, err
		}
		return s.ask(ctx, func(f *mirror.Frozen) (*listing, error) {
			ops, err := s.dryRun(ctx, command, f)
			if err != nil {
				return nil, err
			}
			all, err := f.Impact(ctx, ops)
			return listingOf(all.GetPlaces(), func(places []*picketv1.AffectedPlace, p page) transport.Message {
				return &picketv1.PreviewResponse{
					PeopleGaining: all.PeopleGaining, DocumentsGained: all.DocumentsGained,
					PeopleLosing: all.PeopleLosing, DocumentsLost: all.DocumentsLost,
					Places: places, Total: all.Total, Snapshot: p.snapshot, NextPageToken: p.next,
				}
			}), err
		})
	})
}

func commandOf(req *picketv1.PreviewRequest, caller *credential.Caller) (_ []byte, err error) {
	if req.Write == nil {
		return nil, refusal.Invalid("write is missing")
	}
	changes := req.Write.Changes
	if len(changes) > mostChanges {
		return nil, refusal.Invalid("a preview takes %d changes, and this has %d", mostChanges, len(changes))
	}
	for req.Write.Changes = range slices.Chunk(changes, validate.MaxItems) {
		if err := cmp.Or(validate.Known(req), validate.WritePermissions(req.Write)); err != nil {
			return nil, err
		}
	}
	req.Write.Changes = changes
	// A caller is shown its own write's effect. One that can't write is shown the most that any key could open.
	command := &wire.PermissionCommand{MayLift: caller.Has(credential.Lift) || !caller.Has(credential.Permissions), DryRun: true}
	if command.Request, err = req.Write.MarshalVT(); err != nil {
		return nil, err
	}
	return command.MarshalVT()
}

// dryRun returns what a command would change. The store can try it only on its latest revision,
// so the copy of the mirror is brought up to that.
func (s *Service) dryRun(ctx context.Context, command []byte, f *mirror.Frozen) ([]*wire.Op, error) {
	reached := &f.Token.Pair[token.Permissions]
	tried, err := s.Permissions.DryRun(ctx, command, reached.Revision)
	if err != nil {
		return nil, err
	}
	for at := tried.Position.GetPoint(); reached.History != at.GetHistory() || reached.Revision < at.GetRevision(); {
		batch, err := s.Permissions.Follow(ctx, &wire.FollowRequest{After: reached.Wire(), WaitMs: followWaitMs})
		if err != nil {
			return nil, err
		}
		if batch.Gone || batch.History != at.GetHistory() {
			return nil, errTooFast()
		}
		for _, change := range batch.Changes {
			if change.Revision > at.GetRevision() {
				break
			}
			if err := f.Advance(change); err != nil {
				return nil, err
			}
		}
		reached.Revision = min(batch.Through, at.GetRevision())
	}
	return tried.Ops, nil
}

func errTooFast() error {
	return refusal.Unavailable(refusal.CatchingUp, "the stores change too fast to be read at one snapshot; ask after the load")
}

func (s *Service) ask(ctx context.Context, answer func(*mirror.Frozen) (*listing, error), only ...string) (*listing, error) {
	if err := s.frozen.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.frozen.Release(1)
	now, err := s.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	m, err := s.Mirror()
	if err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	f, err := m.Freeze(brief, now, only...)
	if errors.Is(err, mirror.ErrBehind) || err != nil && brief.Err() != nil {
		err = errTooFast()
	}
	if err != nil {
		return nil, err
	}
	l, err := answer(f)
	if err == nil {
		l.snapshot = s.Tokens.Encode(f.Token)
	}
	return l, err
}
