package operator

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

const clockPatience = time.Second

// Minute dates a kept version by the version store's clocks. This machine's may be slow, and have it dropped early.
func (s *Session) Minute(ctx context.Context) (uint64, error) {
	var now time.Time
	err := Retry(ctx, func() (err error) {
		now, err = s.medianClock()
		return err
	})
	return keys.Minute(now), err
}

// medianClock needs a majority's clocks. This machine's only breaks a tie.
func (s *Session) medianClock() (time.Time, error) {
	versions := s.Stores[token.Versions]
	heard := make(chan int64, versions.Replicas())
	for i := range versions.Replicas() {
		versions.Poll(i, &wire.PollRequest{}, clockPatience, func(resp *wire.PollResponse, _ error) { heard <- resp.GetClock() })
	}
	var clocks []int64
	for range versions.Replicas() {
		if clock := <-heard; clock != 0 {
			clocks = append(clocks, clock)
		}
	}
	if 2*len(clocks) <= versions.Replicas() {
		return time.Time{}, refusal.Unavailable(refusal.NoMajority, "no majority of the %s tells the time", token.Versions)
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, time.Now().UnixMicro())
	}
	slices.Sort(clocks)
	return time.UnixMicro(clocks[len(clocks)/2]), nil
}
