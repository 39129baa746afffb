package bench

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

func newWorld(t *testing.T, chunks int) *larkmoor.World {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: chunks})
	require.NoError(t, err)
	return world
}

func loaded(t *testing.T) (*naive, *larkmoor.World) {
	system, world := newNaive(), newWorld(t, larkmoor.MinChunks)
	for part := range 2 {
		_, err := Load(t.Context(), system, world, LoadOptions{Part: part, Parts: 2, Workers: 2, Progress: io.Discard})
		require.NoError(t, err)
	}
	return system, world
}

func brief() Options {
	o := DefaultOptions()
	o.Rates, o.Warmup, o.Duration, o.EventAt = []float64{150}, 0, time.Second, 300*time.Millisecond
	return o
}

func TestRightAnswersPassRunAfterRun(t *testing.T) {
	system, world := loaded(t)
	for _, change := range []func(*Options){
		func(o *Options) { o.Event = RetractionStorm },
		func(o *Options) { o.Event = ReissueStorm },
		func(o *Options) { o.Event, o.Limit = RemoveGroup, 100 },
		func(o *Options) { o.Filter = map[string]string{"line": "marine"} },
		func(o *Options) { o.Ranges = []larkmoor.Range{{Key: "year", First: "2010", Last: "2014"}} },
		func(o *Options) { o.Op = "get" },
		func(o *Options) { o.Event, o.PauseFor = Leavers, 100*time.Millisecond },
		func(o *Options) { o.Event, o.PauseFor, o.Disposable = Reindex, 200*time.Millisecond, true }, // no run can follow it
	} {
		options := brief()
		change(&options)
		report, err := Run(t.Context(), system, world, options)
		require.NoError(t, err)
		require.Empty(t, report.Verdict.Examples)
		require.Greater(t, report.Verdict.Checked, 50)
		if options.Op == "search" {
			require.InDelta(t, 1, report.MinRecall(), 1e-9)
		}
		require.Regexp(t, `\nRESULT worst_p99_ms=\S+ min_recall=\S+ violations=0 failed=\d+ rate=\d+ cpu_ms=\S+\n$`, report.String())
		require.Greater(t, strings.Count(string(report.Timeline()), "\n"), 1)
		_, err = json.Marshal(report)
		require.NoError(t, err)
	}
}

// changeEveryKey begins a run that follows no schedule, so a planted fault shows however slow the machine is.
func changeEveryKey(t *testing.T, system *naive, world *larkmoor.World) *run {
	r := &run{Options: brief(), writer: &writer{system: system, world: world, history: model.NewHistory(world)}, failures: map[string]Failure{}}
	ctx := t.Context()
	require.NoError(t, r.prepare(ctx))
	require.NoError(t, r.setAll(ctx, sequence[int](0, len(world.Toggles)), func(i int) bool { return !world.Toggles[i].On }))
	require.NoError(t, r.put(ctx, sequence[int](0, 40), 7, 0))
	require.NoError(t, r.retract(ctx, sequence[int](20, 60), true))
	require.NoError(t, r.retract(ctx, sequence[int](60, len(world.Volatile)), false))
	return r
}

// sweep changes every key, and then asks a fixed list of searches.
func sweep(t *testing.T, system *naive, world *larkmoor.World) *Report {
	r := changeEveryKey(t, system, world)
	return askAll(t, r, ownQuestions(r)...)
}

func ownQuestions(r *run) []model.Question {
	questions := make([]model.Question, 300)
	for i := range questions {
		questions[i] = r.question()
	}
	return questions
}

func askAll(t *testing.T, r *run, questions ...model.Question) *Report {
	start := time.Now()
	for _, q := range questions {
		r.ask(t.Context(), q, time.Now())
	}
	stage := &Stage{Start: start, End: time.Now()}
	stage.Window = r.window(stage.Start, stage.End)
	return r.report([]*Stage{stage})
}

func spoilTopTen(spoil func(results []*picketv1.Result)) func(*naive) {
	return func(n *naive) {
		n.spoil = func(resp *picketv1.SearchResponse) error {
			resp.Results = resp.Results[:10]
			spoil(resp.Results)
			return nil
		}
	}
}

