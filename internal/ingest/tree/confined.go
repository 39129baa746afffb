package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Objects returns, as "type:id", the documents and folders that the plan would change besides the import's files.
func (p *Plan) Objects() (objects []string) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(p.Register)), maps.Keys(p.matcher.lost))
	for _, l := range p.matcher.links {
		ids = append(ids, l.From, l.To)
	}
	for _, file := range p.Withdrawals {
		ids = append(ids, file.GetDocumentId())
	}
	for _, transfer := range p.Transfers {
		ids = append(ids, transfer.GetFrom())
	}
	for _, id := range ids {
		objects = append(objects, "doc:"+id)
	}
	for _, c := range p.FolderMoves {
		objects = append(objects, "folder:"+c.From, "folder:"+c.To)
	}
	for _, s := range p.Suspicions {
		objects = append(objects, s.GetTaker())
	}
	return besides("", objects)
}

// Confine takes out of the plan what a confined key may not write. isOutside takes "type:id".
//
// A file that is linked to one outside is stranded: its record stays as it is, so that an import with another key still
// finds the link, and carries the restrictions. The other files don't wait for that.
func (p *Plan) Confine(isOutside func(object string) bool) {
	outside := func(id string) bool { return isOutside("doc:" + id) }
	stranded := p.findStranded(isOutside)
	stays := func(id string) bool { return stranded[id] || outside(id) }
	p.Stranded = slices.Sorted(maps.Keys(stranded))
	p.Moves = slices.DeleteFunc(p.Moves, func(c Carry) bool { return !c.isAllowed("doc:", isOutside) })
	p.FolderMoves = slices.DeleteFunc(p.FolderMoves, func(c Carry) bool { return !c.isAllowed("folder:", isOutside) })
	p.Suspicions = slices.DeleteFunc(p.Suspicions, func(s *picketv1.Suspicion) bool { return isOutside(s.GetTaker()) })
	p.Withdrawals = slices.DeleteFunc(p.Withdrawals, func(f *picketv1.WithdrawFilesRequest_File) bool { return stays(f.GetDocumentId()) })
	p.Transfers = slices.DeleteFunc(p.Transfers, func(t *picketv1.Transfer) bool {
		return t.GetTo() != "" && stays(t.GetTo()) || (t.GetTo() == "" || t.GetLeft()) && stays(t.GetFrom())
	})
	p.ReusedFolders = slices.DeleteFunc(p.ReusedFolders, func(id string) bool { return isOutside("folder:" + id) })
	for _, ids := range []*[]string{&p.Removed, &p.Reused, &p.Replaced, &p.Unrelated} {
		*ids = slices.DeleteFunc(*ids, stays)
	}
	// text_from brings all that a giver which strands nothing has, but for a retraction of the whole.
	givesText := func(from string) bool { return outside(from) && !p.matcher.isRetractedFile(from) }
	for id, givers := range p.Inherits {
		p.TextFrom[id] = append(p.TextFrom[id], slices.DeleteFunc(slices.Clone(givers), func(from string) bool { return !givesText(from) })...)
		p.Inherits[id] = slices.DeleteFunc(givers, givesText)
	}
	p.confineRegister(outside, stranded)
}

// isAllowed reports whether a confined key may make the copy. From outside it may only take restrictions, as a question.
func (c Carry) isAllowed(kind string, isOutside func(string) bool) bool {
	return !isOutside(kind+c.To) && (!isOutside(kind+c.From) || c.Provisional && c.RefilledAfter == 0)
}

func (p *Plan) findStranded(isOutside func(string) bool) map[string]bool {
	m, stranded := p.matcher, map[string]bool{}
	outside := func(id string) bool { return isOutside("doc:" + id) }
	var queue []string
	for _, l := range m.links {
		if outside(l.To) && l.bond != 0 || outside(l.From) && !m.onlyLends(l) {
			queue = append(queue, l.From, l.To)
		}
	}
	denied := slices.DeleteFunc(slices.Clone(p.FolderMoves), func(c Carry) bool { return c.isAllowed("folder:", isOutside) })
	for _, f := range m.Files {
		isEdited := m.hasText(f.ID) && (isVacant(m.stored[f.ID]) || !m.isUnchanged(f.ID))
		if isEdited && (outside(f.ID) || slices.ContainsFunc(denied, func(c Carry) bool { return isWithin(f.ID, c.To) })) {
			queue = append(queue, f.ID)
		}
	}
	queue = append(queue, slices.DeleteFunc(slices.Clone(p.Removed), func(id string) bool { return !outside(id) })...)
	// Text that has left a file is found again only while both ends are as they were.
	for ; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if stranded[id] || outside(id) && !m.isCovered(id) {
			continue
		}
		stranded[id] = true
		for _, l := range slices.Concat(m.linksFrom[id], m.linksTo[id]) {
			if l.is(left) {
				queue = append(queue, l.From, l.To)
			}
		}
	}
	return stranded
}

// onlyLends reports whether a link is whole without any change to its giver, and without naming in moved_from one that the key may not.
func (m *matcher) onlyLends(l *link) bool {
	if l.isSure || l.is(succeeds) {
		return false
	}
	giver := m.stored[l.From]
	return l.bond&(left|derives) == 0 || giver == nil || (!giver.GetRetracted() || m.isRetractedFile(l.From)) && m.transferOf(l) == nil
}

// isRetractedFile reports whether a confined key may name a document in moved_from wherever that lies.
func (m *matcher) isRetractedFile(id string) bool {
	return m.stored[id].GetRetracted() && m.stored[id].GetOrigin() == picketv1.Origin_ORIGIN_FILE
}

// confineRegister leaves the entries of files outside as they are, but for their heirs inside.
func (p *Plan) confineRegister(outside func(string) bool, stranded map[string]bool) {
	for id, changed := range p.Register {
		if !outside(id) && !stranded[id] {
			continue
		}
		entry, isKnown := p.registered[id]
		if !isKnown || changed == nil || changed.Gone != entry.Gone {
			delete(p.Register, id)
			continue
		}
		others := slices.DeleteFunc(slices.Clone(entry.Heirs), func(heir string) bool { return !outside(heir) && !stranded[heir] })
		entry.Heirs = besides("", append(others, slices.DeleteFunc(slices.Clone(changed.Heirs), outside)...))
		*changed = entry
	}
}
