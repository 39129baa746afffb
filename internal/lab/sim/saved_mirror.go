package sim

import (
	"bytes"
	"errors"
	"time"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

const (
	saveEvery     = 700 * time.Millisecond
	programDigest = 1
)

func (g *gateway) keepSaved() {
	var file bytes.Buffer
	seen := func(s token.Store) *wire.Point { return g.witnesses[s].Seen() }
	if g.mirror != nil && g.mirror.Save(&file, programDigest, seen) == nil {
		g.saved = append(g.saved, file.Bytes())
	}
	g.after(saveEvery, g.keepSaved)
}

// findFile returns what is on the gateway's disk: usually its last file, but sometimes an older or a damaged one.
func (g *gateway) findFile() []byte {
	if len(g.saved) == 0 {
		return nil
	}
	file := g.saved[len(g.saved)-1]
	if g.w.chance(0.3) {
		file = pick(g.w.rand, g.saved...)
	}
	if g.w.chance(0.1) {
		file = bytes.Clone(file)
		file[int(g.w.rand.Float64()*float64(len(file)))] ^= 1
	}
	return file
}

// resumeOrLoad takes the steps of mirror.Follower's. After any failure it scans instead.
func (g *gateway) resumeOrLoad() {
	file := g.findFile()
	saved, err := mirror.OpenSaved(bytes.NewReader(file), int64(len(file)), programDigest)
	if err != nil {
		g.load()
		return
	}
	r := &resumption{gateway: g, file: saved}
	r.prove(token.Permissions, func() { r.prove(token.Versions, r.replayBoth) })
}

type resumption struct {
	*gateway
	file    *mirror.Saved
	goals   [2]*wire.Position
	control [2][]*wire.Op
}

func (r *resumption) unlessFailed(err error, next func()) {
	if err != nil {
		r.w.say("%s: not using the saved mirror", r.name)
		r.load()
		return
	}
	next()
}

func (r *resumption) prove(s token.Store, next func()) {
	r.scan(s, keys.NewSet(keys.Control), func(control *wire.ScanResponse) {
		r.goals[s], r.control[s] = control.Position, control.Ops
		proof, err := r.file.Proof(s, control.Position)
		r.unlessFailed(err, func() {
			r.confirm(s, []*wire.Point{proof}, func(err error) { r.unlessFailed(err, next) })
		})
	})
}

func (r *resumption) replayBoth() {
	replay, err := r.file.Replay(r.goals)
	start := func() {
		r.mirror, _ = replay.Start(r.control) // checkMirror sees its error
		r.w.say("%s: resumed from the saved mirror", r.name)
		r.w.counts.Resumed++
		r.checkMirror()
	}
	r.unlessFailed(err, func() {
		r.replay(replay, token.Permissions, func() { r.replay(replay, token.Versions, start) })
	})
}

func (r *resumption) replay(replay *mirror.Replay, s token.Store, next func()) {
	req := replay.Next(s)
	if req == nil {
		next()
		return
	}
	from := r.w.address(&r.process, s, r.w.rand.IntN(r.w.voters[s]))
	call(&r.process, from, callTimeout, func(r *replica.Replica, reply func(*wire.Batch, error)) {
		reply(r.Changes(req))
	}, func(batch *wire.Batch, err error) {
		if err == nil && !r.witnesses[s].Accept(batch.History, batch.Through, batch.Term) {
			err = errors.New("the batch is not witnessed")
		}
		if err == nil {
			err = replay.Apply(s, batch)
		}
		r.unlessFailed(err, func() { r.replay(replay, s, next) })
	})
}
