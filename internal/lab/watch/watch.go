// Package watch lets a test check that something does not happen.
package watch

import (
	"testing"
	"time"
)

// Never fails the test if happened returns true within a span. Unlike testify's, it calls happened on the test's own
// goroutine: no call outlives the test, and the last one begins after the span has passed.
func Never(t testing.TB, happened func() bool, span, tick time.Duration) {
	t.Helper()
	for end := time.Now().Add(span); ; time.Sleep(tick) {
		isLast := time.Now().After(end)
		if happened() {
			t.Fatal("something happened that never should")
		}
		if isLast {
			return
		}
	}
}
