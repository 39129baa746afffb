package audit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// Passes are tidyEvery apart, and a millisecond more for each segment, since each is listed.
	tidyEvery = 5 * time.Second
	// Each pass asks every node, so in a large cluster they are askNodeEvery apart for each node.
	askNodeEvery = 50 * time.Millisecond
	// restartGrace is how long a silent node is taken to be restarting, with its copies, before others are made.
	restartGrace = 30 * time.Second
	// mendFor ends a pass's copying, so that the next sees which nodes have come back.
	mendFor = 30 * time.Second
	// Copies that look alike are compared no more often than scrubEvery, and one in scrubShare at each pass.
	scrubEvery, scrubShare = 24 * time.Hour, 5000
)

// A tidier ends the chains that a crash left open, makes lost copies again, mends damaged ones, and deletes what
// has outlived the stores' history. It does so for its own gateway, and for any that has left the cluster.
type tidier struct {
	*Service
	// allHeard is when every node last answered, or the gateway's start.
	allHeard time.Time
	checked  map[trail.Segment]check
	// complete has, for each gateway, the last survey of its trail that every node answered.
	complete map[string]*copies.Survey
}

func newTidier(s *Service) *tidier {
	return &tidier{Service: s, allHeard: time.Now(), checked: map[trail.Segment]check{}, complete: map[string]*copies.Survey{}}
}

// A check says that a segment's copies were made to agree, and how they looked before.
type check struct {
	at     time.Time
	copies []copies.Copy
}

// A pass is one round of tidying one gateway's trail.
type pass struct {
	*tidier
	survey  *copies.Survey
	anchors *trail.Anchors
	began   time.Time
	scrubs  int
	// unfinished says that work is left, which needs no waiting for.
	unfinished bool
	// postponed says that some copies were not made, in case a silent node has them.
	postponed bool
}

func (s *Service) keepTidy(ctx context.Context) {
	t := newTidier(s)
	for clock.Sleep(ctx, retryPause) {
		step := t.tidy
		if s.chain.Load() == nil { // until there is one, a new chain would look like one that a crash left open
			if step = t.makeRoom; !s.hasFailed.Load() {
				continue
			}
		}
		wait, err := step(ctx)
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("tidying the audit trail will be tried again", "cause", err)
		}
		select {
		case <-time.After(wait):
		case <-s.tidyNow:
		case <-ctx.Done():
		}
	}
}

// makeRoom only deletes what has outlived the history, which takes no room. The disk may be too full for a new chain.
func (t *tidier) makeRoom(ctx context.Context) (wait time.Duration, err error) {
	anchors, err := trail.ReadAnchors(ctx, t.Stores[token.Versions])
	if err == nil && anchors.Position.KeptAfter > 0 {
		err = t.newPass(ctx, anchors, t.Node.Name).pruneAll(ctx)
	}
	return time.Second, err
}

// tidy returns how long to wait before the next time.
func (t *tidier) tidy(ctx context.Context) (wait time.Duration, err error) {
	anchors, err := trail.ReadAnchors(ctx, t.Stores[token.Versions])
	if err != nil {
		return time.Second, err
	}
	t.keptAfter.Store(anchors.Position.KeptAfter)
	config, open := t.Cluster.Config(), t.chain.Load()
	own := t.newPass(ctx, anchors, t.Node.Name)
	if len(own.survey.Silent) == 0 {
		t.allHeard = time.Now()
	}
	silent := slices.Collect(maps.Keys(own.survey.Silent))
	err = own.run(ctx)
	report := own.report(open, err)
	report.config, report.tooNear = config, own.survey.TooNear()
	for _, gateway := range anchors.Gateways(cluster.Names(config.ByRole(cluster.Gateway))) {
		if _, current := config.Node(gateway); !current {
			other := t.newPass(ctx, anchors, gateway)
			failed := other.run(ctx)
			if err = errors.Join(err, failed); config.IsRetired(gateway) {
				report.problem = cmp.Or(report.problem, other.report(open, failed).problem)
				maps.Copy(report.starts, other.survey.Starts)
			}
		} else if slices.Contains(silent, gateway) && anchors.Position.KeptAfter > 0 {
			err = errors.Join(err, t.newPass(ctx, anchors, gateway).pruneAll(ctx))
		}
	}
	t.tidied.Store(report)
	if own.unfinished {
		return 0, err
	}
	wait = min(max(tidyEvery, time.Duration(len(config.Nodes))*askNodeEvery), config.Settings.HistoryKeep/16)
	if err != nil {
		wait = min(wait, time.Second)
	}
	return wait + time.Duration(own.survey.Segments())*time.Millisecond, err
}

