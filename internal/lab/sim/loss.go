package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// A setback is a store's going back, in the model's terms.
type setback struct {
	store token.Store
	// owed is what had been acknowledged by then.
	owed []acknowledgment
	// numbers is the highest version number that any document had had.
	numbers uint64
}

type acknowledgment struct {
	write    *write
	revision uint64
	by       *gateway
}

// A hold is the revisions from a fork until its release, which is 0 so far if it lasts.
type hold struct{ from, until uint64 }

// goBack puts a majority of one store, or more, on older, empty or copied disks. It happens once in a run.
func (w *world) goBack() {
	s := pick(w.rand, token.Stores[:]...)
	nodes := slices.Clone(w.stores[s])
	if !w.mayGoBack(s) {
		return
	}
	w.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	majority := len(nodes)/2 + 1
	lost, survivor := nodes[:majority+w.rand.IntN(len(nodes)-majority+1)], nodes[len(nodes)-1]
	w.rewind(s)
	kinds := pick(w.rand, []string{"older"}, []string{"empty"}, []string{"copied"}, []string{"older", "empty", "copied"})
	for _, n := range lost {
		kind, disk := "older", n.usedCopy
		if n != survivor {
			kind = pick(w.rand, kinds...)
		}
		switch kind {
		case "empty":
			disk = vfs.NewCrashableMem()
		case "copied":
			disk = pick(w.rand, survivor.usedCopy, survivor.synced())
		}
		w.restartOnto(n, disk.CrashClone(vfs.CrashCloneCfg{}), kind+" disk, as one of a majority")
	}
	if w.chance(0.5) { // the witness that knows most may be the last to boot
		late := pick(w.rand, w.gateways...)
		w.say("%s: killed, and late", late.name)
		late.end()
		w.after(w.about(5*time.Second), late.start)
	}
	w.operate(s)
}

func (w *world) mayGoBack(s token.Store) bool {
	// The model learns the log again from the survivors, so they must have all of its history. A fetched state comes with a gap.
	unready := func(n *node) bool {
		return !n.trusted || n.usedCopy == nil || n.replica.MissingHistory() != nil || n.up && n.replica.Fetching()
	}
	unseen := len(w.model.logs[s].unchecked) > 0 // those writes might be lost before the model has seen them
	return w.model.setback == nil && !slices.ContainsFunc(w.stores[s], unready) && !unseen
}

// rewind has the model forget a store's log, and learn it again from what the replicas show next.
func (w *world) rewind(s token.Store) {
	w.checkNoneWaits(s)
	w.counts.Setbacks++
	w.endReplaced()
	m := &w.model
	m.setback = &setback{store: s, owed: m.acknowledgments[s]}
	for _, e := range m.logs[s].entries {
		for _, d := range e.docs {
			m.setback.numbers = max(m.setback.numbers, d.number)
		}
	}
	m.logs[s] = log{history: m.logs[s].history, entries: m.logs[s].entries[:1]}
	m.acknowledged[s], m.lastSnapshot = 0, token.Token{}
	for i := range m.logs[s.Other()].entries {
		m.logs[s.Other()].entries[i].needs[s] = 0
	}
	for _, wr := range m.writes {
		if wr.after[s] = 0; wr.store == s {
			wr.formerly, wr.revision, wr.rejected = wr.revision, 0, false
		}
	}
	for _, n := range w.stores[s] {
		n.trusted, n.observed, n.backup = false, 0, nil
	}
}

// operate is an operator who, now and then, accepts the loss and releases the store.
func (w *world) operate(s token.Store) {
	w.after(w.about(time.Second), func() {
		n := pick(w.rand, w.stores[s]...)
		n.step(func() {
			n.replica.AcceptLoss()
			n.settleSoon()
		})
		if leader := w.leader(s); leader != nil && w.model.logs[s].heldAt(w.model.logs[s].through) {
			release := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: keys.LossKey, Delete: true}}}
			body, err := (&wire.PermissionCommand{Raw: release}).MarshalVT()
			if s == token.Versions {
				body, err = (&wire.VersionCommand{Raw: release}).MarshalVT()
			}
			w.must(err)
			leader.step(func() { leader.propose(&wire.Command{Stamp: &wire.Point{}, Body: body}) })
		}
		w.operate(s)
	})
}

// propose hands a command to the replica, and doesn't wait for its outcome.
func (n *node) propose(command *wire.Command) {
	encoded, err := command.MarshalVT()
	n.w.must(err)
	queued, err := replica.NewWrite(encoded, 0, func(*wire.Outcome, error) {})
	n.w.must(err)
	n.replica.Write(queued)
	n.settleSoon()
}

// learnHold follows a new change that is no client's write: a fork, a release or an announcement.
func (w *world) learnHold(s token.Store, change *wire.Change) {
	l, back := &w.model.logs[s], w.model.setback
	for _, op := range change.Ops {
		switch {
		case bytes.Equal(op.Key, keys.VersionsUsedKey):
			if l.usedThrough, _ = binary.Uvarint(op.Value); l.usedThrough < back.numbers {
				w.violate("version numbers go on from %d, though %d has been given out", l.usedThrough, back.numbers)
			}
		case !bytes.Equal(op.Key, keys.LossKey):
		case op.Deleted:
			l.holds[len(l.holds)-1].until = change.Revision
		case back == nil || back.store != s:
			w.violate("the %s is put on hold, though it has not gone back: %s", s, op.Value)
		case !l.heldAt(change.Revision):
			w.counts.Holds++
			l.holds = append(l.holds, hold{from: change.Revision})
		}
	}
}

func (l *log) heldAt(revision uint64) bool {
	return slices.ContainsFunc(l.holds, func(h hold) bool {
		return h.from <= revision && (h.until == 0 || revision < h.until)
	})
}

// checkSetback holds an answer to promise 10: every gateway answers for the writes that any had acknowledged.
func (w *world) checkSetback(g *gateway, at token.Token) {
	back := w.model.setback
	if back == nil {
		return
	}
	l, revision := &w.model.logs[back.store], at.Pair[back.store].Revision
	if l.heldAt(revision) {
		w.violate("going back: %s answers at revision %d of the %s, which is on hold", g.name, revision, back.store)
	}
	if len(l.holds) > 0 && l.holds[0].from <= revision {
		return // the operator has accepted the loss
	}
	for _, ack := range back.owed {
		if ack.revision > revision || l.at(ack.revision).write != ack.write {
			w.violate("going back: %s answers without write %d, which %s acknowledged, and with no release",
				g.name, ack.write.number, ack.by.name)
		}
	}
}
