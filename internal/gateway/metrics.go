package gateway

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"larkmoor.example/picket/internal/refusal"
)

type metrics struct {
	latency                  *prometheus.HistogramVec
	refusals                 *prometheus.CounterVec
	dropped, topUps, partial prometheus.Counter
}

func newMetrics(g *gateway) *metrics {
	with := promauto.With(g.Metrics)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "picket", Subsystem: "gateway", Name: name, Help: help}
	}
	with.NewCounterFunc(opts("hedges_total", "Calls sent to a second replica because the first was slow."),
		func() float64 { return float64(g.index.Hedges.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("clock_uncertainty_seconds", "The width of the latest clock interval.")),
		func() float64 { return float64(g.health.Load().UncertaintyMicros) / 1e6 })
	return &metrics{
		latency: with.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: "picket", Subsystem: "gateway", Name: "request_seconds", Help: "Time to answer the calls that succeeded.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 1.5, 28),
		}, []string{"procedure"}),
		refusals: with.NewCounterVec(opts("refusals_total", "Calls that failed."), []string{"procedure", "code", "reason"}),
		dropped:  with.NewCounter(opts("candidates_dropped_total", "Candidates that failed the recheck.")),
		topUps:   with.NewCounter(opts("top_ups_total", "Further rounds to the index.")),
		partial:  with.NewCounter(opts("partial_total", "Searches answered with partial set.")),
	}
}

func (m *metrics) refused(procedure string, err error) {
	m.refusals.WithLabelValues(procedure, connect.CodeOf(err).String(), string(refusal.ReasonOf(err))).Inc()
}

func (m *metrics) observe(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		began := time.Now()
		resp, err := next(ctx, req)
		if err != nil {
			m.refused(req.Spec().Procedure, err)
		} else {
			m.latency.WithLabelValues(req.Spec().Procedure).Observe(time.Since(began).Seconds())
		}
		return resp, err
	}
}
