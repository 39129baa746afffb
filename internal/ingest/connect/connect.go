// Package connect keeps a cluster in step with a source that has its own permissions, such as a file share or a directory.
//
// Each kind of source is a folder below this one, and implements [Source]. This package has what they share: the loop,
// the names of principals (names.go), the lease by which lag closes (lease.go), the order of openings (order.go), and the turn
// that keeps two connectors of one source apart (turn.go).
package connect

import (
	"context"
	"errors"
	"net/url"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A Source is one share or directory.
type Source interface {
	// Pass reads the source, and makes the cluster agree with it. It writes what closes before what opens, and may be
	// killed at any point. It returns no error only if all that it could not read is closed, and listed in the report.
	// All its writes go through the turn.
	Pass(ctx context.Context, turn *Turn) (*Report, error)
	// Leased returns the memberships that hold for as long as the source is fresh. The first is of its Lease.
	Leased() []Membership
}

// A Membership is of one group in another.
type Membership struct{ Group, Member string }

// Config is what every kind of source is given.
type Config struct {
	// Name is that of the lease, and of the folder that holds a share's files.
	Name string
	URL  *url.URL
	Login
	Cluster importer.Cluster
	// StateDir is a private folder for this source alone. Losing it costs only time.
	StateDir string
	// Every is the pause between two readings of the source's rules.
	Every time.Duration
	// MaxLag is how long after the start of its last whole pass the source is still served.
	MaxLag time.Duration
	// MaxRemovals, if set, replaces the guard against a source that seems to have lost too much.
	MaxRemovals *int
	// Progress is never nil.
	Progress importer.Progress
	// Warn, unless it is nil, tells of a failure that a pass goes on after.
	Warn func(error)
}

// ErrLogin marks a login that the source has refused. It ends the loop, since repeats would lock the account.
var ErrLogin = errors.New("the login was refused")

// Once makes a pass, and further ones for as long as a directory's openings wait for the shares.
func Once(ctx context.Context, config Config, source Source) (*Report, error) {
	var earlier *Report
	for {
		report, err := pass(ctx, config, source, false)
		if errors.Is(err, errLateWrite) {
			continue
		}
		if report.follow(earlier); err != nil || !report.Waits {
			return report, err
		}
		if earlier = report; !clock.Sleep(ctx, min(config.Every, time.Second)) {
			return report, ctx.Err()
		}
	}
}

// pass renews the source's lease, if it has read it whole.
func pass(ctx context.Context, config Config, source Source, keepsRunning bool) (*Report, error) {
	turn, err := beginTurn(ctx, config, keepsRunning)
	if err != nil {
		return nil, err
	}
	report, err := source.Pass(ctx, turn)
	if err != nil {
		return report, err
	}
	return report, turn.renew(ctx, source)
}

// Run makes passes until the context ends or the login is refused, and tells the outcome of each. A report may be nil.
func Run(ctx context.Context, config Config, source Source, tell func(*Report, error)) error {
	for {
		report, err := pass(ctx, config, source, true)
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, ErrLogin) {
			return err
		}
		tell(report, err)
		if !clock.Sleep(ctx, config.Every) {
			return nil
		}
	}
}
