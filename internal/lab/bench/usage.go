package bench

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
)

const scrapeTimeout = 2 * time.Second

// Usage is what one node has used.
type Usage struct {
	Node, Role string
	// Started tells a node's processes apart.
	Started             float64
	CPU                 time.Duration
	Resident, Anonymous uint64
	// ShardCalls counts the searches that an index node has served.
	ShardCalls float64
	Counts
}

// Counts are the kernel's, and hold still where times don't. They are zero for a node that doesn't give them.
type Counts struct {
	// TCP segments of the node's own sockets.
	SegmentsIn  float64 `json:"segments_in"`
	SegmentsOut float64 `json:"segments_out"`
	// MachineSegments are all that its machine sent and received, if no other node runs there.
	MachineSegments float64 `json:"machine_segments,omitempty"`
	// IOCalls are the system calls that read or write. Most of the others put a thread to sleep, or end that.
	IOCalls float64 `json:"io_calls"`
	Sleeps  float64 `json:"sleeps"`
}

// segments are the machine's where they are known, and otherwise the node's own.
func (c Counts) segments() float64 { return max(c.MachineSegments, c.SegmentsIn+c.SegmentsOut) }

// A Cost is CPU time and counts, for some amount of work.
type Cost struct {
	CPU Millis `json:"cpu_ms"`
	Counts
}

// plus returns c and a multiple of another cost.
func (c Cost) plus(times float64, other Cost) Cost {
	c.CPU += Millis(times) * other.CPU
	c.SegmentsIn += times * other.SegmentsIn
	c.SegmentsOut += times * other.SegmentsOut
	c.MachineSegments += times * other.MachineSegments
	c.IOCalls += times * other.IOCalls
	c.Sleeps += times * other.Sleeps
	return c
}

// per divides a cost among some units of work, and is zero if there were none.
func (c Cost) per(units float64) Cost {
	if units == 0 {
		return Cost{}
	}
	return Cost{}.plus(1/units, c)
}

func (u *Usage) cost() Cost { return Cost{CPU: millis(u.CPU), Counts: u.Counts} }

// Usage implements System. It reads the nodes' metrics, which they serve alike in every release.
func (c *Cluster) Usage(ctx context.Context) []Usage {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	usage := make([]Usage, len(c.metered))
	var scraping sync.WaitGroup
	for i, node := range c.metered {
		scraping.Go(func() {
			if values := scrape(ctx, node.MetricsAddr); values != nil {
				usage[i] = usageOf(node, values, hasOwnHost(node, c.metered))
			}
		})
	}
	scraping.Wait()
	return slices.DeleteFunc(usage, func(u Usage) bool { return u.Node == "" })
}

func hasOwnHost(node cluster.Node, all []cluster.Node) bool {
	shares := func(other cluster.Node) bool { return other.Name != node.Name && other.Host() == node.Host() }
	return !net.ParseIP(node.Host()).IsLoopback() && !slices.ContainsFunc(all, shares)
}

func usageOf(node cluster.Node, values map[string]float64, ownHost bool) Usage {
	u := Usage{
		Node: node.Name, Role: string(node.Role), Started: values["process_start_time_seconds"],
		CPU:      time.Duration(values["process_cpu_seconds_total"] * float64(time.Second)),
		Resident: uint64(values["process_resident_memory_bytes"]), Anonymous: uint64(values["picket_node_anonymous_bytes"]),
		ShardCalls: values["picket_index_search_seconds_count"],
		Counts: Counts{
			SegmentsIn: values["picket_node_tcp_segments_in_total"], SegmentsOut: values["picket_node_tcp_segments_out_total"],
			IOCalls: values["picket_node_io_calls_total"], Sleeps: values["picket_node_sleeps_total"],
		},
	}
	if ownHost {
		u.MachineSegments = values["picket_node_host_tcp_segments_in_total"] + values["picket_node_host_tcp_segments_out_total"]
	}
	return u
}

// scraper uses no proxy, and asks for no compression, which would cost a node CPU.
var scraper = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// scrape returns a node's metrics that have no labels, or nil if it doesn't answer.
func scrape(ctx context.Context, address string) map[string]float64 {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	resp, err := scraper.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(resp.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	if lines.Err() != nil || resp.StatusCode != http.StatusOK {
		return nil
	}
	return values
}
