package succession

import "larkmoor.example/picket/internal/fingerprint"

// A chain's moves may be named in any order. c has named b in an earlier load, and has text of a, which b names only now.
// In between, b may have been edited, and may have got that text itself.

// A LateMove is the text that a move may have brought to the documents that have named its new id before.
type LateMove struct {
	// Passages are the old id's, without those that the new id had for other reasons.
	Passages fingerprint.Passages
	// own is the rest of the new id's stored text.
	own fingerprint.Passages
	// replaces says that the load puts other text in place of most of that.
	replaces bool
}

// NewLateMove takes the changes of an old id and its new one. isNamedAnew says that no earlier load has named the move.
func NewLateMove(origin, via Change, isNamedAnew bool) LateMove {
	given, had := origin.Before.Passages.Union(origin.After.Passages), via.Before.Passages
	m := LateMove{Passages: via.Gains().Among(given), own: had.Without(given)}
	m.replaces = len(m.own) > 0 && len(via.Gains()) > 0 && !via.After.hasHalfOf(m.own)
	stored := origin.Before.Passages
	if len(stored) == 0 {
		stored = given
	}
	switch {
	case !isNamedAnew:
	case had.Count(stored) == len(stored), len(m.Passages) == 0 && !m.replaces: // the text came before its name
		m.Passages = m.Passages.Union(stored)
	case len(m.Passages) == 0: // it may have passed the new id by
		m.Passages = stored.Without(had)
	}
	return m
}

// Replaces reports whether the new id gets another document, and doesn't just gain text.
func (m LateMove) Replaces() bool { return m.replaces }

// isRelated reports whether a taker's text shows that the new id still has the document that it named, and no newcomer.
func (m LateMove) isRelated(taker fingerprint.Passages) bool {
	shared := taker.Count(m.own)
	return len(m.own) == 0 || shared > 0 && (!m.replaces || 2*shared > len(m.own))
}

// Reaches reports whether a taker has the move's text. One that may have named another document needs more than chance gives it.
func (m LateMove) Reaches(taker fingerprint.Passages) bool {
	has := taker.Count(m.Passages)
	return has > 0 && (m.isRelated(taker) || has == len(m.Passages) || !m.replaces && 2*has > len(m.Passages))
}