func spoilResponse(spoil func(*picketv1.SearchResponse) error) func(*naive) {
	return func(n *naive) {
		n.spoil = spoil
	}
}

// searchForLeak returns a search for a document that a faulty system shows to a user, and a sound one doesn't.
func searchForLeak(t *testing.T, r *run, faulty, sound *naive) model.Question {
	for user := range uint32(len(r.world.Users)) {
		shows, _ := faulty.visibleTo(larkmoor.UserID(user))
		allows, _ := sound.visibleTo(larkmoor.UserID(user))
		for doc := range uint32(r.world.Documents) {
			if id := larkmoor.DocumentID(doc); shows(faulty.documents[id]) && !allows(sound.documents[id]) {
				q := model.Question{Op: model.Probe, User: user, Doc: doc, Limit: r.Limit}
				if place := slices.Index(r.world.Volatile, doc); place >= 0 {
					q.Edition = r.latest(place).Edition
				}
				return q
			}
		}
	}
	require.FailNow(t, "the fault shows nothing that is hidden")
	return model.Question{}
}

func TestPlantedLeaksAreCaught(t *testing.T) {
	sound, world := loaded(t)
	changeEveryKey(t, sound, world)
	for name, test := range map[string]struct {
		plant func(*naive)
		want  string
	}{
		"wall":       {func(n *naive) { n.ignoreWalls = true }, "forbidden"},
		"revocation": {func(n *naive) { n.ignoreRemovals = true }, "forbidden"},
		"level":      {func(n *naive) { clear(n.levels) }, "forbidden"},
		"retraction": {func(n *naive) { n.ignoreRetractions = true }, "retracted"},
		"expiry":     {func(n *naive) { n.ignoreExpiry = true }, "expired"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system, world := loaded(t)
			test.plant(system)
			r := changeEveryKey(t, system, world)
			report := askAll(t, r, searchForLeak(t, r, system, sound))
			require.Contains(t, strings.Join(report.Verdict.Examples, "\n"), test.want)
			require.NotContains(t, report.String(), "violations=0")

			// The benchmark's own questions must come upon it too. Few of them meet a wall.
			system, world = loaded(t)
			test.plant(system)
			r = changeEveryKey(t, system, world)
			var found []string
			for round := 0; round < 20 && len(found) == 0; round++ {
				found = askAll(t, r, ownQuestions(r)...).Verdict.Examples
			}
			require.Contains(t, strings.Join(found, "\n"), test.want)
		})
	}
}

func TestPlantedWrongAnswersAreCaught(t *testing.T) {
	type results = []*picketv1.Result
	for name, test := range map[string]struct {
		plant func(*naive)
		want  string
	}{
		"version":    {spoilTopTen(func(r results) { r[3].Version++ }), "wrong version"},
		"text":       {spoilTopTen(func(r results) { r[3].Text += "." }), "wrong text"},
		"metadata":   {spoilTopTen(func(r results) { r[3].Metadata = nil }), "wrong text"},
		"score":      {spoilTopTen(func(r results) { r[0].Score += 0.03 }), "wrong score"},
		"NaN":        {spoilTopTen(func(r results) { r[0].Score = float32(math.NaN()) }), "wrong score"},
		"duplicate":  {spoilTopTen(func(r results) { r[4] = r[3] }), "twice"},
		"order":      {spoilTopTen(func(r results) { r[4], r[3] = r[3], r[4] }), "out of order"},
		"stranger":   {spoilTopTen(func(r results) { r[0].DocumentId = manifestID }), "no such document"},
		"two tokens": {spoilTopTen(func(r results) { r[0].Snapshot = "1 1 1" }), "differs"},
		"long":       {spoilResponse(func(*picketv1.SearchResponse) error { return nil }), "over the limit"},
		"short":      {spoilResponse(func(r *picketv1.SearchResponse) error { r.Results = r.Results[:9]; return nil }), "only 9 results"},
		"stale":      {spoilResponse(func(r *picketv1.SearchResponse) error { r.Results, r.Snapshot = nil, "1 1 1"; return nil }), "stale snapshot"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system, world := loaded(t)
			test.plant(system)
			report := sweep(t, system, world)
			require.Contains(t, strings.Join(report.Verdict.Examples, "\n"), test.want)
			require.NotContains(t, report.String(), "violations=0")
		})
	}
}

