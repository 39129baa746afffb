package tree

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
)

// Each message of a thread quotes those before it, so a sentence that is retracted from the first is held back in all. If each
// then gave that retraction to every later one, each would be a question, and the eighteenth would wait for an answer.
// So a file that only relays retracted text gives nothing to one that takes the same from where it came.

// passOverRelays leaves such links only what every link has.
func (m *matcher) passOverRelays(to string) {
	var copies []*link
	for _, l := range m.linksTo[to] {
		if l.bond == quotes && l.reason == picketv1.Suspicion_REASON_COPIED_TEXT && !l.isSure {
			copies = append(copies, l)
		}
	}
	if len(copies) < 2 {
		return
	}
	origins := map[string][]*link{} // by file, the links of those that have given to it
	for _, l := range copies {
		for _, place := range m.familyOf(l.From) {
			for _, transfer := range m.stored[place].GetTransfers() {
				if taker := m.lastPlaceOf(transfer.GetTo()); taker != l.From && !slices.Contains(origins[taker], l) {
					origins[taker] = append(origins[taker], l)
				}
			}
		}
	}
	for _, l := range copies {
		if m.onlyRelays(l, origins[l.From]) {
			l.bond, l.counts = 0, false
		}
	}
}

// onlyRelays reports whether some givers that still count have all that a link would pass on. A file that has been edited
// may have retractions that its text no longer shows.
func (m *matcher) onlyRelays(l *link, origins []*link) bool {
	doc, own := m.stored[l.From], m.tracesOf(l.From)
	if !isServed(doc) || m.expiresSooner(l.From, l.To) || own.Unread || own.Sampled || len(own.Cut)+len(own.Gone) > 0 || len(own.Retracted) == 0 {
		return false
	}
	unexplained, chunks := own.Retracted, 0
	for _, origin := range origins {
		if origin.bond != 0 {
			unexplained, chunks = unexplained.Without(m.tracesOf(origin.From).Retracted), chunks+len(m.stored[origin.From].GetRetractedChunks())
		}
	}
	return len(unexplained) == 0 && len(doc.GetRetractedChunks()) <= chunks // a chunk may be too short to have a trace
}

// soleSource returns the one keeper of a trace, or "". Those don't count that have it only from another, and hold it back.
func (m *matcher) soleSource(t traceset.Trace) string {
	w := m.whereabouts[t]
	switch {
	case len(w.keepers) == 1:
		return w.keepers[0]
	case len(w.servers) > 0:
		return ""
	case w.source != nil:
		return *w.source
	}
	isTaker := m.takersAmongKeepers(t)
	sources := slices.DeleteFunc(slices.Clone(w.keepers), func(id string) bool { return isTaker[id] || !m.restrictsText(id) })
	if w.source = new(""); len(sources) == 1 {
		w.source = &sources[0]
	}
	return *w.source
}

// takersAmongKeepers has the files that got a trace from one of its keepers.
func (m *matcher) takersAmongKeepers(t traceset.Trace) map[string]bool {
	w := m.whereabouts[t]
	if w.takers != nil {
		return w.takers
	}
	w.takers = map[string]bool{}
	for _, id := range w.keepers {
		for _, place := range m.familyOf(id) {
			for _, transfer := range m.transfersOf(place, t) {
				w.takers[m.lastPlaceOf(transfer.GetTo())] = true
			}
		}
	}
	return w.takers
}

// mayRelay reports whether passOverRelays may yet take back a link.
func (m *matcher) mayRelay(from string, t traceset.Trace, to string) bool {
	return m.linked[Move{from, to}].bond == quotes && isServed(m.stored[from]) && !m.expiresSooner(from, to) && m.takersAmongKeepers(t)[from]
}
