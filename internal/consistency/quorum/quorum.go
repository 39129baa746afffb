// Package quorum decides which of a store's replies to a poll make a majority.
// Fences and acknowledgments both use it, so that any two of them intersect.
//
// Counting replies is not enough, because two processes may answer under one name: a
// replica that was replaced can wake, and a data directory can be copied. Package
// consistency says how rosters of incarnations tell them apart.
package quorum

import (
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// ErrDisagreement says why enough replies made no majority.
var ErrDisagreement = refusal.Unavailable(refusal.NoMajority,
	"those that did have been replaced, are of different histories, or lack writes that this node has seen")

// Replies has a place for each replica of a store, which is nil until it has replied.
type Replies []*wire.PollResponse

// Size is the number of replicas in a majority.
func (r Replies) Size() int { return len(r)/2 + 1 }

// Majority returns replicas that make a majority, or nil. They all agree with each
// other, and one at least is sure that the store has what the asker has witnessed.
func (r Replies) Majority() []int {
	members := make([]int, 0, r.Size())
	for set := range uint(1) << len(r) {
		if bits.OnesCount(set) != r.Size() {
			continue
		}
		members = members[:0]
		for replica := range r {
			if set&(1<<replica) != 0 && r.Agrees(replica, members) {
				members = append(members, replica)
			}
		}
		if len(members) == r.Size() && slices.ContainsFunc(members, func(i int) bool { return !r[i].Unsure }) {
			return members
		}
	}
	return nil
}

// Agrees reports whether a replica has replied, and its reply counts together with each of the others'.
func (r Replies) Agrees(replica int, others []int) bool {
	history := r[replica].GetPoint().GetHistory()
	if history == 0 || !r.fits(replica) {
		return false
	}
	for _, other := range others {
		if r[other].Point.History != history || !r.knows(replica, other) || !r.knows(other, replica) {
			return false
		}
	}
	return true
}

// fits reports whether a replica has the same idea as the asker of how many replicas there are, and which it is.
func (r Replies) fits(replica int) bool {
	reply := r[replica]
	return reply.Roster == nil || len(reply.Roster.Incarnations) == len(r) && int(reply.Replica) == replica
}

// knows reports whether one replica's roster has the incarnation that replied for another.
func (r Replies) knows(replica, other int) bool {
	return Incarnation(r[replica].Roster, other) == Incarnation(r[other].Roster, other) ||
		planted.On(planted.AnyLifeCounts)
}

// Highest returns the highest point that the members have applied.
func (r Replies) Highest(members []int) *wire.Point {
	highest := r[members[0]].Point
	for _, member := range members {
		if point := r[member].Point; point.Revision > highest.Revision {
			highest = point
		}
	}
	return highest
}

// Incarnation returns the nonce of the replica's incarnation in a roster, or 0.
func Incarnation(roster *wire.Roster, replica int) uint64 {
	if incarnations := roster.GetIncarnations(); replica < len(incarnations) {
		return incarnations[replica]
	}
	return 0
}
