package node

import (
	"context"
	"net"
	"sync"
)

// A port is a listener whose address is free once any call of Close has returned. Of a plain one's calls, only the first
// waits for that, and a spare that is given a place listens again at once.
type port struct {
	net.Listener
	close func() error
}

func (p *port) Close() error { return p.close() }

func openPort(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &port{listener, sync.OnceValue(listener.Close)}, nil
}
