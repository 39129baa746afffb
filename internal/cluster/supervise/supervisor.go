// Package supervise runs a machine's nodes as processes, and restarts those that die.
package supervise

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
)

const (
	firstRestartDelay = 200 * time.Millisecond
	lastRestartDelay  = 15 * time.Second
	// steadyLife is how long a node must have run for its restarts to be forgotten.
	steadyLife = time.Minute
	// earlyExits is how often a node may fail before the cluster has first been
	// ready. More means a cause that restarts won't mend, such as a taken port.
	earlyExits = 3
)

// Supervisor runs this machine's nodes, and restarts those that die.
type Supervisor struct {
	binary string
	config *cluster.Config
	out    io.Writer
	lock   io.Closer

	stop    context.CancelFunc
	running sync.WaitGroup
	// startup ends, with the reason, when a node can't start.
	startup  context.Context
	fail     context.CancelCauseFunc
	wasReady atomic.Bool
	// processes has the latest *Process of each node, by its name.
	processes sync.Map

	mu         sync.Mutex // guards out and stopErrors
	stopErrors []error
}

// Run starts the nodes of this machine whose keys the directory holds, each
// as its own process, and tells out of restarts. The caller must call Stop.
func Run(ctx context.Context, binary string, config *cluster.Config, out io.Writer) (*Supervisor, error) {
	nodes, err := config.LocalNodes(ctx)
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no node in %s has this machine as its host: start one by name with picket node", config.Dir)
	}
	if !slices.ContainsFunc(nodes, config.HasKeysOf) {
		return nil, fmt.Errorf("%s has the keys of none of this machine's nodes (%s): make a bundle for them with picket bundle",
			config.Dir, strings.Join(cluster.Names(nodes), ", "))
	}
	lock, err := cluster.LockDir(ctx, config.Dir)
	if err != nil {
		return nil, err
	}
	s := &Supervisor{binary: binary, config: config, out: out, lock: lock}
	s.startup, s.fail = context.WithCancelCause(ctx)
	ctx, s.stop = context.WithCancel(ctx)
	live := cluster.Fixed(config)
	go live.Follow(ctx)
	s.running.Go(func() { s.follow(ctx, live, nodes) })
	return s, nil
}

// An instance is what a process was started as. That stays the same when a spare takes a node's place.
type instance struct{ name, addr, metricsAddr, dataDir string }

func instanceOf(node cluster.Node) instance {
	return instance{node.ProcessName(), node.Addr, node.MetricsAddr, node.DataDir}
}

// follow runs the given nodes, and then whichever ones cluster.json puts on this
// machine, as shards come and go and nodes move. A node waits for its keys,
// which may be another bundle's, or arrive after cluster.json does.
func (s *Supervisor) follow(ctx context.Context, live *cluster.Live, local []cluster.Node) {
	stops := map[instance]func(){}
	var skipped []string
	for config := s.config; ctx.Err() == nil; {
		// A node that has moved is stopped before its successor takes its data.
		for running, stop := range stops {
			if !slices.ContainsFunc(local, func(node cluster.Node) bool { return instanceOf(node) == running }) {
				s.say("%s has moved or been retired; stopping it.", running.name)
				stop()
				delete(stops, running)
			}
		}
		var keyless []string
		for _, node := range local {
			switch {
			case stops[instanceOf(node)] != nil:
			case config.HasKeysOf(node):
				stops[instanceOf(node)] = s.start(ctx, node.ProcessName())
			case !slices.Contains(skipped, node.Name):
				keyless = append(keyless, node.Name)
			}
		}
		if skipped = append(skipped, keyless...); len(keyless) > 0 {
			s.say("Not running %s: the keys are not in %s/keys.", strings.Join(keyless, ", "), config.Dir)
		}
		clock.Sleep(ctx, cluster.WatchEvery)
		if latest := live.Config(); latest != config {
			if nodes, err := latest.LocalNodes(ctx); err == nil {
				config, local = latest, nodes
			}
		}
	}
}

// start keeps a node running until ctx ends or stop is called.
func (s *Supervisor) start(ctx context.Context, name string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	s.running.Go(func() {
		defer close(stopped)
		s.keep(ctx, name)
	})
	return func() { cancel(); <-stopped }
}

// ErrCannotCheck means that the directory is a bundle without the admin's keys.
var ErrCannotCheck = errors.New("this directory has no admin keys: run picket status where there are")

// WaitReady waits until the whole cluster is up and caught up, and says what it
// is waiting for when that takes long. It fails if a node can't start.
func (s *Supervisor) WaitReady() error {
	checker, err := status.NewChecker(s.config)
	if errors.Is(err, fs.ErrNotExist) {
		s.wasReady.Store(true) // for all we can tell
		return ErrCannotCheck
	}
	if err != nil {
		return err
	}
	defer checker.Close()
	checker.FollowConfig()
	for {
		ctx, cancel := context.WithTimeout(s.startup, 15*time.Second)
		report := checker.Wait(ctx)
		cancel()
		if err := context.Cause(s.startup); err != nil {
			return err
		}
		if report.Healthy() {
			s.wasReady.Store(true)
			return nil
		}
		s.say("Still waiting:\n  %s", strings.Join(report.Problems, "\n  "))
	}
}

// Process returns a node's latest process, or nil if it has had none.
func (s *Supervisor) Process(name string) *Process {
	found, _ := s.processes.Load(name)
	process, _ := found.(*Process)
	return process
}

// Stop stops every node cleanly, and waits for them.
func (s *Supervisor) Stop() error {
	s.stop()
	s.running.Wait()
	return errors.Join(append(s.stopErrors, s.lock.Close())...)
}

func (s *Supervisor) keep(ctx context.Context, name string) {
	delay := firstRestartDelay
	for exits := 1; ; exits++ {
		began := time.Now()
		err := s.runOnce(ctx, name)
		if ctx.Err() != nil {
			return
		}
		log := cluster.LogFile(s.config.Dir, name)
		if time.Since(began) > steadyLife {
			delay, exits = firstRestartDelay, 1
		}
		if exits >= earlyExits && !s.wasReady.Load() {
			s.fail(fmt.Errorf("%s can't start (%w). %s ends:\n%s", name, err, log, LogTail(log, 1)))
			return
		}
		if s.wasReady.Load() {
			s.say("%s ended (%v); restarting it in %v. See %s", name, err, delay, log)
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
		delay = min(2*delay, lastRestartDelay)
	}
}

// runOnce runs a node until it dies or ctx ends.
func (s *Supervisor) runOnce(ctx context.Context, name string) error {
	process, err := Start(s.binary, s.config.Dir, name)
	if err != nil {
		return err
	}
	s.processes.Store(name, process)
	select {
	case <-process.Done():
		if process.Wait() == nil { // it was moved or retired, which follow will soon see
			clock.Sleep(ctx, 3*cluster.WatchEvery)
		}
		return errors.New(process.cmd.ProcessState.String())
	case <-ctx.Done():
	}
	// A node that was still starting dies of the signal itself, which is no fault.
	if err := process.Stop(); err != nil && s.wasReady.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stopErrors = append(s.stopErrors, fmt.Errorf("stopping %s: %w", name, err))
	}
	return ctx.Err()
}

func (s *Supervisor) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format+"\n", args...)
}
