package bench

import (
	"context"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// readTimeout is how long after its due time a read counts as timed out.
const readTimeout = 5 * time.Second

// ask sends one read and records what came of it. The checks come after the run.
func (r *run) ask(ctx context.Context, q model.Question, due time.Time) []model.Hit {
	answer, hits, err := r.send(ctx, r.system, q, due)
	if err != nil {
		r.noteFailure(q.Kind, err)
	}
	r.log.Add(answer, hits)
	return hits
}

// send returns an error, beside the answer, if the read failed.
func (r *run) send(ctx context.Context, to Reader, q model.Question, due time.Time) (model.Answer, []model.Hit, error) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(readTimeout))
	defer cancel()
	a := model.Answer{Question: q, Due: due.UnixNano(), Late: time.Since(due), Saved: r.acknowledged()}
	read := r.search
	if q.Op == model.Get {
		read = r.get
	}
	hits, snapshot, err := read(ctx, to, &a, due)
	switch {
	case err == nil:
		a.Snapshot, err = r.system.Decode(snapshot)
		a.BadToken = a.BadToken || err != nil
	case q.Op == model.Get && connect.CodeOf(err) == connect.CodeNotFound:
		a.Outcome = model.NotFound
	default:
		a.Outcome, a.Rejected = model.Failed, connect.CodeOf(err) == connect.CodeInvalidArgument
		return a, hits, err
	}
	return a, hits, nil
}

func (r *run) search(ctx context.Context, to Reader, a *model.Answer, due time.Time) ([]model.Hit, string, error) {
	var vector larkmoor.Vector
	a.Vector(r.world, &vector)
	terms := r.terms()
	q := terms.Query(r.world, &a.Question)
	req := &picketv1.SearchRequest{
		User: larkmoor.UserID(a.User), Text: q.Text, Limit: uint32(a.Limit), DryRun: a.Op == model.Floor,
		Filter: q.Filter, Where: whereOf(q.Ranges), Context: q.Context, MaxPerDocument: q.MaxPerDocument,
	}
	if q.Text == "" || r.By == model.ByBoth {
		req.Vector = r.world.Widen(&vector)
	}
	if q.Counted {
		req.Facets = model.SearchBoxFacets
	}
	if q.Sorted {
		req.Sort = model.SearchBoxSort
	}
	if a.SecondPage {
		req.PageToken = r.pages.takeToken(&a.Question)
	}
	req.Profile = r.Profile && to == Reader(r.system) // the neighbour's key may not ask for one
	resp, err := to.Search(ctx, req)
	a.Took = time.Since(due)
	r.profiles.add(a, resp.GetProfile())
	r.history.NoteCorrections(a.Question, resp.GetCorrections())
	a.Counts = model.CountsOf(resp)
	// The neighbour reads no second pages.
	if token := resp.GetNextPageToken(); q.SecondPage && !a.SecondPage && token != "" && to == Reader(r.system) {
		r.pages.add(a.Question, token)
	}
	if resp.GetPartial() {
		a.Outcome = model.Partial
	}
	hits := make([]model.Hit, len(resp.GetResults()))
	for i, result := range resp.GetResults() {
		hits[i] = model.HitOfResult(r.world, result)
		a.BadToken = a.BadToken || result.GetSnapshot() != resp.GetSnapshot()
	}
	return hits, resp.GetSnapshot(), err
}

func (r *run) get(ctx context.Context, to Reader, a *model.Answer, due time.Time) ([]model.Hit, string, error) {
	req := &picketv1.GetDocumentRequest{User: larkmoor.UserID(a.User), DocumentId: larkmoor.DocumentID(a.Doc)}
	resp, err := to.GetDocument(ctx, req)
	a.Took = time.Since(due)
	if err != nil {
		return nil, "", err
	}
	return []model.Hit{model.HitOfDocument(r.world, resp.GetDocument(), resp.GetVersion())}, resp.GetSnapshot(), nil
}

// A Failure counts the reads that failed for one cause.
type Failure struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (r *run) noteFailure(kind larkmoor.QueryKind, err error) {
	cause := connect.CodeOf(err).String()
	if reason := refusal.ReasonOf(err); reason != "" {
		cause += " " + string(reason)
	}
	if kind.IsNoise() {
		cause += " (" + kind.String() + ")"
	}
	r.failuresMu.Lock()
	defer r.failuresMu.Unlock()
	r.failures[cause] = Failure{Count: r.failures[cause].Count + 1, Example: refusal.Message(err)}
}
