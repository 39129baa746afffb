package notepad

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// memoryDir returns a directory that no disk holds and no other user can write to: systemd's for the service, if there is one.
func memoryDir() (string, error) {
	given, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	dir := cmp.Or(given, fmt.Sprint("/dev/shm/picket-", os.Geteuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	var file unix.Stat_t
	if unix.Lstat(dir, &file) != nil || file.Mode&(unix.S_IFMT|0o022) != unix.S_IFDIR || int(file.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a directory that only this user can write to", dir)
	}
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil || system.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is not in memory: set RUNTIME_DIRECTORY to a directory on a tmpfs", dir)
	}
	return dir, nil
}

func currentBoot() (boot, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return boot{}, err
	}
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime); err != nil {
		return boot{}, err
	}
	opened, sum := time.Now(), sha256.Sum256(id)
	return boot{id: [16]byte(sum[:]), began: func() int64 {
		now := time.Now()
		return now.UnixNano() - uptime.Nano() - int64(now.Sub(opened))
	}}, nil
}
