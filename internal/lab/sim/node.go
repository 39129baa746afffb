package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/replica"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/store/versions"
)

var machines = [2]store.Machine{permissions.Machine{}, versions.Machine{}}

// A node hosts one replica, on real Pebble over a filesystem in memory.
type node struct {
	process
	store token.Store
	index int
	// place counts the nodes that have had its name before it.
	place   uint64
	replica *replica.Replica
	fs      *vfs.MemFS
	// note is in the memory of the node's machine.
	note notepad
	// upgraded says which build the next start has, and runsEarlier which the last one had.
	upgraded, runsEarlier bool
	// backup is an older copy of fs.
	backup *vfs.MemFS
	// usedCopy is a copy that has the store's history id, and is kept for longer.
	usedCopy *vfs.MemFS
	// predecessor is the node that this one replaced, which those in unknownTo still address.
	predecessor *node
	unknownTo   map[*process]bool
	retired     bool
	// trusted says that the replica has caught up since its disk was last new or old.
	trusted  bool
	observed uint64 // how far the model has read this life's history
	settling bool
	// applyTime is what each entry that waits to be applied adds to a job, on a slow machine.
	applyTime time.Duration
	// stopped, if set, runs once after a clean stop, in place of the restart.
	stopped func()
}

// A notepad implements replica.Notepad.
type notepad []byte

func (p *notepad) Read() []byte { return *p }

func (p *notepad) Write(note []byte) error {
	*p = note
	return nil
}

func (*notepad) DropOthers(func([]byte) bool) error { return nil }

func newNode(w *world, s token.Store, index int) *node {
	name := fmt.Sprint([2]string{"permissions-", "versions-"}[s], index)
	return &node{
		process: process{w: w, name: name, zone: index % zones}, store: s, index: index, fs: vfs.NewCrashableMem(),
		upgraded: !w.upgrading || w.finalizing,
	}
}

func (n *node) start() {
	if n.up || n.retired {
		return
	}
	w, log := n.w, slog.New(slog.DiscardHandler)
	w.say("%s starts", n.name)
	if w.trace != nil {
		log = slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration("at", w.now)
			}
			return a
		}})).With("node", n.name)
	}
	var voters []string
	for _, voter := range w.stores[n.store] {
		voters = append(voters, voter.name)
	}
	n.up, n.observed, n.settling, n.stopped = true, 0, false, nil
	w.must(disk.MakeDir(n.fs, "/data"))
	cfg := replica.Config{
		Voters: voters, Self: n.index, Machine: machines[n.store], Host: n, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
		Disk: disk.Disk{FS: n.fs, Dir: "/data", Log: log, OnFault: func(err error) { panic(err) }}, LogKeep: w.logKeep, PageBytes: w.pageBytes,
		Witnesses: witnesses{n}, Notepad: &n.note, Place: func() uint64 { return n.place },
	}
	if n.runsEarlier = !n.upgraded; n.runsEarlier {
		configureEarlierBuild(&cfg)
	}
	r, err := replica.Open(cfg)
	n.up, n.replica = err == nil, r
	w.must(err)
	n.after(w.about(replica.TickEvery), n.tick)
}

// kill ends the process. What it has written stays, synced or not.
func (n *node) kill() {
	if n.up {
		n.end()
		_ = n.replica.Close() // a crash reports nothing
	}
}

// synced returns what a power loss would leave of the disk.
func (n *node) synced() *vfs.MemFS { return n.fs.CrashClone(vfs.CrashCloneCfg{}) }

// killOnto ends the process, and gives it another disk.
func (n *node) killOnto(fs *vfs.MemFS) {
	n.kill()
	n.fs = fs
}

func (n *node) tick() {
	n.replica.Tick()
	n.settleSoon()
	n.after(replica.TickEvery, n.tick)
}

// settleSoon lets a few inputs share one Settle, as they do on a busy node.
func (n *node) settleSoon() {
	if n.settling {
		return
	}
	n.settling = true
	n.after(n.w.about(n.w.weather.diskDelay)/4, func() {
		n.settling = false
		n.replica.Settle()
		if errors.Is(n.replica.Err(), replica.ErrSuperseded) {
			n.w.restartOnto(n, n.fs, "superseded")
			return
		}
		n.observe()
		if n.replica.Stopped() {
			n.w.say("%s has stopped cleanly", n.name)
			n.w.must(n.replica.Flush())
			n.kill()
			if n.w.chance(0.5) {
				n.copyDisk() // with the ticket in it
			}
			if stopped := n.stopped; stopped != nil {
				n.stopped = nil
				stopped()
				return
			}
			n.w.after(n.w.downtime(), n.start)
		}
	})
}

