package permissions

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// keepConnectedWalls leaves a connected source's membership walls-only if anybody else has removed it. Its member is still
// in that group at the source, whose denies, later ones too, must hold (promise 12). See journal/a-revoked-member-is-still-denied.md.
func (w *writer) keepConnectedWalls(before, after *slot, source string) {
	isTakenOut := before.fact.Relation == keys.MemberOf && before.has(keys.ConnectSource) && !after.present
	if isTakenOut && source != keys.ConnectSource && w.tx.Protocol() >= wire.RulesProtocol {
		after.put(nil, keys.ConnectSource)
		after.wallsOnly = true
	}
}
