package client

import (
	"context"
	"errors"
	"net"
	"sync"
)

// parallelDials bounds the connections that are being made to one gateway.
const parallelDials = 8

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
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			return dial(ctx, network, addr)
		case <-ended:
			return nil, errCallEnded
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

var errCallEnded = errors.New("the call ended before its connection was made")

type callEndedKey struct{}

// withEndForDials lets a dial see when ctx ends. net/http gives dials its values, but not its cancellation.
func withEndForDials(ctx context.Context) context.Context {
	return context.WithValue(ctx, callEndedKey{}, ctx.Done())
}
