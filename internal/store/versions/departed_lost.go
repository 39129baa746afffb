package versions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// A catch-up that can't replay a departure doesn't record it as applied, since the feed's repeat of it must still bring
// the old id's restrictions. Until that repeat, a wire.LostDeparture tells a replay from the id's next document.

// LostDepartureOf takes another cluster's moves between two ids, and its record of the old one.
// It returns nil unless the last of them is a departure. It leaves the present ids to the caller.
func LostDepartureOf(from, to string, record *wire.DeclaredMoves, old *wire.Version) *wire.LostDeparture {
	if len(record.Moves) == 0 {
		return nil
	}
	last := record.Moves[len(record.Moves)-1]
	if !isDeparture(idPair{from, to}, last, old.StayedAt) {
		return nil
	}
	return &wire.LostDeparture{
		From: from, To: to, At: last.At, Until: max(old.MovedAt, old.StayedAt), Outdated: digestsOf(record), Successor: old.Digest,
	}
}

// IsAmong reports whether a digest begins as one of some others, which may be cut short or empty.
func IsAmong(digest []byte, others [][]byte) bool {
	return slices.ContainsFunc(others, func(known []byte) bool { return len(known) > 0 && bytes.HasPrefix(digest, known) })
}

func isDeparture(ids idPair, m *wire.DeclaredMoves_Move, stayedAt int64) bool {
	return m.Until != 0 || m.At != 0 && m.At <= stayedAt && ids.to != ids.from
}

// digestsOf returns those of the document that the last of some moves took.
func digestsOf(record *wire.DeclaredMoves) [][]byte {
	return [][]byte{record.From.GetDigest(), record.From.GetReplacedDigest(), record.To.GetDigest()}
}
