package shard

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"larkmoor.example/picket/internal/index/segfile"
)

// guard runs work that reads mapped files and trusts what they say. Garbage in one may send it out of bounds, and one
// that is truncated or on a bad disk gives a memory fault. The error then wraps segfile.ErrDamaged, and the scrubs
// hurry to find the file. The work must start no goroutine, and must defer what it has to release.
func (s *Shard) guard(work func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			err = fmt.Errorf("%w: %w", segfile.ErrDamaged, cause)
			if s.hurryScrubs() {
				s.log.Error("reading a segment failed, so all files will be checked now", "cause", cause, "stack", string(debug.Stack()))
			}
		default:
			panic(cause)
		}
	}()
	work()
	return nil
}
