package replica

import (
	"bytes"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// State transfer. A follower that is behind its leader's log fetches the
// state, a page at a time, into a new generation beside its own. One synced
// write to its log then switches over. The state is committed, so it stays good
// if the leader changes meanwhile. Most of the history comes afterwards (backfill.go).

// Times, in ticks.
const (
	pageRetry = 10 // doubled at each retry
	// transferTimeout is how long either end waits for the other.
	transferTimeout = 200
)

// A pin is the revision that a peer is fetching.
type pin struct {
	id      uint64
	view    *state.View
	usedAt  int
	reading bool
}

// An incoming is a state being fetched.
type incoming struct {
	id              uint64
	from            *peer
	fromIncarnation uint64
	state           *state.State
	// history is what the replica's log could still make, and so must come with the state.
	history *wire.Revisions
	next    []byte
	bytes   int
	pageAt  int // when the last page came
	retryAt int
	loading bool
	whole   bool
	term    uint64 // in which all of it was committed, at the latest
}

type transfers struct {
	incoming *incoming
	// generations counts those begun in this incarnation. A directory that is still
	// being removed must not be used again.
	generations uint64
}

// sendingState reports whether a peer will soon need the entries after its pin.
func (r *Replica) sendingState() bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return p.pin != nil })
}

func (r *Replica) onTransferRequest(p *peer, req *wire.TransferRequest) {
	if p.pin != nil && p.pin.reading {
		return
	}
	if p.pin == nil || p.pin.id != req.Id {
		if len(req.Start) > 0 {
			r.send(p, &wire.Envelope{TransferPage: &wire.TransferPage{Id: req.Id, Start: req.Start, Lost: true}})
			return
		}
		r.unpin(p)
		view, err := r.state.Load().View()
		if r.fail(err) {
			return
		}
		p.pin = &pin{id: req.Id, view: view}
	}
	pin, page := p.pin, &wire.TransferPage{Id: req.Id, Start: req.Start, Term: r.log.Header().Term}
	pin.reading, pin.usedAt = true, r.ticks
	r.background(func() (err error) {
		err = pin.view.TransferPage(req, r.cfg.PageBytes, page)
		if page.Lost = errors.Is(err, state.ErrClosed); page.Lost {
			return nil
		}
		return err
	}, func() {
		pin.reading = false
		r.send(p, &wire.Envelope{TransferPage: page})
	})
}

func (r *Replica) unpin(p *peer) {
	if p.pin != nil {
		p.pin.view.Close()
		p.pin = nil
	}
}

// needState starts to fetch the state, unless that is under way.
func (r *Replica) needState(from *peer) {
	if r.incoming != nil {
		return
	}
	r.generations = max(r.generations, r.log.Header().Generation) + 1
	s, err := r.state.Load().Successor(r.generations)
	if r.fail(err) {
		return
	}
	r.cfg.Disk.Log.Info("fetching the state", "from", r.cfg.Voters[from.index])
	own, _ := s.Applied()
	history := &wire.Revisions{After: own.Index, Through: max(own.Index, r.log.Last().Index)}
	r.incoming = &incoming{id: r.nonce(), from: from, fromIncarnation: from.incarnation,
		state: s, history: history, pageAt: r.ticks}
	r.askForPage()
}

func (r *Replica) askForPage() {
	in := r.incoming
	in.retryAt = r.ticks + max(pageRetry, r.ticks-in.pageAt)
	req := &wire.TransferRequest{Id: in.id, Start: in.next, History: in.history}
	r.send(in.from, &wire.Envelope{TransferRequest: req})
}

func (r *Replica) onTransferPage(page *wire.TransferPage) {
	in := r.incoming
	if in == nil || in.loading || in.whole || page.Id != in.id || !bytes.Equal(page.Start, in.next) {
		return
	}
	if page.Lost {
		r.abandonIncoming()
		return
	}
	last := len(page.Next) == 0
	in.loading, in.next, in.term, in.bytes = true, page.Next, page.Term, in.bytes+page.SizeVT()
	r.background(func() error { return in.state.Load(page, in.history) }, func() {
		if in.loading, in.whole, in.pageAt = false, last, r.ticks; !last {
			r.askForPage()
		}
	})
}

func (r *Replica) abandonIncoming() {
	r.remove(r.incoming.state)
	r.incoming = nil
}

func (r *Replica) remove(s *state.State) {
	if !r.fail(s.Close()) {
		r.background(s.Remove, func() {})
	}
}

func (r *Replica) tickTransfers() {
	for _, p := range r.peers {
		if pin := p.pin; pin != nil && !pin.reading && r.ticks-pin.usedAt > transferTimeout {
			r.unpin(p)
		}
	}
	switch in := r.incoming; {
	case in == nil || in.loading || in.whole:
	case in.from.incarnation != in.fromIncarnation || r.ticks-in.pageAt > transferTimeout:
		r.abandonIncoming()
	case r.ticks >= in.retryAt:
		r.askForPage()
	}
}

// install offers a whole incoming state to Raft, unless that would drop history.
func (r *Replica) install() {
	in := r.incoming
	if in == nil || in.loading || len(in.next) == 0 && !in.whole || r.node == nil {
		return
	}
	// The log may hold the last copy of history that the source lacks too. The replica applies
	// those entries first, and then fetches the state again, on top of their history.
	if last := r.lastEntryInGap(); last != nil {
		if r.applied >= last.Index {
			r.abandonIncoming()
		} else if r.committed < last.Index {
			r.offer(last)
		}
		return
	}
	if !in.whole || r.applying || r.flushing || r.backfill.filling {
		return
	}
	at, _ := in.state.Applied()
	// A log that has grown meanwhile holds history that the incoming state lacks.
	if at.Index > r.committed && r.log.Last().Index <= in.history.Through && !r.offer(at) {
		return
	}
	if r.incoming != nil && r.err == nil { // the log got there first
		r.abandonIncoming()
	}
}

// lastEntryInGap returns the log's last entry that is part of the incoming state and missing from its history, or nil.
func (r *Replica) lastEntryInGap() *wire.EntryID {
	in := r.incoming
	gap := in.state.Gaps().Newest()
	for index := min(gap.GetThrough(), r.log.Last().Index); index > max(gap.GetAfter(), in.history.After); index-- {
		entry := &wire.EntryID{Term: state.TermAt(in.state.Lineage(), index), Index: index}
		if entry.Term == 0 {
			break
		}
		if r.log.Holds(entry) {
			return entry
		}
	}
	return nil
}

// offer gives Raft a snapshot at one of the incoming state's entries, as if the leader had sent it. If the log holds
// the entry, Raft only commits it. Any leader from the state's term on has all that is in the state, so offer
// reports false until there is one.
func (r *Replica) offer(at *wire.EntryID) bool {
	term := r.log.Header().Term
	if r.leader == raft.None || r.leading != 0 || term < r.incoming.term {
		return false
	}
	_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(r.leader), To: new(raftID(r.cfg.Self)),
		Term: &term, Snapshot: r.log.SnapshotAt(at)})
	r.drain()
	return true
}

// switchState is called when Raft has accepted the incoming state.
func (r *Replica) switchState(hard *raftpb.HardState) {
	s, old := r.incoming.state, r.state.Load()
	at, _ := s.Applied()
	if r.fail(r.log.Restart(hard, at, s.Generation)) {
		return
	}
	r.incoming, r.committed = nil, at.Index
	r.adoptState(s)
	r.remove(old)
	r.cfg.Disk.Log.Info("installed the fetched state", "revision", at.Index)
}
