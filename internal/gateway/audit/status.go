package audit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// anchorOverdue outlasts an election.
	anchorOverdue = 10 * time.Second
	// statusTimeout is how long a status waits for a keeper. One that is slower fails picket status itself.
	statusTimeout = 500 * time.Millisecond
)

// A tidyReport is what the latest pass over this gateway's trail, and those of retired gateways, found.
type tidyReport struct {
	// chain is the one that was open when the pass began. The end of a chain may be the loss of its files.
	chain *chain
	// problem is empty if all of it was on two nodes.
	problem string
	// starts has the nodes that had copies or were silent, and which start of theirs answered, or 0.
	starts map[string]uint64
	// config is the cluster as it was. A node that leaves takes its copies with it, and other zones need other copies.
	config *cluster.Config
	// tooNear has the nodes that share more of the gateway's fate than a keeper of its trail needs to.
	tooNear []string
}

// Faults returns what picket status must fail for, although reads go on.
func (s *Service) Faults(ctx context.Context) (faults []string) {
	c := s.chain.Load()
	if c == nil { // Ready says why
		return nil
	}
	// The second copy keeps these responses, but nothing would show that both copies had been rewritten.
	if f := c.failure.Load(); f != nil && time.Since(f.since) > anchorOverdue {
		faults = append(faults, "it can't anchor its audit trail in the version store: "+refusal.Message(f.cause))
	}
	// An operator who waits for status between one disk and the next must never lose both copies.
	if report := s.tidied.Load(); report == nil || report.chain != c ||
		report.config != s.Cluster.Config() || s.anyRestarted(ctx, report.starts) {
		select {
		case s.tidyNow <- struct{}{}:
		default:
		}
		faults = append(faults, "it is counting the copies of its audit trail")
	} else if report.problem != "" {
		faults = append(faults, "part of its audit trail is not yet on two nodes: "+report.problem)
	} else if len(report.tooNear) > 0 && slices.Contains(report.tooNear, c.stream.Keeper()) {
		c.stream.Review()
		faults = append(faults, "the newest part of its audit trail is not yet in a second zone or on a second host")
	}
	return faults
}

// anyRestarted reports whether any of the nodes has started again, perhaps with another disk.
// One that has fallen silent may have too, at an address that this gateway has yet to learn.
func (s *Service) anyRestarted(ctx context.Context, starts map[string]uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var restarted atomic.Bool
	var calls sync.WaitGroup
	for name, start := range starts {
		calls.Go(func() {
			now, _ := s.nodes.To(name).List(ctx, &wire.ListTrailRequest{}) // a silent node's start is 0
			_, current := s.Cluster.Config().Node(name)
			if !current || now.GetStart() != start {
				restarted.Store(true)
			}
		})
	}
	calls.Wait()
	return restarted.Load()
}
