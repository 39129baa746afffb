package permissions

import "testing"

// WithSmallBounds gives every folder a head, and lets a change of memberships tell only one, until the test ends.
func WithSmallBounds(t *testing.T) {
	least, most := leastForHead, mostWatchersTold
	leastForHead, mostWatchersTold = 1, 1
	t.Cleanup(func() { leastForHead, mostWatchersTold = least, most })
}

// WithMostRoutes lasts until the test ends.
func WithMostRoutes(t *testing.T, routes int) {
	most := mostRoutes
	mostRoutes = routes
	t.Cleanup(func() { mostRoutes = most })
}

// WithMostCopiesForOne lasts until the test and its subtests end.
func WithMostCopiesForOne(t *testing.T, copies int) {
	most := mostCopiesForOne
	mostCopiesForOne = copies
	t.Cleanup(func() { mostCopiesForOne = most })
}
