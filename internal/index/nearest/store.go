package nearest

import (
	"runtime"
	"weak"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segfile"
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