// Send implements replica.Host.
func (n *node) Send(to int, m *wire.Envelope) {
	if !n.up {
		return
	}
	peer, m := n.w.address(&n.process, n.store, to), recode(n.w, m)
	if m.TransferPage != nil && !m.TransferPage.Lost && m.TransferPage.Next == nil {
		n.w.counts.Transfers++
	}
	if m.Rehearsed != 0 {
		n.w.counts.Rehearsals++
	}
	n.w.send(&n.process, &peer.process, func() {
		peer.replica.Receive(n.index, m)
		peer.settleSoon()
	})
}

// Go implements replica.Host.
func (n *node) Go(work, done func()) {
	n.after(n.w.about(n.w.weather.diskDelay)+n.timeToApply(), func() {
		work()
		n.observe()
		n.after(n.w.about(n.w.weather.diskDelay)/4, func() {
			done()
			n.settleSoon()
		})
	})
}

func (n *node) timeToApply() time.Duration {
	if n.applyTime == 0 || n.replica == nil {
		return 0
	}
	return n.applyTime * time.Duration(n.replica.Unapplied())
}

// observe shows the model whatever the replica could show a client.
func (n *node) observe() {
	w := n.w
	if errors.Is(n.replica.Err(), replica.ErrSuperseded) {
		return
	}
	w.must(n.replica.Err())
	if term := n.replica.Leading(); term != 0 {
		w.checkLeader(n, term)
	}
	applied, err := n.replica.Applied()
	if err != nil {
		return
	}
	status := n.replica.Status()
	n.checkProtocol(status)
	if status.LacksHistory {
		n.observePart(applied)
		return
	}
	n.trusted = true
	for _, other := range w.stores[n.store.Other()] {
		if witness := &other.witnesses[n.store]; other.up && witness.Seen() == nil {
			witness.Recall(&wire.Point{History: applied.History, Revision: 1})
		}
	}
	if n.usedCopy == nil || w.chance(0.002) {
		n.usedCopy = n.synced()
	}
	for n.observed < applied.Revision {
		n.observed, err = n.show(applied.History, n.observed)
		w.must(err)
	}
}

// observePart is for a replica with gaps in its history. It may refuse a read, but what it shows must be whole.
func (n *node) observePart(applied *wire.Point) {
	known := n.w.model.logs[n.store].through
	for _, after := range []uint64{n.w.rand.Uint64N(known + 1), known} {
		var err error
		for after < applied.Revision && err == nil {
			after, err = n.show(applied.History, after)
		}
		if errors.Is(err, state.ErrHistoryMissing) {
			n.w.counts.HistoryRefusals++
		} else {
			n.w.must(err)
		}
	}
}

// show gives the model the replica's next changes, and returns the revision that they go through.
func (n *node) show(history, after uint64) (through uint64, err error) {
	req := &wire.FollowRequest{After: &wire.Point{History: history, Revision: after}}
	req.Audit = n.replica.MissingHistory() != nil // or the feed might answer in place of the disk
	batch, err := n.replica.Changes(req)
	if err != nil {
		return after, err
	}
	known := n.w.model.logs[n.store].through
	n.w.checkHistory(n, batch)
	if batch.Through > known {
		n.checkDates(batch.History, max(after, known))
	}
	return batch.Through, nil
}

func (n *node) ready() bool { return n.up && n.replica.Status().Problem == "" }

func (w *world) allReady() bool {
	return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.ready() })
}

func (w *world) problems() string {
	var all strings.Builder
	for _, n := range w.nodes {
		if n.up {
			fmt.Fprintf(&all, "\n\t%s: %+v", n.name, n.replica.Status())
		}
	}
	return all.String()
}

// converged reports whether each store's replicas are at its last revision.
// Their databases must then be the same, byte for byte.
func (w *world) converged() bool {
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.ready() || n.observed != w.model.logs[n.store].through }) {
		return false
	}
	for _, n := range w.nodes {
		if first := w.stores[n.store][0]; n != first && !slices.EqualFunc(n.dump(), first.dump(), sameOp) {
			w.violate("%s and %s differ at revision %d", n.name, first.name, n.observed)
		}
	}
	return true
}

func sameOp(a, b *wire.Op) bool { return slices.Equal(a.Key, b.Key) && slices.Equal(a.Value, b.Value) }

func (n *node) dump() []*wire.Op {
	view, err := n.replica.View(0)
	n.w.must(err)
	defer view.Close()
	pairs, _, err := view.Raw(nil, math.MaxInt)
	n.w.must(err)
	return pairs
}