func (t *tidier) newPass(ctx context.Context, anchors *trail.Anchors, gateway string) *pass {
	survey := t.nodes.Survey(ctx, gateway)
	if len(survey.Silent) == 0 {
		t.complete[gateway] = survey
	}
	return &pass{
		tidier:  t,
		survey:  survey,
		anchors: anchors,
		began:   time.Now(),
		scrubs:  1 + survey.Segments()/scrubShare,
	}
}

func (p *pass) run(ctx context.Context) error {
	if err := p.survey.Unreachable(); err != nil {
		return err
	}
	chains := p.survey.Chains(p.anchors)
	// The anchors were read before the listing that names the open chain, so all other chains in them are older.
	if p.survey.Gateway == p.Node.Name &&
		!slices.ContainsFunc(chains, func(c *trail.Chain) bool { return c.Written != nil }) {
		p.unfinished = true
		return nil
	}
	err := p.pruneAll(ctx)
	for _, c := range slices.Backward(chains) {
		if c.Foreign || c.Expired(p.anchors.Position.KeptAfter) {
			continue
		}
		switch {
		case c.Written != nil:
			p.confirmAnchor(c)
		case p.survey.Gateway != p.Node.Name && !p.Cluster.Config().IsRetired(p.survey.Gateway):
			// It may have been added since this host's cluster.json, so nothing is known of how its chains end.
			if !c.Ended() {
				continue
			}
		default:
			if failed := p.end(ctx, c); failed != nil {
				err = errors.Join(err, failed)
				continue // mending would hide that the gateway's disk had lost something
			}
		}
		err = errors.Join(err, p.mend(ctx, c))
	}
	return err
}

func (p *pass) report(open *chain, err error) *tidyReport {
	report := &tidyReport{chain: open, starts: p.survey.Starts}
	switch {
	case err != nil:
		report.problem, _, _ = strings.Cut(err.Error(), "\n")
	case p.unfinished:
		report.problem = "it is being copied"
	case p.postponed:
		report.problem = "a node that may have it does not answer"
	}
	return report
}

func (p *pass) pruneAll(ctx context.Context) (err error) {
	keptAfter := p.anchors.Position.KeptAfter
	// An anchor outlasts its chain's files, so that an audit can tell exactly which responses have aged out.
	historyKeep := time.Duration(p.anchors.Position.HistoryKeepMs) * time.Millisecond
	forgetBefore := p.Clock.Now().Add(-historyKeep).Add(-historyKeep).UnixMicro()
	for _, c := range p.survey.Chains(p.anchors) {
		aged, _ := c.SplitAged(keptAfter)
		for _, s := range aged {
			delete(p.checked, s)
		}
		err = errors.Join(err, p.survey.Prune(ctx, aged))
		if c.Latest != nil && c.Expired(keptAfter) && historyKeep > 0 && c.Latest.Newest < forgetBefore {
			err = errors.Join(err, p.writeAnchor(ctx, c.Gateway, c.ID, c.Latest, nil))
		}
	}
	return err
}

