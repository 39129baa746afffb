package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"larkmoor.example/picket/internal/wire"
)

// A clean stop. The replica hands over its leadership, goes silent, and leaves
// a random ticket on its disk and in some peers' memory. They show it to its
// next life only, which so learns that the disk is current, and needn't hear
// from everyone. The holders are a majority together with the replica, so no
// life can join without one of them voiding the ticket.

// Times, in ticks.
const (
	handOverTicks = 20
	partingTicks  = 10
	// A peer that has been quiet for longer is taken to be down.
	quietTicks = 3 * greetEvery
)

type stopping struct {
	stopAsked bool
	silent    bool
	deadline  int // of the present stage
	partedAt  int
	unsure    []*peer // holders that haven't confirmed the ticket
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
	return r.err != nil || r.silent && !r.applying && (len(r.unsure) == 0 || r.ticks >= r.deadline)
}

// Flush spares the next life from replaying the log.
func (r *Replica) Flush() error { return r.state.Load().Flush() }

func (r *Replica) alive(p *peer) bool {
	return p.life != 0 && p.kept == 0 && r.ticks-p.heardAt <= quietTicks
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
	if r.partedAt < r.ticks {
		r.partedAt = r.ticks
		for _, p := range r.unsure {
			r.send(p, &wire.Envelope{Parting: r.log.Header().Ticket})
		}
	}
}

func (r *Replica) goSilent() {
	r.silent, r.node, r.leading, r.deadline, r.partedAt = true, nil, 0, r.ticks+partingTicks, -1
	r.feed.SetServing(false)
	r.dropWrites()
	// A disk that is still in doubt gets no ticket.
	if r.starting || len(r.peers) == 0 || !r.reachesFloor(r.log.Last()) {
		return
	}
	live := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return !r.alive(p) })
	if len(live) < r.majority()-1 {
		return
	}
	slices.SortStableFunc(live, func(a, b *peer) int { return cmp.Compare(b.heardAt, a.heardAt) })
	// A peer that has just stopped can tie with the leader, which is surely up.
	if i := slices.IndexFunc(live, func(p *peer) bool { return raftID(p.index) == r.leader }); i > 0 && live[i].heardAt == live[0].heardAt {
		live[0], live[i] = live[i], live[0]
	}
	r.unsure = live[:r.majority()-1]
	var holders []uint32
	for _, p := range r.unsure {
		holders = append(holders, uint32(raftID(p.index)))
	}
	r.fail(r.log.SaveTicket(r.nonce(), holders))
}

func (r *Replica) onParting(p *peer, ticket uint64) {
	p.kept = ticket
	r.send(p, &wire.Envelope{Receipt: ticket})
}

func (r *Replica) onReceipt(p *peer, ticket uint64) {
	if ticket == r.log.Header().Ticket {
		r.unsure = slices.DeleteFunc(r.unsure, func(holder *peer) bool { return holder == p })
	}
}
