package gate

import (
	"context"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// An Export is some documents at one fenced revision of the version store, for a caller who administers them. It acts for
// no user, so permissions and expiry hide nothing from it. Retractions do. It is safe for concurrent use.
type Export struct {
	gate    *Gate
	records map[string]*wire.Version
	at      *wire.Position
	// serving says that no store was on hold after the records were read. A held store may have lost a retraction.
	serving bool
}

// Export reads the documents' records. With content, it is refused whenever a search would be.
func (g *Gate) Export(ctx context.Context, versions *store.Client, ids []string, withContent bool) (*Export, error) {
	fence, err := versions.Fence(ctx)
	if err != nil {
		return nil, err
	}
	req := &wire.GetRequest{AtLeast: fence.GetRevision()}
	for _, id := range ids {
		req.Keys = append(req.Keys, keys.VersionKey(id))
	}
	found, err := versions.Get(ctx, req)
	if err == nil && withContent {
		err = g.Serving(ctx) // afterwards, so that it sees any hold that the records were read under
	}
	if err != nil {
		return nil, err
	}
	e := &Export{gate: g, records: make(map[string]*wire.Version, len(ids)), at: found.GetPosition(), serving: withContent}
	for _, op := range found.GetOps() {
		id, record, err := ParseRecord(op)
		if err != nil {
			return nil, err
		}
		e.records[id] = record
	}
	return e, nil
}

// ParseRecord decodes a key of the version store that holds a document's record.
func ParseRecord(op *wire.Op) (id string, record *wire.Version, err error) {
	id, record = string(keys.Name(op.GetKey())), &wire.Version{}
	if err := record.UnmarshalVT(op.GetValue()); err != nil {
		return "", nil, fmt.Errorf("the record of document %q: %w", id, err)
	}
	return id, record, nil
}

// Position returns where the version store was when the records were read.
func (e *Export) Position() *wire.Position { return e.at }

// Record returns a document's record, which the caller must not change, or nil if the document never existed.
func (e *Export) Record(id string) *wire.Version { return e.records[id] }

// Document returns a document without what is retracted or withheld. It returns nil if nothing of it may be shown.
func (e *Export) Document(ctx context.Context, id string, fetch Fetcher) (*picketv1.Document, error) {
	if e.records[id] == nil || keys.IsCopy(id) {
		return nil, nil
	}
	return e.show(ctx, id, mirror.TitleOf([]byte(id), e.records[id]), fetch)
}

// KeptCopy is Document for a copy that a legal hold keeps. Its title and metadata are kept whole, as its text is.
func (e *Export) KeptCopy(ctx context.Context, id string, fetch Fetcher) (*picketv1.Document, error) {
	if e.records[id] == nil || !keys.IsCopy(id) {
		return nil, nil
	}
	return e.show(ctx, id, mirror.Title{}, fetch)
}

func (e *Export) show(ctx context.Context, id string, title mirror.Title, fetch Fetcher) (*picketv1.Document, error) {
	r := e.records[id]
	if !e.serving || r.Retracted {
		return nil, nil
	}
	v := mirror.Version{Title: title, Shard: int(r.Shard), Version: access.Version{
		Number: r.Number, Content: r.Content, Chunks: r.Chunks, RetractedChunks: r.RetractedChunks, Expires: access.Never,
	}}
	v.TitleInstead = "" // an export holds only what was put
	resp, _, err := e.gate.showVersion(ctx, id, v, v.HeldChunks(0), fetch)
	return resp.GetDocument(), err
}
