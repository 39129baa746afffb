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
	if w == nil || m.lastingServers(t) <= fewHolders {
		return false
	}
	if w.lastAsked != id { // it is asked for each of the trace's holders in turn
		w.lastAsked, w.isForm = id, m.isOpen(t, id, func(server string) bool { return m.lost[server].Has(t) })
	}
	return w.isForm
}

// lastingServers counts the files that serve a trace, and don't lose it in this import.
func (m *matcher) lastingServers(t traceset.Trace) int {
	w := m.whereabouts[t]
	if len(w.servers) == 0 {
		return 0
	} else if w.lasting == nil {
		w.lasting = new(len(slices.DeleteFunc(slices.Clone(w.servers), func(id string) bool { return m.lost[id].Has(t) })))
	}
	return *w.lasting
}

// sparedAmong returns the forms among some traces, but for those of missing files.
func (m *matcher) sparedAmong(some traceset.Set, id string) traceset.Set {
	return slices.DeleteFunc(slices.Clone(some), func(t traceset.Trace) bool {
		return !m.isForm(t, id) || m.isRetractedFromMissing(t) && !m.isRetractedInPassing(t, id)
	})
}

// isRetractedFromMissing reports whether a trace was retracted from a file that is missing now. Any new one may be that file.
func (m *matcher) isRetractedFromMissing(t traceset.Trace) bool {
	w := m.whereabouts[t]
	if w.isRetractedFromMissing == nil {
		w.isRetractedFromMissing = new(slices.ContainsFunc(m.missingHolders(t), func(id string) bool {
			return m.restrictsText(id) && m.tracesOf(id).Retracted.Has(t)
		}))
	}
	return *w.isRetractedFromMissing
}

// goesByForms reports whether forms make a new file a missing one all the same. They do in the import that sees it go, since
// a draft may change its name and each sentence of its own at once. Nobody edits a message.
func (m *matcher) goesByForms(from, to string) bool {
	return !areMessages(from, to) && m.vanishesNow(from)
}

func areMessages(a, b string) bool { return source.IsMessage(a) && source.IsMessage(b) }

// areLosersMessages spares each new message a pass over thousands that are deleted at once.
func (w *whereabouts) areLosersMessages() bool {
	if w.onlyMessagesLose == nil {
		w.onlyMessagesLose = new(!slices.ContainsFunc(w.losers, func(id string) bool { return !source.IsMessage(id) }))
	}
	return *w.onlyMessagesLose
}

// suspectsBy returns those of a trace's missing holders that may pass something to a new file for having it.
func (m *matcher) suspectsBy(t traceset.Trace, missing []string, to string) []string {
	if !m.isForm(t, to) {
		return missing
	}
	w, isMessage := m.whereabouts[t], source.IsMessage(to)
	if _, isKnown := w.suspects[isMessage]; !isKnown { // thousands may be missing, and have the footer of every new file
		m.readAccess(missing)
		w.suspects[isMessage] = slices.DeleteFunc(slices.Clone(missing), func(from string) bool {
			a := m.accessOf(from)
			isPlain := len(a.Walls)+len(a.Pinned) == 0 && a.Level == 0 && !a.Held && !a.Excludes && !a.Hidden
			return areMessages(from, to) || isPlain && !m.vanishesNow(from)
		})
	}
	return w.suspects[isMessage]
}

// suspectOfWalls is for a later file that has only forms of a missing one, or stock within its folder. That closes it to those
// whom the missing one kept out, and not to everybody, as a retraction or an expiry would.
func (m *matcher) suspectOfWalls(from, to string, shared traceset.Set, isBeside bool) {
	forms := shared.Without(m.Stock.Traces)
	if len(shared) == 0 || len(forms) == 0 && !isBeside || !m.mayRestrict(from, to) {
		return
	}
	l := m.suspect(from, to, closes, picketv1.Suspicion_REASON_MISSING_FILE, forms...)
	if len(forms) == 0 {
		l.folder = path.Dir(to)
	}
	l.count(!m.ownsWalls(from, to) && m.hasMoreWalls(from, to))
}
