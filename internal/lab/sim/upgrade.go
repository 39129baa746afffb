package sim

import (
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// configureEarlierBuild makes a replica found its store with the last release's protocol.
func configureEarlierBuild(cfg *replica.Config) { cfg.Protocol = wire.OldestProtocol }

// rollOut restarts a replica with the other build, which is now and then the earlier. Once none runs that, it finalizes.
func (w *world) rollOut() {
	if w.finalizing = w.finalizing || !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.runsEarlier || !n.upgraded }); w.finalizing {
		w.raiseProtocol()
		return
	}
	forward := w.chance(0.85)
	candidates := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.up || n.runsEarlier != forward })
	if len(candidates) == 0 {
		return
	}
	n := pick(w.rand, candidates...)
	w.say("%s: changes its build (forward: %v)", n.name, forward)
	w.counts.BuildChanges++
	n.upgraded = forward
	n.step(func() { n.replica.Stop() })
}

func (w *world) raiseProtocol() {
	for _, s := range token.Stores {
		if leader := w.leader(s); leader != nil && leader.replica.Status().Protocol < wire.Protocol {
			w.counts.Raises++
			leader.step(func() { leader.propose(&wire.Command{Stamp: &wire.Point{}, RaiseProtocol: wire.Protocol}) })
		}
	}
}

// checkProtocol holds the way back open until the operator finalizes. A store that has lost its disks may be founded
// again, and one that a later build founds has that build's protocol.
func (n *node) checkProtocol(status replica.Status) {
	w := n.w
	if w.foundedAt[n.store] == 0 {
		w.foundedAt[n.store] = status.Protocol
	}
	if status.Protocol > w.foundedAt[n.store] && !w.finalizing && w.model.setback == nil {
		w.violate("the upgrade: %s has protocol %d, which nobody has finalized", n.name, status.Protocol)
	}
}
