package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// Before a leader proposes a large bulk write, it has the replicas rehearse it (state.Rehearse). Other writes
// go on meanwhile, and then wait only for its outcome to be stored. Nothing here bears on what is applied.

const (
	// A command is worth a rehearsal from this share of a page on, up to maxRehearsedBytes.
	rehearsedShare    = 64
	maxRehearsedBytes = 8 << 20
	// A rehearsal adds a round trip to each write of a load. So once no small write has come for
	// smallWriteTicks, only commands from quietRehearsedShare of a page on get one: about 3,000 changes.
	smallWriteTicks     = 200
	quietRehearsedShare = 8
	// rehearsalTimeout is how many ticks a leader that has rehearsed waits for the rest of a majority.
	rehearsalTimeout = 3
)

// A heldWrite is the bulk write that a leader is having rehearsed.
type heldWrite struct {
	id uint64
	// rehearsedBy lists the peers that have finished.
	rehearsedBy []*peer
	// deadline is 0 until the leader has finished too.
	deadline int
}

// rehearser is a replica's own part. It keeps only the latest request.
type rehearser struct {
	next       *wire.Rehearsal
	nextFor    *peer // nil for the replica itself
	rehearsing bool
}

// rehearsed reports whether a bulk write may be proposed, and has it rehearsed if not.
func (r *Replica) rehearsed(w *Write) bool {
	_, able := r.cfg.Machine.(state.Rehearsable)
	able = able && r.state.Load().Protocol() >= state.RehearsalProtocol
	share := quietRehearsedShare
	if r.ticks < r.quietAt {
		share = rehearsedShare
	}
	if !able || len(w.encoded) < r.cfg.PageBytes/share && !w.rehearse || len(w.encoded) > maxRehearsedBytes {
		return true
	}
	if r.held == nil {
		r.held = &heldWrite{id: r.nonce()}
		request := &wire.Rehearsal{Id: r.held.id, Command: w.encoded, After: r.bulkIndex}
		r.rehearser.next, r.rehearser.nextFor = request, nil
		for _, p := range r.peers {
			r.send(p, &wire.Envelope{Rehearsal: request})
		}
	}
	return r.held.deadline != 0 && (len(r.held.rehearsedBy)+1 >= r.majority() || r.ticks >= r.held.deadline)
}

func (r *Replica) onRehearsal(from *peer, request *wire.Rehearsal) {
	if r.leading == 0 {
		r.rehearser.next, r.rehearser.nextFor = request, from
	}
}

// onRehearsed takes nil for the replica itself.
func (r *Replica) onRehearsed(by *peer, id uint64) {
	switch held := r.held; {
	case held == nil || held.id != id:
	case by == nil:
		held.deadline = r.ticks + rehearsalTimeout
	case !slices.Contains(held.rehearsedBy, by):
		held.rehearsedBy = append(held.rehearsedBy, by)
	}
}

func (r *Replica) rehearseNext() {
	request, asker := r.rehearser.next, r.rehearser.nextFor
	if request == nil || r.rehearser.rehearsing || r.applied < request.After || r.err != nil || r.silent {
		return
	}
	r.rehearser = rehearser{rehearsing: true}
	s := r.state.Load()
	r.background(func() error {
		if err := s.Rehearse(r.cfg.Machine, request.Command); !errors.Is(err, state.ErrClosed) {
			return err
		}
		return nil
	}, func() {
		if r.rehearser.rehearsing = false; asker == nil {
			r.onRehearsed(nil, request.Id)
		} else {
			r.send(asker, &wire.Envelope{Rehearsed: request.Id})
		}
	})
}

// dropLateRehearsal spares a follower that lags from rehearsing what it is about to apply. The size is sign enough.
func (r *Replica) dropLateRehearsal(entry *raftpb.Entry) {
	request := r.rehearser.next
	if request != nil && r.rehearser.nextFor != nil &&
		entry.GetIndex() > request.After && len(entry.Data) > len(request.Command) {
		r.rehearser.next = nil
	}
}
