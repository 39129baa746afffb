package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/replica"
)

// A small organisation, so that writes collide.
var (
	users     = []string{"ana", "bo"}
	groups    = []string{"group:claims", "group:legal"}
	folders   = []string{"folder:a", "folder:b"}
	documents = []string{"d1", "d2", "d3"}
)

const chunks = 2

// markKey is set by every write to its number, so that the model can tell
// from a store's history which write a revision is.
var markKey = keys.Seen.Key("write")

// A write is one request, in the model's terms.
type write struct {
	number int
	store  token.Store
	author string
	// bulk makes sure that it is one, as some of the others are.
	bulk bool
	// lacksLift makes it a key's without that scope.
	lacksLift bool
	// One of these.
	edge    *edge
	version *versionChange
	// until, unless it is 0, is the end of a viewer or member that is added.
	until int64

	// after is the last revision of each store acknowledged before it was sent.
	after    [2]uint64
	sentAt   int64
	revision uint64 // once seen in a history
	// formerly is its revision before its store went back.
	formerly uint64
	rejected bool
	settled  bool // acknowledged or rejected
}

type edge struct {
	object, relation, subject string
	remove                    bool
}

// A versionChange puts new content, unless it retracts or sets the expiry.
type versionChange struct {
	doc             string
	retract, expire bool
	timid           bool     // the put is rejected if the document is retracted
	chunks          []uint32 // to retract; none: all
	expires         *int64
}

type query struct {
	user             string
	presented, bound token.Token
	began            time.Duration
	trueStart        int64
	after            [2]uint64 // as a write's
	setback          *setback  // the model's, when it began
}

func (w *world) startWorkload() {
	w.repeat(w.writeEvery, func() { w.submit(pick(w.rand, w.gateways...), w.drawWrite(pick(w.rand, token.Stores[:]...))) })
	w.repeat(200*time.Millisecond, func() { w.ask(pick(w.rand, w.gateways...)) })
}

func (w *world) drawWrite(s token.Store) *write {
	r := w.rand
	if s == token.Versions {
		change := &versionChange{doc: pick(r, documents...), retract: w.chance(0.2), expire: w.chance(0.2),
			timid: w.chance(0.5), chunks: pick(r, nil, []uint32{1})}
		if w.chance(0.4) {
			change.expires = new(w.trueTime() + w.about(time.Second).Microseconds())
		}
		return &write{store: s, version: change}
	}
	principal := pick(r, "user:"+pick(r, users...), pick(r, groups...))
	doc := "doc:" + pick(r, documents...)
	object := pick(r, doc, pick(r, folders...))
	return w.asMove(w.limit(&write{store: s, edge: pick(r,
		&edge{object, "viewer", principal, w.chance(0.3)},
		&edge{object, "viewer", principal, w.chance(0.3)},
		&edge{object, "blocked", principal, w.chance(0.7)},
		&edge{pick(r, groups...), "member", principal, w.chance(0.4)},
		&edge{doc, "parent", pick(r, folders...), w.chance(0.2)},
	)}))
}

// limit makes some writes about limits, in the runs that have those. It has random numbers of its own, so that a
// seed's faults and timing are the same with and without them.
func (w *world) limit(wr *write) *write {
	r, e := w.limits, wr.edge
	switch {
	case r == nil || w.upgrading || r.IntN(2) == 0:
	case e.relation == "blocked" && slices.Contains(groups, e.subject):
		e.relation = "requires"
	case e.relation == "blocked":
		e.relation, e.subject = "inherit", "false"
	case e.relation != "parent" && !e.remove:
		wr.until = w.trueTime() + r.Int64N(2*time.Second.Microseconds())
	}
	return wr
}

func (wr *write) restricts() bool {
	if e := wr.edge; e != nil {
		return e.remove || e.relation == "blocked"
	}
	return wr.version.retract || wr.version.expire
}

func (wr *write) body() ([]byte, error) {
	mark := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: markKey, Value: []byte(strconv.Itoa(wr.number))}}}
	if e := wr.edge; e != nil {
		relationship := &picketv1.Relationship{Object: e.object, Relation: e.relation, Subject: e.subject, Until: keys.EndTimestamp(wr.until)}
		change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: relationship}}
		if e.remove {
			change.Change = &picketv1.PermissionChange_Remove{Remove: relationship}
		}
		request, err := (&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true}).MarshalVT()
		if err != nil {
			return nil, err
		}
		return (&wire.PermissionCommand{Request: request, MayLift: !wr.lacksLift, Raw: mark}).MarshalVT()
	}
	command := &wire.VersionCommand{Raw: mark}
	switch v := wr.version; {
	case v.retract:
		command.Retracts = []*wire.VersionCommand_Retract{{Id: v.doc, Chunks: v.chunks}}
	case v.expire:
		command.Expire = &wire.VersionCommand_Expire{Ids: []string{v.doc}, Expires: v.expires}
	default:
		command.Puts = []*wire.VersionCommand_Put{{Id: v.doc, Reinstate: !v.timid, NeverExpires: v.expires == nil,
			Version: &wire.Version{Content: uint64(wr.number), Chunks: chunks, Expires: v.expires}}}
	}
	return command.MarshalVT()
}

