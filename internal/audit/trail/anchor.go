package trail

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const anchorPrefix = "trail/"

// AnchorKey is the key, in the version store, of a chain's wire.Anchor.
func AnchorKey(gateway string, chain uint64) []byte {
	return keys.Control.Key(fmt.Sprintf("%s%s/%016x", anchorPrefix, gateway, chain))
}

// Anchor returns the record of a head.
func (h Head) Anchor(revision uint64, end wire.Anchor_End) *wire.Anchor {
	return &wire.Anchor{
		Number:   h.Number,
		Hash:     h.Hash[:],
		Oldest:   h.Oldest,
		Newest:   h.Newest,
		Revision: revision,
		End:      end,
	}
}

// Anchors is the latest anchor of each chain, at one revision.
type Anchors struct {
	Position *wire.Position
	// Restored says that the cluster was made from a backup, which holds no trail.
	Restored bool
	// Released is when it then began to serve, in microseconds since 1970, or 0 if that is not recorded.
	Released int64
	latest   map[string]map[uint64]*wire.Anchor // by gateway and chain
	// deleted has the chains whose anchors only the store's history holds.
	deleted map[uint64]bool
}

// ReadAnchors returns anchors no older than any that was acknowledged before the call.
func ReadAnchors(ctx context.Context, versions *store.Client) (*Anchors, error) {
	fence, err := versions.Fence(ctx)
	if err != nil {
		return nil, err
	}
	found, err := versions.Get(ctx, &wire.GetRequest{
		Keys: [][]byte{
			keys.RestoredKey,
			keys.ArchiveSourceKey,
			keys.ReleasedKey,
		},
		Prefixes: [][]byte{keys.Control.Key(anchorPrefix)},
		AtLeast:  fence.Revision,
	})
	if err != nil {
		return nil, err
	}
	a := &Anchors{Position: found.Position, latest: map[string]map[uint64]*wire.Anchor{}, deleted: map[uint64]bool{}}
	for _, op := range found.Ops {
		if bytes.Equal(op.Key, keys.ReleasedKey) {
			a.Released, _ = binary.Varint(op.Value)
			continue
		}
		if bytes.Equal(op.Key, keys.RestoredKey) || bytes.Equal(op.Key, keys.ArchiveSourceKey) { // a standby has only the second
			a.Restored = true
			continue
		}
		gateway, chain, anchor, err := parseAnchor(op)
		if err != nil {
			return nil, err
		}
		a.set(gateway, chain, anchor)
	}
	return a, nil
}

func parseAnchor(op *wire.Op) (gateway string, chain uint64, anchor *wire.Anchor, err error) {
	gateway, id, _ := strings.Cut(string(keys.Name(op.Key)[len(anchorPrefix):]), "/")
	chain, err = strconv.ParseUint(id, 16, 64)
	anchor = &wire.Anchor{}
	if err = cmp.Or(err, anchor.UnmarshalVT(op.Value)); err != nil {
		return "", 0, nil, fmt.Errorf("the anchor %q: %w", keys.Name(op.Key), err)
	}
	return gateway, chain, anchor, nil
}

// Latest returns nil if the store doesn't know the chain.
func (a *Anchors) Latest(gateway string, chain uint64) *wire.Anchor { return a.latest[gateway][chain] }

// AnyOpen reports whether a gateway has a chain whose end is not anchored.
func (a *Anchors) AnyOpen(gateway string) bool {
	for _, anchor := range a.latest[gateway] {
		if anchor.GetEnd() == wire.Anchor_END_OPEN {
			return true
		}
	}
	return false
}

func (a *Anchors) set(gateway string, chain uint64, anchor *wire.Anchor) {
	if a.latest[gateway] == nil {
		a.latest[gateway] = map[uint64]*wire.Anchor{}
	}
	a.latest[gateway][chain] = anchor
}

// Recall reads the anchors that the store's history has since a time, and puts back any that has been
// deleted, lowered or backdated. It also gives each to seen, in the order of their writing.
func (a *Anchors) Recall(ctx context.Context, log past.Log, since int64, seen func(*wire.Anchor)) error {
	return log.FromOldest(ctx, a.Position, func(keptAfter uint64) error {
		kept := past.Span{First: keptAfter, Last: a.Position.Point.Revision}
		after, err := log.RevisionAt(ctx, kept, since-slowest.Microseconds())
		if err != nil {
			return err
		}
		return a.recallAfter(ctx, log, after, seen)
	})
}

