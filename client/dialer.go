package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// parallelDials bounds the connections that are being made to one gateway.
	parallelDials = 8
	// longestQueue is how long a read waits for its turn to dial, while every connection is busy. The gateway can't
	// see that queue to shed it. Unbounded, it grows until each read is sent just as its caller gives up.
	longestQueue = time.Second
)

type dialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// fewAtATime makes a few connections to each address at a time, and none for a call that has ended.
//
// net/http dials for each request that finds no idle connection, and goes on when another connection
// has served the request meanwhile. After a step in load those handshakes slow both ends, so that
// still more requests find none idle.
func fewAtATime(dial dialFunc) dialFunc {
	var turnsByAddr sync.Map
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		entry, _ := turnsByAddr.LoadOrStore(addr, make(chan struct{}, parallelDials))
		turns := entry.(chan struct{})
		ended, _ := ctx.Value(callEndedKey{}).(<-chan struct{})
		var tooLate <-chan time.Time
		if ctx.Value(shortQueueKey{}) != nil {
			tooLate = time.After(longestQueue)
		}
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			return dial(ctx, network, addr)
		case <-tooLate:
			return nil, errCrowded
		case <-ended:
			return nil, errCallEnded
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

var (
	errCallEnded = errors.New("the call ended before its connection was made")
	errCrowded   = errors.New("every connection to the gateway is busy")
)

type shortQueueKey struct{}

// withShortQueue has a request fail with errCrowded after longestQueue.
func withShortQueue(ctx context.Context) context.Context {
	return context.WithValue(ctx, shortQueueKey{}, true)
}

type callEndedKey struct{}

// withEndForDials lets a dial see when ctx ends. net/http gives dials its values, but not its cancellation.
func withEndForDials(ctx context.Context) context.Context {
	return context.WithValue(ctx, callEndedKey{}, ctx.Done())
}
