package nearest

import (
	"context"
	"runtime"
	"weak"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A store is where a segment's codes and tails lie. Its arrays are valid only while it is reachable.
//
// Those of a segment that has been loaded, or merged on disk, stay in its file until Warm, so that a merge need not
// have its inputs and its result in memory at once. Even the tails don't stay for good: text pushes them out of the
// page cache, and a search then waits for the disk (journal/near-and-visible.md).
type store struct {
	codes []kernel.Code
	tails []tail

	// One of these holds them.
	memory *pages.Arena
	file   *segfile.File
	// erased spares IsErased the file, if they are in one.
	erased rowBits
}

func newStore(rows int) (*store, error) {
	st := &store{memory: pages.NewArena()}
	st.codes = pages.Allocate[kernel.Code](st.memory, rows)
	st.tails = pages.Allocate[tail](st.memory, rows)
	return st, st.memory.Err()
}

// storeIn takes charge of a file, and leaves both arrays in it.
func storeIn(file *segfile.File) *store {
	st := &store{file: file}
	runtime.AddCleanup(st, (*segfile.File).Close, file)
	st.codes = segfile.Values[kernel.Code](file.Array(codesArray))
	st.tails = segfile.Values[tail](file.Array(tailsArray))
	return st
}

// findErased follows storeIn.
func (st *store) findErased() error {
	st.erased = make(rowBits, len(st.codes)/64+1)
	return segfile.Guard(func() error {
		return job{ctx: context.Background()}.inSteps(len(st.codes), 1024, func(start, end int) {
			for row := start; row < end; row++ {
				if st.codes[row][0] == erasedCode[0] {
					st.erased.add(uint32(row))
				}
			}
			st.file.Verify(segfile.Bytes(st.codes[start:end]))
		})
	})
}

// dots sets the products of some rows' codes with a query. Like verify, it needs a segfile.Guard, and so does any search.
func (st *store) dots(rows []uint32, q *query, products []int32) {
	kernel.Dots(st.codes, rows, &q.words, products)
	if st.file != nil {
		for _, row := range rows {
			st.file.Verify(segfile.Bytes(st.codes[row : row+1]))
		}
	}
}

// hasVector reports whether a row's code is other than zeros.
func (st *store) hasVector(row uint32) bool { return st.codes[row] != kernel.Code{} }

// verify follows the reading of some rows' codes and tails.
func (st *store) verify(start, end uint32) {
	st.file.Verify(segfile.Bytes(st.codes[start:end]))
	st.file.Verify(segfile.Bytes(st.tails[start:end]))
}

// Damage returns what has been found wrong with the segment's file, if it still reads from that.
func (s *Segment) Damage() error { return s.store.Load().file.Damage() }

func (st *store) free() {
	if st.file != nil {
		st.file.Close()
	} else {
		st.memory.Free()
	}
	runtime.KeepAlive(st)
}

// Warm reads the codes and tails into memory, if they are still in the segment's file.
// Searches work without it, only slower.
func (s *Segment) Warm() error {
	cold := s.store.Load()
	if cold.file == nil {
		return nil
	}
	defer runtime.KeepAlive(cold)
	warm, err := newStore(s.rows)
	if err == nil {
		err = cold.file.Copy(codesArray, segfile.Bytes(warm.codes))
	}
	if err == nil {
		err = cold.file.Copy(tailsArray, segfile.Bytes(warm.tails))
	}
	if err != nil {
		warm.free()
		return err
	}
	s.cold = weak.Make(cold)
	s.store.Store(warm) // the collector closes the file, once no search reads it
	return nil
}
