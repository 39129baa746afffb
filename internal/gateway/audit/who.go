package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	defaultShowings, maxShowings = 100, 10_000
	maxProblems                  = 20
	// A gateway must answer a ping within pingTimeout, and finish its scan within scanTimeout.
	pingTimeout, scanTimeout = 3 * time.Second, 4 * time.Minute
)

var callNames = map[wire.TrailEntry_Call]string{
	wire.TrailEntry_CALL_SEARCH:          "Search",
	wire.TrailEntry_CALL_GET_DOCUMENT:    "GetDocument",
	wire.TrailEntry_CALL_FETCH_DOCUMENTS: "FetchDocuments",
	wire.TrailEntry_CALL_READ_KEPT:       "ReadKept",
	wire.TrailEntry_CALL_CHECK:           "Check",
}

// WhoSaw implements picketv1connect.AuditServiceHandler.
func (s *Service) WhoSaw(ctx context.Context, req *picketv1.WhoSawRequest) (*picketv1.WhoSawResponse, error) {
	if err := checkWhoSaw(req); err != nil {
		return nil, err
	}
	anchors, err := s.anchorsSince(ctx, req)
	if err != nil {
		return nil, err
	}
	places, err := s.lineageOf(ctx, anchors.Position.Point.Revision, req.DocumentId)
	if err != nil {
		return nil, err
	}
	all, ids := &picketv1.WhoSawResponse{}, places.ids()
	for _, id := range ids[:min(len(ids), mostIDs+1)] {
		one := proto.CloneOf(req)
		one.DocumentId = id
		join(all, s.searchPlaces(ctx, anchors, one, places))
	}
	if keepNewest(all, req); all.More {
		all.NextPageToken = pageTokenAfter(all.Showings)
	}
	noteUnsearched(all, ids)
	return all, ctx.Err()
}

// searchTrails answers a request from every gateway's trail, and from those of earlier clusters.
func (s *Service) searchTrails(ctx context.Context, anchors *trail.Anchors, req *picketv1.WhoSawRequest) *picketv1.WhoSawResponse {
	all := &picketv1.WhoSawResponse{}
	gateways := anchors.Gateways(cluster.Names(s.Cluster.Config().ByRole(cluster.Gateway)))
	answers := make([]*picketv1.WhoSawResponse, len(gateways))
	var calls sync.WaitGroup
	for i, gateway := range gateways {
		calls.Go(func() { answers[i] = s.askWhoSaw(ctx, anchors, gateway, req) })
	}
	calls.Wait()
	for _, answer := range answers {
		join(all, answer)
	}
	all.Problems = withLatestAging(all.Problems)
	s.addEarlierClusters(ctx, anchors, req, all)
	return all
}

// join adds one answer to another, without the problems that it has already.
func join(all, more *picketv1.WhoSawResponse) {
	addNew := func(known, found []*picketv1.TrailProblem) []*picketv1.TrailProblem {
		return append(known, slices.DeleteFunc(found, func(p *picketv1.TrailProblem) bool {
			return slices.ContainsFunc(known, func(other *picketv1.TrailProblem) bool { return proto.Equal(p, other) })
		})...)
	}
	all.Showings, all.More = append(all.Showings, more.Showings...), all.More || more.More
	all.Problems, all.Uncertain = addNew(all.Problems, more.Problems), addNew(all.Uncertain, more.Uncertain)
}

// withLatestAging puts first the latest of the gateways' reports that the range has aged out, and drops the others.
// They name no gateway, and their messages sort by time.
func withLatestAging(problems []*picketv1.TrailProblem) []*picketv1.TrailProblem {
	var latest *picketv1.TrailProblem
	var others []*picketv1.TrailProblem
	for _, problem := range problems {
		if problem.Gateway != "" {
			others = append(others, problem)
		} else if problem.Message > latest.GetMessage() {
			latest = problem
		}
	}
	if latest == nil {
		return others
	}
	return slices.Insert(others, 0, latest)
}

func checkWhoSaw(req *picketv1.WhoSawRequest) error {
	_, _, err := timeRange(req.From, req.To)
	switch {
	case req.Limit > maxShowings:
		return refusal.Invalid("limit %d is over %d", req.Limit, maxShowings)
	case req.User != "":
		err = cmp.Or(err, validate.ID("user", req.User))
	case !req.Counts:
		err = cmp.Or(err, validate.ID("document_id", req.DocumentId))
	}
	if req.PageToken != "" && lastListed(req) == nil {
		return refusal.Invalid("page_token is damaged")
	}
	return cmp.Or(err, checkCounts(req), validate.Known(req))
}

func pageTokenAfter(page []*picketv1.Showing) string {
	last := page[len(page)-1]
	place, _ := proto.Marshal(&picketv1.Showing{Time: last.Time, ResponseId: last.ResponseId, DocumentId: last.DocumentId})
	return base64.RawURLEncoding.EncodeToString(place)
}

