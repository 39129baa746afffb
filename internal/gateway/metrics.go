package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write"
)

type metrics struct {
	latency      *prometheus.HistogramVec
	refusals     *prometheus.CounterVec
	readsRefused atomic.Uint64
}

var latencyBuckets = prometheus.ExponentialBuckets(0.00025, 1.5, 28)

func newMetrics(g *gateway) *metrics {
	with := promauto.With(g.Metrics)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "picket", Subsystem: "gateway", Name: name, Help: help}
	}
	with.NewCounterFunc(opts("hedges_total", "Calls sent to a second replica because the first was slow."),
		func() float64 { return float64(g.Index.Hedges.Load()) })
	with.NewCounterFunc(opts("shared_searches_total", "Costly searches that several replicas of a shard have shared."),
		func() float64 { return float64(g.Index.SharedSearches.Load()) })
	with.NewCounterFunc(opts("fetch_rounds_total", "Further rounds to the index, only for text."),
		func() float64 { return float64(g.Index.FetchRounds.Load()) })
	with.NewCounterFunc(opts("search_read_bytes_total", "Bytes that searches have read from the index."),
		func() float64 { return float64(g.Index.SearchBytes.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("clock_uncertainty_seconds", "The width of the latest clock interval.")),
		func() float64 { return float64(g.health.Load().UncertaintyMicros) / 1e6 })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("ready", "1 if a search would be served.")),
		func() float64 { return map[bool]float64{true: 1}[g.health.Load().Ready && !g.slowness().stepsAside()] })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("open_questions", "The questions that picket review lists.")),
		func() float64 { return float64(g.writes.Queue.Load().GetTotal()) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("oldest_question_seconds", "The age of the oldest open question, or 0.")),
		func() float64 { return write.AgeOfOldest(g.writes.Queue.Load(), g.Clock.Now()).Seconds() })
	g.Metrics.MustRegister(sourceMetrics(g.sourceAges))
	for s, name := range map[token.Store]string{token.Permissions: "permission", token.Versions: "version"} {
		with.NewGaugeFunc(prometheus.GaugeOpts(opts(name+"_revision", "The "+name+" revision in the mirror.")), func() float64 {
			m, err := g.Follower.Mirror()
			if err != nil {
				return 0
			}
			return float64(m.Progress().Closed[s].Revision)
		})
	}
	return &metrics{
		latency: with.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: "picket", Subsystem: "gateway", Name: "request_seconds", Help: "Time to answer the calls that succeeded.",
			Buckets: latencyBuckets,
		}, []string{"procedure"}),
		refusals: with.NewCounterVec(opts("refusals_total", "Calls that failed."), []string{"procedure", "code", "reason"}),
	}
}

func (m *metrics) refused(procedure string, err error) {
	code := connect.CodeOf(err)
	m.refusals.WithLabelValues(procedure, code.String(), string(refusal.ReasonOf(err))).Inc()
	if strings.Contains(procedure, picketv1connect.SearchServiceName) && (code == connect.CodeUnavailable || code == connect.CodeResourceExhausted) {
		m.readsRefused.Add(1)
	}
}

// searchBuckets counts the answered searches in each of latencyBuckets, and then those above all.
func (m *metrics) searchBuckets() (counts []uint64) {
	var metric dto.Metric
	_ = m.latency.WithLabelValues(picketv1connect.SearchServiceSearchProcedure).(prometheus.Metric).Write(&metric) // a histogram's never fails
	below := uint64(0)
	for _, bucket := range metric.GetHistogram().GetBucket() {
		counts, below = append(counts, bucket.GetCumulativeCount()-below), bucket.GetCumulativeCount()
	}
	return append(counts, metric.GetHistogram().GetSampleCount()-below)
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
