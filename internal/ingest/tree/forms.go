package tree

import (
	"path"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
)

// A form is a sentence that several files serve to all who will read another, as they do a footer or the clauses of a standard
// letter. To hold it back would hide nothing, and it says nothing of where a file comes from. If it counted, one retracted
// letter would leave every later one blank.

func (m *matcher) isForm(t traceset.Trace, id string) bool {
	w := m.whereabouts[t]
	if w == nil || len(w.servers) <= fewHolders {
		return false
	}
	if w.lastAsked != id { // it is asked for each of the trace's holders in turn
		w.lastAsked, w.isForm = id, m.isOpen(t, id, nil)
	}
	return w.isForm
}

func (m *matcher) formsAmong(some traceset.Set, id string) traceset.Set {
	return slices.DeleteFunc(slices.Clone(some), func(t traceset.Trace) bool { return !m.isForm(t, id) })
}

// goesByForms reports whether forms link a missing file to a new one all the same. They do in the import that sees it go, since
// a draft may change its name and each sentence of its own at once. Nobody edits a message.
func (m *matcher) goesByForms(from, to string) bool {
	return !areMessages(from, to) && m.vanishesNow(from)
}

func areMessages(a, b string) bool { return source.IsMessage(a) && source.IsMessage(b) }

// suspectsBy returns those of a trace's missing holders that a new file may be for having it.
func (m *matcher) suspectsBy(t traceset.Trace, missing []string, to string) []string {
	if !m.isForm(t, to) {
		return missing
	}
	w := m.whereabouts[t]
	if w.vanishing == nil {
		w.vanishing = new(slices.DeleteFunc(slices.Clone(missing), func(id string) bool { return !m.vanishesNow(id) }))
	}
	return slices.DeleteFunc(slices.Clone(*w.vanishing), func(from string) bool { return !m.goesByForms(from, to) })
}

// suspectOfWalls is for a later file in a missing one's folder, which has only forms or stock of it. That closes the file to those
// whom the missing one kept out, and not to everybody, as a retraction or an expiry would.
func (m *matcher) suspectOfWalls(from, to string) {
	l := m.suspect(from, to, closes, picketv1.Suspicion_REASON_MISSING_FILE)
	l.folder = path.Dir(to)
	l.count(!m.IsByPath(from, to) && m.hasMoreWalls(from, to))
}
