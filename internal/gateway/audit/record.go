package audit

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// Header is the response header that names a response's entry in the trail.
const Header = "Picket-Response-Id"

// Record is an interceptor that lets no text out before the trail has it, on two nodes. It
// must be outside of all that may change or refuse a response.
func (s *Service) Record(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		began := s.Clock.Now()
		known := s.witness.current()
		resp, err := next(ctx, req)
		if err != nil {
			return nil, err
		}
		call := calls.Of(req.Spec().Procedure)
		if call.Is(calls.WritesPermissions | calls.WritesVersions) {
			s.witnessWrite(resp.Any())
		}
		if !call.Is(calls.Recorded) {
			return resp, nil
		}
		answered := s.Clock.Now()
		entry, err := s.describe(req.Any(), resp.Any())
		if err != nil {
			return nil, err
		}
		who := credential.Of(ctx)
		entry.Caller, entry.Application, entry.BeganAfter = who.Name, who.Application, known.after
		entry.Floor, entry.FloorAgeMs = trail.Moment(token.Token{Pair: known.floor}), uint64(known.age.Milliseconds())
		s.witness.serve(trail.Token(entry.Snapshot))
		var id string
		err = s.waits.measure(ctx, func() (err error) {
			id, err = s.append(ctx, startOf(began.UnixMicro(), answered.UnixMicro(), answered.Sub(began), entry.Snapshot.GetTime()), entry)
			return err
		})
		if err != nil {
			return nil, err
		}
		resp.Header().Set(Header, id)
		s.delay.Observe(s.Clock.Now().Sub(answered).Seconds())
		return resp, nil
	}
}

// startOf returns a request's start time, given the wall clock at its two ends. If that was set meanwhile, the
// snapshot's time, which the stores' clocks have checked, tells which setting is right.
func startOf(began, ended int64, took time.Duration, snapshot int64) int64 {
	byNewSetting := ended - took.Microseconds()
	if snapshot >= byNewSetting {
		return byNewSetting
	}
	return min(began, byNewSetting)
}

func (s *Service) append(ctx context.Context, start int64, entry *wire.TrailEntry) (id string, err error) {
	c := s.chain.Load()
	if c == nil {
		return "", errNoTrail(*s.problem.Load())
	}
	entry.Synced = new(c.Head().Number)
	payload, err := entry.MarshalVT()
	if err != nil {
		return "", err
	}
	number, err := c.stream.Append(ctx, start, payload)
	if err != nil && ctx.Err() == nil {
		err = errNoTrail(err.Error())
	}
	return trail.ResponseID(s.Node.Name, c.Chain, number), err
}

func errNoTrail(why string) error {
	return refusal.Unavailable(refusal.NoTrail, "this gateway can't write its audit trail: %s", why)
}

// Ready returns the refusal that a read would get for want of a trail.
func (s *Service) Ready() error {
	c := s.chain.Load()
	if c == nil {
		return errNoTrail(*s.problem.Load())
	}
	if err := cmp.Or(c.Hung(), c.stream.Ready()); err != nil {
		return errNoTrail(err.Error())
	}
	return nil
}

func (s *Service) witnessWrite(resp any) {
	if written, err := s.Tokens.Decode(resp.(interface{ GetToken() string }).GetToken()); err == nil {
		s.witness.acknowledge(written)
	}
}

