package store

import (
	"cmp"
	"context"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

const dryRunHedge, dryRunLimit = 20 * time.Second, 2 * time.Minute

// DryRun returns the changes to facts that a command's body would make and the position that it would make them at,
// or its refusal.
func (c *Client) DryRun(ctx context.Context, body []byte, atLeast uint64) (*wire.GetResponse, error) {
	req := &wire.GetRequest{DryRun: body, AtLeast: atLeast}
	type outcome = answer[*wire.GetResponse]
	got, _, err := hedged(ctx, c, dryRunHedge, dryRunLimit, func(ctx context.Context, replica int) (outcome, error) {
		resp := new(wire.GetResponse)
		switch err := c.bulk[replica].Call(ctx, wire.MethodGet, req, resp); {
		case err == nil:
			return outcome{value: resp}, c.accept(ctx, replica, resp.Position.GetPoint(), resp.Position.GetTerm())
		case refusal.ReasonOf(err) != "" && !refusal.MayPass(err): // every replica would refuse the command
			return outcome{err: err}, nil
		default:
			return outcome{}, err
		}
	})
	return got.value, cmp.Or(err, got.err)
}
