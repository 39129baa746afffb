package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	maxWorkers  = 8
	pingTimeout = 3 * time.Second
)

var flawKinds = map[trail.FlawKind]Kind{trail.Gap: Gap, trail.Edit: Edit, trail.Unread: Unread}

// Options choose what to verify.
type Options struct {
	// From and To bound when the requests began. Zero is no bound.
	From, To time.Time
	// AllText compares every text hash with the stored content, instead of a sample.
	AllText bool
}

type verifier struct {
	Options
	session *operator.Session
	nodes   copies.Nodes
	// from and to are the range, in microseconds since 1970.
	from, to int64
	// keptSince is the time from which the stores' history and every trail so far are kept.
	keptSince    int64
	stores       [2]*history
	acknowledged acknowledgments
	texts        *texts
	tally        *tally
	// batches are checked side by side.
	batches *errgroup.Group
}

// Run verifies a cluster's trails. An error means that it could not finish.
func Run(ctx context.Context, s *operator.Session, opts Options) (*Report, error) {
	if !opts.To.IsZero() && opts.To.Before(opts.From) {
		return nil, errors.New("--from is later than --to")
	}
	return outrunAging(opts, func(skip float64) (*Report, error) { return attempt(ctx, s, opts, skip) })
}

// outrunAging begins again if a store drops history that an attempt needs. If that keeps happening, the attempts
// leave out a share of the oldest history, which is the next to go. The report says where the checked history begins.
func outrunAging(opts Options, attempt func(skip float64) (*Report, error)) (*Report, error) {
	skips := []float64{0, 0, 0.125, 0.25, 0.5}
	if !opts.From.IsZero() {
		skips = skips[:2]
	}
	for _, skip := range skips {
		if report, err := attempt(skip); !errors.Is(err, past.ErrGone) {
			return report, err
		}
	}
	return nil, errors.New("the stores drop their oldest history faster than it can be checked: give a later --from")
}

