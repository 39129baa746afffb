package search

import (
	"context"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/read/search/plan"
)

// A step is a part of a search's time. The steps follow each other, so their times add up.
type step int

const (
	// stepPrepare is parsing the request, embedding its text, and wait_for_index.
	stepPrepare step = iota
	// stepQueue is the wait for a place in the lane.
	stepQueue
	// stepIndex is the rounds for samples and candidates.
	stepIndex
	// stepFence is what is left of the fence after the first of those, and any later wait for the stores.
	stepFence
	// stepRecheck includes any wait for the mirror.
	stepRecheck
	// stepText is opening the winners' text.
	stepText
	// stepCount is listing the documents to count, and reading the facets' values.
	stepCount
	// stepTypos is looking for corrections, and asking for their candidates.
	stepTypos
	// stepTrail is all that follows the answer, which is mostly syncing it to the audit trail.
	stepTrail
	// stepRefused is whichever step ended in an error.
	stepRefused
	steps
)

var stepNames = [steps]string{"prepare", "queue", "index", "fence", "recheck", "text", "count", "typos", "trail", "refused"}

// A Stopwatch times the steps of one request. One goroutine uses it at a time.
type Stopwatch struct {
	histograms     *stepHistograms
	began, lastEnd time.Time
	spent          [steps]time.Duration
	times, rounds  [steps]uint32
	// index counts the request's rounds, of which so many were counted when the last step ended.
	index   fanout.Rounds
	counted uint32
	trace   []taken
}

// A taken action has the count of rounds before it.
type taken struct {
	plan.Action
	before uint32
}

type stopwatchKey struct{}

// Time starts a stopwatch for the searches that are given the context.
func (s *Service) Time(ctx context.Context) (context.Context, *Stopwatch) {
	w := s.stopwatchOf(ctx)
	return context.WithValue(ctx, stopwatchKey{}, w), w
}

// stopwatchOf starts one if the context has none.
func (s *Service) stopwatchOf(ctx context.Context) *Stopwatch {
	if w, ok := ctx.Value(stopwatchKey{}).(*Stopwatch); ok {
		return w
	}
	now := time.Now()
	return &Stopwatch{histograms: &s.metrics.steps, began: now, lastEnd: now}
}

func (w *Stopwatch) end(s step) {
	now := time.Now()
	took := now.Sub(w.lastEnd)
	w.histograms[s].Observe(took.Seconds())
	w.spent[s], w.times[s], w.lastEnd = w.spent[s]+took, w.times[s]+1, now
	rounds := w.index.Count()
	w.rounds[s], w.counted = w.rounds[s]+rounds-w.counted, rounds
}

func (w *Stopwatch) begin(action plan.Action) {
	if w.trace == nil {
		w.trace = make([]taken, 0, 16)
	}
	w.trace = append(w.trace, taken{action, w.index.Count()})
}

// endAction ends the step that an action is, if it is one. The time of the others goes to the next step.
func (w *Stopwatch) endAction(action plan.Action) {
	switch action {
	case plan.Ask, plan.Weigh, plan.AskUnweighed, plan.AskAgain, plan.AskByText, plan.TopUpSamples, plan.TopUp, plan.AwaitShards:
		w.end(stepIndex)
	case plan.Begin, plan.Refence, plan.RefenceForText, plan.CatchUp, plan.CatchUpWithSurvey:
		w.end(stepFence)
	case plan.Recheck:
		w.end(stepRecheck)
	case plan.Open:
		w.end(stepText)
	case plan.List:
		w.end(stepCount)
	case plan.Survey, plan.RecheckSurvey, plan.TopUpSurvey, plan.AwaitSurveyed, plan.Choose, plan.Respell:
		w.end(stepTypos)
	default:
	}
}

// Trace names the actions that the search took, each with a star for each of its rounds to the index.
func (w *Stopwatch) Trace() string {
	names, after := make([]string, len(w.trace)), w.index.Count()
	for i, t := range slices.Backward(w.trace) {
		names[i], after = t.String()+strings.Repeat("*", int(after-t.before)), t.before
	}
	return strings.Join(names, " ")
}

// Stop ends the last step with the request's outcome, and returns the time of all.
func (w *Stopwatch) Stop(err error) time.Duration {
	if err != nil {
		w.end(stepRefused)
	} else {
		w.end(stepTrail)
	}
	return w.lastEnd.Sub(w.began)
}

// Profile lists the steps that were taken.
func (w *Stopwatch) Profile() (stages []*picketv1.Stage) {
	for s, name := range stepNames {
		if w.times[s] > 0 {
			stages = append(stages, &picketv1.Stage{
				Name: name, Milliseconds: float64(w.spent[s].Microseconds()) / 1000, Times: w.times[s], IndexRounds: w.rounds[s],
			})
		}
	}
	return stages
}
