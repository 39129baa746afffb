package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
)

// Seals. A clean stop marks the disk as the last state of its incarnation, which needs no peer, so all can stop at once.
//
// The replica's seal. A replica that starts on such a disk has forgotten nothing, unless a later incarnation has joined.
// That one would be on the rosters of half of the peers, so the seal holds once most of the peers vouch for it.
//
// The store's seal. If a replica and most of its peers have sealed the same roster, they were all stopped at one time.
// The first of them to join again then found a majority behind, so whatever followed those disks began with a hearing.
// A hearing breaks the seal before it ends: it has most of each group of witnesses sync a point that those disks lack.
//
// Those witnesses may have gone back too, and then no disk that is up can tell. Memory can: whatever followed ran on a
// majority of the replicas, and changed their notes. So a store that starts on such disks, with the notes of a majority
// to confirm them, needs to hear only most of each group, and not every gateway. The witnesses still catch a run that the
// notes can't have seen, as on other machines. journal/starting-with-a-majority.md has the whole argument.

// sealProtocol is the first in which every hearing breaks the seal.
const sealProtocol = 6

// Times, in ticks. Safety rests on none of them.
const (
	// lastPeerTicks is how long a sealed replica waits for its last peer, which has the best log if the others went back.
	lastPeerTicks = 20
	// lastWitnessTicks is how long a sealed store waits for witnesses that it can do without.
	lastWitnessTicks = 60
	// lastSyncTicks is how long a hearing waits for more syncs than it needs.
	lastSyncTicks = 10
)

// readSeal must run after readNote, and before anything is written to the log. Any later incarnation that used the disk has changed the roster.
func (r *Replica) readSeal() {
	if seal := r.log.Header().Seal; seal != nil && seal.Incarnation == r.predecessor {
		r.seal = proto.CloneOf(seal)
		r.seal.Confirmed = r.lastOnMachine == seal.Incarnation || planted.On(planted.UnconfirmedSeal)
	}
}

// saveSeal is for a replica that has gone silent at or above its minimum log. Its log and roster never change again.
func (r *Replica) saveSeal() error {
	seal := &wire.Seal{Incarnation: r.incarnation}
	unheard := slices.ContainsFunc(r.hearFromTerms, func(term uint64) bool { return !r.heard(term) })
	if r.serving && !unheard && r.pendingDoubt() == 0 || planted.On(planted.SealedUnheard) { // or the stop would hide a loss
		seal.Roster, seal.Witnesses = digest(r.roster.Incarnations), r.digestWitnesses(r.listWitnesses())
	}
	return r.log.SaveSeal(seal)
}

// sealHonoured reports whether the disk is the last state of the last incarnation that joined.
func (r *Replica) sealHonoured() bool {
	vouchers := r.vouchers()
	if planted.On(planted.UnvouchedSeal) {
		vouchers = r.answers() + 1
	}
	return r.seal != nil && 2*vouchers > len(r.peers) && r.ticks >= lastPeerTicks
}

// storeIsSealed reports whether enough of the running replicas started on the disks of one clean stop, since which
// there has been no hearing and no change of witnesses.
func (r *Replica) storeIsSealed(list WitnessList) bool {
	seals := []*wire.Seal{r.seal}
	for _, p := range r.peers {
		seals = append(seals, p.seal)
	}
	witnesses, alike, confirmed := r.digestWitnesses(list), map[string]int{}, map[string]int{}
	for _, seal := range seals {
		if !bytes.Equal(seal.GetWitnesses(), witnesses) {
			continue
		}
		stop := string(seal.Roster)
		if alike[stop]++; seal.Confirmed {
			confirmed[stop]++
		}
		if alike[stop] > min(len(r.peers), r.majority()) && confirmed[stop] >= r.majority() {
			return true
		}
	}
	return false
}

func (r *Replica) digestWitnesses(list WitnessList) []byte {
	groups := list.groups()
	for i, group := range groups {
		groups[i] = slices.Sorted(slices.Values(group))
	}
	return digest(r.lineage.GetHeardTerm(), r.lineage.GetForkedTerm(), groups)
}

func digest(values ...any) []byte {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return sum[:16]
}

// breakSeal has the witnesses sync a point of this leader's, and reports whether enough have. All that they had
// testified to must have been found in the log, since they give that up for it.
func (r *Replica) breakSeal(h *hearing) bool {
	list := r.listWitnesses()
	if r.state.Load().Protocol() < sealProtocol || !list.canSpareAGateway() || planted.On(planted.UnbrokenSeal) {
		return true
	}
	unsynced := slices.DeleteFunc(list.everyone(), func(name string) bool { return h.testimonies[name] == nil || h.synced[name] })
	if r.ticks >= h.showAt {
		h.showAt = r.ticks + askEvery
		for _, name := range unsynced {
			r.show(h, name, list.Places[name])
		}
	}
	hasSynced := func(name string) bool { return h.synced[name] }
	return list.mostOfEach(hasSynced) && (len(unsynced) == 0 || r.ticks >= h.clearedAt+lastSyncTicks)
}

func (r *Replica) show(h *hearing, name string, place uint64) {
	r.cfg.Witnesses.Ask(name, &wire.Summons{Kept: h.testimonies[name].Seen, Next: h.cleared}, func(testimony *wire.Testimony) {
		h.take(name, place, testimony)
		// One that still names nothing has another cluster's disk, and won't count for a seal either.
		h.synced[name] = h.synced[name] || testimony.Synced && (testimony.Seen == nil || testimony.Seen.Term == h.term)
	})
}
