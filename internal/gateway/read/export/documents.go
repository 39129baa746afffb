package export

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// A response takes no further document once it holds fetchBudget bytes of content.
	fetchBudget     = 8 << 20
	parallelFetches = 8
)

// ListDocuments returns one page of the version store.
func (s *Service) ListDocuments(ctx context.Context, req *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	where, err := conditionsOf(ctx, req)
	if err != nil {
		return nil, err
	}
	p, err := s.readRecords(ctx, req)
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListDocumentsResponse{NextPageToken: p.next, Token: p.token}
	for _, op := range p.ops {
		id, version, err := gate.ParseRecord(op)
		if err != nil {
			return nil, err
		}
		if !keys.IsCopy(id) {
			resp.Documents = append(resp.Documents, Describe(id, version))
		}
	}
	if len(req.GetFolders())+len(where) == 0 {
		return resp, nil
	}
	resp.OnHold = refusal.ReasonOf(s.gate.Serving(ctx)) == refusal.Held
	ctx = gate.ForSelecting(ctx)
	if err := s.keepInFolders(ctx, resp, req.GetFolders()); err != nil {
		return nil, err
	}
	if unread, err := s.keepMatching(ctx, resp, where); err != nil {
		return nil, err
	} else if unread != "" {
		p.rest.start = keys.VersionKey(unread)
		resp.NextPageToken = p.rest.encode()
	}
	return resp, s.addLeads(ctx, resp.Documents)
}

// readRecords returns a page of all records, or those that a request names.
func (s *Service) readRecords(ctx context.Context, req *picketv1.ListDocumentsRequest) (page, error) {
	if len(req.GetDocumentIds()) == 0 {
		return s.readPage(ctx, token.Versions, keys.Through(keys.Partitions-1), req.GetPageToken())
	}
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return page{}, err
	}
	defer s.calls.Release(1)
	fence, err := s.stores[token.Versions].Fence(ctx)
	if err == nil {
		err = RefuseIfClosed(ctx, s.stores[token.Versions], fence.GetRevision())
	}
	if err != nil {
		return page{}, err
	}
	get := &wire.GetRequest{AtLeast: fence.GetRevision()}
	for _, id := range req.GetDocumentIds() {
		get.Keys = append(get.Keys, keys.VersionKey(id))
	}
	found, err := s.stores[token.Versions].Get(ctx, get)
	if err != nil {
		return page{}, err
	}
	return page{ops: found.GetOps(), token: s.tokenOf(token.Versions, found.GetPosition())}, nil
}

// FetchDocuments returns the latest versions at one fenced revision.
func (s *Service) FetchDocuments(ctx context.Context, req *picketv1.FetchDocumentsRequest) (*picketv1.FetchDocumentsResponse, error) {
	if err := validate.FetchDocuments(req); err != nil {
		return nil, err
	}
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.calls.Release(1)
	found, err := s.gate.Export(ctx, s.stores[token.Versions], req.GetDocumentIds(), !req.GetWithoutContent())
	if err != nil {
		return nil, err
	}
	resp := &picketv1.FetchDocumentsResponse{Token: s.tokenOf(token.Versions, found.Position())}
	var size atomic.Int64
	fetch := func(ctx context.Context, key content.Key, shard int, retracted []uint32) (gate.Content, error) {
		fetched, err := s.fetch(ctx, key, shard, retracted)
		if err == nil {
			size.Add(int64(fetched.Size()))
		}
		return fetched, err
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(parallelFetches)
	for _, id := range req.GetDocumentIds() {
		if size.Load() >= fetchBudget {
			break
		}
		stored := Describe(id, found.Record(id))
		resp.Documents = append(resp.Documents, stored)
		if req.GetWithoutContent() {
			continue
		}
		fetches.Go(func() (err error) {
			stored.Content, err = found.Document(ctx, id, fetch)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return resp, nil
}

// Describe gives a record, or nil for a document that never existed, as the API shows it.
func Describe(id string, v *wire.Version) *picketv1.StoredDocument {
	if v == nil {
		return &picketv1.StoredDocument{Id: id}
	}
	stored := &picketv1.StoredDocument{
		Id: id, Version: v.Number, Chunks: v.Chunks,
		Retracted: keys.WhollyRetracted(v), RetractedChunks: v.RetractedChunks, Withdrawn: v.Withdrawn,
		SourceVersion: v.SourceVersion, MovedTo: v.MovedTo,
	}
	if v.Expires != nil {
		stored.ExpiresAt = timestamppb.New(time.UnixMicro(*v.Expires))
	}
	return stored
}
