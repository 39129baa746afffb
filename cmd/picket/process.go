package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
)

// execute runs a command until it ends or is told to stop. It fails if any of the command's output was lost.
func execute(root *cobra.Command) error {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		stops = append(stops, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	defer stop()
	out := &checkedOutput{to: os.Stdout}
	if !isTerminal(os.Stdout) { // tables and colours need the terminal itself
		root.SetOut(out)
	}
	if err := root.ExecuteContext(ctx); err != nil {
		return err
	}
	if failed := out.failed.Load(); failed != nil {
		return fmt.Errorf("the command has done its work, but its output is lost: %w", *failed)
	}
	return nil
}

// A checkedOutput remembers its first failure, so that no command has to check each line that it prints.
type checkedOutput struct {
	to     io.Writer
	failed atomic.Pointer[error]
}

func (o *checkedOutput) Write(p []byte) (int, error) {
	n, err := o.to.Write(p)
	if err != nil {
		o.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

// outputGoesNowhere reports whether standard output is the null device, as it also is if it was closed: Go then opens that.
func outputGoesNowhere() bool {
	out, outErr := os.Stdout.Stat()
	null, nullErr := os.Stat(os.DevNull)
	return outErr == nil && nullErr == nil && os.SameFile(out, null)
}

// surviveClosedPipes is for a command that must end in good order even if its reader has gone, as tee does with
// its terminal. Its writes then fail, and don't kill it.
func surviveClosedPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
