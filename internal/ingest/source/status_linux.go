package source

import (
	"io/fs"
	"syscall"
	"time"
)

func statusOf(info fs.FileInfo) Status {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Status{}
	}
	return Status{Device: uint64(stat.Dev), Inode: stat.Ino, Changed: time.Unix(stat.Ctim.Unix())} //nolint:unconvert // narrower on some systems
}
