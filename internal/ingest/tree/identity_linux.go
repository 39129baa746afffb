package tree

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// keepersOfBirths is the file systems on which no program can set a time of birth. On a Windows share, a copy may bring its own.
var keepersOfBirths = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
}

// IdentityAt returns the inode and the time of birth of a folder, or of a file with one name. It is "" if they can't be trusted.
func IdentityAt(name string) string {
	var file unix.Statx_t
	const wanted = unix.STATX_TYPE | unix.STATX_NLINK | unix.STATX_INO | unix.STATX_BTIME
	if unix.Statx(unix.AT_FDCWD, name, unix.AT_SYMLINK_NOFOLLOW, wanted, &file) != nil || file.Mask&wanted != wanted {
		return ""
	}
	isFromImage := file.Btime.Nsec == 0 // whose builder gives all files one time
	if kind := file.Mode & unix.S_IFMT; isFromImage || kind != unix.S_IFDIR && (kind != unix.S_IFREG || file.Nlink != 1) {
		return ""
	}
	var system unix.Statfs_t
	if unix.Statfs(name, &system) != nil || !slices.Contains(keepersOfBirths, uint32(system.Type)) {
		return ""
	}
	return fmt.Sprintf("%x:%x.%x", file.Ino, file.Btime.Sec, file.Btime.Nsec)
}
