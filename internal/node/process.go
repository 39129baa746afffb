package node

import (
	"context"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport/connlimit"
	"larkmoor.example/picket/internal/schema/wire"
)

// maxScrapers bounds the connections to the metrics port.
const maxScrapers = 64

// serveMetrics serves Prometheus and the probes, and to the node's own host a CPU profile, until ctx ends.
func (p *process) serveMetrics(ctx context.Context, address string) (net.Listener, error) {
	listener, err := openPort(ctx, address)
	if err != nil {
		return nil, err
	}
	p.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerUsage(p.metrics)
	p.registerDisk()
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", livez)
	mux.HandleFunc("GET /readyz", p.probes.readyz)
	mux.Handle("GET /debug/pprof/", localOnly(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", localOnly(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", localOnly(pprof.Trace))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(connlimit.Wrap(listener, maxScrapers, 0.05)) }() // it ends only with Close
	return listener, nil
}

func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served only on loopback", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}

// appendUsage adds the process's own fields to an encoded wire.NodeStatus. Where there is no /proc it adds none.
func appendUsage(status []byte) []byte {
	self, err := procfs.Self()
	if err != nil {
		return status
	}
	memory, _ := self.NewStatus()
	stat, _ := self.Stat()
	usage, _ := (&wire.NodeStatus{ResidentBytes: memory.VmRSS, AnonymousBytes: memory.RssAnon, MajorFaults: uint64(stat.MajFlt)}).MarshalVT()
	return slices.Concat(status, usage)
}

// appendRetention adds what this host's file asks for to an encoded wire.NodeStatus.
func (p *process) appendRetention(status []byte) []byte {
	asked, _ := (&wire.NodeStatus{Retention: p.live.Config().Settings.Retention().Wire()}).MarshalVT()
	return slices.Concat(status, asked)
}

// leastGarbage returns how much a node may allocate between collections, however small its heap is. A gateway's
// garbage is mostly the text that it answers with, so it comes at a rate that follows its processors.
func leastGarbage(role cluster.Role) uint64 {
	const least, perProcessor, most = 96 << 20, 32 << 20, 512 << 20
	if role != cluster.Gateway {
		return least
	}
	return uint64(min(most, max(least, perProcessor*runtime.GOMAXPROCS(0))))
}

// allowedGarbage is a quarter of the live heap, or leastGarbage if that is more. The default of doubling wastes a
// gigabyte on a full mirror, and collects many times a second on a small one. A gateway's collections slow the searches
// that meet them, so it may double, up to twice the least. A mirror has next to no pointers, so a very large one makes
// a collection no dearer, and earns no more.
// A store's heap is mostly small records, which are dear to mark, so it may grow fourfold, by up to four times the least.
func allowedGarbage(role cluster.Role, live uint64) uint64 {
	least := leastGarbage(role)
	switch role {
	case cluster.Gateway:
		return min(max(least, live), 2*least)
	case cluster.Permissions, cluster.Versions:
		return max(least, min(3*live, 4*least), live/4)
	default:
	}
	return max(least, live/4)
}

// paceCollector lets the heap grow by allowedGarbage between collections.
func paceCollector(ctx context.Context, role cluster.Role) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 100; ; {
		metrics.Read(live)
		size := live[0].Value.Uint64() + 1
		// Setting it stops the world, so small drifts are left alone.
		if want := int(min(800, 1+100*allowedGarbage(role, size)/size)); want > percent*3/2 || want < percent*2/3 {
			percent = want
			debug.SetGCPercent(percent)
		}
		if !clock.Sleep(ctx, clock.OnBeat(250*time.Millisecond)) {
			return
		}
	}
}
