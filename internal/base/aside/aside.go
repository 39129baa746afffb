// Package aside runs a part of a request beside the rest of it.
package aside

import (
	"fmt"
	"runtime/debug"
)

// Do calls work in another goroutine, and returns a function that waits for it. That must be called once. It passes on any panic of
// work's, so that the panic fails one request, as in its own goroutine, and not the process.
func Do(work func()) (wait func()) {
	ended := make(chan string, 1)
	go func() {
		defer close(ended)
		defer func() {
			if cause := recover(); cause != nil {
				ended <- fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
		}()
		work()
	}()
	return func() {
		if cause, panicked := <-ended; panicked {
			panic(cause)
		}
	}
}