func (a *Anchors) recallAfter(ctx context.Context, log past.Log, after uint64, seen func(*wire.Anchor)) error {
	for through := a.Position.Point.Revision; after < through; {
		changes, reached, err := log.Page(ctx, after, keys.NewSet(keys.Control), true)
		if err != nil {
			return err
		}
		for _, change := range changes {
			for _, op := range change.Ops {
				if change.Revision > through || !isAnchor(op) {
					continue
				}
				if err := a.recallOp(op, seen); err != nil {
					return err
				}
			}
		}
		after = reached
	}
	return nil
}

func isAnchor(op *wire.Op) bool { return bytes.HasPrefix(op.Key, keys.Control.Key(anchorPrefix)) }

func (a *Anchors) recallOp(op *wire.Op, seen func(*wire.Anchor)) error {
	if op.Existed {
		gateway, chain, replaced, err := parseAnchor(&wire.Op{Key: op.Key, Value: op.Old})
		if err != nil {
			return err
		}
		a.recall(gateway, chain, replaced)
	}
	if op.Deleted {
		return nil
	}
	gateway, chain, anchor, err := parseAnchor(op)
	if err == nil {
		a.recall(gateway, chain, anchor)
		seen(anchor)
	}
	return err
}

// SetsAnchorBack reports whether an op deletes, lowers or backdates an anchor, or may. Between such ops a chain's
// anchors only rise, so Recall puts back the same ones if its log has no others.
func SetsAnchorBack(op *wire.Op) bool {
	if !isAnchor(op) {
		return false
	}
	var was, is wire.Anchor
	malformed := was.UnmarshalVT(op.Old) != nil || is.UnmarshalVT(op.Value) != nil
	return malformed || op.Deleted || is.Number < was.Number || is.Revision < was.Revision
}

func (a *Anchors) recall(gateway string, chain uint64, earlier *wire.Anchor) {
	keptAfter, latest := a.Position.KeptAfter, a.latest[gateway][chain]
	switch {
	case earlier.Revision < keptAfter: // its chain may have aged out
	case latest == nil:
		a.deleted[chain] = true
		a.set(gateway, chain, earlier)
	case earlier.Number > latest.Number || latest.Revision < keptAfter || a.deleted[chain] && earlier.Number == latest.Number:
		a.set(gateway, chain, earlier)
	}
}

// FreshAnchor returns the anchor that the store has of a chain now, or nil.
func FreshAnchor(ctx context.Context, versions *store.Client, c *Chain) (*wire.Anchor, error) {
	a, err := ReadAnchors(ctx, versions)
	if err != nil {
		return nil, err
	}
	return a.Latest(c.Gateway, c.ID), nil
}

// Gateways returns the given gateways and those that have ever had a chain, sorted.
func (a *Anchors) Gateways(given []string) []string {
	all := slices.Clone(given)
	for gateway := range a.latest {
		all = append(all, gateway)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Chains joins a gateway's anchors with its segments, which must have been listed after the anchors were read.
// The oldest chain comes first. open is the chain that the gateway is writing, and written its last entry on disk.
func (a *Anchors) Chains(gateway string, segments iter.Seq[Segment], open, written uint64) []*Chain {
	var chains []*Chain
	byID := map[uint64]*Chain{}
	of := func(id uint64) *Chain {
		if byID[id] == nil {
			byID[id] = &Chain{Gateway: gateway, ID: id, Latest: a.latest[gateway][id], deleted: a.deleted[id]}
			byID[id].Foreign = byID[id].Latest == nil && a.known(id)
			chains = append(chains, byID[id])
		}
		return byID[id]
	}
	for id := range a.latest[gateway] {
		of(id)
	}
	for s := range segments {
		of(s.Chain).Segments = append(of(s.Chain).Segments, s)
	}
	if c := byID[open]; c != nil {
		c.Written = &written
	}
	for _, c := range chains {
		slices.SortFunc(c.Segments, func(a, b Segment) int { return cmp.Compare(a.Before, b.Before) })
	}
	slices.SortFunc(chains, func(a, b *Chain) int {
		return cmp.Or(cmp.Compare(a.Latest.GetOldest(), b.Latest.GetOldest()), cmp.Compare(a.ID, b.ID))
	})
	return chains
}

// known reports whether any gateway has anchored a chain.
func (a *Anchors) known(chain uint64) bool {
	for _, chains := range a.latest {
		if chains[chain] != nil {
			return true
		}
	}
	return false
}

// vouches reports whether an anchor is of this very frame.
func vouches(anchor *wire.Anchor, f Frame) bool { return bytes.Equal(anchor.Hash, f.Hash[:]) }
