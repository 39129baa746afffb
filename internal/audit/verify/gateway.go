package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	callPatience = 10 * time.Second
	// maxSegment is far more than a gateway puts in one file.
	maxSegment = 1 << 30
)

var errUnread = errors.New("the gateway did not send it")

// A gateway is where one trail is read from.
type gateway struct{ peer *transport.Peer }

func (g gateway) call(ctx context.Context, m wire.Method, req, resp transport.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	if err := g.peer.Call(ctx, m, req, resp); err != nil {
		return errors.New(refusal.Message(err))
	}
	return nil
}

func (g gateway) list(ctx context.Context, anchor bool) (*wire.ListTrailResponse, error) {
	resp := &wire.ListTrailResponse{}
	return resp, g.call(ctx, wire.MethodListTrail, &wire.ListTrailRequest{Anchor: anchor}, resp)
}

func (g gateway) read(ctx context.Context, s trail.Segment) (data []byte, err error) {
	for {
		var page wire.ReadTrailResponse
		if err := g.call(ctx, wire.MethodReadTrail, &wire.ReadTrailRequest{File: s.Name(), Offset: int64(len(data))}, &page); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnread, err)
		}
		size := int(min(page.Size, maxSegment))
		if data = append(slices.Grow(data, max(0, size-len(data))), page.Data...); len(data) >= size || len(page.Data) == 0 {
			return data, nil
		}
	}
}
