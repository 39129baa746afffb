package access

import (
	"slices"

	"larkmoor.example/picket/internal/index/sets"
)

// An Outline is a FolderMap for searches that may read some rows too many.
//
// Each folder that has moved leaves a hole among its old neighbours, and is a short run far from its new ones. An outline
// overlooks the holes, and lists the short runs, so that a copy can have them side by side. A span of positions is then
// about one run of the segment and one of that copy, however much has moved.
type Outline struct {
	of *FolderMap
	// stretches are the map's long pieces, joined across their holes, and then an empty run.
	stretches []sets.Run
	pieces    []outlinedPiece
}

type outlinedPiece struct {
	start   uint32
	isStray bool
	// strays counts the rows of the short pieces before it.
	strays uint32
	// next is where the first long piece from this one on starts, among the stretches.
	next PieceRow
}

// overlooks reports whether a run may as well go on to the end of a later one.
func overlooks(run, next sets.Run) bool {
	const mostRows, mostShare = 256, 8
	return next.Start >= run.End && next.Start-run.End <= min(mostRows, (run.End-run.Start+next.End-next.Start)/mostShare)
}

// appendOverlooking appends a run that may be empty, or has the last one go on to its end.
func appendOverlooking(runs []sets.Run, r sets.Run) []sets.Run {
	switch last := len(runs) - 1; {
	case r.Start == r.End:
	case last >= 0 && overlooks(runs[last], r):
		runs[last].End = r.End
	default:
		runs = append(runs, r)
	}
	return runs
}

// Outline returns the map's outline, and the pieces of fewer than so many rows in the order that their copy must have.
func (m *FolderMap) Outline(shortRun uint32) (o *Outline, strays []sets.Run) {
	o = &Outline{of: m, pieces: make([]outlinedPiece, len(m.pieces))}
	strayRows, waiting := uint32(0), 0
	for i, piece := range m.pieces {
		isLast := i == len(m.pieces)-1
		isStray := piece.End-piece.Start < shortRun && !isLast
		o.pieces[i] = outlinedPiece{start: piece.Start, isStray: isStray, strays: strayRows}
		switch {
		case isStray:
			strays, strayRows = append(strays, piece), strayRows+piece.End-piece.Start
			continue
		case isLast:
			o.stretches = append(o.stretches, piece)
		default:
			o.stretches = appendOverlooking(o.stretches, piece)
		}
		for ; waiting <= i; waiting++ {
			o.pieces[waiting].next = PieceRow{uint32(len(o.stretches) - 1), piece.Start}
		}
	}
	return o, strays
}

// locate returns where a row of the map's pieces lies, or would lie, among the stretches and among the strays.
func (o *Outline) locate(at PieceRow) (stretch PieceRow, stray uint32) {
	p := &o.pieces[at.piece]
	if p.isStray {
		return p.next, p.strays + at.row - p.start
	}
	return PieceRow{p.next.piece, at.row}, p.strays
}

// AppendRuns appends runs of the segment, and sorted runs of the strays' copy. Together they have the rows of the folders
// in sorted spans of positions, and a few others.
func (o *Outline) AppendRuns(runs, strays []sets.Run, positions []sets.Span) (_, _ []sets.Run) {
	var froms, tos pieceRows
	for some := range slices.Chunk(positions, len(froms)) {
		for i := range o.of.locate(some, &froms, &tos) {
			from, firstStray := o.locate(froms[i])
			to, endStray := o.locate(tos[i])
			strays = appendOverlooking(strays, sets.Run{Start: firstStray, End: endStray})
			for ; from.piece < to.piece; from = (PieceRow{from.piece + 1, o.stretches[from.piece+1].Start}) {
				runs = appendOverlooking(runs, sets.Run{Start: from.row, End: o.stretches[from.piece].End})
			}
			runs = appendOverlooking(runs, sets.Run{Start: from.row, End: to.row})
		}
	}
	return runs, strays
}
