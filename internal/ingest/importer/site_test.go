package importer_test

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/lab/questionstest"
)

// A site is a disk, and a cluster with both real stores, as a key that can't read text reaches it.
type site struct {
	picketv1connect.ExportServiceClient // nil: an import must not need FetchDocuments
	*loadingtest.Store
	picketv1connect.ReviewServiceClient

	t           *testing.T
	dir         string
	permissions *permissionstest.Store
	// documentsOnly takes the scope permissions away. around, if set, makes each of an import's writes.
	documentsOnly bool
	around        func(write func() error) error
	// beforeWrite, if set, may fail an import's write of permissions or withdrawals.
	beforeWrite func() error
	// sendsEndedIDs says that the feed has lines for ids that text has left. An import may fail for those, and for nothing else.
	sendsEndedIDs bool
}

func newSite(t *testing.T) *site { return newSiteOver(t, loadingtest.New(t)) }

func newSiteOver(t *testing.T, versions *loadingtest.Store) *site {
	s := &site{Store: versions, t: t, dir: t.TempDir(), permissions: permissionstest.New(t)}
	s.Permissions = s.permissions
	s.Lacks = func(scope string) bool { return s.documentsOnly && scope != "documents" }
	s.ReviewServiceClient = questionstest.New(s.permissions, s.Store)
	return s
}

func (s *site) Ask(ctx context.Context, req *picketv1.AskRequest) (*picketv1.AskResponse, error) {
	return hooked(ctx, s, s.ReviewServiceClient.Ask, req)
}

func hooked[Req, Resp any](
	ctx context.Context,
	s *site,
	call func(context.Context, Req) (Resp, error),
	req Req,
) (resp Resp, err error) {
	if s.around == nil {
		return call(ctx, req)
	}
	err = s.around(func() error {
		resp, err = call(ctx, req)
		return err
	})
	return resp, err
}

func (s *site) PutDocuments(
	ctx context.Context,
	req *picketv1.PutDocumentsRequest,
) (*picketv1.PutDocumentsResponse, error) {
	return hooked(ctx, s, s.Store.PutDocuments, req)
}

func (s *site) RetractDocuments(
	_ context.Context,
	req *picketv1.RetractDocumentsRequest,
) (_ *picketv1.RetractDocumentsResponse, err error) {
	for _, r := range req.GetRetractions() {
		err = errors.Join(err, s.Retract(r.GetDocumentId(), r.GetChunks()...))
	}
	return &picketv1.RetractDocumentsResponse{}, err
}

func (s *site) WithdrawFiles(
	ctx context.Context,
	req *picketv1.WithdrawFilesRequest,
) (*picketv1.WithdrawFilesResponse, error) {
	if err := s.mayWrite(); err != nil {
		return nil, err
	}
	return hooked(ctx, s, s.Store.WithdrawFiles, req)
}

func (s *site) WritePermissions(
	ctx context.Context,
	req *picketv1.WritePermissionsRequest,
) (*picketv1.WritePermissionsResponse, error) {
	if s.documentsOnly {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("no such scope"))
	}
	if err := s.mayWrite(); err != nil {
		return nil, err
	}
	return hooked(ctx, s, s.permissions.WritePermissions, req)
}

func (s *site) mayWrite() error {
	if s.beforeWrite == nil {
		return nil
	}
	return s.beforeWrite()
}

func (s *site) ListPermissions(
	ctx context.Context,
	req *picketv1.ListPermissionsRequest,
) (*picketv1.ListPermissionsResponse, error) {
	return s.permissions.ListPermissions(ctx, req)
}

func (s *site) CheckNames(ctx context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	return s.permissions.CheckNames(ctx, req)
}

func (s *site) ListDocuments(
	ctx context.Context,
	req *picketv1.ListDocumentsRequest,
) (*picketv1.ListDocumentsResponse, error) {
	return s.Store.ListDocuments(ctx, req)
}

