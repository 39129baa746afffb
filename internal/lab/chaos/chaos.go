// Package chaos drives a cluster with load while its nodes fail, records what
// clients send and get back, and checks the record against the promises.
//
// Its parts share nothing with the system but the public API and the means to
// start nodes: load makes the calls, faults breaks things, command runs picket's
// commands, history is the record and check judges it.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/check"
	"larkmoor.example/picket/internal/lab/chaos/faults"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// NoFaults as the only fault means driving a cluster that is already running.
const NoFaults = "none"

const (
	// A run passes only if this share of the calls that its rates ask for succeeded.
	minServed     = 0.25
	progressEvery = time.Minute
)

// Options describe a run.
type Options struct {
	// Dir is where to make the cluster or, with NoFaults, where it is.
	Dir string
	// Binary is the picket program that runs the nodes.
	Binary string
	// UpgradeFrom, if set, is an earlier build. The cluster begins with that, and is upgraded during the run.
	UpgradeFrom string
	Shape       cluster.Options
	// Faults names the kinds to inject. Empty means all.
	Faults []string
	// Gap is the least time between the starts of two faults, and half of the usual most.
	Gap time.Duration

	Seed            uint64
	Duration        time.Duration
	Documents       int
	Queries, Writes float64
	ClockSlack      time.Duration

	// Record is the file to write, which must not exist.
	Record string
	// Out gets the faults, the progress and the violations as they come.
	Out io.Writer
}

func (o Options) ownCluster() bool { return !slices.Equal(o.Faults, []string{NoFaults}) }

func (o Options) validate() error {
	for _, name := range o.Faults {
		if o.ownCluster() && !slices.Contains(faults.Names(), name) {
			return fmt.Errorf("--faults takes %q alone, or some of %s; not %q", NoFaults, strings.Join(faults.Names(), ", "), name)
		}
	}
	switch {
	case o.Duration <= 0 || o.Gap <= 0 || o.ClockSlack < 0:
		return errors.New("--duration and --gap must be positive, and --clock-slack not negative")
	case slices.Contains(o.faults(), faults.Upgrade) != (o.UpgradeFrom != ""):
		return errors.New("--upgrade-from and the fault upgrade need each other")
	case o.Documents < 20:
		return errors.New("--documents must be at least 20")
	case !(o.Queries >= 1 && o.Queries <= 1e5 && o.Writes >= 1 && o.Writes <= 1e5):
		return errors.New("--queries and --writes must be from 1 to 100000")
	case o.ownCluster() && (cmp.Or(o.Shape.StoreReplicas, cluster.DefaultStoreReplicas) < 3 || cmp.Or(o.Shape.Replicas, cluster.DefaultReplicas) < 3):
		return errors.New("--replicas and --store-replicas must be at least 3, or one lost disk loses data")
	}
	return nil
}

// faults returns the kinds that the run injects.
func (o Options) faults() []string {
	switch {
	case !o.ownCluster():
		return nil
	case len(o.Faults) == 0:
		return slices.DeleteFunc(faults.Names(), func(name string) bool { return name == faults.Upgrade && o.UpgradeFrom == "" })
	case slices.Contains(o.Faults, faults.Restore) || slices.Contains(o.Faults, faults.CatchUp):
		return append(slices.Clone(o.Faults), "backup")
	}
	return o.Faults
}

// historyKeep also finds out early whether there is a cluster to drive, or room for a new one.
func (o Options) historyKeep() (time.Duration, error) {
	config, err := cluster.Load(o.Dir)
	switch {
	case !o.ownCluster() && err != nil:
		return 0, err
	case !o.ownCluster():
		return config.Settings.HistoryKeep, nil
	case err == nil:
		return 0, fmt.Errorf("%s holds a cluster: give a new --dir, or --faults none to drive that one", o.Dir)
	}
	return cmp.Or(o.Shape.Settings.HistoryKeep, cluster.DefaultHistoryKeep), os.MkdirAll(o.Dir, 0o700)
}

// Run makes a run and checks it. An error means that it could not start or be
// recorded; whether it passed is the report's Err.
func Run(ctx context.Context, o Options) (*check.Report, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	historyKeep, err := o.historyKeep()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(o.Record, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--record: %w", err)
	}
	checker := check.New(o.Out)
	served := minServed * o.Duration.Seconds()
	terms := history.Terms{
		Seed: o.Seed, MinSearches: int64(served * o.Queries), MinWrites: int64(served * o.Writes),
		ClockSlack: o.ClockSlack, HistoryKeep: historyKeep, Faults: o.faults(), OutsideFaults: !o.ownCluster(),
		Upgrades: o.UpgradeFrom != "",
	}
	r := &run{Options: o, terms: terms, recorder: history.NewRecorder(file, terms, narrate(o.Out, checker))}
	err = r.recorder.Close(r.drive(ctx))
	return checker.Report(), errors.Join(err, file.Close())
}

// narrate feeds the checker, and prints the faults and the progress.
func narrate(out io.Writer, checker *check.Checker) func(*history.Event) {
	last := history.Now()
	return func(e *history.Event) {
		checker.Add(e)
		switch now := history.Now(); {
		case e.Kind == history.Fault:
			fmt.Fprintf(out, "%.12s  %s\n", e.Start, e.Message)
		case e.Kind == history.Recovery && e.Message == "":
			fmt.Fprintf(out, "%.12s  caught up in %v\n", e.End, e.End.Sub(e.Start).Round(time.Millisecond))
		case now.Sub(last) >= progressEvery:
			last = now
			fmt.Fprintf(out, "%.12s  so far: %s\n", now, checker.Report().Progress())
		}
	}
}