// lastListed returns the showing that the page before ended with, or nil.
func lastListed(req *picketv1.WhoSawRequest) *picketv1.Showing {
	last := &picketv1.Showing{}
	place, err := base64.RawURLEncoding.DecodeString(req.PageToken)
	if err != nil || proto.Unmarshal(place, last) != nil || last.Time == nil {
		return nil
	}
	return last
}

func newestFirst(a, b *picketv1.Showing) int {
	return cmp.Or(b.Time.AsTime().Compare(a.Time.AsTime()), cmp.Compare(b.ResponseId, a.ResponseId), cmp.Compare(a.DocumentId, b.DocumentId))
}

// timeRange returns microseconds since 1970. Either end may be unset.
func timeRange(start, end *timestamppb.Timestamp) (from, to int64, err error) {
	if from, to = start.AsTime().UnixMicro(), math.MaxInt64; end != nil {
		to = end.AsTime().UnixMicro()
	}
	switch {
	case start != nil && !start.IsValid() || end != nil && !end.IsValid():
		err = refusal.Invalid("from and to must be valid times")
	case from > to:
		err = refusal.Invalid("from is later than to")
	}
	return from, to, err
}

func rangeOf(req *picketv1.WhoSawRequest) (from, to int64) {
	from, to, _ = timeRange(req.From, req.To) // it has been checked
	return from, to
}

func keepNewest(resp *picketv1.WhoSawResponse, req *picketv1.WhoSawRequest) {
	if last := lastListed(req); last != nil {
		resp.Showings = slices.DeleteFunc(resp.Showings, func(s *picketv1.Showing) bool { return newestFirst(s, last) <= 0 })
	}
	slices.SortFunc(resp.Showings, newestFirst)
	if limit := cmp.Or(int(req.Limit), defaultShowings); len(resp.Showings) > limit {
		resp.Showings, resp.More = resp.Showings[:limit], true
	}
}

func (s *Service) versionLog(anchors *trail.Anchors) past.Log {
	return past.Log{Client: s.Stores[token.Versions], History: anchors.Position.Point.History, Retry: past.Once}
}

// anchorsSince returns the anchors, with any that was deleted since the request's range began.
func (s *Service) anchorsSince(ctx context.Context, req *picketv1.WhoSawRequest) (*trail.Anchors, error) {
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	if err != nil {
		return nil, err
	}
	from, _ := rangeOf(req)
	log := s.indexes[token.Versions].Narrow(s.versionLog(anchors), past.Topic(anchorsSetBack))
	return anchors, anchors.Recall(ctx, log, from, func(*wire.Anchor) {})
}

// askWhoSaw has a gateway search its own trail. If it can't, this gateway searches the copies.
func (s *Service) askWhoSaw(
	ctx context.Context, anchors *trail.Anchors, gateway string, req *picketv1.WhoSawRequest,
) *picketv1.WhoSawResponse {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	if gateway != s.Node.Name && s.nodes.Ping(ctx, gateway, pingTimeout) == nil {
		peer, resp := s.Dial(gateway), &picketv1.WhoSawResponse{}
		defer peer.Close() // which ends its scan
		if peer.Call(ctx, wire.MethodWhoSaw, req, resp) == nil {
			s.signAgain(resp.Showings)
			return resp
		}
	}
	resp, err := s.scan(ctx, anchors, gateway, req)
	if err != nil {
		problem := &picketv1.TrailProblem{
			Gateway: gateway,
			Message: "its trail was not searched: " + refusal.Message(err),
		}
		return &picketv1.WhoSawResponse{Problems: []*picketv1.TrailProblem{problem}}
	}
	return resp
}

// signAgain gives another gateway's snapshots this one's signature. One that has just started signs with the oldest secret.
func (s *Service) signAgain(showings []*picketv1.Showing) {
	for _, showing := range showings {
		if snapshot, err := s.Tokens.Decode(showing.Snapshot); err == nil {
			showing.Snapshot = s.Tokens.Encode(snapshot)
		}
	}
}

// whoSawHere serves wire.MethodWhoSaw from this gateway's own trail.
func (s *Service) whoSawHere(ctx context.Context, req *picketv1.WhoSawRequest) (*picketv1.WhoSawResponse, error) {
	anchors, err := s.anchorsSince(ctx, req)
	if err != nil {
		return nil, err
	}
	return s.scan(ctx, anchors, s.Node.Name, req)
}

