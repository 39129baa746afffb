package importer

import (
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/traces"
)

// catalog implements tree.Catalog.
type catalog struct{ *session }

func (c catalog) Describe(ctx context.Context, ids []string, makeSketches bool) ([]*picketv1.StoredDocument, error) {
	docs, err := c.describe(ctx, ids, &picketv1.DescribeDocumentsRequest{MakeSketches: makeSketches})
	if len(docs) > 0 {
		c.cache().IncludeSingleFiles(docs)
	}
	return docs, err
}

// WholeSketches asks again for the documents that a request had no time for, until one reads none of them.
func (c catalog) WholeSketches(ctx context.Context, ids []string) (docs []*picketv1.StoredDocument, err error) {
	for len(ids) > 0 {
		found, err := c.describe(ctx, ids, &picketv1.DescribeDocumentsRequest{WholeSketches: true})
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(found, func(doc *picketv1.StoredDocument) bool { return !doc.GetUnread() }) {
			return append(docs, found...), nil
		}
		ids = nil
		for _, doc := range found {
			if doc.GetUnread() {
				ids = append(ids, doc.GetId())
			} else {
				docs = append(docs, doc)
			}
		}
	}
	return docs, nil
}

// describe sends a request for each batch of the ids.
func (c catalog) describe(
	ctx context.Context, ids []string, req *picketv1.DescribeDocumentsRequest,
) (docs []*picketv1.StoredDocument, err error) {
	ids = slices.DeleteFunc(ids, func(id string) bool { return validate.ID("id", id) != nil }) // no document has it
	for req.DocumentIds = range slices.Chunk(ids, batchItems) {
		resp, err := patiently(ctx, c.cluster.DescribeDocuments, req)
		if err != nil {
			return nil, err
		}
		docs = append(docs, resp.GetDocuments()...)
	}
	return docs, nil
}

// List returns the documents in a root, whose name and a slash are the prefix.
func (c catalog) List(ctx context.Context, prefix string) ([]*picketv1.StoredDocument, error) {
	return c.cache().List(ctx, strings.TrimSuffix(prefix, "/"))
}

func (c catalog) Files(ctx context.Context) ([]*picketv1.StoredDocument, error) {
	return c.cache().Files(ctx)
}

func (c catalog) Holders(ctx context.Context, wanted traceset.Set) (map[traceset.Trace][]tree.Holder, []string, error) {
	return c.cache().Holders(ctx, wanted)
}

func (c catalog) TracesOf(ctx context.Context, ids []string) (map[string]traces.Stored, error) {
	return c.cache().TracesOf(ctx, ids)
}

// cache opens the cache when it is first needed, since a key for permissions alone may not fill one.
func (s *session) cache() *tracecache.Cache {
	s.openCache.Do(func() { s.traceCache = tracecache.Open(s.cacheDir, patientCluster{s.cluster}) })
	return s.traceCache
}

func (s *session) closeCache() {
	if s.traceCache != nil {
		s.traceCache.Close()
	}
}

// patientCluster implements tracecache.Cluster.
type patientCluster struct{ cluster Cluster }

func (p patientCluster) ListRoots(ctx context.Context, req *picketv1.ListRootsRequest) (*picketv1.ListRootsResponse, error) {
	return patiently(ctx, p.cluster.ListRoots, req)
}

func (p patientCluster) DescribeDocuments(
	ctx context.Context, req *picketv1.DescribeDocumentsRequest,
) (*picketv1.DescribeDocumentsResponse, error) {
	return patiently(ctx, p.cluster.DescribeDocuments, req)
}
