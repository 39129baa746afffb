package nearest

import (
	"cmp"
	"fmt"
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const format = "nearest 7"

// The arrays of a segment's file.
const (
	codesArray = iota
	tailsArray
	signsArray
	fileArrays

	// savedCellsArrays follow those in a large file of 0.2.0. They are never read, and Erase rids the file of them.
	savedCellsArrays = 7
)

// arrays returns all that the segment's file holds. They are valid while the segment and that store are reachable.
func (s *Segment) arrays(st *store) [][]byte {
	return [][]byte{segfile.Bytes(st.codes), segfile.Bytes(st.tails), segfile.Bytes(s.signs.tiles)}
}

// Save writes the segment durably, and replaces path in one step, unless a merge has saved it there.
func (s *Segment) Save(path string) error {
	if path == s.path {
		return nil
	}
	if err := s.Warm(); err != nil { // new checksums must not vouch for damage
		return err
	}
	st := s.store.Load()
	defer runtime.KeepAlive(s)
	defer runtime.KeepAlive(st)
	return segfile.Save(path, format, s.arrays(st)...)
}

// Load opens a saved segment, which then needs Derive and Warm. Its error may wrap segfile.ErrFormat or
// segfile.ErrDamaged.
func Load(path string) (*Segment, error) {
	file, err := segfile.Open(path, format)
	if err != nil {
		return nil, err
	}
	if n := file.Arrays(); n != fileArrays && n != fileArrays+savedCellsArrays {
		file.Close()
		return nil, fmt.Errorf("%s: %w: it has %d arrays", path, segfile.ErrDamaged, n)
	}
	st := storeIn(file)
	seg := newSegment(len(st.codes))
	seg.store.Store(st)
	seg.fileHasCells = file.Arrays() > fileArrays
	if err := cmp.Or(st.findErased(), seg.readSigns(file)); err != nil {
		seg.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return seg, nil
}

func (s *Segment) readSigns(file *segfile.File) error {
	tiles := len(segfile.Values[kernel.Tile](file.Array(signsArray)))
	if len(s.store.Load().tails) != s.rows || tiles != tilesFor(s.rows) {
		return fmt.Errorf("%w: its arrays don't agree", segfile.ErrDamaged)
	}
	s.signs.tiles = pages.Allocate[kernel.Tile](s.memory, tiles)
	s.scanned = s.signs
	return cmp.Or(s.memory.Err(), file.Copy(signsArray, segfile.Bytes(s.signs.tiles)))
}
