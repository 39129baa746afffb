package sim

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// witnesses implements replica.Witnesses. Only the gateways remember anything, and the
// other store's replicas are merely waited for, so that a deadlock between the stores would show.
type witnesses struct{ *node }

func (n witnesses) List() (list replica.WitnessList) {
	for _, g := range n.w.gateways {
		list.Gateways = append(list.Gateways, g.name)
	}
	for _, other := range n.w.stores[n.store.Other()] {
		list.OtherStore = append(list.OtherStore, other.name)
	}
	return list
}

func (witnesses) Retired(string) bool { return false }

func (n witnesses) Ask(name string, done func(*wire.Testimony)) {
	w, life, all := n.w, n.life, n.w.processes()
	witness := all[slices.IndexFunc(all, func(p *process) bool { return p.name == name })]
	w.send(&n.process, witness, func() {
		testimony := &wire.Testimony{}
		if i := slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name == name }); i >= 0 {
			testimony.Seen = w.gateways[i].witnesses[n.store].Testify()
		}
		w.send(witness, &n.process, func() {
			if n.life == life {
				done(testimony)
				n.settleSoon()
			}
		})
	})
}
