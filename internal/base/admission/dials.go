package admission

import "time"

// An HTTP/1.1 client has one request on a connection at a time. Once all of its connections are taken, its other requests
// wait at its own end, in order, and it dials for each of them. The lane sees only as many as it frees connections for,
// which looks like callers who each wait for their answer. Meanwhile the handshakes take the processors at both ends.
//
// So the growth of the open connections counts as what is asked for, when it is more than the requests, and the excess
// counts as queued. Probes and clients that keep no connection close as many as they make, so they add nothing.
// While a caller dials, it is refused without delay: that frees a connection, and only free ones end its dialling.
// journal/burst-of-connections.md has the measurements.

// fewestTaken is how many requests must be open for a new connection to be taken as a sign that they hold all the others.
const fewestTaken = 16

// dials follows the connections that count as one window's.
type dials struct {
	// count is of those made in the round under way, less those closed. rate, in connections a second, falls by half a
	// round at most, since a busy gateway accepts them in bunches.
	count int
	rate  float64
	// unsent estimates the requests that wait for a connection.
	unsent int
}

// NoteConnections takes 1 for a new connection, and -1 for one that has closed. Whose it is shows only later, so it goes
// to the caller that asked last. Each caller then gets them in proportion to its requests.
func (l *Lane) NoteConnections(change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := l.askedLast; w != nil && (l.used[open] >= fewestTaken || w.isNarrow) {
		w.dials.count += change
	}
}

// endRound takes the requests that came in a round, and returns how many its callers had to send.
func (d *dials) endRound(asked int, lasted time.Duration) (wanted int) {
	wanted = max(asked, d.count)
	d.unsent = max(0, d.unsent+d.count-asked)
	d.rate, d.count = max(d.rate/2, float64(d.count)/lasted.Seconds()), 0
	if d.rate*lasted.Seconds() <= float64(asked)/4 { // nearly every request found a connection, so none waits for one
		d.unsent = 0
	}
	return wanted
}

// lacksConnections reports whether the window's callers dial for a good part of their requests.
func (w *window) lacksConnections() bool { return w.dials.rate > w.rate/2 }

// wholeWait adds the wait for a connection to the longest wait in the lane. Anybody can connect, so it does that only
// while requests wait in the lane too.
func (w *window) wholeWait(inLane time.Duration) time.Duration {
	if inLane < shortWait/2 {
		return inLane
	}
	return inLane + time.Duration(float64(w.dials.unsent)/max(1, w.bestRate)*float64(time.Second))
}
