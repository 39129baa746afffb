package tree

import (
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
)

// A share is imported day and night, and its server tells most files apart. So there a form links nothing, as if somebody
// had declared it stock. Otherwise one walled letter that is deleted or saved anew would wall off every letter with its footer.
// See journal/an-unattended-share.md.

// findSharedForms fills in sharedForms. One that only files on hold serve still passes their holds on.
func (m *matcher) findSharedForms() {
	if m.options.Share == nil {
		return
	}
	isHeld, forms := func(id string) bool { return m.accessOf(id).Held }, map[string]traceset.Set{}
	for _, id := range m.arrivals {
		if !m.isPlainRename(id) {
			forms[id] = slices.DeleteFunc(m.broughtTo(id), func(t traceset.Trace) bool { return !m.isForm(t, id) || !m.isOpen(t, id, isHeld) })
		}
	}
	m.sharedForms = forms
}

// linkByForms is for a file that has few sentences of its own, or whose every sentence has copies. If this import finds
// it gone and knows no successor, it may be any new file that has most of its sentences.
func (m *matcher) linkByForms() {
	newFiles := slices.DeleteFunc(slices.Sorted(maps.Keys(m.sharedForms)), func(id string) bool { return len(m.sharedForms[id]) == 0 || !m.isNew(id) })
	if len(newFiles) == 0 {
		return
	}
	missing := slices.DeleteFunc(slices.Sorted(maps.Keys(m.lost)), func(id string) bool { return !m.hasVanished(id) })
	m.readAccess(missing)
	for _, from := range missing {
		if !m.hasRestriction(from) {
			continue
		}
		for _, to := range newFiles {
			if shared := m.has(to).Among(m.had(from)); 2*len(shared) > len(m.had(from)) && m.isRestricted(from, to) {
				m.suspect(from, to, wholly, picketv1.Suspicion_REASON_MISSING_FILE, shared...)
			}
		}
	}
}

// hasRestriction is false of a file that could pass nothing to any other.
func (m *matcher) hasRestriction(id string) bool {
	a := m.accessOf(id)
	return len(a.Walls)+len(a.Pinned) > 0 || a.Level > 0 || a.Excludes || m.passesWithPut(id)
}

// isRetractedInPassing reports whether a form of a share has only been retracted with whole files. Nobody has pointed at it.
func (m *matcher) isRetractedInPassing(t traceset.Trace, id string) bool {
	isPointedAt := func(from string) bool { return m.restrictsText(from) && !isWhollyRetracted(m.stored[from]) }
	return m.sharedForms[id].Has(t) && !slices.ContainsFunc(slices.Collect(maps.Keys(m.whereabouts[t].retractors)), isPointedAt)
}

// isCommonName reports whether several of a share's files have a new one's name, such as notes. Like a form, that links it to a
// missing file only in the import that sees that go.
func (m *matcher) isCommonName(from, to string) bool {
	if m.options.Share == nil || m.vanishesNow(from) {
		return false
	}
	if m.namesakes == nil {
		m.namesakes = map[string]int{}
		for id := range m.files {
			m.namesakes[stem(id)]++
		}
	}
	return m.namesakes[stem(to)] > 1+fewHolders
}
