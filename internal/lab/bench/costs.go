package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
)

const (
	// With Options.Costs, the cluster is metered for up to this long when idle, with only reads, and with only writes.
	longestPhase = 10 * time.Second
	// A phase is metered once the cluster has had this long to get used to it.
	phaseWarmup = time.Second

	handshakesASecond = 50
)

// RoleUsage is what the nodes of one role used together. Memory is the mean of a node.
type RoleUsage struct {
	Role  string `json:"role"`
	Nodes int    `json:"nodes"`
	// Cost is all that they used, the churn's share included, divided by the reads.
	Cost
	Resident  uint64 `json:"resident_bytes"`
	Anonymous uint64 `json:"anonymous_bytes"`

	eachSecond Cost
}

// RoleCosts tells what the nodes of one role use when idle, and what a read and a write each add to that. Reads and writes
// share messages, so together they may cost less than their sum.
type RoleCosts struct {
	Role       string `json:"role"`
	IdleSecond Cost   `json:"idle_second"`
	Read       Cost   `json:"read"`
	Write      Cost   `json:"write"`
}

// A Metering is what the nodes used in a span of time.
type Metering struct {
	Roles []RoleUsage `json:"roles"`
	// BusiestStore is the replica of either store that had the most TCP segments, and StoreSegments those a second.
	BusiestStore  string  `json:"busiest_store,omitempty"`
	StoreSegments float64 `json:"busiest_store_segments"`
}

// meter waits through a span of time.
func (r *run) meter(ctx context.Context, start, end time.Time) Metering {
	clock.Sleep(ctx, time.Until(start))
	before := make(chan []Usage, 1)
	go func() { before <- r.system.Usage(ctx) }()
	clock.Sleep(ctx, time.Until(end))
	after := r.system.Usage(ctx)
	return meteringOf(<-before, after, end.Sub(start))
}

// meteringOf counts the nodes that answered both times. One that restarted counts from its start.
func meteringOf(before, after []Usage, span time.Duration) (m Metering) {
	for _, now := range after {
		i := slices.IndexFunc(before, func(u Usage) bool { return u.Node == now.Node })
		if i < 0 {
			continue
		}
		used := now.cost().plus(-1, before[i].cost())
		if restarted := math.Abs(now.Started-before[i].Started) > 1 || used.CPU < 0; restarted {
			machine := max(0, used.MachineSegments)
			used = now.cost()
			used.MachineSegments = machine
		}
		used = used.per(span.Seconds())
		role := m.role(now.Role)
		role.Nodes++
		role.eachSecond = role.eachSecond.plus(1, used)
		role.Resident += now.Resident
		role.Anonymous += now.Anonymous
		isStore := now.Role == string(cluster.Permissions) || now.Role == string(cluster.Versions)
		if isStore && used.segments() > m.StoreSegments {
			m.BusiestStore, m.StoreSegments = now.Node, used.segments()
		}
	}
	for i := range m.Roles {
		m.Roles[i].Resident /= uint64(m.Roles[i].Nodes)
		m.Roles[i].Anonymous /= uint64(m.Roles[i].Nodes)
	}
	return m
}

// role returns a role's entry, which it adds if need be.
func (m *Metering) role(name string) *RoleUsage {
	i := slices.IndexFunc(m.Roles, func(u RoleUsage) bool { return u.Role == name })
	if i < 0 {
		i, m.Roles = len(m.Roles), append(m.Roles, RoleUsage{Role: name})
	}
	return &m.Roles[i]
}

// A phase is a span before the stages in which the cluster has one kind of work, or none.
type phase struct {
	Metering
	start, end time.Time
}

// meterPhase calls work, if there is any, with the time at which to stop.
func (r *run) meterPhase(ctx context.Context, name string, work func(end time.Time)) phase {
	fmt.Fprintln(r.Progress, "metering the cluster", name)
	start := time.Now().Add(min(phaseWarmup, r.Warmup))
	end := start.Add(min(longestPhase, r.Duration))
	var working sync.WaitGroup
	defer working.Wait()
	if work != nil {
		working.Go(func() { work(end) })
	}
	return phase{Metering: r.meter(ctx, start, end), start: start, end: end}
}

// meterBeforeChurn meters the idle cluster, and then reads at the first rate.
func (r *run) meterBeforeChurn(ctx context.Context) {
	r.idle = r.meterPhase(ctx, "idle", nil)
	r.reading = r.meterPhase(ctx, "with only reads", func(end time.Time) {
		r.sendReads(ctx, onlyReadsStream, r.Rates[0], time.Now(), end)
	})
}

// writesASecond counts the churn's writes that were due in a span.
func (r *run) writesASecond(start, end time.Time) float64 {
	writes := 0
	for _, t := range []*timings{&r.revocations, &r.grants, &r.puts, &r.retractions, &r.foldersMade, &r.foldersMoved} {
		writes += len(t.within(start, end))
	}
	return float64(writes) / end.Sub(start).Seconds()
}

// costs compares the phases.
func (r *run) costs() (costs []RoleCosts) {
	readsASecond := float64(len(r.timedReads(r.reading.start, r.reading.end))) / r.reading.end.Sub(r.reading.start).Seconds()
	for _, idle := range r.idle.Roles {
		added := func(p *phase) Cost { return p.role(idle.Role).eachSecond.plus(-1, idle.eachSecond) }
		costs = append(costs, RoleCosts{
			Role: idle.Role, IdleSecond: idle.eachSecond, Read: added(&r.reading).per(readsASecond),
			Write: added(&r.writing).per(r.writesASecond(r.writing.start, r.writing.end)),
		})
	}
	return costs
}

// apportion divides the stage's usage among its reads.
func (s *Stage) apportion() {
	readsASecond := float64(max(1, s.All.Count)) / s.End.Sub(s.Start).Seconds()
	for i := range s.Roles {
		s.Roles[i].Cost = s.Roles[i].eachSecond.per(readsASecond)
		s.CPU += s.Roles[i].CPU
	}
}

// shakeHands times bare TCP handshakes with the gateways' machines until more ends. They show how much of a read's wait
// the network and the hosts could explain. It uses the ports for metrics, so that the API sees none of it.
func (r *run) shakeHands(more context.Context) {
	c, ok := r.system.(*Cluster)
	if !ok {
		return
	}
	var addresses []string
	for _, node := range c.metered {
		// Names are looked up beforehand, or the look-up would be timed.
		if address, err := net.ResolveTCPAddr("tcp", node.MetricsAddr); err == nil && node.Role == cluster.Gateway && address.Port != 0 {
			addresses = append(addresses, address.String())
		}
	}
	if len(addresses) == 0 {
		return
	}
	r.untilStopped(handshakeStream, handshakesASecond).run(more, func(time.Time) func() {
		return func() {
			began, dialer := time.Now(), net.Dialer{Timeout: readTimeout}
			conn, err := dialer.DialContext(more, "tcp", addresses[rand.IntN(len(addresses))])
			if err != nil {
				r.handshakes.add(began, forever)
				return
			}
			r.handshakes.add(began, time.Since(began))
			_ = conn.Close() // nothing was sent
		}
	})
}
