package search

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	dropped, topUps, partial prometheus.Counter
	steps                    stepHistograms
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		opts := prometheus.CounterOpts{Namespace: "picket", Subsystem: "gateway", Name: name, Help: help}
		return with.NewCounter(opts)
	}
	return metrics{
		dropped: counter("candidates_dropped_total", "Candidates that failed the recheck."),
		topUps:  counter("top_ups_total", "Further rounds to the index."),
		partial: counter("partial_total", "Searches answered with partial set."),
		steps:   newStepHistograms(with),
	}
}

// A step is a part of a search's time. The steps follow each other, so their times add up.
type step int

const (
	// stepIndex is the first round to the index.
	stepIndex step = iota
	// stepFence is what is left of the fence after that.
	stepFence
	// stepRecheck includes any wait for the mirror.
	stepRecheck
	// stepText is opening the winners' text, and any further round.
	stepText
	stepCount
)

type stepHistograms [stepCount]prometheus.Observer

func newStepHistograms(with promauto.Factory) (h stepHistograms) {
	all := with.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "picket", Subsystem: "gateway", Name: "search_step_seconds",
		Help: "Time that searches spend in each step.", Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 16),
	}, []string{"step"})
	for s, name := range [stepCount]string{"index", "fence", "recheck", "text"} {
		h[s] = all.WithLabelValues(name)
	}
	return h
}

// A stopwatch times the steps of one search.
type stopwatch struct {
	histograms *stepHistograms
	lastEnd    time.Time
}

func (h *stepHistograms) start() stopwatch { return stopwatch{h, time.Now()} }

func (w *stopwatch) end(s step) {
	now := time.Now()
	w.histograms[s].Observe(now.Sub(w.lastEnd).Seconds())
	w.lastEnd = now
}
