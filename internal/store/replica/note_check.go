package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"larkmoor.example/picket/internal/schema/wire"
)

// Checking the note. A machine that resumes from a snapshot has an older note that agrees with its older disk, and a
// peer that missed the writes since then vouches for it. So a replica that starts on a note also asks the witnesses,
// and backs no candidate that lacks what one of them has seen, as long as another voter may have that.
//
// If nothing is lost, such a candidate could not win anyway. A silent witness only delays the first election, unless
// the store must hear every gateway before it serves. Then an election could wait as long at no cost, so it does: a new
// leader would overwrite the very write that the hearing goes on to miss.

// A replica votes without the word of every gateway from firstWordTicks after its start, or lastWordTicks after a gateway's answer.
const firstWordTicks, lastWordTicks = 20, 4

type noteCheck struct {
	testified map[string]*wire.Testimony
	// waitsUntil is the tick from which it does without the silent gateways.
	waitsUntil int
	// needsAllBefore is the term from which its start has brought a hearing of every gateway, or 0.
	needsAllBefore uint64
}

// checksNote is false once the replica has caught up, since it then has all that was committed before its start.
func (r *Replica) checksNote() bool { return r.inherited != nil && r.history != 0 && !r.serving }

func (r *Replica) askAboutNote() {
	if !r.checksNote() || r.leader != raft.None || r.ticks%askEvery != 1 {
		return
	}
	list := r.listWitnesses()
	for _, name := range list.everyone() {
		if r.testified[name] != nil {
			continue
		}
		r.cfg.Witnesses.Ask(name, &wire.Summons{}, func(testimony *wire.Testimony) {
			if r.testified[name] = testimony; slices.Contains(list.Gateways, name) {
				r.waitsUntil = min(r.waitsUntil, r.ticks+lastWordTicks)
			}
		})
	}
}

// backs reports whether the replica may vote for a candidate whose log ends there, which may be itself.
func (r *Replica) backs(last *wire.EntryID) bool {
	return r.reachesMinLog(last) && !r.awaitsGateways(last) && !r.lacksWitnessed(last)
}

func (r *Replica) awaitsGateways(last *wire.EntryID) bool {
	return r.checksNote() && (r.ticks < r.waitsUntil || r.needsAll(last)) && len(r.untestified()) > 0
}

// needsAll reports whether a candidate whose log ends there must wait for every gateway. One with an entry of the
// hearing's terms need not: the election has been held without this replica, and the hearing may be long over.
func (r *Replica) needsAll(last *wire.EntryID) bool {
	return last.GetTerm() < r.needsAllBefore && r.hearingDue()
}

// untestified returns the gateways that have yet to say what they have seen.
func (r *Replica) untestified() []string {
	return slices.DeleteFunc(r.listWitnesses().Gateways, func(name string) bool { return r.testified[name] != nil })
}

// holdsElectionForHearing reports whether the replica waits for gateways in place of a leader that would.
func (r *Replica) holdsElectionForHearing() bool {
	return r.leader == raft.None && r.needsAll(r.log.Last()) && r.awaitsGateways(r.log.Last())
}

// lacksWitnessed passes over a point that every voter is known to lack. The store must then go on, and finds the loss.
func (r *Replica) lacksWitnessed(last *wire.EntryID) bool {
	if !r.checksNote() {
		return false
	}
	for _, testimony := range r.testified {
		seen := &wire.EntryID{Term: testimony.Seen.GetTerm(), Index: testimony.Seen.GetRevision()}
		lacks := func(end *wire.EntryID) bool { return compareLogs(end, seen) < 0 }
		isGone := lacks(r.log.Last()) && r.countAnswers(func(a *wire.Greeting) bool { return lacks(a.Last) }) == len(r.peers)
		if testimony.Seen.GetHistory() == r.history && lacks(last) && !isGone {
			return true
		}
	}
	return false
}
