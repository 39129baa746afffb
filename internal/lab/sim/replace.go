package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/consistency/token"
)

// address returns the process that another reaches under a replica's name, by its own configuration.
func (w *world) address(from *process, s token.Store, index int) *node {
	n := w.stores[s][index]
	for n.unknownTo[from] {
		n = n.predecessor
	}
	return n
}

// replace freezes a replica, and starts another in its place on an empty disk or a copy.
// The old one wakes. Its peers learn the new address in their own time, and a gateway may never.
func (w *world) replace() {
	old := w.anyNode()
	if !old.up || !w.mayLoseDisk(old) {
		return
	}
	w.counts.Replacements++
	old.pausedUntil = w.now + w.about(pick(w.rand, 0, time.Second))
	n := w.succeed(old, pick(w.rand, vfs.NewCrashableMem(), old.synced()))
	for _, p := range w.processes() {
		n.unknownTo[p] = true
		if p != &w.gateways[0].process || w.chance(0.2) {
			w.after(w.about(100*time.Millisecond), func() { delete(n.unknownTo, p) })
		}
	}
	w.after(w.downtime(), n.start)
}

// succeed gives a replica's place to a new node, which is not started. The old one is left as it is.
func (w *world) succeed(old *node, fs *vfs.MemFS) *node {
	w.say("%s: replaced, and the old process is left running", old.name)
	n := newNode(w, old.store, old.index)
	n.fs, n.predecessor, n.place, n.unknownTo = fs, old, old.place+1, map[*process]bool{}
	n.life = old.life + 1000 // the model tells processes of one name apart by it
	w.stores[n.store][n.index], w.nodes[slices.Index(w.nodes, old)] = n, n
	w.replaced = append(w.replaced, old)
	return n
}

// endReplaced stops all replaced processes for good, and gives everyone the new addresses.
func (w *world) endReplaced() {
	for _, old := range w.replaced {
		old.kill()
		old.retired = true
	}
	for _, n := range w.nodes {
		clear(n.unknownTo)
	}
}
