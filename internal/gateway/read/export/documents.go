package export

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	p, err := s.readPage(ctx, token.Versions, keys.Through(keys.Partitions-1), req.GetPageToken())
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListDocumentsResponse{NextPageToken: p.next, Token: p.token}
	for _, op := range p.ops {
		id, version, err := parseVersion(op)
		if err != nil {
			return nil, err
		}
		if !keys.IsCopy(id) {
			resp.Documents = append(resp.Documents, Describe(id, version))
		}
	}
	return resp, nil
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
	versions, at, err := s.readVersions(ctx, req.GetDocumentIds())
	if err == nil && !req.GetWithoutContent() {
		err = s.serving(ctx) // afterwards, so that it sees any hold that the versions were read under
	}
	if err != nil {
		return nil, err
	}
	resp := &picketv1.FetchDocumentsResponse{Token: s.tokenOf(token.Versions, at)}
	var size atomic.Int64
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(parallelFetches)
	for _, id := range req.GetDocumentIds() {
		if size.Load() >= fetchBudget {
			break
		}
		version := versions[id]
		stored := Describe(id, version)
		resp.Documents = append(resp.Documents, stored)
		if version == nil || version.GetRetracted() || req.GetWithoutContent() {
			continue
		}
		fetches.Go(func() error {
			key := content.Key{Doc: id, ID: version.GetContent()}
			blob, err := s.fetch(ctx, key, int(version.GetShard()), version.GetRetractedChunks())
			if err != nil {
				return err
			}
			if keys.TitleWithheld(id, version) {
				blob = blob.Untitled()
			}
			size.Add(int64(blob.PlainSize()))
			stored.Content = blob.Document()
			withheld := keys.WithheldValues(id, version)
			if s.CheckValues != nil {
				withheld, _ = s.CheckValues(ctx, id, version.GetNumber(), len(version.GetRetractedChunks()), withheld)
			}
			withheld.RemoveFrom(stored.Content)
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return resp, nil
}

// readVersions leaves out documents that never existed.
func (s *Service) readVersions(ctx context.Context, ids []string) (map[string]*wire.Version, *wire.Position, error) {
	fence, err := s.stores[token.Versions].Fence(ctx)
	if err != nil {
		return nil, nil, err
	}
	req := &wire.GetRequest{AtLeast: fence.GetRevision()}
	for _, id := range ids {
		req.Keys = append(req.Keys, keys.VersionKey(id))
	}
	resp, err := s.stores[token.Versions].Get(ctx, req)
	if err != nil {
		return nil, nil, err
	}
	versions := make(map[string]*wire.Version, len(resp.GetOps()))
	for _, op := range resp.GetOps() {
		id, version, err := parseVersion(op)
		if err != nil {
			return nil, nil, err
		}
		versions[id] = version
	}
	return versions, resp.GetPosition(), nil
}

func parseVersion(op *wire.Op) (string, *wire.Version, error) {
	id, version := string(keys.Name(op.GetKey())), &wire.Version{}
	if err := version.UnmarshalVT(op.GetValue()); err != nil {
		return "", nil, fmt.Errorf("the record of document %q: %w", id, err)
	}
	return id, version, nil
}

// Describe gives a record, or nil for a document that never existed, as the API shows it.
func Describe(id string, v *wire.Version) *picketv1.StoredDocument {
	if v == nil {
		return &picketv1.StoredDocument{Id: id}
	}
	stored := &picketv1.StoredDocument{
		Id: id, Version: v.Number, Chunks: v.Chunks,
		Retracted: keys.WhollyRetracted(v), RetractedChunks: v.RetractedChunks, Withdrawn: v.Withdrawn,
		SourceVersion: v.SourceVersion,
	}
	if v.Expires != nil {
		stored.ExpiresAt = timestamppb.New(time.UnixMicro(*v.Expires))
	}
	return stored
}
