//go:build !linux

package pages

// CollapseHeap does nothing, since only Linux makes huge pages on request.
func CollapseHeap(func() bool) {}
