// Package directory keeps a cluster's groups in step with Active Directory, or with a plain LDAP server.
//
// A pass reads the whole directory (session.go, with active.go or plain.go), turns it into memberships (rows.go), and
// writes those that differ (write.go), after the shares have been read (joiners.go).
// It writes nothing unless the reading has ended. See journal/mirroring-a-directory.md.
package directory

import (
	"context"
	"fmt"

	"larkmoor.example/picket/internal/ingest/connect"
)

// Options are a directory's own.
type Options struct {
	// CAFile, if set, has the only certificates that may vouch for the server.
	CAFile string
	// UserAttribute holds the id by which searches name a user. It defaults to sAMAccountName, or to uid.
	UserAttribute string
}

// A Source is one directory.
type Source struct {
	config connect.Config
	// read may return the last reading, if the directory shows that it still holds.
	read func(ctx context.Context, last *reading) (*reading, error)
	// batch bounds the changes of one write.
	batch int

	last *reading
	// wanted is what the last reading asks for.
	wanted *wanted
	// stored is what the cluster had after the last pass, or nil if that is unknown.
	stored *stored
	// turn is that of the pass under way, or of the last.
	turn *connect.Turn
	// hasLinked says that the former names have been linked since the start, and since the last new name.
	hasLinked bool
	joiners
}

// New doesn't reach the directory yet.
func New(config connect.Config, options Options) (*Source, error) {
	server, err := newServer(config, options)
	if err != nil {
		return nil, err
	}
	const batch = 2000
	return &Source{config: config, read: server.read, batch: batch}, nil
}

// Leased has the enabled accounts, and the domains that this one trusts, whose own directories may stay fresh while it lags.
func (s *Source) Leased() []connect.Membership {
	leased := []connect.Membership{{Group: connect.Lease(s.config.Name), Member: s.wanted.accounts}}
	if trust := s.wanted.leasedTrust(); len(s.wanted.read.trusted) > 0 {
		leased = append(leased, connect.Membership{Group: trust.group, Member: trust.member})
	}
	return leased
}

// Domains is that of connect.Directory.
func (s *Source) Domains() (own string, trusted []string) {
	return s.wanted.read.domain, s.wanted.read.trusted
}

// refresh reads the directory.
func (s *Source) refresh(ctx context.Context) error {
	read, err := s.read(ctx, s.last)
	if now := s.turn.Now(); err == nil && (read != s.last || !s.wanted.holdsAt(now)) {
		s.last, s.wanted = read, newWanted(s.config.Name, read, now)
	}
	return err
}

// Pass is that of connect.Source.
func (s *Source) Pass(ctx context.Context, turn *connect.Turn) (*connect.Report, error) {
	if !turn.Follows(s.turn) {
		s.stored, s.hasLinked = nil, false
	}
	s.turn = turn
	if err := s.refresh(ctx); err != nil {
		return nil, fmt.Errorf("%w. Nothing was changed", err)
	}
	report := &connect.Report{Counts: map[string]int{"added": 0, "removed": 0, "held": 0}}
	if err := s.write(ctx, report); err != nil {
		s.stored, s.asked = nil, nil
		return nil, err
	}
	s.wanted.describe(report)
	if err := s.wanted.saveNames(s.config.StateDir); err != nil {
		report.Warnings = append(report.Warnings, err.Error())
	}
	counts := report.Counts
	report.Summary = fmt.Sprintf("Read %d enabled accounts, %d others and %d groups. Memberships: %d added, %d removed, %d held back.",
		counts["accounts"], counts["closed_accounts"], counts["groups"], counts["added"], counts["removed"], counts["held"])
	return report, nil
}
