package operator

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const clockPatience = time.Second

// ClockAuthor is the name of ResetTimeFloor's writes in the stores' history, where one has no record to tell it by.
const ClockAuthor = "reset-clock"

// AgreedTime returns the median of the caller's clock and those of both stores' replicas, each read during the call.
// It dates whatever says that nothing before some time is missing, which one wrong clock must not decide.
func (s *Session) AgreedTime(ctx context.Context, own clock.Clock) (now time.Time, _ error) {
	err := Retry(ctx, func() error {
		voters := 1 + s.Stores[token.Permissions].Replicas() + s.Stores[token.Versions].Replicas()
		heard := make(chan int64, voters)
		heard <- own.Now().UnixMicro()
		for _, replicas := range s.Stores {
			for i := range replicas.Replicas() {
				replicas.Poll(i, &wire.PollRequest{}, clockPatience, func(resp *wire.PollResponse, _ error) { heard <- resp.GetClock() })
			}
		}
		median, ok := medianOf(voters, heard)
		if now = time.UnixMicro(median); !ok {
			return refusal.Unavailable(refusal.NoMajority, "no majority of the stores' replicas tells the time")
		}
		return nil
	})
	return now, err
}

// medianOf takes one reading for each voter, which is 0 if it is silent, and needs most of them.
// Once most agree it waits for no more, so a replica that is down delays nothing.
func medianOf(voters int, heard <-chan int64) (median int64, ok bool) {
	majority := voters/2 + 1
	var clocks []int64
	for range voters {
		if reading := <-heard; reading != 0 {
			clocks = append(clocks, reading)
		}
		slices.Sort(clocks)
		for i := 0; i+majority <= len(clocks); i++ {
			if clocks[i+majority-1]-clocks[i] <= fence.MaxUncertainty.Microseconds() {
				return clocks[(len(clocks)-1)/2], true
			}
		}
	}
	if len(clocks) < majority {
		return 0, false
	}
	return clocks[(len(clocks)-1)/2], true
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
