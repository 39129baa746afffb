package loading

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/gateway/admission"
	"larkmoor.example/picket/internal/gateway/export"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/validate"
	"larkmoor.example/picket/internal/wire"
)

const (
	// A page of a listing holds about pageDocuments documents, or fewer if their records take more than pageBytes.
	pageDocuments = 20_000
	pageBytes     = 32 << 20
	// sketchTimeout is how long one request reads text for whole sketches.
	sketchTimeout = 5 * time.Second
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
	resp := &picketv1.ListRootsResponse{Token: s.Backend.Token(token.PointOf(found.GetPosition().GetPoint()))}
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
		value, _ := change.GetRoot().MarshalVT() // strings always encode
		old, _ := change.GetExpected().MarshalVT()
		write.Entries = append(write.Entries, &wire.RawWrite_Entry{
			Key: keys.Roots.Key(change.GetRoot().GetName()), Value: value, Expected: append([]byte{}, old...),
		}, &wire.RawWrite_Entry{
			Key: keys.Under(keys.ImportedPrefix, change.GetRoot().GetName()), Value: []byte(rand.Text()), OpensNothing: true, ClosesNothing: true,
		})
	}
	if h := req.GetHistory(); h != nil {
		write.Entries = append(write.Entries, &wire.RawWrite_Entry{
			Key: keys.Sources.Key(h.GetSource()), Value: h.GetHistory(), Expected: append([]byte{}, h.GetExpected()...),
		})
	}
	saved, err := s.Backend.Write(ctx, req, &wire.VersionCommand{Raw: write})
	return &picketv1.SaveRootsResponse{Token: saved}, err
}

