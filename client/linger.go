package client

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// longestLinger is how long a read that has been sent goes on once nobody waits for it.
// A gateway queues a read for no longer.
const longestLinger = 2 * time.Second

// lingering returns the context for one attempt at a read, and a function to call when that has ended.
//
// HTTP/1.1 cancels a request by closing its connection, and a new one costs both ends several searches. If slow
// reads were cancelled, the handshakes would slow more reads, and a moment's overload would never end. So an attempt
// ends with its call only while it has no connection. After that it has longestLinger to finish.
func lingering(call context.Context) (_ context.Context, done func()) {
	attempt, cancel := context.WithCancel(context.WithoutCancel(call))
	var connected atomic.Bool
	stop := context.AfterFunc(call, func() {
		if connected.Load() {
			time.AfterFunc(longestLinger, cancel)
		} else {
			cancel()
		}
	})
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	return httptrace.WithClientTrace(attempt, trace), func() {
		stop()
		cancel()
	}
}
