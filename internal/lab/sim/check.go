package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func (w *world) checkLeader(n *node, term uint64) {
	who, key := fmt.Sprint(n.name, " in life ", n.life), leadership{n.store, term}
	switch first, known := w.model.leaders[key]; {
	case !known:
		w.model.leaders[key] = who
		w.counts.Elections++
	case first != who:
		w.violate("two leaders in term %d: %s and %s", term, first, who)
	}
}

// checkHistory holds a replica to what any replica has ever shown, and learns what is new.
func (w *world) checkHistory(n *node, batch *wire.Batch) {
	l := &w.model.logs[n.store]
	if l.history == 0 {
		l.history = batch.History
	}
	if batch.Gone || !token.SameOrigin(batch.History, l.history) {
		w.violate("durability: %s has lost the store's history", n.name)
	}
	changes := batch.Changes
	for revision := batch.After + 1; revision <= batch.Through; revision++ {
		var shown, known *write
		if len(changes) > 0 && changes[0].Revision == revision {
			if shown = w.writeOf(changes[0]); shown == nil && revision > l.through {
				w.learnHold(n.store, changes[0])
			}
			changes = changes[1:]
		}
		if e := l.at(revision); e.revision == revision {
			known = e.write
		}
		switch {
		case revision <= l.through && shown != known:
			w.violate("durability: revision %d was %+v, but at %s it is %+v", revision, known, n.name, shown)
		case revision > l.through && shown != nil && shown.revision != 0:
			w.violate("write %d took effect twice, at revisions %d and %d", shown.number, shown.revision, revision)
		case revision > l.through && shown != nil && shown.rejected:
			w.violate("write %d was rejected, and then took effect at revision %d", shown.number, revision)
		case revision > l.through && shown != nil:
			shown.revision = revision
			l.append(revision, shown)
		}
	}
	l.through = max(l.through, batch.Through)
	w.checkWaitingEffects(l)
}

// writeOf returns nil for an announcement, a fork or a release.
func (w *world) writeOf(change *wire.Change) *write {
	isLoss := func(op *wire.Op) bool { return bytes.Equal(op.Key, keys.LossKey) }
	bare := change.Stamp != nil && change.Stamp.History == 0 && len(change.Ops) == 0 // a repeated release
	if change.Stamp.GetTerm() != 0 || bare || slices.ContainsFunc(change.Ops, isLoss) {
		return nil
	}
	i := slices.IndexFunc(change.Ops, func(op *wire.Op) bool { return bytes.Equal(op.Key, markKey) })
	if i < 0 {
		w.violate("revision %d is no write's, or repeats the one before", change.Revision)
	}
	number, err := strconv.Atoi(string(change.Ops[i].Value))
	w.must(err)
	return w.model.writes[number-1]
}

func (w *world) checkAcknowledgment(g *gateway, wr *write, at token.Point) {
	w.say("write %d is acknowledged at revision %d of the %s", wr.number, at.Revision, wr.store)
	if back := w.model.setback; wr.revision == 0 && wr.formerly == at.Revision {
		// The write has outlived the loss, and no replica has served it to the model again yet.
		wr.settled, back.owed = true, append(back.owed, acknowledgment{wr, at.Revision, g})
		return
	}
	w.checkEffect(effect{wr, at})
	if at.Revision <= wr.after[wr.store] {
		w.violate("write %d has revision %d, though %d was acknowledged before it was sent", wr.number, at.Revision, wr.after[wr.store])
	}
	wr.settled = true
	w.model.acknowledged[wr.store] = max(w.model.acknowledged[wr.store], at.Revision)
	w.model.acknowledgments[wr.store] = append(w.model.acknowledgments[wr.store], acknowledgment{wr, at.Revision, g})
	w.counts.Acknowledged++
}

// An effect is the point at which a write was acknowledged.
type effect struct {
	write *write
	at    token.Point
}

