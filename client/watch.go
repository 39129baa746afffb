package client

import (
	"context"
	"iter"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// Watch yields the changes after some tokens, or from now on, until ctx ends or a call fails. A response may have none.
// To resume, pass the token of the last response that was dealt with.
func (c *Client) Watch(ctx context.Context, after ...string) iter.Seq2[*picketv1.WatchResponse, error] {
	service := Service(c, picketv1connect.NewWatchServiceClient)
	return func(yield func(*picketv1.WatchResponse, error) bool) {
		for from := after; ; {
			resp, err := service.Watch(ctx, &picketv1.WatchRequest{After: from})
			if from = []string{resp.GetToken()}; !yield(resp, err) || err != nil {
				return
			}
		}
	}
}