// submit sends a write through a gateway, which stamps it if the other store answers soon.
func (w *world) submit(g *gateway, wr *write) *write {
	w.model.writes = append(w.model.writes, wr)
	wr.number, wr.after, wr.sentAt = len(w.model.writes), w.model.acknowledged, w.trueTime()
	body, err := wr.body()
	w.must(err)
	command := &wire.Command{RequestId: fmt.Sprint(wr.number), Author: wr.author, Body: body, Bulk: w.chance(0.1) && wr.author == "" || wr.bulk}
	g.step(func() {
		sent := false
		send := func(stamp token.Point, err error) {
			if sent {
				return
			}
			if sent = true; err == nil {
				command.Stamp = stamp.Wire()
			}
			command.PastTime = g.fencer.PastTime()
			encoded, err := command.MarshalVT()
			w.must(err)
			g.offerWrite(wr, encoded, store.PollAhead(poller{g, wr.store}, command.RequestId, callTimeout), retryPause)
		}
		g.stamp(wr.store.Other(), send)
		g.after(100*time.Millisecond, func() { send(token.Point{}, errTimeout) })
	})
	return wr
}

// offerWrite tries a write until it is settled, each time from the start, as a client's retry would.
func (g *gateway) offerWrite(wr *write, encoded []byte, replicas *store.Ahead, pause time.Duration) {
	w, to, setback := g.w, g.leaderOf(wr.store), g.w.model.setback
	retry := func() {
		g.after(pause, func() { g.offerWrite(wr, encoded, replicas, min(2*pause, time.Second)) })
	}
	date := g.clocks[wr.store].Date(g.Now().UnixMicro(), w.now)
	if date == 0 { // a store.Client also waits to hear more replicas
		retry()
		return
	}
	own, floor := g.Now().UnixMicro(), g.floors[wr.store]
	poll, witness := g.witnesses[wr.store].Attest(&wire.PollRequest{})
	call(&g.process, to, callTimeout, func(r *replica.Replica, reply func(*wire.WriteResponse, error)) {
		to.noteTie(wr, own, floor)
		queued, err := replica.NewWrite(encoded, date, func(outcome *wire.Outcome, err error) {
			if err != nil {
				reply(nil, err)
			} else {
				reply(store.AnswerWrite(r, outcome, poll), nil)
			}
		})
		w.must(err)
		queued.Restricts = wr.restricts()
		r.Write(queued)
		to.settleSoon()
	}, func(resp *wire.WriteResponse, err error) {
		switch {
		case connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodeFailedPrecondition:
			w.checkRejection(wr)
		case err != nil:
			retry()
		default:
			outcome := resp.Outcome
			if resp.Applied != nil && witness(resp.Applied) {
				replicas.Hear(to.index, resp.Applied)
			}
			store.Majority(replicas, store.PointOf(outcome), callTimeout, func(_ *wire.Point, err error) {
				g.after(0, func() {
					if err != nil || setback != w.model.setback {
						retry()
					} else {
						w.acknowledge(g, wr, token.PointOf(outcome.Point))
					}
				})
			})
		}
	})
}

// acknowledge follows a write with what is most likely to catch the system out:
// a query at once, or a write to the other store.
func (w *world) acknowledge(g *gateway, wr *write, at token.Point) {
	w.checkAcknowledgment(g, wr, at)
	if next := w.onAck; next != nil {
		w.onAck = nil
		next(wr)
	}
	if !w.calm && w.chance(0.5) {
		w.ask(pick(w.rand, w.gateways...))
	}
	if !w.calm && w.chance(0.3) {
		w.submit(pick(w.rand, w.gateways...), w.drawWrite(wr.store.Other()))
	}
}

func (w *world) ask(g *gateway) {
	q := &query{user: pick(w.rand, users...), began: w.now, trueStart: w.trueTime(), after: w.model.acknowledged}
	q.setback = w.model.setback
	if w.chance(0.3) {
		q.presented = w.model.lastSnapshot
	}
	g.step(func() { g.fence(q, 0) })
}