// end anchors the rest of a chain that this process is not writing. The anchor says whether more may have been
// lost. If a clone of the gateway is still writing the chain, its next anchor opens it again.
func (p *pass) end(ctx context.Context, c *trail.Chain) error {
	if c.Latest.GetEnd() == wire.Anchor_END_CLOSED {
		return nil
	}
	if c.Ended() && (len(c.Segments) == 0 || p.unchanged(c.Segments[len(c.Segments)-1])) {
		return nil
	}
	next, err := c.Recover(ctx, p.survey, p.anchors.Position.Point.Revision, p.Clock.Now().UnixMicro())
	if next == nil {
		return err
	}
	if next.LostAt == 0 {
		if err := p.keeper.Dir(c.Gateway).Sync(c.Segments[len(c.Segments)-1]); err != nil {
			return err
		}
	}
	expected := c.Latest
	if expected == nil {
		expected = &wire.Anchor{} // which stands for no record
	}
	if err := p.writeAnchor(ctx, c.Gateway, c.ID, expected, next); err != nil {
		return err
	}
	if next.LostAt != c.Latest.GetLostAt() {
		p.Log.Error("the end of a chain of the audit trail may have been lost with its disk",
			"gateway", c.Gateway, "window", trail.Window(max(next.Newest, next.Began), next.LostAt))
	}
	c.Latest = next
	return nil
}

// unchanged reports whether a segment's copies look as they did when they were last made to agree.
func (p *pass) unchanged(s trail.Segment) bool {
	return slices.Equal(p.checked[s].copies, p.survey.Copies(s))
}

// mend goes through a chain's segments, newest first.
func (p *pass) mend(ctx context.Context, c *trail.Chain) (err error) {
	_, segments := c.SplitAged(p.anchors.Position.KeptAfter)
	if !c.Ended() && len(segments) > 0 { // the newest may be growing, and is the stream's
		segments = segments[:len(segments)-1]
	}
	for _, s := range slices.Backward(segments) {
		lacking := func() []string { return p.lackingNow(s) }
		hasSurplus := len(p.survey.Surplus(s)) > 0
		if !hasSurplus && len(lacking()) == 0 && !p.needsComparing(c, s) {
			continue
		}
		if time.Since(p.began) > mendFor {
			p.unfinished = true
			break
		}
		var failed error
		if hasSurplus {
			failed = p.survey.DropSurplus(ctx, s)
		} else {
			failed = p.survey.MendOnAny(ctx, s, lacking)
		}
		if failed != nil {
			err = failed
			continue
		}
		p.checked[s] = check{time.Now(), p.survey.Copies(s)}
	}
	return err
}

// lackingNow leaves out the nodes whose copies are put off.
func (p *pass) lackingNow(s trail.Segment) []string {
	lacking := p.survey.Lacking(s)
	if all := len(lacking); p.awaitsRestart(s) {
		lacking = slices.DeleteFunc(lacking, func(node string) bool { return node != p.survey.Gateway })
		p.postponed = p.postponed || len(lacking) < all
	}
	return lacking
}

// awaitsRestart reports whether a node that may have a copy of the segment may only be restarting.
func (p *pass) awaitsRestart(s trail.Segment) bool {
	isSilent := func(c copies.Copy) bool { return p.survey.Silent[c.Node] != nil }
	before := p.complete[p.survey.Gateway]
	return time.Since(p.allHeard) < restartGrace && len(p.survey.Silent) > 0 &&
		(before == nil || slices.ContainsFunc(before.Copies(s), isSilent))
}

// needsComparing reports whether a segment's copies differ in size, or have their turn to be scrubbed.
func (p *pass) needsComparing(c *trail.Chain, s trail.Segment) bool {
	all := p.survey.Copies(s)
	if slices.ContainsFunc(all, func(other copies.Copy) bool { return other.Size != all[0].Size }) && !p.unchanged(s) {
		return true
	}
	last := p.checked[s]
	if last.at.IsZero() && c.Written != nil { // it has only just been sent
		last.at = time.Now()
	}
	p.checked[s] = check{last.at, all}
	if p.scrubs == 0 || time.Since(last.at) < scrubEvery {
		return false
	}
	p.scrubs--
	return true
}
