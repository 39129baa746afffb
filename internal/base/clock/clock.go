// Package clock is a node's wall clock, which fault tests can shift, and waits that end with a context.
package clock

import "time"

// Clock reads the host's wall clock plus Offset.
type Clock struct{ Offset time.Duration }

// Now returns the node's wall time.
func (c Clock) Now() time.Time { return time.Now().Add(c.Offset) }
