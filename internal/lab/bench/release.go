package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"larkmoor.example/picket/internal/cluster/status"
)

// A watcher asks a cluster's nodes how they are.
type watcher interface {
	// awaitHealthy returns what is still wrong after the timeout, if anything is.
	awaitHealthy(ctx context.Context, timeout time.Duration) (problems []string, err error)
	merging(context.Context) (bool, error)
	Close()
}

// sameRelease calls the nodes itself.
type sameRelease struct{ *status.Checker }

func (s sameRelease) awaitHealthy(ctx context.Context, timeout time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.Wait(ctx).Problems, nil
}

func (s sameRelease) merging(ctx context.Context) (bool, error) {
	return slices.ContainsFunc(s.Ask(ctx), func(a status.Answer) bool { return a.Status.GetMerging() }), nil
}

// otherRelease runs that release's picket status, since nodes answer only callers of their own protocol.
type otherRelease struct{ binary, dir string }

type statusJSON struct {
	Problems []string
	Nodes    []nodeJSON
}

type nodeJSON struct{ Merging bool }

func (o otherRelease) status(ctx context.Context, wait time.Duration) (report statusJSON, err error) {
	// It exits with 1 if the report has problems.
	out, runErr := exec.CommandContext(ctx, o.binary, "status", "--dir", o.dir, "--json", "--wait", wait.String()).Output()
	if err = json.Unmarshal(out, &report); err == nil {
		return report, nil
	}
	if exit, ok := errors.AsType[*exec.ExitError](runErr); ok {
		runErr = fmt.Errorf("%w: %s", exit, exit.Stderr)
	}
	return report, fmt.Errorf("--cluster-binary: %s status gave no report: %w", o.binary, errors.Join(runErr, err))
}

func (o otherRelease) awaitHealthy(ctx context.Context, timeout time.Duration) ([]string, error) {
	report, err := o.status(ctx, timeout)
	return report.Problems, err
}

func (o otherRelease) merging(ctx context.Context) (bool, error) {
	report, err := o.status(ctx, time.Millisecond)
	return slices.ContainsFunc(report.Nodes, func(n nodeJSON) bool { return n.Merging }), err
}

func (otherRelease) Close() {}