func TestMissedNeighboursLowerRecall(t *testing.T) {
	system, world := loaded(t)
	spoilResponse(func(r *picketv1.SearchResponse) error { r.Results = r.Results[1:11]; return nil })(system)
	report := sweep(t, system, world)
	require.Empty(t, report.Verdict.Examples)
	require.InDelta(t, 0.9, report.Kinds[larkmoor.Manager].Recall, 0.001)
}

func TestRefusedAndPartialAreInfinitelySlow(t *testing.T) {
	for _, spoil := range []func(*picketv1.SearchResponse) error{
		func(*picketv1.SearchResponse) error { return errors.New("refused") },
		func(r *picketv1.SearchResponse) error { r.Results, r.Partial = r.Results[:2], true; return nil },
	} {
		system, world := loaded(t)
		spoilResponse(spoil)(system)
		report := sweep(t, system, world)
		require.Contains(t, report.String(), "RESULT worst_p99_ms=inf ")
		require.Empty(t, report.Verdict.Examples)
	}
}

func TestWrongOrMissingCorpusIsRefused(t *testing.T) {
	system, world := newNaive(), newWorld(t, larkmoor.MinChunks)
	_, err := Run(t.Context(), system, world, brief())
	require.ErrorContains(t, err, "holds no corpus")

	options := LoadOptions{Parts: 2, Workers: 1, Progress: io.Discard}
	_, err = Load(t.Context(), system, world, options)
	require.NoError(t, err)
	_, err = Run(t.Context(), system, world, brief())
	require.ErrorContains(t, err, "every part of the corpus")
	_, err = Load(t.Context(), system, newWorld(t, 20_000), options)
	require.ErrorContains(t, err, "--chunks 10000")

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Load(ended, system, world, options)
	require.ErrorIs(t, err, context.Canceled)
}

func TestEachKindSeesItsShare(t *testing.T) {
	r := runOfNoAnswers(newWorld(t, 2_000_000))
	quality := r.history.Recall(&r.log, model.Terms{}, 40, new(model.Verdict))
	require.InEpsilon(t, 0.0005, quality[larkmoor.Contractor].MeanShare, 0.2)
	for kind, want := range map[larkmoor.Kind][2]float64{larkmoor.Staff: {0.01, 0.05}, larkmoor.Manager: {0.10, 0.25}, larkmoor.Auditor: {0.9, 1}} {
		require.Greater(t, quality[kind].LeastShare, want[0], kind)
		require.Less(t, quality[kind].MostShare, want[1], kind)
	}
	require.InEpsilon(t, 60, r.describe(larkmoor.Staff).MeanPrincipals, 0.15)
	require.Greater(t, r.describe(larkmoor.Manager).MostPrincipals, 1000)
}

func TestLibraryIsOpenToStaffAndNotToContractors(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 1_000_000, Library: true})
	require.NoError(t, err)
	r := runOfNoAnswers(world)
	quality := r.history.Recall(&r.log, model.Terms{}, 20, new(model.Verdict))
	require.InEpsilon(t, 1.0/6, quality[larkmoor.Staff].MeanShare, 0.1)
	require.Less(t, quality[larkmoor.Contractor].MostShare, 0.002)
}

// runOfNoAnswers has asked 5,000 searches of the corpus as it is loaded, and got no results.
func runOfNoAnswers(world *larkmoor.World) *run {
	history := model.NewHistory(world)
	for i, toggle := range world.Toggles {
		history.Flips[i] = []model.Flip{{On: toggle.On}}
	}
	for i := range world.Volatile {
		history.Versions[i] = []model.Version{{Number: 1, Expires: larkmoor.Never}}
	}
	r := &run{Options: brief(), writer: &writer{world: world, history: history}}
	for range 5000 {
		r.log.Add(model.Answer{Question: r.question(), Snapshot: model.Fence(time.Now().UnixMicro())}, nil)
	}
	return r
}
