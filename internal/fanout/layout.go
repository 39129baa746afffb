package fanout

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A Layout is one placement, ready for use.
type Layout struct {
	Placement *wire.Placement
	// shards are those that own a partition or are taking one over.
	shards []*shard
	// bySlice has those of them that have part of each keyword.Slice.
	bySlice map[keyword.Slice][]*shard
	config  *cluster.Config
}

// FirstPlacement deals the partitions out to the shards in turn.
func FirstPlacement(shards []int) *wire.Placement {
	p := &wire.Placement{Generation: 1, Owner: make([]uint32, keys.Partitions)}
	for i := range p.Owner {
		p.Owner[i] = uint32(shards[i%len(shards)])
	}
	return p
}

// Layout reads the value of keys.PlacementKey. With none, it is the first placement.
func (x *Index) Layout(value []byte) (l *Layout, err error) {
	l = &Layout{config: x.config()}
	if len(value) == 0 {
		l.Placement = FirstPlacement(l.config.Shards())
	} else if l.Placement, err = keys.ParsePlacement(value); err != nil {
		return nil, err
	}
	numbers := slices.Concat(l.Placement.Owner, l.Placement.Next)
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		s := x.shard(int(number))
		s.own(l.Placement)
		l.shards = append(l.shards, s)
	}
	l.bySlice = map[keyword.Slice][]*shard{keyword.Everything: l.shards}
	for i, number := range slices.Concat(l.Placement.Owner, l.Placement.Next) {
		slice := keyword.SliceOf(keys.Bucket(i % keys.Partitions))
		if s := x.shard(int(number)); !slices.Contains(l.bySlice[slice], s) {
			l.bySlice[slice] = append(l.bySlice[slice], s)
		}
	}
	return l, nil
}

// own tells a shard which partitions are its own. Only those count when its replicas are compared. While it takes
// over others, one replica is always ahead in loading them, and would otherwise get all of the searches.
func (s *shard) own(p *wire.Placement) {
	var owned coverage
	for partition, owner := range p.Owner {
		if owner == uint32(s.number) {
			keys.Set(owned[:]).Add(keys.Bucket(partition))
		}
	}
	s.owned.Store(&owned)
	for _, r := range s.replicas {
		if !r.unready.Load() {
			r.covered.Store(s.countOwned(r.progress.Load().GetCovers()))
		}
	}
}

// countOwned counts the shard's own partitions in a set.
func (s *shard) countOwned(covers []byte) (n int32) {
	owned := s.owned.Load()
	if owned == nil {
		return int32(countCovered(covers))
	}
	for i, b := range covers[:min(len(covers), len(owned))] {
		n += int32(bits.OnesCount8(b & owned[i]))
	}
	return n
}

// IsCurrent reports whether a layout was made under the present configuration. An older one still works, but
// doesn't use the replicas that have been added since.
func (x *Index) IsCurrent(l *Layout) bool { return l.config == x.config() }

// Whole reports whether this host's configuration lists every shard of the layout.
func (l *Layout) Whole() bool {
	return !slices.ContainsFunc(l.shards, func(s *shard) bool { return len(s.replicas) == 0 })
}

func (l *Layout) owns(s *shard) bool { return slices.Contains(l.Placement.Owner, uint32(s.number)) }

// Home returns the shard that searches a document.
func (l *Layout) Home(doc string) int { return int(l.Placement.Owner[keys.Partition(doc)]) }

// LacksContent reports whether every shard has a replica in service, and yet none has all the content of some partition.
func (l *Layout) LacksContent() bool {
	isInService := func(r *replica) bool { return r.up() && r.progress.Load() != nil }
	isDown := func(s *shard) bool { return l.owns(s) && !slices.ContainsFunc(s.replicas, isInService) }
	return !slices.ContainsFunc(l.shards, isDown) && !l.Reachable(token.Pair{})
}

// Reachable reports whether the replicas that last answered, and had need, search every partition between them.
func (l *Layout) Reachable(need token.Pair) bool {
	var all coverage
	for _, s := range l.shards {
		for _, r := range s.replicas {
			if p := r.progress.Load(); r.up() && p != nil && pairOf(p).Covers(need) {
				all.add(p.Covers)
			}
		}
	}
	return all.whole()
}