func attempt(ctx context.Context, s *operator.Session, opts Options, skip float64) (*Report, error) {
	began := time.Now()
	scratch, err := os.MkdirTemp("", "picket-verify-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }() // it is temporary
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &verifier{Options: opts, session: s, tally: newTally(), to: math.MaxInt64}
	v.nodes = copies.Nodes{
		Config: s.Cluster.Config,
		To:     func(name string) copies.Node { return copies.Remote(s.Peer(name)) },
	}
	if !opts.From.IsZero() {
		v.from = opts.From.UnixMicro()
	}
	if !opts.To.IsZero() {
		v.to = opts.To.UnixMicro()
	}
	if v.texts, err = openTexts(ctx, s); err != nil {
		return nil, err
	}
	for _, of := range token.Stores {
		undo, err := past.OpenScratch(filepath.Join(scratch, fmt.Sprint(int(of))))
		if err != nil {
			return nil, err
		}
		defer undo.Close()
		h, err := openHistory(ctx, s, of, undo)
		if err != nil {
			return nil, err
		}
		if h.keptAfter > 0 && h.keptAfter < h.newest {
			h.keptAfter += uint64(skip * float64(h.newest-h.keptAfter))
		}
		v.stores[of] = h
	}
	if err := v.run(ctx); err != nil {
		return nil, err
	}
	isOutside, err := v.isOutsideLife(ctx, began)
	return v.tally.report(time.Since(began), isOutside), err
}

// isOutsideLife reports whether a range without responses has yet to begin, or ends before the cluster's history does.
func (v *verifier) isOutsideLife(ctx context.Context, now time.Time) (bool, error) {
	if isAhead := v.from > now.UnixMicro(); isAhead || v.tally.r.Responses > 0 || v.To.IsZero() {
		return isAhead, nil
	}
	h := v.stores[token.Versions]
	return h.log.BeginsAfter(ctx, past.Span{First: h.keptAfter, Last: h.newestKnown()}, v.to)
}

func (v *verifier) run(ctx context.Context) error {
	names := cluster.Names(v.session.Cluster.Config().ByRole(cluster.Gateway))
	asked := v.askForAnchors(ctx, names)
	var anchors *trail.Anchors
	if err := operator.Retry(ctx, func() (err error) {
		anchors, err = trail.ReadAnchors(ctx, v.session.Stores[token.Versions])
		return err
	}); err != nil {
		return err
	}
	versions := v.stores[token.Versions]
	versions.keptAfter = max(versions.keptAfter, anchors.Position.KeptAfter)
	if err := anchors.Recall(ctx, versions.log, v.from, v.acknowledged.add); err != nil {
		return err
	}
	v.acknowledged.finish(v.stores)
	if err := v.findKept(ctx, anchors.Restored); err != nil {
		return err
	}
	v.batches, ctx = errgroup.WithContext(ctx)
	v.batches.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	var err error
	for _, name := range anchors.Gateways(names) {
		if err = v.gateway(ctx, anchors, name, asked[name]); err != nil {
			break
		}
	}
	if failed := v.batches.Wait(); failed != nil {
		return failed
	}
	v.checkKept()
	return err
}

// askForAnchors has the gateways anchor all that they have answered, and returns how far that is for those that reply.
func (v *verifier) askForAnchors(ctx context.Context, gateways []string) map[string]*wire.ListTrailResponse {
	asked := map[string]*wire.ListTrailResponse{}
	for _, name := range gateways {
		if v.nodes.Ping(ctx, name, pingTimeout) != nil {
			continue
		}
		if open, err := v.nodes.To(name).List(ctx, &wire.ListTrailRequest{Gateway: name, Anchor: true}); err == nil {
			asked[name] = open
		}
	}
	return asked
}

// findKept finds when the stores' history begins.
func (v *verifier) findKept(ctx context.Context, restored bool) error {
	for _, h := range v.stores {
		at := &wire.Position{KeptAfter: h.keptAfter, Point: &wire.Point{Revision: h.newestKnown()}}
		since, err := h.log.KeptSince(ctx, at, restored, time.Now())
		if err != nil {
			return err
		}
		v.keptSince = max(v.keptSince, since)
	}
	return nil
}

// checkKept fails a range that was asked to begin before what is kept.
func (v *verifier) checkKept() {
	if v.keptSince > v.from {
		v.tally.count(func(r *Report) { r.KeptSince = trail.FormatTime(v.keptSince) })
		if !v.From.IsZero() {
			v.tally.find(Aged, "all gateways", "%s", trail.AgedOut(v.keptSince))
		}
	}
}

func (v *verifier) gateway(
	ctx context.Context,
	anchors *trail.Anchors,
	name string,
	asked *wire.ListTrailResponse,
) error {
	survey := v.nodes.Survey(ctx, name)
	survey.AddArchived(ctx, v.session.Stores[token.Versions], anchors, v.from)
	for _, c := range survey.Chains(anchors) {
		v.keptSince = max(v.keptSince, c.KeptSince(v.stores[token.Versions].keptAfter))
		since := max(c.Latest.GetNewest(), c.Latest.GetBegan())
		if c.ID == asked.GetChain() && c.Latest.GetNumber() < asked.Number && since <= v.to {
			v.tally.find(Unread, name, "chain %016x: it could not anchor its responses %s, so nothing vouches for them",
				c.ID, trail.Window(since, time.Now().UnixMicro()))
		}
		if err := v.chain(ctx, survey, c); errors.Is(err, copies.ErrUnread) && ctx.Err() == nil {
			v.tally.find(Unread, name, "%v", err)
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (v *verifier) chain(ctx context.Context, from *copies.Survey, c *trail.Chain) error {
	b := &batch{}
	earlier := &anchorLog{history: v.stores[token.Versions], chain: c}
	walk := trail.Walk{
		From:      v.from,
		To:        v.to,
		Now:       time.Now().UnixMicro(),
		KeptAfter: v.stores[token.Versions].keptAfter,
		Source:    from,
		Anchor:    func(f trail.Frame) (*wire.Anchor, error) { return earlier.of(ctx, f) },
		FreshAnchor: func(c *trail.Chain) (anchor *wire.Anchor, err error) {
			err = operator.Retry(ctx, func() (err error) {
				anchor, err = trail.FreshAnchor(ctx, v.session.Stores[token.Versions], c)
				return err
			})
			return anchor, err
		},
		Flaw: func(f trail.Flaw) { v.tally.find(flawKinds[f.Kind], c.Gateway, "%s", from.Explain(f).Message) },
		Uncertain: func(message string) {
			v.tally.count(func(r *Report) { r.Uncertain = append(r.Uncertain, c.Gateway+": "+message) })
		},
		Entry: func(f trail.Frame) error {
			r, ok, err := v.admit(ctx, c, f)
			if !ok {
				return err
			}
			if !b.fits(r) {
				err, b = v.submit(ctx, b), &batch{}
			}
			b.add(r)
			return err
		},
	}
	unanchored, err := walk.Run(ctx, c)
	v.tally.count(func(r *Report) { r.Unanchored += int64(unanchored) })
	return cmp.Or(v.submit(ctx, b), err)
}
