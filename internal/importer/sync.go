package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"larkmoor.example/picket/internal/importer/rules"
)

// SyncOptions adjust a Sync.
type SyncOptions struct {
	IgnoredColumns []string
	DryRun         bool
	// MaxRemovals is nil for the default: a twentieth of the stored rules, and at least 10.
	MaxRemovals *int
	Progress    Progress
}

// A SyncReport is the difference that a Sync found.
type SyncReport struct {
	Steps                 []rules.Step
	Removals, MaxRemovals int
	// Stored counts the rules that the cluster had.
	Stored int
}

// Refusal says why the difference may not be applied, or is nil.
func (r *SyncReport) Refusal() error {
	if r.Removals <= r.MaxRemovals {
		return nil
	}
	return fmt.Errorf("this would remove %d of %d permissions, and the cap is %d; if the export is complete, pass --max-removals %d",
		r.Removals, r.Stored, r.MaxRemovals, r.Removals)
}

// Sync makes the cluster's permissions those of the files. The cap on removals
// guards against an export that was cut short, which would take walls down.
func Sync(ctx context.Context, cluster Cluster, paths []string, options SyncOptions) (*SyncReport, error) {
	s := newSession(cluster, options.Progress)
	report, err := s.sync(ctx, paths, options)
	if err != nil {
		return nil, s.explain(err)
	}
	return report, nil
}

func (s *session) sync(ctx context.Context, paths []string, options SyncOptions) (*SyncReport, error) {
	wanted := &rules.Set{}
	for _, name := range paths {
		if err := readCSV(wanted, name, options.IgnoredColumns); err != nil {
			return nil, err
		}
	}
	if wanted.Len() == 0 && options.MaxRemovals == nil {
		return nil, errors.New("the export has no rows; to remove every permission, pass --max-removals")
	}
	diff, stored, err := s.compare(ctx, wanted, rules.Drop)
	if err != nil {
		return nil, err
	}
	report := &SyncReport{Steps: diff.Steps, Removals: diff.Removals(), MaxRemovals: max(10, stored/20), Stored: stored}
	if options.MaxRemovals != nil {
		report.MaxRemovals = *options.MaxRemovals
	}
	if options.DryRun {
		return report, nil
	}
	if err := report.Refusal(); err != nil {
		return nil, err
	}
	plan, err := s.plan(ctx, diff, false)
	if err != nil {
		return nil, err
	}
	if err := s.apply(ctx, "permissions", append(plan.Close, plan.Open...)); err != nil {
		return nil, err
	}
	return report, s.await(ctx, s.permissionToken)
}

func readCSV(into *rules.Set, name string, ignored []string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return into.ReadCSV(name, file, ignored)
}

// Export writes the permissions of one revision, sorted, as Import and Sync read them.
func Export(ctx context.Context, cluster Cluster, out io.Writer) error {
	current, err := newSession(cluster, nil).readPermissions(ctx)
	if err != nil {
		return err
	}
	return rules.WriteCSV(out, current.Sorted())
}
