package nearest

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

const format = "nearest 7"

// The arrays of a segment's file. Those from cellsHeaderArray on are there only if it has cells.
const (
	codesArray = iota
	tailsArray
	signsArray
	cellsHeaderArray
	directionsArray
	cellListArray
	startsArray
	cellSignsArray
	cellHalvesArray
	cellRowsArray
	mostArrays
)

// indexArrays returns the arrays that follow the tails.
func (s *Segment) indexArrays() [][]byte {
	arrays := [][]byte{segfile.Bytes(s.signs.tiles)}
	if cs := s.cells; cs != nil {
		arrays = append(arrays,
			segfile.Bytes([]cellsHeader{cs.cellsHeader}), segfile.Bytes(cs.codes), segfile.Bytes(cs.list),
			segfile.Bytes(cs.starts), segfile.Bytes(cs.tiles), segfile.Bytes(cs.halves.tiles), segfile.Bytes(cs.rows))
	}
	return arrays
}

// arrays returns all that the segment's file holds. They are valid while the segment and that store are reachable.
func (s *Segment) arrays(st *store) [][]byte {
	return append([][]byte{segfile.Bytes(st.codes), segfile.Bytes(st.tails)}, s.indexArrays()...)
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

// Load opens a saved segment, which then needs Warm. Its error may wrap segfile.ErrFormat or segfile.ErrDamaged.
func Load(path string) (*Segment, error) {
	file, err := segfile.Open(path, format)
	if err != nil {
		return nil, err
	}
	if n := file.Arrays(); n != cellsHeaderArray && n != mostArrays {
		file.Close()
		return nil, fmt.Errorf("%s: %w: it has %d arrays", path, segfile.ErrDamaged, n)
	}
	st := storeIn(file)
	seg := newSegment(len(st.codes))
	seg.store.Store(st)
	if err := cmp.Or(st.findErased(), seg.readIndex(file)); err != nil {
		seg.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return seg, nil
}

func (s *Segment) readIndex(file *segfile.File) error {
	r := &arrayReader{file: file, memory: s.memory}
	s.signs.tiles = readArray[kernel.Tile](r, signsArray)
	sound := len(s.store.Load().tails) == s.rows && len(s.signs.tiles) == tilesFor(s.rows)
	if file.Arrays() == mostArrays {
		header := readArray[cellsHeader](r, cellsHeaderArray)
		s.cells = &cells{
			directions: directionsOf(readArray[kernel.Code](r, directionsArray)),
			list:       readArray[cell](r, cellListArray),
			starts:     readArray[uint32](r, startsArray),
			sheet:      sheet{readArray[kernel.Tile](r, cellSignsArray), readArray[uint32](r, cellRowsArray)},
			stripes:    uint32(stripesFor(s.rows)),
		}
		s.cells.halves = sheet{readArray[kernel.Tile](r, cellHalvesArray), s.cells.rows}
		if sound = sound && len(header) == 1 && s.cells.valid(s.rows); sound {
			s.cells.cellsHeader = header[0]
		}
	}
	if r.err == nil && !sound {
		return fmt.Errorf("%w: its arrays don't agree", segfile.ErrDamaged)
	}
	return r.err
}

// An arrayReader reads arrays into memory, and keeps the first failure.
type arrayReader struct {
	file   *segfile.File
	memory *pages.Arena
	err    error
}

func readArray[T any](r *arrayReader, array int) []T {
	values := pages.Allocate[T](r.memory, len(segfile.Values[T](r.file.Array(array))))
	r.err = cmp.Or(r.err, r.memory.Err(), r.file.Copy(array, segfile.Bytes(values)))
	return values
}

// valid reports whether every index in the cells is in range.
func (cs *cells) valid(rows int) bool {
	n := len(cs.list)
	if n == 0 || n%kernel.PanelRows != 0 || len(cs.codes) != n || len(cs.starts) != (stripesFor(rows)+1)*n {
		return false
	}
	for c := range uint32(n) {
		if starts := cs.startsOf(c); !slices.IsSorted(starts) || int(starts[cs.stripes]) > len(cs.rows) {
			return false
		}
	}
	outside := func(row uint32) bool { return int(row) >= rows }
	whole := len(cs.rows) == len(cs.tiles)*tileRows && len(cs.halves.tiles) == len(cs.tiles)
	return whole && !slices.ContainsFunc(cs.rows, outside)
}
