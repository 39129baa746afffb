//go:build !linux

package gateway

import (
	"context"
	"time"
)

func hungUp(ctx context.Context) bool { return ctx.Err() != nil }

func layUnread(context.Context) time.Duration { return 0 }
