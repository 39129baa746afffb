package operator

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const clockPatience = time.Second

// ClockAuthor is the name of ResetTimeFloor's writes in the stores' history, where one has no record to tell it by.
const ClockAuthor = "reset-clock"

// PastTime returns a time during the call or before it, by the caller's clock and those of a majority of each store.
// It dates whatever says that nothing before some time is missing, which a clock that is ahead must not decide.
func (s *Session) PastTime(ctx context.Context, own clock.Clock) (time.Time, error) {
	err := s.hearClocks(ctx)
	return time.UnixMicro(min(s.Stores[token.Permissions].Past(own), s.Stores[token.Versions].Past(own))), err
}

// MiddleTime returns the middle one of the caller's time and the two stores'. It dates whatever is deleted for its age,
// which a clock that is behind must not decide.
func (s *Session) MiddleTime(ctx context.Context, own clock.Clock) (time.Time, error) {
	err := s.hearClocks(ctx)
	times := []int64{own.Now().UnixMicro(), s.Stores[token.Permissions].Clock(), s.Stores[token.Versions].Clock()}
	slices.Sort(times)
	return time.UnixMicro(times[1]), err
}

func (s *Session) hearClocks(ctx context.Context) error {
	for _, of := range token.Stores {
		if _, err := s.Fence(ctx, of); err != nil { // the replies bring the clocks
			return err
		}
	}
	return nil
}

// Minute dates a kept version by the version store's clocks. This machine's may be slow, and have it dropped early.
func (s *Session) Minute(ctx context.Context) (uint64, error) {
	var now time.Time
	err := Retry(ctx, func() (err error) {
		now, err = s.medianClock()
		return err
	})
	return keys.Minute(now), err
}

// medianClock needs a majority's clocks, of which none counts as before the time floor. This machine's only breaks a tie.
func (s *Session) medianClock() (time.Time, error) {
	versions := s.Stores[token.Versions]
	heard := make(chan int64, versions.Replicas())
	for i := range versions.Replicas() {
		versions.Poll(i, &wire.PollRequest{}, clockPatience, func(resp *wire.PollResponse, _ error) {
			heard <- max(resp.GetClock(), resp.GetTimeFloor())
		})
	}
	var clocks []int64
	for range versions.Replicas() {
		if reading := <-heard; reading != 0 {
			clocks = append(clocks, reading)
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

// ResetTimeFloor makes both stores forget the latest time that they have recorded. Gateways record the next once
// their clocks and the stores' agree.
func (s *Session) ResetTimeFloor(ctx context.Context) error {
	for _, of := range token.Stores {
		found, err := s.Fence(ctx, of)
		if err != nil {
			return err
		}
		var at *wire.GetResponse
		if err := Retry(ctx, func() (err error) {
			at, err = s.Stores[of].Get(ctx, &wire.GetRequest{AtLeast: found.Revision})
			return err
		}); err != nil {
			return err
		}
		reset := Write{resetsTimeFloor: true, Author: ClockAuthor}
		if of == token.Versions {
			before, _ := found.MarshalVT() // numbers always encode
			reset.Entries = []*wire.RawWrite_Entry{{Key: keys.ClockResetKey, Value: before}}
		}
		if _, err := s.Write(ctx, of, reset); err != nil {
			return err
		}
		if floor := at.Position.TimeFloor; floor != 0 {
			s.Say("The %s had recorded %s, and has forgotten it.", of, time.UnixMicro(floor).UTC().Format(time.RFC3339))
		}
	}
	s.Say("The clocks are now taken to be right.")
	return nil
}