// prose is a paragraph that is a chunk of its own, begins with the name, and shares next to nothing with any other.
func prose(name string) string {
	seed := fnv.New64()
	seed.Write([]byte(name))
	random, words := rand.New(rand.NewPCG(seed.Sum64(), 0)), []string{name}
	for range 24 {
		words = append(words, fmt.Sprintf("w%x", random.Uint32N(1<<24)))
	}
	return strings.Join(words[:12], " ") + ". " + strings.Join(words[12:], " ") + "."
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) writeText(name, text string) {
	require.NoError(s.t, os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
	require.NoError(s.t, os.WriteFile(s.path(name), []byte(text), 0o600))
}

// write makes a file of the named paragraphs.
func (s *site) write(name string, paragraphs ...string) {
	var text strings.Builder
	for _, p := range paragraphs {
		text.WriteString(prose(p) + "\n\n")
	}
	s.writeText(name, text.String())
}

func (s *site) move(from, to string) {
	require.NoError(s.t, os.MkdirAll(filepath.Dir(s.path(to)), 0o700))
	require.NoError(s.t, os.Rename(s.path(from), s.path(to)))
}

func (s *site) remove(name string) { require.NoError(s.t, os.RemoveAll(s.path(name))) }

func (s *site) try(options importer.Options, names ...string) (*importer.Report, error) {
	var paths []string
	for _, name := range names {
		paths = append(paths, s.dir+"/"+name)
	}
	options.Folders = !s.documentsOnly
	report, err := importer.Import(s.t.Context(), s, paths, options)
	if s.sendsEndedIDs && report != nil && len(report.Ended) > 0 {
		require.Regexp(s.t, `^text has moved away from these ids.*ID_ENDED.*All else is loaded$`, err.Error())
		return report, nil
	}
	return report, err
}

func (s *site) load(names ...string) *importer.Report {
	s.t.Helper()
	report, err := s.try(importer.Options{}, names...)
	require.NoError(s.t, err)
	return report
}

// live returns the documents that have content, by id.
func (s *site) live() map[string]*picketv1.StoredDocument {
	listed, err := s.ListDocuments(s.t.Context(), nil)
	require.NoError(s.t, err)
	live := map[string]*picketv1.StoredDocument{}
	for _, doc := range listed.GetDocuments() {
		if doc.GetContent() != nil {
			live[doc.GetId()] = doc
		}
	}
	return live
}

// serves requires these documents and no others, each as its id and the first word of each chunk that is served.
func (s *site) serves(want ...string) {
	s.t.Helper()
	var got []string
	for id, doc := range s.live() {
		for _, chunk := range doc.GetContent().GetChunks() {
			if words := strings.Fields(chunk.GetText()); len(words) > 0 {
				id += " " + words[0]
			}
		}
		got = append(got, id)
	}
	require.ElementsMatch(s.t, want, got)
}

// relate adds a relationship by hand.
func (s *site) relate(object, relation, subject string) {
	add := &picketv1.PermissionChange_Add{
		Add: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject},
	}
	_, err := s.permissions.WritePermissions(s.t.Context(),
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: add}}, AllowUnknown: true})
	require.NoError(s.t, err)
}

func (s *site) rows() []string {
	var out strings.Builder
	require.NoError(s.t, importer.Export(s.t.Context(), s, &out))
	return slices.Collect(strings.FieldsSeq(withoutSources(out.String())))
}

// putByHand is a plain put of named paragraphs.
func (s *site) putByHand(id string, reinstate bool, paragraphs ...string) error {
	doc := &picketv1.Document{
		Id:        id,
		Title:     strings.TrimSuffix(filepath.Base(id), filepath.Ext(id)),
		Reinstate: reinstate,
	}
	for _, p := range paragraphs {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: prose(p)})
	}
	_, err := s.Store.PutDocuments(s.t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
	return err
}

// asRelease writes a file, and stores it under an id as release 0.1.0 did.
func (s *site) asRelease(name, id string, paragraphs ...string) {
	s.write(name, paragraphs...)
	s.Replaying = true
	require.NoError(s.t, s.putByHand(id, false, paragraphs...))
	s.Replaying = false
}
