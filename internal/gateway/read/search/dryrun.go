package search

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
)

// dryRun makes the round trips that every search needs, and does none of its work. It is recorded in the
// trail like any search, as one that showed nothing, so its time is the least that a search could take.
func (s *search) dryRun(ctx context.Context) (*picketv1.SearchResponse, error) {
	s.read.BeginFence()
	resp := &picketv1.SearchResponse{Partial: !s.Index.Ping(ctx, s.layout)}
	s.watch.end(stepIndex)
	err := s.read.At(ctx, func(snap *gate.Snapshot) { resp.Snapshot = s.Tokens.Encode(snap.Token()) })
	if err != nil {
		return nil, err
	}
	s.watch.end(stepFence)
	if resp.Partial && s.requireComplete {
		return nil, errIncomplete()
	}
	return resp, nil
}
