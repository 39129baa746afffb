//go:build !linux

package segfile

func load([]byte) {}
func join([]byte) {}
