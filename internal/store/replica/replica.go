// Package replica is the core of one store replica: Raft, the start-up rule,
// admission, applying and state transfer. It starts no goroutines and reads no
// clock. Messages, ticks, randomness and the filesystem are its inputs, so the
// simulator runs the same code as a node does.
//
// A Replica is one incarnation of a replica. Except where noted, its methods belong to
// one goroutine, the loop, which calls Settle after each burst of inputs.
package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/feed"
	"larkmoor.example/picket/internal/store/raftlog"
	"larkmoor.example/picket/internal/store/state"
)

// TickEvery is how often the host calls Tick. It may call it less often, never more.
const TickEvery = 50 * time.Millisecond

// A Host is the world around a replica.
type Host interface {
	// Send may lose, delay, repeat or reorder the message.
	Send(to int, m *wire.Envelope)
	// Go runs work off the loop, and then done on it.
	Go(work, done func())
	// Now is the wall clock, which is reported and never relied on. Any goroutine may call it.
	Now() time.Time
	// Elapsed is a monotonic clock, from any origin.
	Elapsed() time.Duration
}

// Config describes a replica.
type Config struct {
	Voters    []string // an odd number of names, in the same order everywhere
	Self      int
	Machine   state.Machine
	Disk      disk.Disk
	Host      Host
	Witnesses Witnesses  // nil: there are none to wait for
	Notepad   Notepad    // nil: after a crash the replica waits for all its peers
	Rand      *rand.Rand // must not repeat an earlier incarnation's numbers
	LogKeep   uint64     // entries; 0: a default
	PageBytes int        // of transfers, scans and batches; 0: a default
	Protocol  uint32     // of a store that this replica founds; 0: the newest
	// Place returns the generation at which this process was given its place: see roster.go. nil: it is the first.
	Place func() uint64
	// Together runs a function that answers several callers, so that their replies can share packets. nil: it is just run.
	Together func(answer func())
}

// A Replica is one incarnation of a store's replica.
type Replica struct {
	cfg         Config
	incarnation uint64
	ticks       int
	// err is the fault that ended this incarnation. Nothing is done or sent after it.
	err error

	log   *raftlog.Log
	state atomic.Pointer[state.State] // readers share it
	feed  *feed.Feed                  // and this
	peers []*peer                     // the other voters

	// node is nil until the start-up rule is met, and again once stopping.
	node *raft.RawNode
	consensus
	outbox
	incarnations
	startup
	notes
	gatewayNotes
	losses
	admission
	progress
	applier
	transfers
	dater      dater
	rehearser  rehearser
	backfill   backfill
	comparison comparison
	// hurriesUntil and comparesAgainAt are ticks, and pace what AreAlike sets off.
	hurriesUntil, comparesAgainAt int
	// historyLost says that every peer lacks the newest gap too.
	historyLost bool
	// historyAway says that each lacks it or is silent. Readers share it.
	historyAway atomic.Bool
	stopping
}

