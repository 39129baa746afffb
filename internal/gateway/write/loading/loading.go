// Package loading keeps puts from undoing retractions and expiries (promise 9), and serves picket.v1.LoadService.
//
// The version store never sees text, so the work is shared. A gateway marks text when it is retracted, or else
// as soon as it can: until then the retraction is a debt. Before a put it reads the document's record and marks,
// compares the new text with them, and plans a command that names the record as it was read. The store refuses
// the command if the record has changed since, or if it has marks that the gateway didn't look at.
package loading

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

const (
	// parallelDocuments bounds how many documents of one request are worked on, and so fetched, at once.
	parallelDocuments = 8
	// markedDocuments is how many documents' marks one read asks for.
	markedDocuments = 128
)

// A Request is a client's write.
type Request interface {
	proto.Message
	GetRequestId() string
}

// Backend is what this package needs of a gateway.
type Backend interface {
	Describer
	// Read reads the version store, at a revision with every write that was acknowledged before the call.
	Read(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error)
	// Content returns what is left of a version. A chunk that has been erased is empty.
	// The error is ErrErased if nothing is left.
	Content(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error)
	// SealErasure is content.Sealer's, for a version's content.
	SealErasure(ctx context.Context, id string, v *wire.Version, e *wire.LabelErasure) error
	// Write commits a client's command to the version store, and returns its token.
	Write(ctx context.Context, req Request, cmd *wire.VersionCommand) (string, error)
	// Search is the API's.
	Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error)
	// Token and Point encode and decode a point of the version store.
	Token(token.Point) string
	Point(text string) (token.Point, error)
}

// Service plans puts and marks retracted text. It implements picketv1connect.LoadServiceHandler.
type Service struct {
	Backend Backend
	// Space names the cluster's embedding.
	Space string
	// Now returns a time that most of the store's clocks have reached, in microseconds. If it is nil, the machine's clock counts.
	Now func() int64
	// Protocol is the cluster's. A command must set it, since only a node's process learns it unasked.
	Protocol uint32
	// ReadsFirst, if set, picks the documents for which even a plain put is planned from the store's record.
	ReadsFirst func(*picketv1.Document) bool
	// LacksContent, if set, reports whether the index has lost content, of which the version store knows nothing.
	LacksContent func(context.Context) bool
}

// records is some documents at one point. One that never existed is nil.
type records struct {
	of map[string]*wire.Version
	at token.Point
	// stale says that the load that they were read for is older than another of its source.
	stale bool
	// gate is nil unless that load is a feed's, and datesFeeds is set.
	gate *feedgate.Gate
	// datesFeeds says that the store's protocol is one in which records have their feeds' words.
	datesFeeds bool
	// marksRead has the documents whose pages readMarks has read.
	marksRead map[string]bool
	// quoted has the documents that the request's quotations come from, without their marks.
	quoted map[string]*wire.Version
	// links has what readLinks found.
	links links
	// moves has those of a feed's request.
	moves requestMoves
	// endsIDs says that the store's protocol is one in which moves end ids.
	endsIDs bool
	// owesCopies says that it is one in which a recorded move owes a copy.
	owesCopies bool
	// notesTouches says that every replica knows the fields for them.
	notesTouches bool
	// takesQuotations says the same of those.
	takesQuotations bool
}

// keysOf returns the keys in their own order, in which a store reads them fastest.
func keysOf(ids []string) [][]byte {
	wanted := make([][]byte, len(ids))
	for i, id := range ids {
		wanted[i] = keys.VersionKey(id)
	}
	slices.SortFunc(wanted, bytes.Compare)
	return wanted
}

func (s Service) readDocuments(ctx context.Context, ids []string) (records, error) {
	return s.readRecords(ctx, &wire.GetRequest{Keys: keysOf(ids)})
}

func (s Service) readRecords(ctx context.Context, req *wire.GetRequest) (records, error) {
	resp, err := s.Backend.Read(ctx, req)
	if err != nil {
		return records{}, err
	}
	hasRules := resp.GetPosition().ProtocolInForce() >= wire.RulesProtocol
	found := records{
		of: make(map[string]*wire.Version, len(resp.GetOps())),
		at: token.PointOf(resp.GetPosition().GetPoint()), marksRead: map[string]bool{},
		endsIDs: hasRules, notesTouches: hasRules, datesFeeds: datesFeeds(resp),
		owesCopies:      resp.GetPosition().ProtocolInForce() >= wire.MendsProtocol,
		takesQuotations: resp.GetPosition().ProtocolInForce() >= wire.MendsProtocol,
	}
	for _, op := range resp.GetOps() {
		id, v := string(keys.Name(op.GetKey())), &wire.Version{}
		if err := v.UnmarshalVT(op.GetValue()); err != nil {
			return records{}, fmt.Errorf("the record of document %q: %w", id, err)
		}
		found.of[id] = v
	}
	return found, nil
}

// readMarks puts the marks of the wanted documents into their records. They may be newer than those. That
// matters only if a put has lifted some, and then the store refuses whatever was planned from the older record.
func (s Service) readMarks(ctx context.Context, stored records, wanted func(string, *wire.Version) bool) error {
	var prefixes [][]byte
	for id, v := range stored.of {
		if v.MarkPages > 0 && wanted(id, v) {
			prefixes, stored.marksRead[id] = append(prefixes, keys.MarksPrefix(id)), true
		}
	}
	for some := range slices.Chunk(prefixes, markedDocuments) {
		resp, err := s.Backend.Read(ctx, &wire.GetRequest{Prefixes: some})
		if err != nil {
			return err
		}
		pages := map[string][]fingerprint.Marks{}
		for _, op := range resp.GetOps() {
			id, page, err := keys.ParseMarksPage(op.GetKey(), op.GetValue())
			if err != nil {
				return err
			}
			pages[id] = append(pages[id], page)
		}
		for id, all := range pages {
			stored.of[id].Marks = fingerprint.Join(append(all, stored.of[id].Marks)...)
		}
	}
	return nil
}

func unreadable(id string) error {
	return refusal.Unavailable(refusal.Unreachable,
		"%q has retracted text that isn't marked, or text that may move, and no index node gave the version to compare the new one with", id)
}

func (r records) hasRetractions(id string) bool { return keys.HasRetractions(r.of[id]) }

func (r records) seen(id string) *wire.VersionCommand_Seen { return keys.AsSeen(id, r.of[id]) }