// describe returns the entry of a response.
func (s *Service) describe(req, resp any) (entry *wire.TrailEntry, err error) {
	var snapshot string
	switch resp := resp.(type) {
	case *picketv1.SearchResponse:
		entry, snapshot = &wire.TrailEntry{
			Call:    wire.TrailEntry_CALL_SEARCH,
			Partial: resp.Partial,
			Shown:   shownResults(resp.Results),
			Counted: counted(resp),
		}, resp.Snapshot
	case *picketv1.GetDocumentResponse:
		shown := []*wire.TrailEntry_Shown{shownDocument(resp.Document, resp.Version)}
		entry, snapshot = &wire.TrailEntry{Call: wire.TrailEntry_CALL_GET_DOCUMENT, Shown: shown}, resp.Snapshot
	case *picketv1.CheckResponse:
		shown := shownCitations(req.(*picketv1.CheckRequest).Citations, resp.Allowed)
		entry, snapshot = &wire.TrailEntry{Call: wire.TrailEntry_CALL_CHECK, Shown: shown}, resp.Snapshot
	case *picketv1.ReadKeptResponse:
		shown := []*wire.TrailEntry_Shown{shownDocument(resp.Document, resp.Version)}
		entry, snapshot = &wire.TrailEntry{Call: wire.TrailEntry_CALL_READ_KEPT, Shown: shown}, resp.Token
	case *picketv1.QuoteTracesResponse:
		entry, snapshot = &wire.TrailEntry{Call: wire.TrailEntry_CALL_FETCH_DOCUMENTS}, resp.Token
		if resp.Document != nil {
			entry.Shown = append(entry.Shown, shownDocument(resp.Document, resp.Version))
		}
	case *picketv1.FetchDocumentsResponse:
		entry, snapshot = &wire.TrailEntry{Call: wire.TrailEntry_CALL_FETCH_DOCUMENTS}, resp.Token
		for _, stored := range resp.Documents {
			if stored.Content != nil {
				entry.Shown = append(entry.Shown, shownDocument(stored.Content, stored.Version))
			}
		}
	default:
		return nil, errNoTrail(fmt.Sprintf("it has no entry for a %T", resp))
	}
	tokens := []string{snapshot}
	if query, ok := req.(query); ok {
		entry.User, tokens = query.GetUser(), append(tokens, query.GetAtLeast()...)
	}
	moments := make([]*wire.Moment, len(tokens))
	for i, text := range tokens {
		t, err := s.Tokens.Decode(text)
		if err != nil {
			return nil, err
		}
		moments[i] = trail.Moment(t)
	}
	entry.Snapshot, entry.Presented = moments[0], moments[1:]
	return entry, nil
}

// A query is a request made for a user.
type query interface {
	GetUser() string
	GetAtLeast() []string
}

// shownResults lists each result's own chunk, and then its context.
func shownResults(results []*picketv1.Result) []*wire.TrailEntry_Shown {
	total := len(results)
	for _, r := range results {
		total += len(r.Context)
	}
	shown, room := make([]*wire.TrailEntry_Shown, len(results)), make([]wire.TrailEntry_Shown, len(results))
	chunks, hashes := make([]uint32, 0, total), make([]byte, 0, total*trail.TextHashSize)
	for i, r := range results {
		first := len(chunks)
		chunks, hashes = append(chunks, r.Chunk), trail.AppendTextHash(hashes, r.Text)
		for _, c := range r.Context {
			chunks, hashes = append(chunks, c.Chunk), trail.AppendTextHash(hashes, c.Text)
		}
		shown[i] = &room[i]
		room[i].Document, room[i].Version = r.DocumentId, r.Version
		room[i].Chunks, room[i].Hashes = chunks[first:], hashes[first*trail.TextHashSize:]
	}
	return shown
}

// counted returns nil unless a search has counted. Values are kept as hashes, as text is, so that none outlives its erasure.
func counted(resp *picketv1.SearchResponse) *wire.Counted {
	if resp.Total == nil {
		return nil
	}
	c := &wire.Counted{Total: resp.GetTotal(), IsLowerBound: resp.TotalIsLowerBound, IsByWords: resp.TotalIsByWords}
	for _, facet := range resp.Facets {
		recorded := &wire.Counted_Facet{Key: facet.Key}
		for _, v := range facet.Values {
			recorded.Counts, recorded.Hashes = append(recorded.Counts, v.Count), trail.AppendTextHash(recorded.Hashes, v.Value)
		}
		c.Facets = append(c.Facets, recorded)
	}
	return c
}

func shownCitations(citations []*picketv1.Citation, allowed []bool) (shown []*wire.TrailEntry_Shown) {
	for i, c := range citations {
		if allowed[i] {
			shown = append(shown, &wire.TrailEntry_Shown{Document: c.DocumentId, Version: c.Version, Chunks: []uint32{c.Chunk}})
		}
	}
	return shown
}

func shownDocument(doc *picketv1.Document, version uint64) *wire.TrailEntry_Shown {
	shown := &wire.TrailEntry_Shown{Document: doc.GetId(), Version: version}
	for i, chunk := range doc.GetChunks() {
		if chunk.Text != "" || len(chunk.Vector) > 0 {
			shown.Chunks, shown.Hashes = append(shown.Chunks, uint32(i)), trail.AppendTextHash(shown.Hashes, chunk.Text)
		}
	}
	return shown
}
