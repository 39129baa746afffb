package operator

import (
	"context"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	// patience outlasts an election or a node's restart.
	patience   = 30 * time.Second
	retryPause = 100 * time.Millisecond
	// A wait says what it is waiting for after firstWord, and then now and again.
	firstWord, nextWord = 2 * time.Second, 10 * time.Second
)

// Await asks until check names nothing to wait for, and says what it does name.
func (s *Session) Await(ctx context.Context, check func() (waitingFor string, err error)) error {
	for speak := time.Now().Add(firstWord); ; {
		waitingFor, err := check()
		if err != nil || waitingFor == "" {
			return err
		}
		if time.Now().After(speak) {
			s.Say("Waiting for %s", waitingFor)
			speak = time.Now().Add(nextWord)
		}
		if !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("stopped while waiting for %s: %w", waitingFor, context.Cause(ctx))
		}
	}
}

// Retry repeats a step for a while, as long as its error is one that may pass.
func Retry(ctx context.Context, step func() error) error {
	var giveUp time.Time
	for {
		err := step()
		if !refusal.MayPass(err) {
			return err
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(patience)
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("gave up after %v, see picket status: %w", patience, err)
		}
		if !clock.Sleep(ctx, retryPause) {
			return context.Cause(ctx)
		}
	}
}
