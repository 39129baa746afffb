package versions

import "larkmoor.example/picket/internal/schema/wire"

// A load records its moves, and stores their text in a later command. The first command writes the records that the second
// replaces, and that must not make the load late for itself, or for its based_on. A load's line is planned from the
// records as they are, and judged by the moves, so it can undo nothing that they have closed.

// noteWrittenBeforeMoves comes before a record is saved.
func (w *writer) noteWrittenBeforeMoves(id string, v *wire.Version) {
	if !w.onlyMoves || max(v.Written, v.ExpiryWritten) != w.tx.Revision() {
		return
	}
	stored := w.load(id)
	v.MovesWritten = w.tx.Revision()
	v.WrittenBeforeMoves = max(ButForMoves(stored, stored.Written), ButForMoves(stored, stored.ExpiryWritten))
}

// ButForMoves takes a revision at which a record was written. It returns the one that counts for a load's line.
func ButForMoves(v *wire.Version, written uint64) uint64 {
	if written == v.GetMovesWritten() {
		return v.GetWrittenBeforeMoves()
	}
	return written
}
