package shard

import (
	"errors"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
)

// Erase has the vectors, postings and metadata of dead rows and retracted chunks taken off the disk, and their text out of memory. That happens in
// the background, as soon as any large merge or copy of a segment has ended. Large postings wait longer.
// All are recomputed from content, so nothing need keep them.
func (s *Shard) Erase() {
	s.eraseDue.Store(true)
	s.wake()
}

// eraseIfDue does what Erase has asked for.
func (d *disk) eraseIfDue() {
	s := d.shard
	// A small merge that began before Hurry may yet write rows that have died since.
	merging := s.isHurried() && s.minorSteps.Load() <= s.hurriedAtStep.Load()
	if !s.eraseDue.Load() || merging || !s.mayErase() {
		return
	}
	s.eraseDue.Store(false)
	for d.tidy() {
		continue
	}
	// Small merges wait for the first pass. They would hand a retracted chunk on from one segment to the next.
	s.minorMerging.Lock()
	done := d.eraseFromEach(func(seg *segment) bool { return seg.file == "" })
	s.minorMerging.Unlock()
	done = d.eraseFromEach(func(seg *segment) bool { return seg.file != "" }) && done

	s.mu.Lock()
	names := d.names()
	s.mu.Unlock()
	d.swept = false
	if d.sweep(names) && done && !d.uncounted {
		removed, err := segfile.Removed(s.dir) // shred reports a failure
		d.awaited, d.uncounted = removed, err == nil
	}
}

// Hurry ends the wait of large postings. It returns the count of erasures that leaves nothing of a row that is dead now.
func (s *Shard) Hurry() int64 {
	enough := s.erasures.Load() + 2 // one may have begun already
	s.hurriedAtStep.Store(s.minorSteps.Load())
	s.hurriedUntil.Store(enough)
	s.wake()
	return enough
}

func (s *Shard) isHurried() bool { return s.erasures.Load() < s.hurriedUntil.Load() }

// Erasures counts the times that all which Erase asks for has been done.
func (s *Shard) Erasures() int64 { return s.erasures.Load() }

// eraseFromEach is eraseFrom for the segments that are chosen, under s.mu.
func (d *disk) eraseFromEach(chosen func(*segment) bool) (done bool) {
	s := d.shard
	s.mu.Lock()
	segments := slices.DeleteFunc(slices.Clone(s.segments), func(seg *segment) bool { return !chosen(seg) })
	s.mu.Unlock()
	done = true
	for _, seg := range segments {
		done = d.eraseFrom(seg) && done
	}
	return done
}

// eraseFrom reports whether the segment, if it is still in use, has nothing left to erase for now.
func (d *disk) eraseFrom(seg *segment) (done bool) {
	s := d.shard
	s.mu.Lock()
	current := s.byNumber[seg.number] == seg && !seg.loaded
	taken := current && !seg.busy
	held := current && seg.busy
	if taken {
		seg.busy = true
	} else if held {
		s.eraseDue.Store(true) // another worker has it
	}
	s.mu.Unlock()
	if !taken {
		return !held
	}

	var path string
	if seg.file != "" {
		path = filepath.Join(s.dir, seg.file)
	}
	seg.patching.Lock()
	defer seg.patching.Unlock()
	unwanted := seg.withOwed(s.unwantedRows(seg))
	erase := func() (err error) {
		tripped := s.guard(func() { err = seg.erase(unwanted, path) })
		return errors.Join(tripped, err)
	}
	err := erase()
	if errors.Is(err, segfile.ErrDamaged) && errors.Is(s.checkWords(s.running, seg), errWordsLost) {
		err = erase()
	}
	seg.owe(unwanted, err)
	if err == nil && path != "" {
		err = seg.eraseMetadata(path + catalogSuffix)
	}
	if err == nil {
		err = s.purgeIfDue(seg)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	seg.busy = false
	s.noteFailure(&seg.eraseFailure, "cannot erase rows from a segment's files", err)
	s.publish()
	return err == nil
}

// erase blanks rows in memory and, unless path is empty, in the files that the segment was saved to. The vectors go
// last, since they are what says that a row has been erased.
func (seg *segment) erase(rows []sets.Run, path string) error {
	if len(rows) == 0 {
		return nil
	}
	fileOf := func(suffix string) string {
		if path == "" {
			return ""
		}
		return path + suffix
	}
	for i, kind := range sectionKinds {
		if err := seg.sections[i].Erase(rows, fileOf(kind.suffix)); err != nil {
			return err
		}
	}
	return seg.vectors.Erase(rows, fileOf(vectorsSuffix))
}

// unwantedRows returns the dead and retracted rows that are not erased yet. It needs the segment to be busy, and
// takes no lock: rows that die meanwhile wait for the next time. So does a row that has the label of a live document.
func (s *Shard) unwantedRows(seg *segment) (runs []sets.Run) {
	add := func(row uint32) {
		if !seg.vectors.IsErased(row) {
			runs = sets.AppendRun(runs, sets.Run{Start: row, End: row + 1})
		}
	}
	var pace pace.Pacer
	for i := range seg.Size() {
		pace.Step(1)
		switch st, rows := seg.slots[i].state(), seg.RowsOf(i); {
		case !st.is(live):
			for row := rows.Start; row < rows.End; row++ {
				add(row)
			}
		case st.is(hasRetractions):
			chunks := s.retracted.Get(seg.slots[i].key)
			if !seg.slots[i].state().is(live) {
				continue // the chunks may be a later version's
			}
			hasLabel := seg.omission(i).leading
			for _, chunk := range chunks {
				if chunk < uint64(rows.End-rows.Start) && chunk != hasLabel {
					add(rows.Start + uint32(chunk))
				}
			}
		}
	}
	return runs
}

// canRevive reports whether a dormant slot has the rows of an update. Those of a partition that left the shard and
// came back may have been erased. It asks only the vectors, since words.checkRows holds the postings to those.
func (s *Shard) canRevive(u Update, at place) bool {
	seg := s.byNumber[at.segment]
	rows := seg.RowsOf(at.slot)
	for row := rows.Start; row < rows.End; row++ {
		_, retracted := slices.BinarySearch(u.Version.RetractedChunks, row-rows.Start)
		if !retracted && seg.vectors.IsErased(row) {
			return false
		}
	}
	return seg.Key(at.slot) == u.content() && u.keeps(seg.omission(at.slot))
}
