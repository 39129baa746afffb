package tree

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// A subject is no trace, since it must link no messages, so the cluster can't tell who serves one. The import's own files can.
// Only a message that begins a thread counts: replies repeat a secret as well as a standard subject.

// SubjectOf returns the trace that a subject would have as a sentence, if its message begins a thread, and otherwise 0.
func SubjectOf(doc *picketv1.Document) traceset.Trace {
	if subject := fingerprint.SubjectOf(doc); len(subject.Folded) > 0 && !subject.IsAnswer {
		return traces.OfFolded(subject.Folded)
	}
	return 0
}

// findStarters returns, by subject, the messages that begin a thread and are served with it.
func (m *matcher) findStarters() map[traceset.Trace][]string {
	starters := map[traceset.Trace][]string{}
	for _, f := range m.Files {
		if subject := m.files[f.ID].subject; subject != 0 && m.Keeps(f.ID) && !slices.Contains(m.stored[f.ID].GetRetractedChunks(), 0) {
			starters[subject] = append(starters[subject], f.ID)
		}
	}
	return starters
}

// isReply reports whether a document answers a message with retracted text. With a standard subject, it may answer any other.
func (r *retractedText) isReply(doc *picketv1.Document, matches []fingerprint.Match) bool {
	isRare := func(subject []byte) bool { return len(r.starters[traces.OfFolded(subject)]) <= fewHolders }
	if own := fingerprint.SubjectOf(doc); own.IsAnswer && len(own.Folded) > 0 && r.threads[string(own.Folded)] && isRare(own.Folded) {
		return true
	}
	return slices.ContainsFunc(matches, func(m fingerprint.Match) bool { return m.IsSubject && isRare(m.Folded) })
}
