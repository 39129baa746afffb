package audit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A cluster that was restored from an archive can say who saw what in the clusters before it. Their anchors and
// history are gone, so their chains are checked only by their own hashes, and by the archive's encryption.

func ofEarlierClusters(all []copies.Archived, anchors *trail.Anchors) []copies.Archived {
	return slices.DeleteFunc(slices.Clone(all), func(a copies.Archived) bool {
		return !anchors.Restored || token.SameOrigin(a.Cluster, anchors.Position.Point.History)
	})
}

func gatewaysOf(all []copies.Archived) []string {
	gateways := map[string]bool{}
	for _, a := range all {
		gateways[a.Gateway] = true
	}
	return slices.Sorted(maps.Keys(gateways))
}

// addEarlierClusters searches their trails if the range begins before this cluster was released. Its own history says
// nothing of that, since a standby's overlaps the old cluster's service.
func (s *Service) addEarlierClusters(ctx context.Context, anchors *trail.Anchors, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse) {
	from, _ := rangeOf(req)
	released := anchors.Released
	if anchors.Restored && released == 0 {
		if _, err := s.Snapshot(ctx); refusal.ReasonOf(err) == refusal.Held { // the old cluster may serve even now
			released = s.Clock.Now().UnixMicro()
		}
	}
	if !anchors.Restored || released != 0 && from >= released {
		return
	}
	if released != 0 {
		// Unless their trails are found, nothing is known of the time before.
		unknown := &picketv1.TrailProblem{Message: trail.AgedOut(released)}
		if resp.Problems = withLatestAging(append(resp.Problems, unknown)); resp.Problems[0] != unknown && anchors.Position.KeptAfter > 0 {
			return // the release itself has outlived history_keep
		}
	} else if anchors.Position.KeptAfter > 0 {
		return // release 0.3.0 recorded no time, so the start of the history stands for it
	}
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	if err := s.scanEarlierClusters(ctx, anchors, req, resp); err != nil {
		resp.Problems = append(resp.Problems, &picketv1.TrailProblem{Message: "the trail from before the restore was not searched: " + refusal.Message(err)})
	}
}

func (s *Service) scanEarlierClusters(ctx context.Context, anchors *trail.Anchors, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse) error {
	from, _ := rangeOf(req)
	all, err := s.nodes.FindOwed(ctx, s.Stores[token.Versions], from)
	if all = ofEarlierClusters(all, anchors); err != nil || len(all) == 0 {
		return err
	}
	if err := s.scanning.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.scanning.Release(1)
	oldest := oldestEntry(ctx, all)
	if oldest == math.MaxInt64 {
		return ctx.Err()
	}
	keptSince := oldest / 1000 * 1000
	resp.Problems = slices.DeleteFunc(resp.Problems, func(p *picketv1.TrailProblem) bool { return p.Gateway == "" })
	if from < keptSince {
		resp.Problems = withLatestAging(append(resp.Problems, &picketv1.TrailProblem{Message: trail.AgedOut(keptSince)}))
	}
	for _, gateway := range gatewaysOf(all) {
		source := copies.ArchivedTrail{}
		for _, a := range all {
			if a.Gateway == gateway {
				source[a.Segment] = append(source[a.Segment], a)
			}
		}
		walk := s.newWalk(gateway, source, req, resp)
		walk.Source = salvaged{source, walk.Flaw}
		walk.From, walk.FreshAnchor = max(walk.From, keptSince), func(*trail.Chain) (*wire.Anchor, error) { return &wire.Anchor{}, nil }
		for _, c := range new(trail.Anchors).Chains(gateway, maps.Keys(source), 0, 0) {
			walk.Entry = s.entryVisitor(c, req, resp)
			if _, err := walk.Run(ctx, c); err != nil {
				walk.Flaw(trail.Flaw{Message: err.Error()})
			}
		}
		resp.Uncertain = append(resp.Uncertain, &picketv1.TrailProblem{
			Gateway: gateway, Message: "in the cluster before the restore, it may have sent responses that it had yet to archive",
		})
	}
	return ctx.Err()
}

// A salvaged trail reports what it lacks, which no anchor would show, and gives the rest.
type salvaged struct {
	copies.ArchivedTrail
	report func(trail.Flaw)
}

func (t salvaged) Read(ctx context.Context, of trail.Segment) ([]byte, error) {
	return t.Salvage(ctx, of, func(err error) { t.report(trail.Flaw{Message: err.Error()}) }), ctx.Err()
}

func (t salvaged) ReadOwn(ctx context.Context, of trail.Segment) ([]byte, error) {
	return t.Salvage(ctx, of, func(error) {}), ctx.Err()
}

// oldestEntry returns when the first archived response that can be read began, or math.MaxInt64 if there is none.
func oldestEntry(ctx context.Context, all []copies.Archived) int64 {
	type owner struct {
		cluster uint64
		gateway string
	}
	oldest, seen := int64(math.MaxInt64), map[owner]bool{}
	for _, a := range all {
		if seen[owner{a.Cluster, a.Gateway}] {
			continue
		}
		seen[owner{a.Cluster, a.Gateway}] = true
		source := copies.TrailOf(all, a.Cluster, a.Gateway)
		inOrder := func(a, b trail.Segment) int {
			return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Before, b.Before))
		}
		for _, s := range slices.SortedFunc(maps.Keys(source), inOrder) {
			data := source.Salvage(ctx, s, func(error) {})
			// A gateway that stopped before its first response has left a segment without any.
			if summary, _, _ := trail.Summarize(s, data, func(trail.Frame) error { return nil }); summary.Oldest > 0 && summary.Oldest < math.MaxInt64 {
				oldest = min(oldest, summary.Oldest)
				break
			}
		}
	}
	return oldest
}
