// Package chaos drives a cluster with load while its nodes fail, records what
// clients send and get back, and checks the record against the promises.
//
// Its parts share nothing with the system but the public API and the means to
// start nodes: load makes the calls, faults breaks things, history is the record
// and check judges it.
package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/chaos/check"
	"larkmoor.example/picket/internal/chaos/faults"
	"larkmoor.example/picket/internal/chaos/history"
	"larkmoor.example/picket/internal/chaos/load"
	"larkmoor.example/picket/internal/cluster"
)

// NoFaults as the only fault means driving a cluster that is already running.
const NoFaults = "none"

const (
	// A run passes only if this share of the calls that its rates ask for succeeded.
	minServed = 0.25
	// phaseLimit bounds the first load, the wait for the last outcomes, and the read-back.
	phaseLimit    = 5 * time.Minute
	progressEvery = time.Minute
)

// Options describe a run.
type Options struct {
	// Dir is where to make the cluster or, with NoFaults, where it is.
	Dir string
	// Binary is the picket program that runs the nodes.
	Binary string
	Shape  cluster.Options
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
	case o.Documents < 20:
		return errors.New("--documents must be at least 20")
	case !(o.Queries >= 1 && o.Queries <= 1e5 && o.Writes >= 1 && o.Writes <= 1e5):
		return errors.New("--queries and --writes must be from 1 to 100000")
	case o.ownCluster() && (cmp.Or(o.Shape.StoreReplicas, cluster.DefaultStoreReplicas) < 3 || cmp.Or(o.Shape.Replicas, cluster.DefaultReplicas) < 3):
		return errors.New("--replicas and --store-replicas must be at least 3, or one lost disk loses data")
	}
	return nil
}

// Run makes a run and checks it. An error means that it could not start or be
// recorded; whether it passed is the report's Err.
func Run(ctx context.Context, o Options) (*check.Report, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	config, err := o.cluster()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(o.Record, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--record: %w", err)
	}
	checker := check.New(o.Out)
	served := minServed * o.Duration.Seconds()
	terms := history.Terms{Seed: o.Seed, MinSearches: int64(served * o.Queries), MinWrites: int64(served * o.Writes), ClockSlack: o.ClockSlack}
	recorder := history.NewRecorder(file, terms, narrate(o.Out, checker))
	err = recorder.Close(o.drive(ctx, config, recorder))
	return checker.Report(), errors.Join(err, file.Close())
}

func (o Options) cluster() (*cluster.Config, error) {
	if !o.ownCluster() {
		return cluster.Load(o.Dir)
	}
	shape := o.Shape
	// Short enough that clean-ups and state transfers happen between faults.
	shape.Settings.StagingEpoch, shape.Settings.LogKeep = 3*time.Second, 300
	var err error
	if shape.BasePort, err = cluster.FreeBasePort(shape.Ports()); err != nil {
		return nil, err
	}
	return cluster.Init(o.Dir, shape)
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

// drive goes through a run's phases, and returns why it was cut short, if it was.
func (o Options) drive(ctx context.Context, config *cluster.Config, recorder *history.Recorder) (err error) {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	inject := func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	}
	if o.ownCluster() {
		rig, err := faults.Start(o.Binary, config, recorder, abandon)
		if err != nil {
			return err
		}
		defer rig.Close()
		inject = func(ctx context.Context) error { return rig.Run(ctx, o.Seed, o.Gap, o.Faults) }
	}
	loadConfig, err := o.loadConfig(config)
	if err != nil {
		return err
	}
	clients := load.New(ctx, abandon, loadConfig, recorder)
	phase := func(limit time.Duration, name string, run func() error) {
		timer := time.AfterFunc(limit, func() { abandon(fmt.Errorf("%s took more than %v", name, limit)) })
		defer timer.Stop()
		if ctx.Err() != nil {
			return
		}
		if err := run(); err != nil {
			abandon(fmt.Errorf("%s: %w", name, err))
		}
		clients.Wait()
	}
	catchUp := func() error {
		current, err := cluster.Load(config.Dir) // an operator may have added or retired shards
		if err != nil {
			return err
		}
		return faults.Recover(ctx, current, recorder)
	}

	phase(phaseLimit, "starting", catchUp)
	phase(phaseLimit, "the first load", clients.Populate)
	phase(o.Duration+phaseLimit, "the load and the wait for its outcomes", func() error {
		busy, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		healed := make(chan struct{})
		go func() {
			defer close(healed)
			err := inject(busy)
			if err == nil {
				err = catchUp()
			}
			if err != nil {
				abandon(err)
			}
		}()
		clients.Run(busy)
		<-healed
		return nil
	})
	phase(phaseLimit, "the read-back", clients.ReadBack)
	return context.Cause(ctx)
}

func (o Options) loadConfig(config *cluster.Config) (load.Config, error) {
	c := load.Config{Gateways: map[string]string{}, Seed: o.Seed, Documents: o.Documents, Queries: o.Queries, Writes: o.Writes}
	for _, gateway := range config.ByRole(cluster.Gateway) {
		c.Gateways[gateway.Name] = gateway.URL
	}
	if config.CAFile() != "" {
		pem, err := os.ReadFile(config.CAFile())
		if err != nil {
			return c, err
		}
		c.Trust = &tls.Config{RootCAs: x509.NewCertPool()}
		c.Trust.RootCAs.AppendCertsFromPEM(pem)
	}
	var err error
	c.Key, err = config.AdminKey()
	return c, err
}
