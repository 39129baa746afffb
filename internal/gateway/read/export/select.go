package export

import (
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/metadata"
)

// judgedAtOnce is how many documents are looked up while the mirror stands still, and how many one page filters.
const judgedAtOnce = 1000

// conditionsOf also checks the request.
func conditionsOf(ctx context.Context, req *picketv1.ListDocumentsRequest) (metadata.Where, error) {
	if err := validate.ListDocuments(req); err != nil {
		return nil, err
	}
	where, err := metadata.Parse(req.GetFilter(), req.GetWhere())
	if err != nil {
		return nil, refusal.Invalid("%s", refusal.Message(err))
	}
	if len(where) > 0 && !credential.Of(ctx).Has(credential.Admin) {
		return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight, "a listing by metadata ignores permissions, so it needs the scope admin")
	}
	return where, nil
}

func (s *Service) keepInFolders(ctx context.Context, page *picketv1.ListDocumentsResponse, names []string) error {
	if len(names) == 0 {
		return nil
	}
	folders, all := map[string]bool{}, page.Documents
	for _, name := range names {
		folders[strings.TrimPrefix(name, "folder:")] = true
	}
	read := s.gate.BeginProbe()
	var empty []string
	if err := read.At(ctx, func(snap *gate.Snapshot) {
		empty = slices.DeleteFunc(slices.Sorted(maps.Keys(folders)), snap.IsOccupied)
	}); err != nil {
		return err
	}
	if len(empty) > 0 { // beside another folder, a misspelt one would pass for retracted
		reason := refusal.Unknown
		if page.OnHold { // a load may yet fill it
			reason = refusal.Held
		}
		return refusal.New(connect.CodeNotFound, reason, "nothing lies in these folders: %s", refusal.List(empty))
	}
	page.Documents = nil
	for some := range slices.Chunk(all, judgedAtOnce) {
		if err := read.At(ctx, func(snap *gate.Snapshot) {
			some = slices.DeleteFunc(some, func(doc *picketv1.StoredDocument) bool { return !snap.LiesIn(doc.Id, folders) })
		}); err != nil {
			return err
		}
		page.Documents = append(page.Documents, some...)
	}
	return nil
}

// keepMatching may stop short of a page's end. It then returns the id to go on from.
func (s *Service) keepMatching(ctx context.Context, page *picketv1.ListDocumentsResponse, where metadata.Where) (unread string, _ error) {
	all := page.Documents
	if len(where) == 0 || len(all) == 0 {
		return "", nil
	}
	req := &picketv1.FetchDocumentsRequest{}
	for _, doc := range all[:min(len(all), judgedAtOnce)] {
		req.DocumentIds = append(req.DocumentIds, doc.Id)
	}
	fetched, err := s.FetchDocuments(ctx, req)
	if err != nil {
		return "", err
	}
	page.Documents = nil
	for _, doc := range fetched.Documents {
		if doc.Chunks > 0 && len(doc.RetractedChunks) == int(doc.Chunks) { // its metadata has gone, as a retracted document's has
			continue
		}
		if doc.Content.GetIncomplete() { // a value that is left out would pass for absent
			return "", refusal.Unavailable(refusal.CatchingUp, "the metadata of %q has yet to be compared with its retracted text", doc.Id)
		}
		if doc.Content != nil && where.Matches(doc.Content.Metadata, doc.Content.MetadataLists) {
			doc.Content, page.Documents = nil, append(page.Documents, doc)
		}
	}
	if len(fetched.Documents) < len(all) {
		return all[len(fetched.Documents)].Id, nil
	}
	return "", nil
}

// addLeads says of a feed's old ids where their retraction would go, since that may be outside the selection.
func (s *Service) addLeads(ctx context.Context, docs []*picketv1.StoredDocument) error {
	fence, err := s.stores[token.Versions].Fence(ctx)
	if err != nil {
		return err
	}
	get := func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		found, err := s.stores[token.Versions].Get(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes, AtLeast: fence.GetRevision()})
		return found.GetOps(), err
	}
	for some := range slices.Chunk(docs, judgedAtOnce) {
		ids := make([]string, len(some))
		for i, doc := range some {
			ids[i] = doc.Id
		}
		leads, err := versions.ReadLeads(get, ids)
		if err != nil {
			return err
		}
		for _, doc := range some {
			doc.LeadsTo = leads[doc.Id]
		}
	}
	return nil
}

// EachIn visits the documents that aren't retracted, once for each of some folders that they lie in. visit must not wait.
func (s *Service) EachIn(ctx context.Context, folders []string, visit func(doc, folder string)) error {
	return s.gate.BeginProbe().EachIn(ctx, folders, visit)
}
