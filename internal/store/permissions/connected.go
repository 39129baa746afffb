package permissions

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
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

// checkConnectedMember refuses anybody else's new member in a connector's group, who would be served what the source
// refuses (promise 12). An export repeats what a connector wrote elsewhere. See journal/only-a-connector-fills-its-groups.md.
func (w *writer) checkConnectedMember(before, after *slot, e edit) error {
	isPutIn := after.fact.Relation == keys.MemberOf && after.grants() && !before.grants()
	if !isPutIn || e.exported || w.tx.Protocol() < wire.RulesProtocol {
		return nil
	}
	group := string(after.fact.Target)
	if name, _, _ := strings.Cut(e.source, "."); name == keys.ConnectSource || !w.isConnectorsGroup(group) {
		return nil
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "only picket connect may put anybody in %q; "+
		"add %q at the directory or the share, or undo a revocation with picket lift", group, after.fact.Name())
}

// isConnectorsGroup leaves people the groups that they have named by SIDs, unless a connector has read that domain or uses that SID.
func (w *writer) isConnectorsGroup(group string) bool {
	sid, isSID := strings.CutPrefix(group, keys.SIDGroupPrefix)
	if !isSID {
		return isConnectorsName(group)
	}
	domain := sid[:max(0, strings.LastIndexByte(sid, '-'))]
	return w.known(keys.DomainMark(domain)) || w.known(keys.DomainMark(sid)) || slices.ContainsFunc(w.targets(group, keys.MemberOf), isConnectorsName)
}

// isConnectorsName leaves out a file server's own groups, which people fill, and a directory's records of names, which grant nothing.
func isConnectorsName(group string) bool {
	rest, isConnected := strings.CutPrefix(group, keys.ConnectGroupPrefix)
	_, own, _ := strings.Cut(rest, ":")
	return isConnected && !strings.HasPrefix(own, "local:") && !strings.HasPrefix(own, "user:")
}
