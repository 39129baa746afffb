// Package command runs picket's commands as a hurried operator does: it
// interrupts them, repeats them and runs two at once, and records each run.
package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	retryPause = 300 * time.Millisecond
	// insistFor is how long a command may go on failing. No fault lasts a quarter of that.
	insistFor = 2 * time.Minute
)

// Runner runs commands against one cluster.
type Runner struct {
	Binary string
	// Dir is every command's --dir.
	Dir      string
	Recorder *history.Recorder
	// Log gets each command line, with what it printed.
	Log io.Writer
	// Patience, if set, is how long any one run may take before it is killed.
	Patience time.Duration
}

// Run runs a command once, and kills it if ctx ends. The name may have several words.
func (r Runner) Run(ctx context.Context, name string, args ...string) (stdout []byte, err error) {
	args = slices.Concat(strings.Fields(name), []string{"--dir", r.Dir}, args)
	e := &history.Event{Kind: history.Command, Start: history.Now()}
	e.Message = strings.Join(args, " ")

	if r.Patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.Patience)
		defer cancel()
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, r.Binary, args...)
	cmd.Stderr = &stderr
	stdout, err = cmd.Output()
	e.End = history.Now()
	fmt.Fprintf(r.Log, "%v to %v  picket %s: %v\n%.2000s%s\n",
		e.Start, e.End, e.Message, cmd.ProcessState, stdout, &stderr)
	if strings.Contains(stderr.String(), "\ngoroutine ") {
		r.Recorder.Note(history.Crash, fmt.Sprintf("picket %s crashed: %s", e.Message, &stderr))
	}
	if err != nil {
		e.Code = connect.CodeUnknown
		err = fmt.Errorf("picket %s: %w: %s", e.Message, err, &stderr)
	}
	r.Recorder.Add(e)
	return stdout, err
}

// Fumble runs a command in one of three ways: plainly, killed at a random
// moment, or twice at once. It returns nil if a run exited with 0.
func (r Runner) Fumble(ctx context.Context, random *rand.Rand, name string, args ...string) error {
	var errs [2]error
	switch random.IntN(3) {
	case 0:
		// From 20 ms to 2 s, evenly on a logarithmic scale, since commands differ that much.
		hurried, cancel := context.WithTimeout(ctx, time.Duration(math.Pow(100, random.Float64())*20)*time.Millisecond)
		defer cancel()
		_, errs[0] = r.Run(hurried, name, args...)
	case 1:
		var group sync.WaitGroup
		for i := range errs {
			group.Go(func() { _, errs[i] = r.Run(ctx, name, args...) })
		}
		if group.Wait(); errs[0] == nil || errs[1] == nil {
			return nil
		}
	default:
		_, errs[0] = r.Run(ctx, name, args...)
	}
	return errs[0]
}

// Insist fumbles a command, and then repeats it until it succeeds, ctx ends or the operator loses hope.
// Done, if not nil, recognises a failure that leaves nothing to do, as after a run that was killed at its last step.
func (r Runner) Insist(ctx context.Context, rng *rand.Rand, done func(error) bool, name string, args ...string) error {
	err := r.Fumble(ctx, rng, name, args...)
	for end := time.Now().Add(insistFor); err != nil && (done == nil || !done(err)); {
		if time.Now().After(end) {
			return fmt.Errorf("still failing after %v: %w", insistFor, err)
		}
		if !clock.Sleep(ctx, retryPause) {
			return errors.Join(context.Cause(ctx), err)
		}
		_, err = r.Run(ctx, name, args...)
	}
	return nil
}

// Says returns a test of whether a command failed with these words.
func Says(words string) func(error) bool {
	return func(err error) bool { return strings.Contains(err.Error(), words) }
}
