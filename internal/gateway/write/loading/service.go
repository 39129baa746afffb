package loading

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// ListRoots returns every root.
func (s Service) ListRoots(ctx context.Context, req *picketv1.ListRootsRequest) (*picketv1.ListRootsResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	found, err := s.Backend.Read(ctx, &wire.GetRequest{
		Keys: [][]byte{keys.Sources.Key(req.GetSource())}, Prefixes: [][]byte{keys.Roots.Key("")},
	})
	if err != nil {
		return nil, err
	}
	resp := &picketv1.ListRootsResponse{Token: s.Backend.Token(token.PointOf(found.GetPosition().GetPoint())), DatesFeeds: datesFeeds(found)}
	for _, op := range found.GetOps() {
		if keys.BucketOf(op.GetKey()) == keys.Sources {
			resp.History = op.GetValue()
			continue
		}
		root := &picketv1.Root{}
		if err := root.UnmarshalVT(op.GetValue()); err != nil {
			return nil, fmt.Errorf("the record of the root %q: %w", keys.Name(op.GetKey()), err)
		}
		resp.Roots = append(resp.Roots, root)
	}
	return resp, nil
}

// SaveRoots writes roots, unless another import has taken or changed one of their names.
func (s Service) SaveRoots(ctx context.Context, req *picketv1.SaveRootsRequest) (*picketv1.SaveRootsResponse, error) {
	if err := validate.SaveRoots(req); err != nil {
		return nil, err
	}
	write := &wire.RawWrite{}
	for _, change := range req.GetChanges() {
		// A root that is imported by path sheds walls, so to make one, or to point one at other files, is to lift them.
		root, was := change.GetRoot(), change.GetExpected()
		if root.GetByPath() && (!was.GetByPath() || !bytes.Equal(root.GetPath(), was.GetPath())) && !s.Backend.HasScope(ctx, credential.Lift) {
			return nil, refusal.New(connect.CodePermissionDenied, refusal.NoRight, "to import %q by path needs the scope lift", root.GetName())
		}
		value, _ := change.GetRoot().MarshalVT() // strings always encode
		old, _ := change.GetExpected().MarshalVT()
		write.Entries = append(write.Entries, &wire.RawWrite_Entry{
			Key: keys.Roots.Key(change.GetRoot().GetName()), Value: value, Expected: append([]byte{}, old...),
		}, &wire.RawWrite_Entry{
			Key: keys.Under(keys.ImportedPrefix, change.GetRoot().GetName()), Value: []byte(rand.Text()), OpensNothing: true, ClosesNothing: true,
		})
	}
	if h := req.GetHistory(); h != nil {
		entry := &wire.RawWrite_Entry{Key: keys.Sources.Key(h.GetSource()), Value: h.GetHistory()}
		if h.GetSource() != keys.CopiesSource { // each record of copies replaces the last, which a confined key may not read
			entry.Expected = append([]byte{}, h.GetExpected()...)
		}
		write.Entries = append(write.Entries, entry)
	}
	saved, err := s.Backend.Write(ctx, req, &wire.VersionCommand{Raw: write})
	return &picketv1.SaveRootsResponse{Token: saved}, err
}

// makeSketches gives a sketch to the records that lack one and still have content, and returns notes that would store
// them.
func (s Service) makeSketches(ctx context.Context, found records) (notes []*wire.VersionCommand_Note, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDocuments)
	for id, v := range found.of {
		if len(v.Sketch) > 0 || v.Retracted {
			continue
		}
		learned := &wire.Version{}
		notes = append(notes, &wire.VersionCommand_Note{Id: id, Number: v.Number, Learned: learned})
		group.Go(func() error {
			doc, err := s.Backend.Content(ctx, id, v)
			if err != nil {
				return err
			}
			return admission.Compute(ctx, doc.SizeVT(), func(context.Context) error {
				v.Sketch = fingerprint.Record(doc.GetChunks())
				learned.Sketch = v.Sketch
				return nil
			})
		})
	}
	return notes, group.Wait()
}

// WithdrawFiles stops serving documents. Their sketches stay, so that a file is known if it turns up elsewhere.
func (s Service) WithdrawFiles(
	ctx context.Context,
	req *picketv1.WithdrawFilesRequest,
) (*picketv1.WithdrawFilesResponse, error) {
	if err := validate.WithdrawFiles(req); err != nil {
		return nil, err
	}
	if req.GetDate() != nil {
		return s.withdrawRows(ctx, req)
	}
	cmd := &wire.VersionCommand{}
	var ids []string
	for _, file := range req.GetFiles() {
		ids = append(ids, file.GetDocumentId())
		cmd.Withdrawals = append(cmd.Withdrawals, &wire.VersionCommand_Withdraw{
			Id: file.GetDocumentId(), Number: file.GetVersion(), MovedTo: file.GetMovedTo(),
			AlsoMovedTo: file.GetAlsoMovedTo(), Guessed: file.GetGuessed(), SourceVersion: file.SourceVersion,
		})
	}
	found, err := s.readDocuments(ctx, ids)
	if err == nil {
		cmd.Notes, err = s.makeSketches(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	for i, file := range req.GetFiles() {
		cmd.Withdrawals[i].MayReturn = file.GetMayReturn() && found.endsIDs // an earlier store would stop at it
	}
	for _, t := range req.GetTransfers() {
		transfer := &wire.Transfer{To: t.GetTo(), Left: t.GetLeft(), Outright: t.GetOutright()}
		transfer.Passages, transfer.HighBits = traceset.OfTransfer(t).Split()
		if t.GetLostAt() != nil {
			transfer.LostAt = t.GetLostAt().AsTime().UnixMicro()
		}
		cmd.Notes = append(cmd.Notes, &wire.VersionCommand_Note{Id: t.GetFrom(), Transfer: transfer})
	}
	saved, err := s.Backend.Write(ctx, req, cmd)
	return &picketv1.WithdrawFilesResponse{Token: saved}, err
}

// AwaitIndex is a search that waits, and whose results nobody gets.
func (s Service) AwaitIndex(
	ctx context.Context,
	req *picketv1.AwaitIndexRequest,
) (*picketv1.AwaitIndexResponse, error) {
	err := validate.Known(req)
	if err == nil {
		_, err = s.Backend.Search(ctx, &picketv1.SearchRequest{
			User:            "picket-import",
			Text:            "import",
			Mode:            picketv1.SearchMode_SEARCH_MODE_KEYWORD, // which needs no embedding endpoint
			Limit:           1,
			Plain:           true,
			AtLeast:         req.GetAtLeast(),
			WaitForIndex:    true,
			RequireComplete: true,
		})
	}
	if refusal.ReasonOf(err) == refusal.Held { // only an operator can end that, so the code is one that no client repeats
		err = refusal.New(connect.CodeFailedPrecondition, refusal.Held, "%s", refusal.Message(err))
	}
	return &picketv1.AwaitIndexResponse{}, err
}
