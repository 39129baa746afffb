package node

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func describeUsage(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("picket_node_"+name, help, nil, nil)
}

var (
	segmentsIn      = describeUsage("tcp_segments_in_total", "TCP segments that the node's own sockets received.")
	segmentsOut     = describeUsage("tcp_segments_out_total", "TCP segments that the node's own sockets sent.")
	hostSegmentsIn  = describeUsage("host_tcp_segments_in_total", "TCP segments that its whole host received.")
	hostSegmentsOut = describeUsage("host_tcp_segments_out_total", "TCP segments that its whole host sent.")
	ioCalls         = describeUsage("io_calls_total", "System calls that read or wrote a socket or a file.")
	sleeps          = describeUsage("sleeps_total", "Times that one of its threads waited in the kernel.")
	majorFaults     = describeUsage("major_faults_total", "Times that one of its threads waited for a page from the disk.")
	anonymousBytes  = describeUsage("anonymous_bytes", "The part of its resident memory that no file backs.")
)

// A usageCollector reads the kernel's counts when it is scraped, so it costs nothing in between.
type usageCollector struct {
	mu sync.Mutex
	// sockets has what each open socket had counted at the last scrape, by inode. What a socket carries between its
	// last scrape and its close is not in total.
	sockets map[uint64]segments[uint32]
	total   segments[float64]
}

type segments[T any] struct{ in, out T }

func registerUsage(metrics *prometheus.Registry) { metrics.MustRegister(&usageCollector{}) }

// Describe describes nothing, since which counts there are depends on the kernel.
func (*usageCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *usageCollector) Collect(out chan<- prometheus.Metric) {
	count := func(desc *prometheus.Desc, value float64) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, value)
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	if descriptors, err := self.FileDescriptors(); err == nil {
		total := c.countSegments(descriptors)
		count(segmentsIn, total.in)
		count(segmentsOut, total.out)
	}
	if host, err := self.Snmp(); err == nil && host.InSegs != nil && host.OutSegs != nil {
		count(hostSegmentsIn, *host.InSegs)
		count(hostSegmentsOut, *host.OutSegs)
	}
	if calls, err := self.IO(); err == nil {
		count(ioCalls, float64(calls.SyscR+calls.SyscW))
	}
	if usage := new(unix.Rusage); unix.Getrusage(unix.RUSAGE_SELF, usage) == nil {
		count(sleeps, float64(usage.Nvcsw))
		count(majorFaults, float64(usage.Majflt))
	}
	if memory, err := self.NewStatus(); err == nil {
		out <- prometheus.MustNewConstMetric(anonymousBytes, prometheus.GaugeValue, float64(memory.RssAnon))
	}
}

// countSegments adds what the TCP sockets among the descriptors have carried since the last call.
func (c *usageCollector) countSegments(descriptors []uintptr) segments[float64] {
	c.mu.Lock()
	defer c.mu.Unlock()
	sockets := make(map[uint64]segments[uint32], len(c.sockets))
	for _, descriptor := range descriptors {
		var file unix.Stat_t
		if unix.Fstat(int(descriptor), &file) != nil {
			continue // closed meanwhile
		}
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			continue
		}
		now, before := segments[uint32]{info.Segs_in, info.Segs_out}, c.sockets[file.Ino]
		// The kernel's counts wrap. A step back is another socket that has just taken the descriptor.
		c.total.in += float64(max(0, int32(now.in-before.in)))
		c.total.out += float64(max(0, int32(now.out-before.out)))
		sockets[file.Ino] = now
	}
	c.sockets = sockets
	return c.total
}
