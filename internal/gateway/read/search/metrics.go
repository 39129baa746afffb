package search

import (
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

type stepHistograms [steps]prometheus.Observer

func newStepHistograms(with promauto.Factory) (h stepHistograms) {
	all := with.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "picket", Subsystem: "gateway", Name: "search_step_seconds",
		Help: "Time that searches spend in each step.", Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 16),
	}, []string{"step"})
	for s, name := range stepNames {
		h[s] = all.WithLabelValues(name)
	}
	return h
}