// checkEffect holds a write to the revision that it was acknowledged at. Only a gap in a running replica's history
// can keep the model from having read that far. The check then waits in the log, until the model has.
func (w *world) checkEffect(e effect) {
	l := &w.model.logs[e.write.store]
	hasGap := func(n *node) bool { return n.up && n.replica.MissingHistory() != nil }
	switch {
	case e.at.Revision > l.through && slices.ContainsFunc(w.stores[e.write.store], hasGap):
		l.unchecked = append(l.unchecked, e)
	case e.at.Revision != e.write.revision || !token.SameOrigin(e.at.History, l.history):
		w.violate("write %d was acknowledged at revision %d, but took effect at %d", e.write.number, e.at.Revision, e.write.revision)
	}
}

// checkWaitingEffects runs the checks that the model has now read far enough for.
func (w *world) checkWaitingEffects(l *log) {
	l.unchecked = slices.DeleteFunc(l.unchecked, func(e effect) bool {
		if e.at.Revision > l.through {
			return false
		}
		w.checkEffect(e)
		return true
	})
}

// checkNoneWaits is called before the model forgets a store's log, and at the end of a run.
func (w *world) checkNoneWaits(s token.Store) {
	for _, e := range w.model.logs[s].unchecked {
		w.violate("write %d was acknowledged at revision %d, which no replica has shown", e.write.number, e.at.Revision)
	}
}

func (w *world) checkRejection(wr *write) {
	if wr.revision != 0 {
		w.violate("write %d took effect at revision %d, and then was rejected", wr.number, wr.revision)
	}
	wr.settled, wr.rejected = true, true
}

// checkClock is called when a fence succeeds. A majority of each store includes a true clock.
func (w *world) checkClock(g *gateway) {
	if g.clockError.Abs() > 500*time.Millisecond {
		w.violate("expiry: %s serves a query with its clock off by %v", g.name, g.clockError)
	}
}

func (w *world) checkAnswer(g *gateway, q *query, snapshot *mirror.Snapshot) {
	if q.setback != w.model.setback {
		return // it began in a history that the model has forgotten
	}
	at := snapshot.Token
	w.checkSetback(g, at)
	var stores [2]entry
	for _, s := range token.Stores {
		l, point := &w.model.logs[s], at.Pair[s]
		switch {
		case !token.SameOrigin(point.History, l.history) || point.Revision > l.through:
			w.violate("one snapshot: the %s never had %+v", s, point)
		case point.Revision < q.after[s]:
			w.violate("saved: a query got revision %d of the %s after %d was acknowledged", point.Revision, s, q.after[s])
		case point.Revision < q.presented.Pair[s].Revision:
			w.violate("one snapshot: %+v is older than the token %+v", at, q.presented)
		}
		stores[s] = l.at(point.Revision)
		if needed := stores[s].needs[s.Other()]; needed > at.Pair[s.Other()].Revision {
			w.violate("the stores agree: %+v lacks revision %d of the %s, acknowledged before one of its writes was sent", at.Pair, needed, s.Other())
		}
	}
	if at.Time < max(q.trueStart, q.presented.Time) {
		w.violate("expiry: the snapshot's time is %d µs before the query's start or token", max(q.trueStart, q.presented.Time)-at.Time)
	}
	w.checkResults(q.user, snapshot, stores)
	w.model.lastSnapshot = at
	w.counts.Answered++
}

// checkResults plays the worst index: it offers every version ever sent, committed or not.
func (w *world) checkResults(user string, snapshot *mirror.Snapshot, stores [2]entry) {
	allowed := map[string]bool{}
	for _, doc := range documents {
		allowed[doc] = stores[token.Permissions].allows(user, doc, snapshot.Token.Time)
	}
	for _, wr := range w.model.writes {
		if wr.version == nil {
			continue
		}
		doc := wr.version.doc
		latest := stores[token.Versions].docs[doc]
		for chunk := range chunks {
			want := allowed[doc] && latest.holds(wr.number, chunk, snapshot.Token.Time)
			version, got := snapshot.Recheck(doc, access.Chunk{Content: uint64(wr.number), Position: uint32(chunk)})
			if got != want || got && version.Number != latest.number {
				w.violate("one snapshot: at %+v, %s is shown chunk %d of %s from write %d: %v as version %d, want %v as version %d",
					snapshot.Token, user, chunk, doc, wr.number, got, version.Number, want, latest.number)
			}
		}
	}
}
