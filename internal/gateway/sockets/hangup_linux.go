package sockets

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// HungUp reports whether a request's caller has gone. It asks the kernel too, since
// net/http cancels the context only when another goroutine has got round to it.
func HungUp(ctx context.Context) bool {
	return ctx.Value(corkKey{}).(*Cork).hungUp() || ctx.Err() != nil
}

func (c *Cork) hungUp() bool {
	conn, err := c.SyscallConn()
	if err != nil {
		return true
	}
	var events int
	var pollErr error
	err = conn.Control(func(fd uintptr) {
		for pollErr = unix.EINTR; pollErr == unix.EINTR; {
			events, pollErr = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		}
	})
	return err != nil || pollErr != nil || events > 0
}

// LayUnread returns for how long, at least, the kernel has had all that has come on a request's connection.
func LayUnread(ctx context.Context) (lay time.Duration) {
	conn, err := ctx.Value(corkKey{}).(*Cork).SyscallConn()
	if err != nil {
		return 0
	}
	_ = conn.Control(func(fd uintptr) { // hungUp reports a closed connection
		var tick unix.Timespec // the kernel counts in these, and its count may be one behind
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Last_data_recv > 0 && unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick) == nil {
			lay = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-2*time.Duration(tick.Nano()))
		}
	})
	return lay
}
