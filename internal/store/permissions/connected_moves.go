package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gate says what a server says of one path, so it follows no file. People's restrictions do. Another share would never
// take a gate down, and a share puts up all that a file needs before it loads that.

// staysBehind reports whether a fact is a gate, which a file that leaves its object doesn't take along.
func (w *writer) staysBehind(object string, relation keys.Relation, group string) bool {
	return w.tx.Protocol() >= wire.MendsProtocol && (relation == keys.Requires || relation == keys.Blocked) && w.isGate(object, relation, group)
}

// isOfFiles reports whether a copy is an import's, or a guess. A feed's may give its new id the old one's folder and
// viewer, so that the gates must go along.
func (w *writer) isOfFiles(c *picketv1.CopyRestrictions) bool {
	isSharesOwn := w.req.Source == keys.ShareOf(c.GetFrom()) || w.req.Source == keys.ShareOf(c.GetTo())
	return c.GetProvisional() || c.GetStrict() || c.GetDeclared() && !c.GetNamed() && isSharesOwn
}

// withoutGates takes the slots of a copy's old id.
func (w *writer) withoutGates(c *picketv1.CopyRestrictions, own []*slot) []*slot {
	return slices.DeleteFunc(own, func(s *slot) bool {
		return w.isOfFiles(c) && w.staysBehind(s.fact.Name(), s.fact.Relation, string(s.fact.Target))
	})
}

// withoutFoldersGates takes what the folders of a copy's old id have, and those of its new one lack.
func (w *writer) withoutFoldersGates(c *picketv1.CopyRestrictions, lost inherited) inherited {
	lost.walls = slices.DeleteFunc(lost.walls, func(f folderFact) bool {
		return w.isOfFiles(c) && w.staysBehind(f.folder, f.relation, f.target)
	})
	return lost
}

// gateByPath follows a copy. If that has given a share's file or folder a parent that somebody chose for its old id, it gets
// the gates that it would have by its path.
func (w *writer) gateByPath(c *picketv1.CopyRestrictions) {
	if w.tx.Protocol() < wire.MendsProtocol || !w.isOfFiles(c) || !w.known(keys.ConnectGroupPrefix+keys.ShareOf(c.To)) {
		return
	}
	if in := w.folderOf(c.To); in == nil || in.name == folderByPath(c.To) {
		return
	}
	for above := folderByPath(c.To); above != folderByPath(above); above = folderByPath(above) {
		w.copyGates(above, c.To)
	}
}

// isStrayGate reports whether a slot has a gate that a question brought from another share, before the protocol rose.
func (w *writer) isStrayGate(s *slot) bool {
	for _, r := range s.provisional {
		for _, path := range r.Paths {
			isGiversGate := func(hop *wire.Hop) bool { return w.staysBehind(hop.Giver, s.fact.Relation, string(s.fact.Target)) }
			if slices.ContainsFunc(path.Hops, isGiversGate) {
				return true
			}
		}
	}
	return false
}
