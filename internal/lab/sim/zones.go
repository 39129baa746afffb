package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
)

// zones is how many there are. The replicas of each store, and the gateways, are dealt to them in turn.
const zones = 3

// loseZone strikes a zone, often a leader's. A replica outside it may crash meanwhile.
func (w *world) loseZone() {
	zone, length := w.anyNode().zone, w.about(4*time.Second)
	w.strikeZone(zone, pick(w.rand, zoneFaults...), length)
	if w.chance(0.5) {
		w.unlessCalm(w.about(length/2), w.crash)
	}
}

// repairZone loses a zone for long enough that the controller gives its places to spares. The old processes may still
// run, and the zone may return.
func (w *world) repairZone() {
	if !w.upgrading || w.finalizing {
		w.startRepair()
	}
	w.strikeZone(w.anyNode().zone, pick(w.rand, zoneFaults...), w.about(10*time.Second))
}

var zoneFaults = []string{"killed", "silent", "deaf", "mute", "lossy"}

func (w *world) strikeZone(zone int, how string, length time.Duration) {
	w.say("zone %d: %s for %v", zone, how, length)
	var inside, outside []*process
	for _, p := range w.processes() {
		if p.zone == zone {
			inside = append(inside, p)
		} else {
			outside = append(outside, p)
		}
	}
	if how == "silent" || how == "deaf" {
		w.cut(outside, inside, length)
	}
	if how == "silent" || how == "mute" {
		w.cut(inside, outside, length)
	}
	if how == "lossy" {
		for _, p := range inside {
			p.loss = 0.02
			w.after(length, func() { p.loss = 0 })
		}
	}
	if how == "killed" {
		w.cutPower(zone, length)
	}
}

func (w *world) cutPower(zone int, length time.Duration) {
	for _, n := range w.nodes {
		if n.zone == zone {
			n.killOnto(n.synced())
			n.note = nil
			w.after(length, n.start)
		}
	}
	for _, g := range w.gateways {
		if g.zone == zone {
			g.end()
			w.after(length, g.start)
		}
	}
}

func (w *world) unlessCalm(delay time.Duration, fault func()) {
	w.after(delay, func() {
		if !w.calm {
			fault()
		}
	})
}

// restartAll stops a whole store cleanly, which is when people copy disks, and starts it with a replica or a gateway
// late. Later the store may go back to those copies.
func (w *world) restartAll() {
	s, images := pick(w.rand, token.Stores[:]...), map[*node]*vfs.MemFS{}
	w.say("the %s is asked to stop", s)
	late, reboot := w.anyNode(), w.chance(0.7)
	for _, n := range w.stores[s] {
		n.step(func() {
			n.replica.Stop()
			n.stopped = func() {
				if n.replica.Status().History != 0 { // a return to an earlier disk would found another store, which the model can't follow
					images[n] = n.synced()
				}
				if reboot {
					n.note = nil
				}
				w.after(w.bootTime(n == late), n.start)
			}
		})
	}
	w.delayGateway()
	w.unlessCalm(2*time.Second+w.about(3*time.Second), func() { w.returnTo(s, images) })
}

func (w *world) bootTime(isLate bool) time.Duration {
	if isLate && !w.calm { // a stop may end after the faults have
		return w.about(6 * time.Second)
	}
	return 200*time.Millisecond + w.about(100*time.Millisecond)
}

func (w *world) delayGateway() {
	g := pick(w.rand, w.gateways...)
	w.say("%s: killed, and late", g.name)
	g.end()
	w.after(w.bootTime(true), g.start)
}

// returnTo puts a whole store on earlier disks, if each replica has one.
func (w *world) returnTo(s token.Store, images map[*node]*vfs.MemFS) {
	for _, n := range w.stores[s] {
		if images[n] == nil || !w.mayGoBack(s) {
			return
		}
	}
	w.rewind(s)
	for _, n := range w.stores[s] {
		w.restartOnto(n, images[n].CrashClone(vfs.CrashCloneCfg{}), "the disk of a clean stop, as all its peers")
	}
	w.delayGateway()
	w.operate(s)
}
