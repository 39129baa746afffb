package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// relaxTimers lets the kernel end each of the process's waits half a millisecond late. Go's monitor thread naps for
// 20 µs at a time while goroutines make system calls, which takes 4% of a core. It does so to hand their processors on,
// and an index node has spare ones. Later threads inherit the setting.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(500*time.Microsecond), 0) // it only saves time
}
