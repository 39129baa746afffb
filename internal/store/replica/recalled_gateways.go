package replica

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway that was added or moved after the disks to which a cluster goes back may be the only witness of a write, and
// while it is down no disk tells of it. A machine's memory doesn't go back with its disk. So each note names the
// gateways, and a hearing waits for those in any replica's note.

// agreedPlacesProtocol is the first in which all hosts give a node the same generation.
const agreedPlacesProtocol = 6

type gatewayNotes struct {
	// recalledGateways is from the note that the replica started with. It is nil once the replica has served.
	recalledGateways *wire.KnownGateways
	// knownGateways is for this incarnation's note.
	knownGateways *wire.KnownGateways
}

// noteGateways keeps the recalled gateways until the replica serves, so that a second restart forgets none.
func (r *Replica) noteGateways() {
	if !r.serving || r.hearingDue() {
		return
	}
	list := r.listWitnesses()
	if r.state.Load().Protocol() < agreedPlacesProtocol {
		list.Places = nil
	}
	r.recalledGateways, r.knownGateways = nil, &wire.KnownGateways{History: r.history}
	for _, name := range list.Gateways {
		r.knownGateways.Gateways = append(r.knownGateways.Gateways, &wire.KnownGateway{Name: name, Place: list.Places[name]})
	}
	r.updateNote()
}

// everyRecalledGateway passes over the notes of another cluster that has used the same directories.
func (r *Replica) everyRecalledGateway() (gateways []*wire.KnownGateway) {
	add := func(known *wire.KnownGateways) {
		if token.SameOrigin(known.GetHistory(), r.history) {
			gateways = append(gateways, known.GetGateways()...)
		}
	}
	add(r.recalledGateways)
	for _, p := range r.peers {
		add(p.answer.GetRecalledGateways())
	}
	return gateways
}
