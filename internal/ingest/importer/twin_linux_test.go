package importer_test

import "golang.org/x/sys/unix"

// keepsBirths reports whether a folder's file system tells when each file was made.
func keepsBirths(dir string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) == nil && stat.Mask&unix.STATX_BTIME != 0
}
