package replica

import (
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
)

// The hearing. A majority that starts together can't know that it hasn't gone back, so none of it
// serves until a leader has asked the witnesses what they have seen. No time limit ends that wait,
// since a dead witness looks like a late one. The hearing ends with an entry in the log: one that
// says Heard, or a Fork. After a clean stop, fewer witnesses will do: see seal.go.
//
// Every message between replicas says from which terms a hearing is due. A leader that needed the vote
// of such a replica therefore knows of it, and so does whoever catches up with that leader.

// Times, in ticks.
const (
	// hearingTicks is the least that a hearing lasts. Every running node polls in that time, since the store
	// has stood still, so one that isn't waited for is heard too.
	hearingTicks = 12
	// askEvery is how often a silent witness is asked again.
	askEvery = 4
)

// Witnesses are the nodes that remember what the store has shown them.
type Witnesses interface {
	// List returns them as the configuration has them now.
	List() WitnessList
	// Retired reports whether the operator has given up a node for good.
	Retired(name string) bool
	// Ask asks one what it has seen. done runs on the loop, or never.
	Ask(name string, summons *wire.Summons, done func(*wire.Testimony))
}

// A WitnessList names a store's witnesses.
type WitnessList struct {
	// Gateways acknowledge the writes, so every one must be heard.
	Gateways []string
	// OtherStore has that store's replicas, of which a majority must be heard.
	OtherStore []string
	// Shards has each shard's voters, of which a majority must be heard. They may be the only nodes that know
	// of a write, or that the stores have been replaced.
	Shards [][]string
	// Places has the generation at which each was given its place, if that is not 0.
	Places map[string]uint64
}

func (l WitnessList) groups() [][]string {
	return append([][]string{l.Gateways, l.OtherStore}, l.Shards...)
}

func (l WitnessList) everyone() []string { return slices.Concat(l.groups()...) }

// mostOfEach reports whether a majority of each group passes a test.
func (l WitnessList) mostOfEach(test func(name string) bool) bool {
	return !slices.ContainsFunc(l.groups(), func(group []string) bool {
		return len(slices.DeleteFunc(slices.Clone(group), test)) > (len(group)-1)/2
	})
}

// canSpareAGateway reports whether a majority of the gateways is fewer than all, without which a seal gains nothing.
func (l WitnessList) canSpareAGateway() bool { return len(l.Gateways) > 2 }

// A hearing is one leader's. The next leader begins again.
type hearing struct {
	term        uint64
	began       int
	askAt       int
	testimonies map[string]*wire.Testimony
	// askedAt has the place that each testimony came from, and latest the newest that any has told of.
	askedAt, latest map[string]uint64
	// cleared is a point of this leader's that includes all that was testified to, or nil. It was found at clearedAt.
	cleared   *wire.Point
	clearedAt int
	// synced has the witnesses that have synced such a point. The others are shown it at showAt.
	synced map[string]bool
	showAt int
	// ended says that the leader has proposed the entry that ends it.
	ended bool
}

// requireHearing has, for each of the terms, a leader of it or a later one hear the witnesses.
func (r *Replica) requireHearing(from ...uint64) {
	if len(from) == 0 || slices.Equal(from, r.hearFromTerms) {
		return
	}
	all := slices.Concat(r.hearFromTerms, from)
	slices.Sort(all)
	highest := all[len(all)-1] // which is passed on even when it has been heard
	r.hearFromTerms = slices.DeleteFunc(slices.Compact(all), func(term uint64) bool { return term < highest && r.heard(term) })
}

// heard reports whether this replica has applied the end of a hearing of that term or a later one.
func (r *Replica) heard(term uint64) bool {
	return term <= max(r.lineage.GetHeardTerm(), r.lineage.GetForkedTerm())
}

// hearingDue reports whether the store may have gone back, as far as this replica has applied.
// A leader of an earlier term has run throughout that restart, but may owe a hearing for one before it.
func (r *Replica) hearingDue() bool {
	return slices.ContainsFunc(r.hearFromTerms, func(from uint64) bool { return !r.heard(from) && r.log.Header().Term >= from })
}

// hearWitnesses has a leader ask those that have not answered. Once enough have, it returns what they have seen.
func (r *Replica) hearWitnesses() (points []*wire.Point, enough bool) {
	if !r.hearingDue() {
		r.hearing = nil
		return nil, false
	}
	if r.hearing == nil || r.hearing.term != r.leading {
		r.hearing = &hearing{
			term: r.leading, began: r.ticks, testimonies: map[string]*wire.Testimony{}, synced: map[string]bool{},
			askedAt: map[string]uint64{}, latest: map[string]uint64{},
		}
	}
	h, list := r.hearing, r.listWitnesses()
	if r.ticks >= h.askAt {
		h.askAt = r.ticks + askEvery
		for _, name := range h.silent(list.everyone()) {
			r.cfg.Witnesses.Ask(name, &wire.Summons{}, func(testimony *wire.Testimony) { h.take(name, list.Places[name], testimony) })
		}
	}
	for _, gateway := range r.everyRecalledGateway() {
		h.latest[gateway.Name] = max(h.latest[gateway.Name], gateway.Place)
	}
	h.forgetReplaced(list)
	if h.ended || r.ticks < h.began+hearingTicks || len(h.missing(list)) > 0 && !r.heardMost(h, list) {
		return nil, false
	}
	for _, name := range list.everyone() {
		if seen := h.testimonies[name].GetSeen(); seen != nil {
			points = append(points, seen)
		}
	}
	return points, true
}

