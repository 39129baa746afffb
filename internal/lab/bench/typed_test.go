package bench

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// naiveWords searches by words, in the documents as they were put. It remembers its answers, so that each planted
// fault costs only the checks.
type naiveWords struct {
	*naive
	answers map[string]*picketv1.SearchResponse
	spoil   func(*picketv1.SearchRequest, *picketv1.SearchResponse)
	// besideVector chooses the formula of hybrid scores.
	besideVector bool
}

func (n *naiveWords) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	key := req.String()
	if n.answers[key] == nil {
		n.answers[key] = n.search(req)
	}
	resp := proto.CloneOf(n.answers[key])
	if n.spoil != nil && len(resp.Results) > 0 {
		n.spoil(req, resp)
	}
	return resp, nil
}

func (n *naiveWords) search(req *picketv1.SearchRequest) *picketv1.SearchResponse {
	sees, snapshot := n.visibleTo(req.User)
	var visible []*picketv1.Result
	for _, d := range n.documents {
		if !sees(d) {
			continue
		}
		for i, c := range d.Chunks {
			visible = append(visible, &picketv1.Result{
				DocumentId: d.Id, Version: d.version, Chunk: uint32(i), Text: c.Text, Title: d.Title, Metadata: d.Metadata, Snapshot: snapshot,
			})
		}
	}
	query, reader := model.ParseQuery(&larkmoor.TypedQuery{Text: req.Text, HasOperators: !req.Plain}, nil), keyword.NewReader()
	defer reader.Close()
	query.BesideVector = n.besideVector
	scorer := query.Scorer(weightsOf(query, visible, reader))
	where, _ := metadata.Parse(req.Filter, req.Where)
	matches := slices.DeleteFunc(visible, func(r *picketv1.Result) bool {
		reader.Read(r.Title, r.Text)
		reader.WithValues(reader.ReadValues(r.Metadata, nil))
		points, ok := scorer.Score(reader)
		if r.Score = points.Score(); len(req.Vector) > 0 {
			var similarity float32
			for i, x := range n.documents[r.DocumentId].Chunks[r.Chunk].Vector {
				similarity += x * req.Vector[i]
			}
			r.Score = scorer.Fuse(points, similarity)
		}
		return !ok || !where.Matches(r.Metadata, nil)
	})
	slices.SortFunc(matches, func(a, b *picketv1.Result) int { return cmp.Compare(b.Score, a.Score) })

	resp, ofDocument := &picketv1.SearchResponse{Snapshot: snapshot}, map[string]uint32{}
	for _, r := range listNaively(req, resp, matches) {
		ofDocument[r.DocumentId]++
		if len(resp.Results) == int(req.Limit) || req.MaxPerDocument > 0 && ofDocument[r.DocumentId] > req.MaxPerDocument {
			continue
		}
		for i, c := range n.documents[r.DocumentId].Chunks {
			if at := uint32(i); at != r.Chunk && max(at, r.Chunk)-min(at, r.Chunk) <= req.Context {
				r.Context = append(r.Context, &picketv1.ContextChunk{Chunk: at, Text: c.Text})
			}
		}
		resp.Results = append(resp.Results, r)
	}
	return resp
}

func weightsOf(query *keyword.Query, visible []*picketv1.Result, reader *keyword.Reader) keyword.Weights {
	census := keyword.NewCensus(query)
	for _, r := range visible {
		reader.Read(r.Title, r.Text)
		reader.WithValues(reader.ReadValues(r.Metadata, nil))
		terms := maps.Collect(reader.Terms)
		census.Add(r.DocumentId, r.Chunk, reader.Length(), func(term keyword.Term) bool { return terms[term] != 0 })
	}
	return census.Weights()
}

// typedRun has loaded and prepared the smallest typed corpus.
func typedRun(t *testing.T) (*run, *naiveWords) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: larkmoor.MinChunks, Claims: larkmoor.MinClaims, Typed: true})
	require.NoError(t, err)
	system := &naiveWords{naive: newNaive(), answers: map[string]*picketv1.SearchResponse{}}
	_, err = Load(t.Context(), system, world, LoadOptions{Parts: 1, Workers: 2, Progress: io.Discard})
	require.NoError(t, err)
	r := &run{Options: brief(), writer: &writer{system: system, world: world, history: model.NewHistory(world)}, failures: map[string]Failure{}}
	r.By = model.ByText
	require.NoError(t, r.prepare(t.Context()))
	return r, system
}

// askFirst asks a run's first searches, as if no others had been asked.
func askFirst(t *testing.T, r *run, searches int) *Report {
	r.log = model.Log{}
	r.questions.Store(0)
	start := time.Now()
	for range searches {
		r.ask(t.Context(), r.question(), time.Now())
	}
	stage := &Stage{Start: start, End: time.Now()}
	stage.Window = r.window(stage.Start, stage.End)
	return r.report([]*Stage{stage})
}

