package shard

import (
	"slices"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/metadata"
)

// eraseMetadata takes the metadata of dead documents out of the segment's saved catalog, since a number or a date
// can be read back from its term. It needs the segment to be busy.
func (seg *segment) eraseMetadata(path string) error {
	changes := seg.metadataErasures()
	if len(changes) == 0 {
		return nil
	}
	err := segfile.Patch(path, nil, changes)
	if err != nil {
		seg.erasedInFile = nil // so the next try writes them all again
	}
	return err
}

// arraysWithoutErased returns a busy segment's catalog for a new file, as eraseMetadata would leave it.
func (seg *segment) arraysWithoutErased() [][]byte {
	seg.erasedInFile = nil
	arrays := seg.Arrays()
	arrays[catalog.TermsArray] = slices.Clone(arrays[catalog.TermsArray])
	for _, change := range seg.metadataErasures() {
		copy(arrays[change.Array][change.Offset:], change.Bytes)
	}
	return arrays
}

// metadataErasures returns what is to change in the saved catalog, and takes it as done. A dead document waits until
// its vectors are erased, so that it is never revived. A crash may keep any part of the changes, so the first call
// for a file finishes whatever is half done.
func (seg *segment) metadataErasures() []segfile.Change {
	numbers := map[uint32]bool{}
	if seg.erasedInFile == nil {
		seg.erasedInFile, numbers = sets.NewBitmap(int(seg.Size())), seg.StrayValues()
	}
	var changes []segfile.Change
	var pace pace.Pacer
	for slot := range seg.Size() {
		pace.Step(1)
		if seg.slots[slot].state().is(live) || seg.erasedInFile.Has(slot) || !seg.areErased(seg.RowsOf(slot)) {
			continue
		}
		seg.erasedInFile.Set(slot)
		terms := seg.Terms[seg.Entries[slot].Terms:seg.Entries[slot+1].Terms]
		if slices.ContainsFunc(terms, func(number uint32) bool { return number != catalog.ErasedTerm }) {
			erased := segfile.Bytes(slices.Repeat([]uint32{catalog.ErasedTerm}, len(terms)))
			at := 4 * int(seg.Entries[slot].Terms)
			changes = append(changes, segfile.Change{Array: catalog.TermsArray, Offset: at, Bytes: erased})
			for _, number := range seg.TermsOf(slot) {
				numbers[number] = true
			}
		}
	}
	zeros := segfile.Bytes([]metadata.Value{{}})
	for number := range numbers {
		if !slices.ContainsFunc(seg.ByTerm.Of(sets.Span{Start: number, End: number + 1}), seg.keepsMetadata) {
			at := len(zeros) * int(number)
			changes = append(changes, segfile.Change{Array: catalog.ValuesArray, Offset: at, Bytes: zeros})
		}
	}
	return changes
}

func (seg *segment) areErased(rows sets.Run) bool {
	for row := rows.Start; row < rows.End; row++ {
		if !seg.vectors.IsErased(row) {
			return false
		}
	}
	return true
}

// keepsMetadata reports whether the saved catalog has the metadata of any of the rows' documents.
func (seg *segment) keepsMetadata(rows sets.Run) bool {
	for slots := seg.SlotsOf(rows); slots.Start < slots.End; slots.Start++ {
		if !seg.erasedInFile.Has(slots.Start) {
			return true
		}
	}
	return false
}
