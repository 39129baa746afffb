package trail

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/wire"
)

const anchorPrefix = "trail/"

// AnchorKey is the key, in the version store, of a chain's wire.Anchor.
func AnchorKey(gateway string, chain uint64) []byte {
	return record.Control.Key(fmt.Sprintf("%s%s/%016x", anchorPrefix, gateway, chain))
}

// Anchor returns the record of a head.
func (h Head) Anchor(revision uint64, end wire.Anchor_End) *wire.Anchor {
	return &wire.Anchor{Number: h.Number, Hash: h.Hash[:], Oldest: h.Oldest, Newest: h.Newest, Revision: revision, End: end}
}

// A Chain is what the store and the disk each say of one chain.
type Chain struct {
	Gateway string
	ID      uint64
	// Latest is nil if the store doesn't know the chain.
	Latest *wire.Anchor
	// Segments are in order.
	Segments []Segment
	// Written is set while a gateway writes the chain: entries past it may be half written.
	Written *uint64
}

// Anchors is the latest anchor of each chain, at one revision.
type Anchors struct {
	Position *wire.Position
	latest   map[string]map[uint64]*wire.Anchor // by gateway and chain
}

// ReadAnchors returns anchors no older than any that was acknowledged before the call.
func ReadAnchors(ctx context.Context, versions *store.Client) (*Anchors, error) {
	fence, err := versions.Latest(ctx)
	if err != nil {
		return nil, err
	}
	found, err := versions.Get(ctx, &wire.GetRequest{Prefixes: [][]byte{record.Control.Key(anchorPrefix)}, AtLeast: fence.Revision})
	if err != nil {
		return nil, err
	}
	a := &Anchors{Position: found.Position, latest: map[string]map[uint64]*wire.Anchor{}}
	for _, op := range found.Ops {
		gateway, id, _ := strings.Cut(string(record.Name(op.Key)[len(anchorPrefix):]), "/")
		chain, err := strconv.ParseUint(id, 16, 64)
		anchor := &wire.Anchor{}
		if err = cmp.Or(err, anchor.UnmarshalVT(op.Value)); err != nil {
			return nil, fmt.Errorf("the anchor %q: %w", record.Name(op.Key), err)
		}
		if a.latest[gateway] == nil {
			a.latest[gateway] = map[uint64]*wire.Anchor{}
		}
		a.latest[gateway][chain] = anchor
	}
	return a, nil
}

// Anchored reports whether the store has an anchor of a chain now.
func Anchored(ctx context.Context, versions *store.Client, c *Chain) (bool, error) {
	a, err := ReadAnchors(ctx, versions)
	return err == nil && a.latest[c.Gateway][c.ID] != nil, err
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

// Chains joins a gateway's anchors with its files, which must have been listed
// after the anchors were read. The oldest chain comes first.
func (a *Anchors) Chains(gateway string, listing *wire.ListTrailResponse) []*Chain {
	var chains []*Chain
	byID := map[uint64]*Chain{}
	of := func(id uint64) *Chain {
		if byID[id] == nil {
			byID[id] = &Chain{Gateway: gateway, ID: id, Latest: a.latest[gateway][id]}
			chains = append(chains, byID[id])
		}
		return byID[id]
	}
	for id := range a.latest[gateway] {
		of(id)
	}
	for _, name := range listing.Files {
		if s, ok := ParseName(name); ok {
			of(s.Chain).Segments = append(of(s.Chain).Segments, s)
		}
	}
	if open := byID[listing.Chain]; open != nil {
		open.Written = &listing.Number
	}
	for _, c := range chains {
		slices.SortFunc(c.Segments, func(a, b Segment) int { return cmp.Compare(a.Before, b.Before) })
	}
	slices.SortFunc(chains, func(a, b *Chain) int {
		return cmp.Or(cmp.Compare(a.Latest.GetOldest(), b.Latest.GetOldest()), cmp.Compare(a.ID, b.ID))
	})
	return chains
}

// Expired reports whether the chain has ended, and the store no longer keeps the history of its time.
func (c *Chain) Expired(keptAfter uint64) bool {
	if c.Latest == nil {
		return c.Segments[len(c.Segments)-1].Revision < keptAfter
	}
	return c.Latest.End != wire.Anchor_END_OPEN && c.Latest.Revision < keptAfter
}

// Recover returns the anchor that ends a chain which was left open. It goes on
// from the latest anchor for as long as the files do, so a loss stays visible.
func (c *Chain) Recover(dir Dir, revision uint64) *wire.Anchor {
	head := Head{Number: c.Latest.Number, Oldest: c.Latest.Oldest, Newest: c.Latest.Newest}
	copy(head.Hash[:], c.Latest.Hash)
	link := head.Hash // it passes through segments' names too
	for i, s := range c.Segments {
		if i+1 < len(c.Segments) && c.Segments[i+1].Before <= head.Number {
			continue
		}
		data, _ := dir.readSynced(s) // what can't be read is not vouched for
		for f := range frames(data) {
			if f.Before != link {
				continue
			}
			if link = f.Hash; f.offset != firstFrame {
				head.advance(f)
			}
		}
	}
	return head.Anchor(revision, wire.Anchor_END_RECOVERED)
}

// vouches reports whether an anchor is of this very frame.
func vouches(anchor *wire.Anchor, f Frame) bool { return bytes.Equal(anchor.Hash, f.Hash[:]) }
