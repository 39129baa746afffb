// Package verify checks the gateways' trails against the stores' history.
//
// It reads each chain in order and cuts it into batches. For a batch it reads
// only the users, groups, folders and documents that the batch names, as they
// were between its oldest and newest snapshot. So its memory depends on neither
// the corpus nor the range; the changes since the range began go to disk.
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

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

const maxWorkers = 8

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
	stores  [2]*history
	texts   *texts
	tally   *tally
	// batches are checked side by side.
	batches *errgroup.Group
}

// Run verifies a cluster's trails. An error means that it could not finish.
func Run(ctx context.Context, s *operator.Session, opts Options) (*Report, error) {
	if !opts.To.IsZero() && opts.To.Before(opts.From) {
		return nil, errors.New("--from is later than --to")
	}
	began := time.Now()
	scratch, err := os.MkdirTemp("", "picket-verify-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }() // it is temporary
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &verifier{Options: opts, session: s, tally: newTally()}
	if v.texts, err = openTexts(ctx, s); err != nil {
		return nil, err
	}
	for _, of := range token.Stores {
		undo, err := past.OpenScratch(filepath.Join(scratch, fmt.Sprint(int(of))))
		if err != nil {
			return nil, err
		}
		defer undo.Close()
		if v.stores[of], err = openHistory(ctx, s, of, undo); err != nil {
			return nil, err
		}
	}
	if err := v.run(ctx); errors.Is(err, past.ErrGone) {
		return nil, errors.New("a store dropped the oldest part of its history meanwhile: run it again, or give a later --from")
	} else if err != nil {
		return nil, err
	}
	return v.tally.report(time.Since(began)), nil
}

func (v *verifier) run(ctx context.Context) error {
	// Have all that was answered before now anchored. A gateway that fails here is reported below.
	names := cluster.Names(v.session.Cluster.Config().ByRole(cluster.Gateway))
	for _, name := range names {
		_, _ = (gateway{v.session.Peer(name)}).list(ctx, true)
	}
	var anchors *trail.Anchors
	if err := operator.Retry(ctx, func() (err error) {
		anchors, err = trail.ReadAnchors(ctx, v.session.Stores[token.Versions])
		return err
	}); err != nil {
		return err
	}
	v.batches, ctx = errgroup.WithContext(ctx)
	v.batches.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	var err error
	for _, name := range anchors.Gateways(names) {
		if err = v.gateway(ctx, anchors, name); err != nil {
			break
		}
	}
	if failed := v.batches.Wait(); failed != nil {
		return failed
	}
	return err
}

func (v *verifier) gateway(ctx context.Context, anchors *trail.Anchors, name string) error {
	g := gateway{v.session.Peer(name)}
	listing, err := g.list(ctx, false)
	if _, exists := v.session.Cluster.Config().Node(name); err != nil && exists { // a former gateway's chains show as gaps
		v.tally.find(Unread, name, "its trail can't be read: %v", err)
		return ctx.Err()
	}
	for _, c := range anchors.Chains(name, listing) {
		if err := v.chain(ctx, g, c); errors.Is(err, errUnread) && ctx.Err() == nil {
			v.tally.find(Unread, name, "%v", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) chain(ctx context.Context, g gateway, c *trail.Chain) error {
	b := &batch{}
	earlier := &anchorLog{history: v.stores[token.Versions], chain: c}
	walk := trail.Walk{
		To: math.MaxInt64, KeptAfter: v.stores[token.Versions].keptAfter, Read: g.read,
		Anchor: func(f trail.Frame) (*wire.Anchor, error) { return earlier.of(ctx, f) },
		Anchored: func(c *trail.Chain) (anchored bool, err error) {
			err = operator.Retry(ctx, func() (err error) {
				anchored, err = trail.Anchored(ctx, v.session.Stores[token.Versions], c)
				return err
			})
			return anchored, err
		},
		Flaw: func(f trail.Flaw) {
			kind := Gap
			if f.Edit {
				kind = Edit
			}
			v.tally.find(kind, c.Gateway, "%s", f.Message)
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
	if !v.From.IsZero() {
		walk.From = v.From.UnixMicro()
	}
	if !v.To.IsZero() {
		walk.To = v.To.UnixMicro()
	}
	unanchored, err := walk.Run(ctx, c)
	v.tally.count(func(r *Report) { r.Unanchored += int64(unanchored) })
	return cmp.Or(v.submit(ctx, b), err)
}

// bucketsOf returns the buckets that the rule reads in a store.
func bucketsOf(of token.Store) record.Set {
	buckets := record.Through(record.Partitions - 1)
	if of == token.Permissions {
		buckets.Add(record.Folders)
		buckets.Add(record.Principals)
	}
	return buckets
}