// DescribeDocuments returns records, and never text.
func (s Service) DescribeDocuments(
	ctx context.Context, req *picketv1.DescribeDocumentsRequest,
) (*picketv1.DescribeDocumentsResponse, error) {
	err := validate.DescribeDocuments(req)
	if err != nil {
		return nil, err
	}
	var found records
	resp := &picketv1.DescribeDocumentsResponse{}
	if req.GetSample() {
		found.of, err = s.readSample(ctx)
	} else if req.GetPrefix() != "" {
		found.of, resp.NextPage, err = s.readPage(ctx, req.GetPrefix(), req.GetPage())
	} else if found, err = s.readDocuments(ctx, req.GetDocumentIds()); err == nil && req.GetMakeSketches() {
		_, err = s.makeSketches(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	if resp.Awaited, err = s.awaitedMoves(ctx, req.GetDocumentIds(), found); err != nil {
		return nil, err
	}
	var skippedBy, wholeTo, earlierTo map[string][]string
	if req.GetPrefix() == "" {
		if skippedBy, wholeTo, earlierTo, err = s.addNamedMoves(ctx, found, resp); err != nil {
			return nil, err
		}
	}
	var unread map[string]bool
	if req.GetWholeSketches() {
		if unread, err = s.widenSketches(ctx, found); err != nil {
			return nil, err
		}
	}
	for id, v := range found.of {
		doc := export.Describe(id, v)
		doc.MovedTo, doc.FirstId, doc.Origin, doc.Sketch = v.MovedTo, v.FirstId, picketv1.Origin(v.Origin), v.Sketch
		doc.AlsoMovedTo, doc.SkippedBy, doc.MovedWholeTo, doc.EarlierMovedTo = v.AlsoMovedTo, skippedBy[id], wholeTo[id], earlierTo[id]
		if req.GetPrefix() == "" && !v.Retracted {
			doc.Digest = v.Digest
		}
		if req.GetWholeSketches() {
			doc.WordsDigest, doc.ProseDigest = v.TextDigest, v.ProseDigest
			doc.ReplacedBy, doc.KeptPassages = v.ReplacedBy, v.KeptPassages
		}
		doc.HasRetractions, doc.RetractedSketch, doc.Unread = keys.HasRetractions(v), v.RetractedSketch, unread[id]
		for _, t := range v.Transfers {
			doc.Transfers = append(doc.Transfers, &picketv1.Transfer{From: id, To: t.To, Passages: t.Passages, Left: t.Left, Outright: t.Outright})
		}
		resp.Documents = append(resp.Documents, doc)
	}
	return resp, nil
}

// addNamedMoves gives each record that a feed has named in a moved_from, and not put since, a new id as its moved_to.
// It returns the new ids that have skipped each, those that got just its words, and those of its earlier versions.
// Belated moves go in resp.
func (s Service) addNamedMoves(
	ctx context.Context, found records, resp *picketv1.DescribeDocumentsResponse,
) (skippedBy, wholeTo, earlierTo map[string][]string, _ error) {
	req := &wire.GetRequest{}
	for id, v := range found.of {
		if v.Origin != wire.Version_ORIGIN_FILE && v.MovedTo == "" {
			req.Prefixes = append(req.Prefixes, keys.LinksFromPrefix(id))
		}
	}
	if len(req.Prefixes) == 0 {
		return nil, nil, nil, nil
	}
	skippedBy, wholeTo, earlierTo = map[string][]string{}, map[string][]string{}, map[string][]string{}
	links, err := s.Backend.Read(ctx, req)
	for _, op := range links.GetOps() {
		var link wire.MoveRecord
		if err := link.UnmarshalVT(op.GetValue()); err != nil {
			return nil, nil, nil, fmt.Errorf("the link %q: %w", keys.Name(op.GetKey()), err)
		}
		from, to, _ := keys.ParseLinkKey(op.GetKey())
		switch v := found.of[from]; {
		case isTakenMove(&link) && link.Last == v.Number:
			if v.MovedTo != "" {
				v.AlsoMovedTo = append(v.AlsoMovedTo, v.MovedTo)
			}
			v.MovedTo = to
			if len(link.TextDigests) == 1 && (!link.Doubted || bytes.Equal(link.TextDigests[0], v.TextDigest)) {
				wholeTo[from] = append(wholeTo[from], to)
			}
		case link.Skipped && link.Last == v.Number:
			skippedBy[from] = append(skippedBy[from], to)
		case link.Belated && link.Last == v.Number:
			resp.Awaited = append(resp.Awaited, &picketv1.Transfer{From: from, To: to})
		case link.Belated:
			resp.AwaitedEarlier = append(resp.AwaitedEarlier, &picketv1.Transfer{From: from, To: to})
		case isTakenMove(&link):
			earlierTo[from] = append(earlierTo[from], to)
		}
	}
	return skippedBy, wholeTo, earlierTo, err
}

// readPage reads whole partitions from first on. The ids under a prefix are spread evenly over
// them, so a few tell how many more fit. It returns the first that it didn't read, or 0.
func (s Service) readPage(ctx context.Context, prefix string, first uint32) (map[string]*wire.Version, uint32, error) {
	const sample = 8
	found, next, size := map[string]*wire.Version{}, first, 0
	for _, most := range []uint32{sample, keys.Partitions} {
		req := &wire.GetRequest{}
		fit := min(sample*pageDocuments/(len(found)+1), sample*pageBytes/(size+1))
		for end := min(next+min(most, uint32(fit)), keys.Partitions); next < end; next++ {
			req.Prefixes = append(req.Prefixes, keys.Bucket(next).Key(prefix))
		}
		part, err := s.readRecords(ctx, req)
		if err != nil {
			return nil, 0, err
		}
		for id, v := range part.of {
			found[id], size = v, size+v.SizeVT()
		}
	}
	return found, next % keys.Partitions, nil
}

// readSample returns the first records by partition, which a hash of the id chooses.
func (s Service) readSample(ctx context.Context) (map[string]*wire.Version, error) {
	const most, step = 1000, 8
	found := map[string]*wire.Version{}
	for next := uint32(0); next < keys.Partitions && len(found) < most; {
		req := &wire.GetRequest{}
		for end := min(2*next+step, keys.Partitions); next < end; next++ {
			req.Prefixes = append(req.Prefixes, keys.Bucket(next).Key(""))
		}
		part, err := s.readRecords(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(part.of)) {
			if len(found) < most && !keys.IsCopy(id) {
				found[id] = part.of[id]
			}
		}
	}
	return found, nil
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

// widenSketches gives the records sketches with all of their sentences, as far as their content can be read in time.
// It returns the others.
func (s Service) widenSketches(ctx context.Context, found records) (unread map[string]bool, _ error) {
	holders, err := s.findHolders(ctx, found)
	if err != nil {
		return nil, err
	}
	unread = map[string]bool{}
	var mu sync.Mutex
	brief, cancel := context.WithTimeout(ctx, sketchTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(parallelDocuments)
	for id, h := range holders {
		group.Go(func() error {
			doc, err := s.Backend.Content(brief, h.id, h.record)
			if err == nil {
				err = admission.Compute(brief, doc.SizeVT(), func(context.Context) error {
					found.of[id].Sketch = fingerprint.WholeRecord(doc.GetChunks())
					return nil
				})
			}
			mu.Lock()
			defer mu.Unlock()
			unread[id] = err != nil && (h.id == id || !errors.Is(err, ErrErased)) // a lost copy is as good as none
			return err
		})
	}
	_ = group.Wait() // the import's walls must not wait for a shard
	return unread, nil
}

// WithdrawFiles stops serving documents. Their sketches stay, so that a file is known if it turns up elsewhere.
func (s Service) WithdrawFiles(
	ctx context.Context,
	req *picketv1.WithdrawFilesRequest,
) (*picketv1.WithdrawFilesResponse, error) {
	if err := validate.WithdrawFiles(req); err != nil {
		return nil, err
	}
	cmd := &wire.VersionCommand{}
	var ids []string
	for _, file := range req.GetFiles() {
		ids = append(ids, file.GetDocumentId())
		cmd.Withdrawals = append(cmd.Withdrawals, &wire.VersionCommand_Withdraw{
			Id: file.GetDocumentId(), Number: file.GetVersion(), MovedTo: file.GetMovedTo(),
			AlsoMovedTo: file.GetAlsoMovedTo(), Guessed: file.GetGuessed(),
		})
	}
	found, err := s.readDocuments(ctx, ids)
	if err == nil {
		cmd.Notes, err = s.makeSketches(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	for _, t := range req.GetTransfers() {
		transfer := &wire.Transfer{To: t.GetTo(), Passages: t.GetPassages(), Left: t.GetLeft(), Outright: t.GetOutright()}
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
			AtLeast:         req.GetAtLeast(),
			WaitForIndex:    true,
			RequireComplete: true,
		})
	}
	return &picketv1.AwaitIndexResponse{}, err
}