// Open starts an incarnation on whatever the disk holds.
func Open(cfg Config) (*Replica, error) {
	if len(cfg.Voters)%2 == 0 {
		return nil, fmt.Errorf("a store needs an odd number of replicas, not %d", len(cfg.Voters))
	}
	if cfg.LogKeep == 0 {
		cfg.LogKeep = 100_000 // minutes at peak, so that a short outage needs no transfer
	}
	if cfg.PageBytes == 0 {
		cfg.PageBytes = 1 << 20
	}
	if cfg.Protocol == 0 {
		cfg.Protocol = wire.Protocol
	}
	if cfg.Place == nil {
		cfg.Place = func() uint64 { return 0 }
	}
	if cfg.Together == nil {
		cfg.Together = func(answer func()) { answer() }
	}
	log, err := raftlog.Open(cfg.Disk, len(cfg.Voters))
	if err != nil {
		return nil, err
	}
	r := &Replica{cfg: cfg, log: log, feed: feed.New(cfg.Host.Now)}
	r.incarnation = r.nonce()
	for i := range cfg.Voters {
		if i != cfg.Self {
			r.peers = append(r.peers, &peer{index: i, challenge: r.nonce()})
		}
	}
	r.predecessor = entryIn(log.Header().Roster, cfg.Self).incarnation
	r.readNote()
	r.readSeal()
	if err := errors.Join(r.dropOriginalsNote(), r.openState()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.openRoster()
	r.starting, r.doubt = true, log.Header().Doubt
	if len(r.peers) == 0 || planted.On(planted.NoStartupRule) {
		r.join()
	}
	r.greetAll()
	return r, nil
}

// openState opens the state, and checks that the log continues it.
func (r *Replica) openState() error {
	generation := r.log.Header().Generation
	s, err := state.Open(r.cfg.Disk, generation)
	if err != nil {
		return err
	}
	r.adoptState(s)
	applied, _ := s.Applied()
	if len(r.peers) == 0 && applied.Index > r.log.Last().Index {
		if err := r.goOnFromState(applied); err != nil {
			return err
		}
	}
	if !r.log.Holds(applied) {
		return disk.Damaged("the state is at revision %d, which the log (%d to %d) doesn't continue",
			applied.Index, r.log.Base().GetIndex(), r.log.Last().Index)
	}
	r.committed = max(r.applied, r.log.Header().Commit)
	return state.RemoveOthers(r.cfg.Disk, generation)
}

func (r *Replica) adoptState(s *state.State) {
	applied, history := s.Applied()
	r.applied, r.history, r.lineage = applied.Index, history, s.Lineage()
	r.state.Store(s)
	r.historyLost = false
	r.historyAway.Store(false)
	r.feed.Reset(r.lineage, applied.Index)
}

// Close ends the incarnation as a crash would, and releases its files.
func (r *Replica) Close() error {
	r.fail(errClosed)
	err := r.log.Close()
	if s := r.state.Load(); s != nil {
		err = errors.Join(err, s.Close())
	}
	if r.incoming != nil {
		err = errors.Join(err, r.incoming.state.Close())
	}
	return err
}

var errClosed = errors.New("the replica is closed")

// fail ends the incarnation if there is an error, and reports whether it has ended.
func (r *Replica) fail(err error) bool {
	if err != nil && r.err == nil {
		r.err, r.node = err, nil
		r.feed.SetServing(false)
		r.dropWrites()
	}
	return r.err != nil
}

// Err returns the fault that has ended this incarnation, if any.
func (r *Replica) Err() error { return r.err }

// background runs a job that uses the disk off the loop, and then done, unless either has failed.
func (r *Replica) background(work func() error, done func()) {
	var err error
	r.cfg.Host.Go(func() { err = work() }, func() {
		if !r.fail(err) {
			done()
		}
	})
}

// nonce returns a random number that isn't 0.
func (r *Replica) nonce() uint64 { return r.cfg.Rand.Uint64() | 1 }

func (r *Replica) majority() int { return len(r.cfg.Voters)/2 + 1 }

// raftID is the Raft id of a voter.
func raftID(index int) uint64 { return uint64(index) + 1 }

func (r *Replica) peer(id uint64) *peer {
	for _, p := range r.peers {
		if raftID(p.index) == id {
			return p
		}
	}
	return nil
}

func (r *Replica) countPeers(test func(*peer) bool) (n int) {
	for _, p := range r.peers {
		if test(p) {
			n++
		}
	}
	return n
}

func (r *Replica) send(to *peer, m *wire.Envelope) {
	if r.updateNote(); r.err == nil {
		m.Incarnation, m.ToIncarnation, m.Roster = r.incarnation, to.incarnation, r.roster
		m.HearFromTerms = r.hearFromTerms
		r.tellProgress(to, m)
		r.cfg.Host.Send(to.index, m)
	}
}

// Receive takes a message from the voter with that index.
func (r *Replica) Receive(from int, m *wire.Envelope) {
	p := r.peer(raftID(from))
	if p == nil || r.err != nil || m.Incarnation == 0 ||
		m.Roster != nil && len(m.Roster.Incarnations) != len(r.cfg.Voters) {
		return
	}
	if m.Greeting != nil {
		r.onGreeting(p, m)
		return
	}
	if m.Incarnation != p.incarnation || m.ToIncarnation != r.incarnation {
		return // from or to an earlier incarnation
	}
	if r.mergeRoster(m.Roster); r.err != nil {
		return
	}
	p.heardAt, p.applied, p.wantsProgress = r.ticks, m.Applied, m.WantsProgress
	r.requireHearing(m.HearFromTerms...)
	switch {
	case len(m.Raft) > 0:
		r.onRaft(p, m.Raft)
	case m.TransferRequest != nil:
		r.onTransferRequest(p, m.TransferRequest)
	case m.TransferPage != nil:
		r.onTransferPage(m.TransferPage)
	case m.HistoryRequest != nil:
		r.onHistoryRequest(p, m.HistoryRequest)
	case m.HistoryPage != nil:
		r.onHistoryPage(p, m.HistoryPage)
	case m.Rehearsal != nil:
		r.onRehearsal(p, m.Rehearsal)
	case m.Rehearsed != 0:
		r.onRehearsed(p, m.Rehearsed)
	case m.ShutdownNotice != 0:
		r.onShutdownNotice(p, m.ShutdownNotice)
	case m.Receipt != 0:
		r.onReceipt(p, m.Receipt)
	}
}

// Tick tells the replica that TickEvery has passed.
func (r *Replica) Tick() {
	if r.err != nil {
		return
	}
	r.ticks++
	r.feed.Tick()
	r.noteTimeFloor()
	r.feed.SetWhyNotServing(r.whyNotServing())
	r.greetAll()
	r.askAboutNote()
	r.tickOutbox()
	r.tickConsensus()
	r.tickTransfers()
	r.tickComparison()
	r.noteGateways()
}

// Settle acts on the inputs so far. All writes that are proposed together share one sync.
func (r *Replica) Settle() {
	r.drain()
	r.install()
	r.investigate()
	r.admit()
	r.drain()
	r.catchUp()
	r.sendAppends()
	r.applyNext()
	r.reportProgress()
	r.rehearseNext()
	r.compact()
	r.boundReplay()
	r.askForHistory()
	r.continueStopping()
}
