package tree

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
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

// Each matter of a share may have readers of its own, so that no file shows the firm's footer to be open in a new one. But a
// few departments may each keep a copy of a secret. So a sentence is common by these bounds.
const (
	// commonFiles is for files of which none has most of another's sentences. Of files that only differ it takes manyFiles.
	commonFiles = 3
	// commonAudiences counts different rules. It alone counts for a sentence that has been retracted somewhere.
	commonAudiences = 10
)

// A commonness judges one trace by the files of shares that have it.
type commonness struct {
	*matcher
	isRetracted bool
	audiences   map[string]bool
	texts       map[fingerprint.Sketch]bool
	unlike      []traceset.Set
}

func (m *matcher) newCommonness(t traceset.Trace) *commonness {
	return &commonness{matcher: m, isRetracted: len(m.whereabouts[t].retractors) > 0, audiences: map[string]bool{}, texts: map[fingerprint.Sketch]bool{}}
}

// add takes one more file, and reports whether the trace is now known to be common.
func (c *commonness) add(id string) bool {
	if !c.isConnected(id) {
		return false
	}
	c.audiences[strings.Join(c.gatesOfWitness(id), " ")] = true
	if text := sketchOf(c.stored[id]); !c.isRetracted && !c.texts[text] {
		c.texts[text] = true
		own := c.had(id)
		if !slices.ContainsFunc(c.unlike, func(other traceset.Set) bool { return 2*own.Count(other) > min(len(own), len(other)) }) {
			c.unlike = append(c.unlike, own)
		}
	}
	return len(c.unlike) >= commonFiles || len(c.texts) >= manyFiles || len(c.audiences) >= commonAudiences
}

// isCommonInShares reports whether a trace says nothing of any one of the shares' files that have it, though none can be checked.
func (m *matcher) isCommonInShares(t traceset.Trace) bool {
	servers := m.whereabouts[t].servers
	servers = servers[:min(len(servers), witnessBatch)]
	if len(servers) < commonFiles || !slices.ContainsFunc(servers, m.isConnected) {
		return false
	}
	m.readAccess(servers)
	return slices.ContainsFunc(servers, m.newCommonness(t).add)
}
