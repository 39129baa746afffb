package transport_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/lab/watch"
)

func TestEachCallEndsAtItsOwnDeadline(t *testing.T) {
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	peer := dial(t, config, "versions-0", &addr)
	ended := make(chan time.Duration, 5)
	for range 2 { // the second time, the earliest deadline is that of a call that has been answered
		answered := make(chan struct{})
		peer.Go(echo, nil, 10*time.Millisecond, func([]byte, error) { close(answered) })
		<-answered
		for _, timeout := range []time.Duration{0, time.Hour, 30 * time.Millisecond, 20 * time.Millisecond} {
			peer.Go(silent, nil, timeout, func(_ []byte, err error) {
				if refusal.ReasonOf(err) == refusal.Unreachable {
					ended <- timeout
				}
			})
		}
		require.ElementsMatch(t,
			[]time.Duration{20 * time.Millisecond, 30 * time.Millisecond}, []time.Duration{<-ended, <-ended})
	}
	require.Empty(t, ended)
}

func TestRepliesDoNotWaitForAnEndlessCallThatTheyCameWith(t *testing.T) {
	config := keys(t)
	tlsConfig, err := config.NodeTLS("versions-0")
	require.NoError(t, err)
	server := transport.NewServer(tlsConfig)
	server.Cancellable = echo
	server.HandleInline(echo, func(_ context.Context, req []byte, reply transport.Reply) {
		if len(req) > 0 {
			time.AfterFunc(time.Duration(req[0])*time.Millisecond, func() { reply(bytes.Repeat(req, 10_000), nil) })
		}
	})
	addr := listen(t, server, "127.0.0.1:0")
	peer := dial(t, config, "versions-0", &addr)
	replies := make(chan []byte, 4)
	for range 3 {
		var last transport.Call
		for _, req := range [][]byte{{1}, nil, {1, 2}, {20}} {
			last = peer.Queue(echo, req, 0, func(resp []byte, err error) {
				if err == nil {
					replies <- resp
				}
			})
		}
		last.Flush()
		require.Len(t, bytes.Join([][]byte{<-replies, <-replies, <-replies}, nil), 40_000)
	}
}

func TestRepliesThatComeTogetherSendNoQueuedCall(t *testing.T) {
	config := keys(t)
	tlsConfig, err := config.NodeTLS("versions-0")
	require.NoError(t, err)
	server, arrived := transport.NewServer(tlsConfig), make(chan transport.Reply, 3)
	server.HandleInline(echo, func(_ context.Context, _ []byte, reply transport.Reply) { arrived <- reply })
	addr := listen(t, server, "127.0.0.1:0")
	peer, answered := dial(t, config, "versions-0", &addr), make(chan error, 3)
	done := func(_ []byte, err error) { answered <- err }
	peer.Go(echo, nil, 0, done)
	peer.Go(echo, nil, 0, done)
	first, second := <-arrived, <-arrived
	require.Eventually(t, peer.HasStoppedWriting, time.Minute, time.Millisecond)

	queued := peer.Queue(echo, nil, 0, done)
	server.Together(func() {
		first(nil, nil)
		second(nil, nil)
	})
	require.NoError(t, errors.Join(<-answered, <-answered))
	watch.Never(t, func() bool { return len(arrived) > 0 }, 50*time.Millisecond, 5*time.Millisecond)
	queued.Flush()
	<-arrived
}
