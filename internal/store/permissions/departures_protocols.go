package permissions

import (
	"larkmoor.example/picket/internal/store/provisional"
)

// Each of these tells the departureWriter of a move, or for an entry of protocol 7 has it judged as release 0.3.1 did.

func (w *writer) followMove(before, after *slot, source string) {
	if w.departures == nil {
		w.judgeMove(before, after, source)
		return
	}
	w.departures.noteMove(before, after, source)
}

// followTempWall also judges the moves that a load made behind a temporary wall before the protocol rose.
func (w *writer) followTempWall(wall *slot, source string) {
	if w.departures != nil {
		w.departures.noteTempWall(wall, source)
	}
	if !wall.present {
		w.judgeBehindTempWall(wall.fact.Name(), source)
	}
}

func (w *writer) followCopy(c notedCopy, source string) (changed bool) {
	if w.departures == nil {
		return w.judgeCopy(c.CopyRestrictions, c.isAsked, source)
	}
	w.departures.copies = append(w.departures.copies, c)
	return false
}

// keepEndsOf is for a folder that an object was meant to enter, and may not.
func (w *writer) keepEndsOf(object string, in *folder, questions provisional.Paths, source string) (changed bool) {
	if w.departures == nil {
		return w.judgeAsIfIn(object, in, questions, source)
	}
	if in != nil && in != w.folderOf(object) {
		w.departures.visits = append(w.departures.visits, folderVisit{object: object, folder: in.name, questions: questions, onlyEnds: true})
	}
	return false
}
