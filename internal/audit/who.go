package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/validate"
	"larkmoor.example/picket/internal/wire"
)

const (
	defaultShowings, maxShowings = 100, 10_000
	maxProblems                  = 20
	// A gateway must answer a first call within hailPatience, and finish its scan within scanPatience.
	hailPatience, scanPatience = 3 * time.Second, 4 * time.Minute
)

var callNames = map[wire.TrailEntry_Call]string{
	wire.TrailEntry_CALL_SEARCH: "Search", wire.TrailEntry_CALL_GET_DOCUMENT: "GetDocument", wire.TrailEntry_CALL_FETCH_DOCUMENTS: "FetchDocuments",
}

// WhoSaw implements picketv1connect.AuditServiceHandler.
func (s *Service) WhoSaw(ctx context.Context, req *picketv1.WhoSawRequest) (*picketv1.WhoSawResponse, error) {
	if err := checkWhoSaw(req); err != nil {
		return nil, err
	}
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	if err != nil {
		return nil, err
	}
	gateways := anchors.Gateways(cluster.Names(s.Cluster.Config().ByRole(cluster.Gateway)))
	answers := make([]*picketv1.WhoSawResponse, len(gateways))
	var calls sync.WaitGroup
	for i, gateway := range gateways {
		calls.Go(func() { answers[i] = s.askWhoSaw(ctx, gateway, req) })
	}
	calls.Wait()
	all := &picketv1.WhoSawResponse{}
	for _, answer := range answers {
		all.Showings, all.Problems, all.More = append(all.Showings, answer.Showings...), append(all.Problems, answer.Problems...), all.More || answer.More
	}
	keepNewest(all, req)
	return all, ctx.Err()
}

func checkWhoSaw(req *picketv1.WhoSawRequest) error {
	switch from, to := rangeOf(req); {
	case req.From != nil && !req.From.IsValid() || req.To != nil && !req.To.IsValid():
		return refusal.Invalid("from and to must be valid times")
	case from > to:
		return refusal.Invalid("from is later than to")
	case req.Limit > maxShowings:
		return refusal.Invalid("limit %d is over %d", req.Limit, maxShowings)
	}
	return cmp.Or(validate.Known(req), validate.ID("document_id", req.DocumentId))
}

func rangeOf(req *picketv1.WhoSawRequest) (from, to int64) {
	if from, to = req.From.AsTime().UnixMicro(), math.MaxInt64; req.To != nil {
		to = req.To.AsTime().UnixMicro()
	}
	return from, to
}

func keepNewest(resp *picketv1.WhoSawResponse, req *picketv1.WhoSawRequest) {
	slices.SortFunc(resp.Showings, func(a, b *picketv1.Showing) int { return b.Time.AsTime().Compare(a.Time.AsTime()) })
	if limit := cmp.Or(int(req.Limit), defaultShowings); len(resp.Showings) > limit {
		resp.Showings, resp.More = resp.Showings[:limit], true
	}
}

// askWhoSaw turns a gateway's failure into a problem in its answer.
func (s *Service) askWhoSaw(ctx context.Context, gateway string, req *picketv1.WhoSawRequest) *picketv1.WhoSawResponse {
	peer, resp := s.Dial(gateway), &picketv1.WhoSawResponse{}
	defer peer.Close() // which ends its scan
	hail, cancel := context.WithTimeout(ctx, hailPatience)
	defer cancel()
	err := peer.Call(hail, wire.MethodStatus, &wire.Empty{}, &wire.NodeStatus{})
	if err == nil {
		scan, cancel := context.WithTimeout(ctx, scanPatience)
		defer cancel()
		err = peer.Call(scan, wire.MethodWhoSaw, req, resp)
	}
	if err != nil {
		return &picketv1.WhoSawResponse{Problems: []*picketv1.TrailProblem{{Gateway: gateway, Message: "no answer: " + refusal.Message(err)}}}
	}
	return resp
}

// whoSawHere serves wire.MethodWhoSaw from this gateway's own trail.
func (s *Service) whoSawHere(ctx context.Context, req *picketv1.WhoSawRequest) (*picketv1.WhoSawResponse, error) {
	if err := s.scanning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.scanning.Release(1)
	chains, at, err := s.chains(ctx)
	if err != nil {
		return nil, err
	}
	resp, wanted := &picketv1.WhoSawResponse{}, []byte(req.DocumentId)
	walk := trail.Walk{KeptAfter: at.KeptAfter, Read: s.dir.Read, Flaw: func(f trail.Flaw) {
		if len(resp.Problems) < maxProblems {
			resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Gateway: s.Node.Name, Message: f.Message})
		}
	}}
	walk.Anchored = func(c *trail.Chain) (bool, error) { return trail.Anchored(ctx, s.Stores[token.Versions], c) }
	walk.From, walk.To = rangeOf(req)
	for _, c := range chains {
		walk.Entry = func(f trail.Frame) error {
			if !bytes.Contains(f.Payload, wanted) {
				return nil
			}
			if len(resp.Showings) >= 2*maxShowings {
				keepNewest(resp, req)
			}
			return s.addShowing(resp, c, f, req.DocumentId)
		}
		if _, err := walk.Run(ctx, c); err != nil {
			walk.Flaw(trail.Flaw{Message: err.Error()})
		}
	}
	keepNewest(resp, req)
	return resp, ctx.Err()
}

func (s *Service) addShowing(resp *picketv1.WhoSawResponse, c *trail.Chain, f trail.Frame, doc string) error {
	var entry wire.TrailEntry
	id := trail.ResponseID(c.Gateway, c.ID, f.Number)
	if err := entry.UnmarshalVT(f.Payload); err != nil {
		return fmt.Errorf("%s is malformed: %w", id, err)
	}
	var showing *picketv1.Showing
	for _, shown := range entry.Shown {
		if shown.Document != doc {
			continue
		}
		if showing == nil {
			showing = &picketv1.Showing{
				ResponseId: id, Gateway: c.Gateway, Call: callNames[entry.Call], Caller: entry.Caller, User: entry.User,
				Time: timestamppb.New(time.UnixMicro(f.Start)), Snapshot: s.Tokens.Encode(trail.Token(entry.Snapshot)), Version: shown.Version,
			}
			resp.Showings = append(resp.Showings, showing)
		}
		showing.Chunks = append(showing.Chunks, shown.Chunks...)
	}
	return nil
}
