//go:build !linux

package sockets

import (
	"context"
	"time"
)

// HungUp reports whether a request's caller is known to have gone.
func HungUp(ctx context.Context) bool { return ctx.Err() != nil }

func (*Cork) hungUp() bool { return false }

// LayUnread is known only on Linux.
func LayUnread(context.Context) time.Duration { return 0 }