// take records the answer of the process that had a witness's place when it was asked.
func (h *hearing) take(name string, place uint64, testimony *wire.Testimony) {
	h.testimonies[name], h.askedAt[name] = testimony, place
	for other, told := range testimony.Places {
		h.latest[other] = max(h.latest[other], told)
	}
}

// forgetReplaced drops the word of each process whose place has gone to another, which may have seen more.
// This replica may have asked it because its own membership went back with its disk.
func (h *hearing) forgetReplaced(list WitnessList) {
	for name := range h.testimonies {
		if h.askedAt[name] < max(list.Places[name], h.latest[name]) {
			delete(h.testimonies, name)
			delete(h.synced, name)
		}
	}
}

// heardMost reports whether a sealed store has heard enough. A witness that remembers nothing may have broken the seal.
func (r *Replica) heardMost(h *hearing, list WitnessList) bool {
	remembers := func(name string) bool { return h.testimonies[name].GetSeen() != nil }
	return r.ticks >= h.began+lastWitnessTicks && list.mostOfEach(remembers) && r.storeIsSealed(list)
}

// clearHearing runs once the store is known to have all that the witnesses have seen.
func (r *Replica) clearHearing(h *hearing) {
	if h.term == r.leading {
		h.cleared, h.clearedAt = &wire.Point{History: r.history, Revision: r.applied, Term: h.term}, r.ticks
	}
}

// isCleared reports whether the hearing needs no further inquiry, as it does if a late witness has named more.
func (r *Replica) isCleared(testified []*wire.Point) bool {
	return r.hearing.cleared != nil && r.firstLost(testified) == nil
}

// endHearing proposes the end of a hearing that is cleared, once the seal is broken.
func (r *Replica) endHearing() {
	testified, enough := r.hearWitnesses()
	if enough && r.isCleared(testified) && r.breakSeal(r.hearing) &&
		r.propose(&wire.LogEntry{Heard: true, MintProtocol: r.protocolAfterRestart()}) {
		r.hearing.ended = true
		r.drain()
	}
}

// listWitnesses adds the gateways that only witnesses or notes know of, since this host's configuration
// may have gone back with its disk. It leaves out those that are retired.
func (r *Replica) listWitnesses() WitnessList {
	if r.cfg.Witnesses == nil || planted.On(planted.NoWitnesses) {
		return WitnessList{}
	}
	list := r.cfg.Witnesses.List()
	gateways := slices.Clone(list.Gateways)
	if r.hearing != nil {
		for _, testimony := range r.hearing.testimonies {
			gateways = append(gateways, testimony.Gateways...)
		}
	}
	for _, gateway := range r.everyRecalledGateway() {
		gateways = append(gateways, gateway.Name)
	}
	slices.Sort(gateways)
	list.Gateways = slices.DeleteFunc(slices.Compact(gateways), r.cfg.Witnesses.Retired)
	list.Shards = slices.DeleteFunc(slices.Clone(list.Shards), func(voters []string) bool {
		return slices.ContainsFunc(voters, r.cfg.Witnesses.Retired)
	})
	return list
}

// silent returns those of the names that have not answered.
func (h *hearing) silent(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return h.testimonies[name] != nil })
}

// missing says whom the hearing still waits for, and what the operator can do about each.
func (h *hearing) missing(list WitnessList) (missing []string) {
	if silent := h.silent(list.Gateways); len(silent) > 0 {
		missing = append(missing, strings.Join(silent, ", ")+
			" (start each; if one is gone for good, picket gateway remove --lost gives up what only it has seen)")
	}
	for _, group := range append([][]string{list.OtherStore}, list.Shards...) {
		silent, spare := h.silent(group), (len(group)-1)/2
		if len(silent) > spare {
			missing = append(missing, fmt.Sprintf("%d of %s (an empty data directory will do if its own is lost)",
				len(silent)-spare, strings.Join(silent, ", ")))
		}
	}
	return missing
}

// unheard says whom this replica's own hearing waits for, if it holds one.
func (r *Replica) unheard() []string {
	if r.hearing == nil || r.hearing.term != r.leading {
		return nil
	}
	h, list := r.hearing, r.listWitnesses()
	if missing := h.missing(list); h.cleared == nil || h.ended || len(missing) > 0 && !r.heardMost(h, list) {
		return missing
	}
	unsynced := slices.DeleteFunc(list.everyone(), func(name string) bool { return h.synced[name] })
	return []string{strings.Join(unsynced, ", ") + " (most of each kind must save that the store has started: see to their disks)"}
}

// hearingProgress says how far the leader is with a hearing that is due. A follower has that from its greetings.
func (r *Replica) hearingProgress() string {
	unheard := r.unheard()
	if r.holdsElectionForHearing() {
		unheard = (&hearing{testimonies: r.testified}).missing(r.listWitnesses())
	}
	if leader := r.peer(r.leader); leader != nil {
		unheard = leader.answer.GetUnheard()
	}
	if len(unheard) > 0 {
		return "waiting to hear from " + strings.Join(unheard, ", and from ")
	}
	return "waiting for " + r.cfg.Voters[r.leader-1] + " to hear the witnesses"
}

// hearingProblem is the status of a replica whose hearing is due.
func (r *Replica) hearingProblem() string {
	return "a majority started together, so the store serves nothing until it knows that it has not gone back: " +
		r.hearingProgress()
}