// scan searches one gateway's trail, in whichever copies it has. The anchors decide what it passes over as aged
// out, so only the scan can say where the trail begins: another gateway may have read them much earlier.
func (s *Service) scan(
	ctx context.Context, anchors *trail.Anchors, gateway string, req *picketv1.WhoSawRequest,
) (*picketv1.WhoSawResponse, error) {
	keptSince, err := s.versionLog(anchors).KeptSince(ctx, anchors.Position, anchors.Restored, s.Clock.Now())
	if err != nil {
		return nil, err
	}
	survey := s.nodes.Survey(ctx, gateway)
	from, _ := rangeOf(req)
	survey.AddArchived(ctx, s.Stores[token.Versions], anchors, from)
	if err := s.scanning.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.scanning.Release(1)
	resp := &picketv1.WhoSawResponse{}
	walk := s.newWalk(gateway, survey, req, resp)
	report := walk.Flaw
	walk.KeptAfter, walk.Flaw = anchors.Position.KeptAfter, func(f trail.Flaw) { report(survey.Explain(f)) }
	walk.FreshAnchor = func(c *trail.Chain) (*wire.Anchor, error) { return trail.FreshAnchor(ctx, s.Stores[token.Versions], c) }
	indexed := s.lookUp(req)
	walk.Summaries = indexed.Summaries
	var unread []unreadSegment
	for _, c := range survey.Chains(anchors) {
		keptSince = max(keptSince, c.KeptSince(walk.KeptAfter))
		walk.Entry = s.entryVisitor(c, req, resp)
		walk.Skipped = func(segment trail.Segment) {
			if indexed.MayHave[segment] {
				unread = append(unread, unreadSegment{segment, indexed.Summaries[segment], walk.Entry})
			}
		}
		if _, err := walk.Run(ctx, c); err != nil {
			walk.Flaw(trail.Flaw{Message: err.Error()})
		}
	}
	readNewestFirst(ctx, &walk, unread, req, resp)
	if walk.From < keptSince {
		resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Message: trail.AgedOut(keptSince)})
	}
	keepNewest(resp, req)
	return resp, ctx.Err()
}

// newWalk returns a walk of the request's range, which reports to the response.
func (s *Service) newWalk(gateway string, source trail.Source, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse) trail.Walk {
	walk := trail.Walk{Now: s.Clock.Now().UnixMicro(), Source: source}
	walk.From, walk.To = rangeOf(req)
	walk.Flaw = func(f trail.Flaw) {
		if len(resp.Problems) < maxProblems {
			resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Gateway: gateway, Message: f.Message})
		}
	}
	walk.Uncertain = func(message string) {
		resp.Uncertain = append(resp.Uncertain, &picketv1.TrailProblem{Gateway: gateway, Message: message})
	}
	return walk
}

// entryVisitor returns a function that adds an entry's showings to the response.
func (s *Service) entryVisitor(c *trail.Chain, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse) func(trail.Frame) error {
	wanted := []byte(cmp.Or(req.DocumentId, req.User))
	return func(f trail.Frame) error {
		if !bytes.Contains(f.Payload, wanted) {
			return nil
		}
		if len(resp.Showings) >= 2*maxShowings {
			keepNewest(resp, req)
		}
		return s.addShowing(resp, c, f, req)
	}
}

func (s *Service) addShowing(resp *picketv1.WhoSawResponse, c *trail.Chain, f trail.Frame, req *picketv1.WhoSawRequest) error {
	var entry wire.TrailEntry
	id := trail.ResponseID(c.Gateway, c.ID, f.Number)
	if err := entry.UnmarshalVT(f.Payload); err != nil {
		return fmt.Errorf("%s is malformed: %w", id, err)
	}
	if req.User != "" && entry.User != req.User {
		return nil
	}
	snapshot := trail.Token(entry.Snapshot)
	snapshot.Time = cmp.Or(snapshot.Time, f.Start) // an export has none, nor a point of the permission store
	newShowing := func() *picketv1.Showing {
		return &picketv1.Showing{
			ResponseId:  id,
			Gateway:     c.Gateway,
			Call:        callNames[entry.Call],
			Caller:      entry.Caller,
			Application: entry.Application,
			User:        entry.User,
			Time:        timestamppb.New(time.UnixMicro(f.Start)),
			Snapshot:    s.Tokens.Encode(snapshot),
		}
	}
	if req.Counts {
		if counted := describeCounted(entry.Counted, req.CountedValue); counted != nil {
			showing := newShowing()
			showing.Counted, resp.Showings = counted, append(resp.Showings, showing)
		}
		return nil
	}
	byDocument := map[string]*picketv1.Showing{}
	for _, shown := range entry.Shown {
		if req.DocumentId != "" && shown.Document != req.DocumentId {
			continue
		}
		showing := byDocument[shown.Document]
		if showing == nil {
			showing = newShowing()
			showing.DocumentId, showing.Version = shown.Document, shown.Version
			resp.Showings, byDocument[shown.Document] = append(resp.Showings, showing), showing
		}
		showing.Chunks = append(showing.Chunks, shown.Chunks...)
	}
	for _, showing := range byDocument { // the contexts of two results may overlap
		slices.Sort(showing.Chunks)
		showing.Chunks = slices.Compact(showing.Chunks)
	}
	return nil
}
