package sim

import (
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// witnesses implements replica.Witnesses. The other store's replicas don't poll. They remember only the store's first
// revision and what hearings show them, so that most losses have the gateways as their only witnesses.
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

func (n witnesses) Ask(name string, summons *wire.Summons, done func(*wire.Testimony)) {
	w, life, all := n.w, n.life, n.w.processes()
	witness := all[slices.IndexFunc(all, func(p *process) bool { return p.name == name })]
	w.send(&n.process, witness, func() {
		memory := &witness.witnesses[n.store]
		memory.Advance(summons)
		testimony := &wire.Testimony{Seen: memory.Testify(), Synced: summons.Next != nil}
		w.send(witness, &n.process, func() {
			if n.life == life {
				done(testimony)
				n.settleSoon()
			}
		})
	})
}
