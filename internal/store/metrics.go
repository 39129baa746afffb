package store

import (
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"larkmoor.example/picket/internal/store/disk"
)

type metrics struct {
	writes   *prometheus.HistogramVec
	repairs  prometheus.Counter
	scrubbed prometheus.Counter
	scrubs   prometheus.Counter
}

func newMetrics(s *server) *metrics {
	factory := promauto.With(s.cfg.Metrics)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "picket_store_" + name, Help: help}, value)
	}
	truth := map[bool]float64{true: 1}
	gauge("ready", "1 if the replica is serving and caught up.", func() float64 { return truth[s.current().Problem == ""] })
	gauge("leader", "1 if the replica leads.", func() float64 { return truth[s.current().Leading] })
	gauge("disk_full", "1 while a write waits for space.", func() float64 { return truth[disk.IsFull(s.fs.Blocked())] })
	gauge("disk_failing", "1 while the disk refuses a read or a write for another reason.", func() float64 {
		blocked := s.fs.Blocked()
		return truth[blocked != nil && !disk.IsFull(blocked)]
	})
	gauge("disk_slow", "1 while the disk or the host is much slower than a peer's.", func() float64 { return truth[s.slowDisk.Load() != nil] })
	gauge("damaged", "1 while damage has been found and not repaired.", func() float64 {
		return truth[s.damage.Load() != nil]
	})
	gauge("term", "The Raft term.", func() float64 { return float64(s.current().Term) })
	gauge("revision", "The applied revision.", func() float64 { return float64(s.current().Applied) })
	gauge("log_bytes", "The size of the Raft log.", func() float64 { return float64(s.current().LogBytes) })
	return &metrics{
		writes: factory.NewHistogramVec(prometheus.HistogramOpts{Name: "picket_store_write_seconds",
			Help: "From a write's arrival until it is applied or refused.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15)}, []string{"code"}),
		repairs: factory.NewCounter(prometheus.CounterOpts{Name: "picket_store_repairs_total",
			Help: "Times that damaged files were set aside."}),
		scrubbed: factory.NewCounter(prometheus.CounterOpts{Name: "picket_store_scrubbed_bytes_total",
			Help: "Bytes read back from the disk to check them."}),
		scrubs: factory.NewCounter(prometheus.CounterOpts{Name: "picket_store_scrubs_total",
			Help: "Times that all files were read back and found sound."}),
	}
}

func (m *metrics) wrote(began time.Time, err error) {
	code := "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	m.writes.WithLabelValues(code).Observe(time.Since(began).Seconds())
}
