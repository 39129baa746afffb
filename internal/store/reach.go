package store

import (
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/store/replica"
)

// A fault may stop only large messages. Connections can then be made, and heartbeats pass on each until the entries
// follow. So a new connection proves nothing: a follower that entries have failed to reach counts as cut off until it
// stores some. A leader that has no majority without such followers sends them no heartbeats, and Raft replaces it.
// Otherwise they get theirs, since an answer to one is what makes Raft send the entries again.

// mostResets is how many connections may end under the same entries by chance.
const mostResets = 2

// A reach tells whether a leader's entries get to one follower.
type reach struct {
	progress replica.Progress
	// before is what its connection had lost when it last made progress, or lacked nothing.
	before transport.Losses
}

// cutOff takes how things stand now, and must be called at each heartbeat.
func (r *reach) cutOff(progress replica.Progress, lost transport.Losses) bool {
	if progress != r.progress || !progress.Behind {
		r.progress, r.before = progress, lost
	}
	return lost.Stuck > r.before.Stuck || lost.Reset > r.before.Reset+mostResets
}

// withholdsHeartbeat reports whether a follower is cut off, and so many others are that nothing can be committed.
func (l *incarnation) withholdsHeartbeat(to int) bool {
	reached, withholds := 1, false
	for i, progress := range l.replica.Followers() {
		peer := l.server.peers[i]
		if l.reaches[i].cutOff(progress, peer.Losses()) {
			withholds = withholds || i == to
		} else if peer.Flowing() {
			reached++
		}
	}
	return withholds && 2*reached <= len(l.reaches)
}
