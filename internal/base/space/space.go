// Package space tells how full a disk is. Nothing else asks the system, so that no test depends on how full its host is.
package space

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// RoomyVariable is in the environment, and names a directory whose file system is taken to have plenty of room. It is for the
// processes that a test starts. In a test's own process, the file system of its temporary files always is.
const RoomyVariable = "PICKET_ROOMY_DISK"

var roomy = vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 30, AvailBytes: 1<<40 - 1<<30}

// Of returns the usage of the disk under a directory.
func Of(dir string) (vfs.DiskUsage, error) { return In(vfs.Default, dir) }

// In is Of for a file system that may be a simulated one.
func In(fs vfs.FS, dir string) (vfs.DiskUsage, error) {
	usage, err := fs.GetDiskUsage(dir) //nolint:forbidigo // this is the one place
	if err == nil && isRoomy(dir) {
		return roomy, nil
	}
	return usage, err
}

func isRoomy(dir string) bool {
	named := os.Getenv(RoomyVariable)
	if named == "" && testing.Testing() {
		named = os.TempDir()
	}
	var ours, theirs unix.Stat_t
	return named != "" && unix.Stat(named, &theirs) == nil && unix.Stat(dir, &ours) == nil && ours.Dev == theirs.Dev
}
