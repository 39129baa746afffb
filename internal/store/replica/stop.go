package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"larkmoor.example/picket/internal/schema/wire"
)

// A clean stop. The replica hands over its leadership, goes silent, and leaves
// a random proof on its disk and in some peers' memory. They show it to its
// next incarnation only, which so learns that the disk is current, and needn't hear
// from everyone. The holders are a majority together with the replica, so no
// incarnation can join without one of them voiding the proof.
//
// Nothing heard earlier shows that a peer is still up, so the proof is offered
// to all, and its holders are the first to confirm it. The others show it too,
// but don't count: any two incarnations must depend on the same holders.
//
// The proof outlasts a reboot, which the note doesn't, but it ties the next start to those peers. So it is left only
// where the note won't do: see needsProof.

// Times, in ticks.
const (
	handOverTicks = 20
	noticeTicks   = 20
	// A peer that has been quiet for longer is taken to be down.
	quietTicks = 3 * greetEvery
	// A peer that stopped cleanly within this time is taken to be part of the same stop as this replica.
	sameStopTicks = 1200
)

type stopping struct {
	stopAsked    bool
	silent       bool
	deadline     int // of the present stage
	noticeSentAt int
	offered      uint64 // the proof, until it is saved or given up
	// sealed says that this stop has left a seal on the disk, and holders has the Raft ids of those with its proof.
	sealed  bool
	holders []uint32
}

// Stop begins a clean stop. The host goes on as before until Stopped.
func (r *Replica) Stop() {
	if r.stopAsked {
		return
	}
	r.stopAsked, r.deadline = true, r.ticks
	if heir := r.heir(); heir != raft.None {
		r.node.TransferLeader(heir)
		r.deadline += handOverTicks
	}
}

// Stopped reports whether a clean stop is over, and the replica may be closed.
func (r *Replica) Stopped() bool {
	return r.err != nil || r.silent && !r.applying && r.offered == 0
}

// Flush spares the next incarnation from replaying the log.
func (r *Replica) Flush() error { return r.state.Load().Flush() }

func (r *Replica) alive(p *peer) bool {
	return p.incarnation != 0 && p.kept == 0 && r.ticks-p.heardAt <= quietTicks
}

// heir returns the live follower with the longest log, if this replica leads.
func (r *Replica) heir() (heir uint64) {
	if r.leading == 0 || r.node == nil {
		return raft.None
	}
	var longest uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(id); p != nil && r.alive(p) && progress.Match > longest {
			heir, longest = id, progress.Match
		}
	})
	return heir
}

func (r *Replica) continueStopping() {
	if !r.stopAsked || r.err != nil {
		return
	}
	if !r.silent {
		handedOver := r.leading == 0 && r.leader != raft.None
		if !handedOver && r.ticks < r.deadline && slices.ContainsFunc(r.peers, r.alive) {
			return
		}
		r.goSilent()
	}
	if r.offered != 0 {
		r.leaveProof()
	}
}

func (r *Replica) goSilent() {
	r.silent, r.node, r.leading, r.deadline, r.noticeSentAt = true, nil, 0, r.ticks+noticeTicks, -1
	r.feed.SetServing(false)
	r.dropWrites()
	if r.starting || !r.reachesMinLog(r.log.Last()) {
		return // a disk that is still in doubt gets neither proof nor seal
	}
	if len(r.peers) > 0 {
		r.offered = r.nonce()
	}
	if r.sealed = r.state.Load().Protocol() >= sealProtocol; r.sealed {
		r.fail(r.saveSeal())
	}
}

// leaveProof repeats the offer until enough peers have confirmed it, or too few can.
func (r *Replica) leaveProof() {
	if r.noticeSentAt < r.ticks {
		r.noticeSentAt = r.ticks
		for _, p := range r.peers {
			r.send(p, &wire.Envelope{ShutdownNotice: r.offered})
		}
	}
	live := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return !r.alive(p) })
	var holders []uint32
	for _, p := range live {
		if p.confirmed {
			holders = append(holders, uint32(raftID(p.index)))
		}
	}
	switch needed, late := r.majority()-1, r.ticks >= r.deadline; {
	case len(holders) >= needed && (late || r.needsProof()): // a peer that is so late has only just died
		r.holders = holders[:needed]
		if r.updateNote(); r.err == nil { // the note must name the holders before the proof counts
			r.fail(r.log.SaveProof(r.offered, r.holders))
		}
		r.offered = 0
	case len(live) < needed || len(holders) == len(live) || late:
		r.offered = 0
	}
}

// needsProof reports whether the next start has no note that peers vouch for, or could not hear all of them after a reboot.
func (r *Replica) needsProof() bool {
	isLost := func(p *peer) bool { return !r.alive(p) && (p.kept == 0 || r.ticks-p.heardAt > sameStopTicks) }
	hasNote := r.cfg.Notepad != nil && r.cfg.Notepad.Read() != nil
	return !hasNote || r.state.Load().Protocol() < sealProtocol || slices.ContainsFunc(r.peers, isLost)
}

func (r *Replica) onShutdownNotice(p *peer, proof uint64) {
	p.kept = proof
	if !r.stopAsked { // or it would soon forget
		r.send(p, &wire.Envelope{Receipt: proof})
	}
}

func (r *Replica) onReceipt(p *peer, proof uint64) {
	p.confirmed = p.confirmed || proof == r.offered
}