func TestWrongAnswersByWordsAreCaught(t *testing.T) {
	t.Parallel()
	const searches = 120
	r, system := typedRun(t)
	right := askFirst(t, r, searches)
	require.Empty(t, right.Verdict.Examples)
	require.Greater(t, right.Verdict.Compared, searches/2)
	require.Equal(t, right.Verdict.Compared, right.Verdict.Identical)
	require.Positive(t, right.Verdict.ClaimNumbers)
	require.InDelta(t, 1, right.MinRecall(), 0)

	type request = *picketv1.SearchRequest
	type response = *picketv1.SearchResponse
	replace := func(req request, resp response) {
		other := system.search(req)
		resp.Results, resp.Snapshot = other.Results, other.Snapshot
	}
	dropBest := func(_ request, resp response) { resp.Results = resp.Results[1:] }
	rescale := func(_ request, resp response) {
		for _, result := range resp.Results {
			result.Score *= 1.001
		}
	}
	uncap := func(req request, resp response) {
		if req.MaxPerDocument > 0 {
			req = proto.CloneOf(req)
			req.MaxPerDocument = 0
			replace(req, resp)
		}
	}
	otherWords := func(req request, resp response) {
		req = proto.CloneOf(req)
		req.Text = "broker"
		replace(req, resp)
	}
	for _, test := range []struct {
		spoil  func(request, response)
		writes bool // the run was not quiet
		want   string
	}{
		{dropBest, false, "is missing from place"},
		{dropBest, true, "is missing from place"},
		{rescale, false, "wrong score"},
		{rescale, true, ""}, // a chunk that is indexed late may change the weights
		{uncap, true, "over max_per_document"},
		{otherWords, true, "matches none of the words"},
		{func(_ request, resp response) { resp.Results[0].Context = nil }, true, "or context"},
		{func(req request, resp response) {
			if strings.HasPrefix(req.Text, "CLM") {
				resp.Results = nil
			}
		}, true, "comes first"},
	} {
		system.spoil, r.prepared = test.spoil, r.acknowledged()
		if test.writes {
			r.prepared = model.Revisions{}
		}
		verdict := &askFirst(t, r, searches).Verdict
		if test.want == "" {
			require.Empty(t, verdict.Examples)
			require.Less(t, verdict.Identical, verdict.Compared)
		}
		require.Contains(t, strings.Join(verdict.Examples, "\n"), test.want)
	}
}

func TestHybridScoresMustHaveTheFormulaOfTheProtocol(t *testing.T) {
	t.Parallel()
	r, system := typedRun(t)
	r.By = model.ByBoth
	for _, own := range []model.Formula{model.CurrentFormula, model.EarlierFormula} {
		system.besideVector = own == model.CurrentFormula
		clear(system.answers)
		for r.formula = range model.EitherFormula + 1 {
			r.prepared = r.acknowledged()
			examples := strings.Join(askFirst(t, r, 20).Verdict.Examples, "\n")
			if r.formula == own || r.formula == model.EitherFormula {
				require.Empty(t, examples)
			} else {
				require.Contains(t, examples, "wrong score")
			}
		}
	}
}

func TestPastesAreReportedApart(t *testing.T) {
	t.Parallel()
	r, _ := typedRun(t)
	r.Paste, r.RecallSamples = []string{PasteAnyone}, 0
	report := askFirst(t, r, pasteEvery+1)
	stage := report.Stages[0]
	require.Empty(t, report.Verdict.Examples)
	require.Equal(t, pasteEvery-1, stage.All.Count)
	require.Len(t, stage.Pastes, 1)
	require.Equal(t, 2, stage.Pastes[0].Count)
	timed := 0
	for _, row := range stage.Queries[:larkmoor.ShortPaste] {
		timed += row.Count
	}
	require.Equal(t, stage.All.Count, timed)

	for kind := larkmoor.ShortPaste; kind < larkmoor.QueryKinds; kind++ {
		r.ask(t.Context(), r.paste(r.rarestAsker(larkmoor.Staff), kind, model.HeavyLimit), stage.Start)
	}
	report = r.report(report.Stages)
	require.Empty(t, report.Verdict.Examples)
	require.Len(t, stage.Pastes, int(larkmoor.QueryKinds-larkmoor.ShortPaste))
	require.Contains(t, report.String(), "\n64 KiB, with every option ")

	r.Paste = PasteKinds
	for range 20_000 {
		require.NotContains(t, []uint32{r.rarestAsker(larkmoor.Staff), r.rarestAsker(larkmoor.Auditor)}, r.question().User)
	}
}
