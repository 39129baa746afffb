package loading

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

const (
	// A page of a listing holds about pageDocuments documents, or fewer if their records take more than pageBytes.
	pageDocuments = 20_000
	pageBytes     = 32 << 20
	// sketchTimeout is how long one request reads text for whole sketches or traces.
	sketchTimeout = 5 * time.Second
)

// A Describer is what only DescribeDocuments and DescribeAccess need of a gateway.
type Describer interface {
	// Follow returns changes of the version store.
	Follow(ctx context.Context, req *wire.FollowRequest) (*wire.Batch, error)
	// ReadPermissions is Backend.Read for the permission store.
	ReadPermissions(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error)
	// HasScope reports whether the request's credential has a scope.
	HasScope(ctx context.Context, scope string) bool
}

// DescribeDocuments returns records, and never text.
func (s Service) DescribeDocuments(
	ctx context.Context, req *picketv1.DescribeDocumentsRequest,
) (*picketv1.DescribeDocumentsResponse, error) {
	err := validate.DescribeDocuments(req)
	if err != nil {
		return nil, err
	}
	if req.ChangedSince != nil {
		return s.describeChanges(ctx, req.GetChangedSince())
	}
	var found records
	resp := &picketv1.DescribeDocumentsResponse{}
	if req.GetPrefix() != "" {
		found.of, resp.NextPage, err = s.readPage(ctx, req.GetPrefix(), req.GetPage())
	} else if found, err = s.readDocuments(ctx, req.GetDocumentIds()); err == nil && req.GetMakeSketches() {
		_, err = s.makeSketches(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	if req.GetMoves() && len(req.GetDocumentIds()) > 0 {
		resp.TakesMoves, resp.MovesOweCopies = found.endsIDs, found.owesCopies
		if resp.Moves, err = s.describeMoves(ctx, req.GetDocumentIds()); err != nil {
			return nil, err
		}
	}
	if req.Retraction != nil {
		if resp.OtherDocuments, err = s.previewRetraction(ctx, req.GetDocumentIds(), req.Retraction); err != nil {
			return nil, err
		}
	}
	var skippedBy map[string][]string
	if req.GetPrefix() == "" {
		if skippedBy, err = s.addNamedMoves(ctx, found); err != nil {
			return nil, err
		}
	}
	var texts map[string]*hashedText
	if req.GetWholeSketches() || req.GetWithTraces() {
		if texts, err = s.hashTexts(ctx, found, req); err != nil {
			return nil, err
		}
	}
	var marked map[string]knownMarks
	if req.GetWithMarks() {
		resp.TakesQuotations = found.takesQuotations
		if marked, err = s.marksOf(ctx, found); err != nil {
			return nil, err
		}
	}
	for id, v := range found.of {
		doc := describe(id, v)
		doc.Marks, doc.Unread = marked[id].marks, marked[id].isUnread
		if req.GetWithMarks() {
			doc.TitleMarks = v.GetRetractedTitles()
		}
		doc.SkippedBy = skippedBy[id]
		if t := texts[id]; t != nil {
			doc.Unread, doc.Traces, doc.RetractedTraces = doc.Unread || t.isUnread, t.kept.Numbers(), t.retracted.Numbers()
			if t.wholeSketch != nil {
				doc.Sketch = t.wholeSketch
			}
		}
		resp.Documents = append(resp.Documents, doc)
	}
	return resp, nil
}

// describe returns what every kind of request tells of a record.
func describe(id string, v *wire.Version) *picketv1.StoredDocument {
	doc := export.Describe(id, v)
	doc.AlsoMovedTo, doc.FirstId = v.AlsoMovedTo, v.FirstId
	doc.Origin, doc.Sketch, doc.FileIdentity = picketv1.Origin(v.Origin), v.Sketch, v.FileIdentity
	doc.HasRetractions, doc.RetractedSketch = keys.HasRetractions(v), v.RetractedSketch
	if !v.Retracted || v.Withdrawn && v.Origin != wire.Version_ORIGIN_FILE {
		doc.Digest = v.Digest
	}
	doc.Feeds = feedgate.Holders(v)
	standing := feedmoves.StandingOf(v)
	doc.LeftAt, doc.LineAt, doc.Stays, doc.Placeholder = standing.LeftAt, standing.LineAt, standing.Stays, v.Placeholder
	for _, t := range v.Transfers {
		transfer := &picketv1.Transfer{
			From: id, To: t.To, Passages: t.Passages, HighBits: t.HighBits, Left: t.Left, Outright: t.Outright, LastVersion: t.Last,
		}
		if t.LostAt != 0 {
			transfer.LostAt = timestamppb.New(time.UnixMicro(t.LostAt))
		}
		doc.Transfers = append(doc.Transfers, transfer)
	}
	return doc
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

// A hashedText is the hashes of a document's content.
type hashedText struct {
	isUnread        bool
	wholeSketch     []byte
	kept, retracted traceset.Set
}

// hashTexts hashes the documents' content, as far as it can be read in time.
func (s Service) hashTexts(ctx context.Context, found records, req *picketv1.DescribeDocumentsRequest) (map[string]*hashedText, error) {
	holders, err := s.findHolders(ctx, found)
	if err != nil {
		return nil, err
	}
	for id, v := range found.of {
		if _, isKept := holders[id]; !isKept && req.GetWithTraces() && keys.WhollyRetracted(v) && keys.Unmarked(v) {
			holders[id] = holder{id, v} // until it is marked, its record has only a sample, and its text isn't erased
		}
	}
	texts := map[string]*hashedText{}
	var mu sync.Mutex
	brief, cancel := context.WithTimeout(ctx, sketchTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(parallelDocuments)
	for id, h := range holders {
		group.Go(func() error {
			v := found.of[id]
			doc, err := s.Backend.Content(brief, h.id, h.record)
			t := &hashedText{isUnread: err != nil && (!v.Retracted || !errors.Is(err, ErrErased))} // a lost copy is as good as none
			if err == nil && req.GetWholeSketches() {
				t.wholeSketch = fingerprint.WholeRecord(doc.GetChunks())
			}
			if err == nil && req.GetWithTraces() {
				retracted, kept := partition(v, doc.GetChunks())
				t.kept, t.retracted = traces.OfText(kept).All, traces.OfText(retracted).All
			}
			mu.Lock()
			defer mu.Unlock()
			texts[id] = t
			return nil
		})
	}
	_ = group.Wait() // the import's walls must not wait for a shard
	return texts, nil
}
