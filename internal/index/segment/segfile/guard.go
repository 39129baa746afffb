package segfile

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
)

// Guard runs work that reads mapped files. Garbage in one may send it out of bounds or fail Verify, and one that is
// truncated or on a bad disk gives a memory fault. The error then wraps ErrDamaged. The work must defer what it has to
// release, and any goroutine that it starts needs a Guard of its own.
func Guard(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case mismatch:
			err = cause.error
		case runtime.Error:
			err = tripError{fmt.Errorf("%w: %w", ErrDamaged, cause), string(debug.Stack())}
		default:
			panic(cause)
		}
	}()
	return work()
}

// Fail ends the work of a Guard with the error of another, such as that of a goroutine which the work has started.
func Fail(err error) { panic(mismatch{err}) }

// A mismatch is what Verify panics with.
type mismatch struct{ error }

// A tripError is logged with its stack, since its cause may be a bug.
type tripError struct {
	error
	stack string
}

func (t tripError) Unwrap() error        { return t.error }
func (t tripError) LogValue() slog.Value { return slog.StringValue(t.Error() + "\n" + t.stack) }
