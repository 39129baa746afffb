package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

func settingsCommand() *cobra.Command {
	var given cluster.Retention
	var shorten bool
	var repairAfter, stagingEpoch time.Duration
	var logKeep uint64
	cmd := &cobra.Command{
		Use:   "settings --dir DIR [--history-keep TIME] [--keep-superseded TIME] [--shorten] [--repair-after TIME]",
		Short: "Show or set the cluster's settings, such as how long history is kept",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.DurationVar(&given.HistoryKeep, "history-keep", 0, "how long the stores' history and the audit trails are kept")
	flags.DurationVar(&given.KeepSuperseded, "keep-superseded", 0, "how long auditors can read a replaced version")
	flags.BoolVar(&shorten, "shorten", false, "allow a shorter time, which deletes whatever is older, for good")
	repairAfterFlag(flags, &repairAfter)
	flags.DurationVar(&stagingEpoch, "staging-epoch", 0, "how long a put has between staging its content and committing it, at least")
	flags.Uint64Var(&logKeep, "log-keep", 0, "how many Raft entries a store keeps, from each replica's next start; 0 is its own choice")
	slowSearch := addSlowSearchFlags(flags)
	similarity := addSimilarityFlag(flags)
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		setsHistory, setsKept := flags.Changed("history-keep"), flags.Changed("keep-superseded")
		if setsHistory && given.HistoryKeep <= 0 || given.KeepSuperseded < 0 {
			return errors.New("--history-keep must be positive, and --keep-superseded can't be negative")
		}
		if flags.Changed("staging-epoch") && stagingEpoch <= 0 {
			return errors.New("--staging-epoch must be positive")
		}
		// The other settings only say how this cluster's nodes run, and must be saved even while its stores are down.
		if setsHistory || setsKept || slowSearch.areGiven() || similarity.isGiven() {
			if err := backup.RefuseIfFenced(ctx, s); err != nil {
				return err
			}
		}
		if setsHistory || setsKept {
			err := setRetention(ctx, s, shorten, func(r *cluster.Retention) {
				if setsHistory {
					r.HistoryKeep = given.HistoryKeep
				}
				if setsKept {
					r.KeepSuperseded = given.KeepSuperseded
				}
			})
			if err != nil {
				return err
			}
		}
		if repairAfter != 0 || stagingEpoch != 0 || flags.Changed("log-keep") {
			err := s.Edit(ctx, func(config *cluster.Config) error {
				config.RepairAfter = cmp.Or(repairAfter, config.RepairAfter)
				config.Settings.StagingEpoch = cmp.Or(stagingEpoch, config.Settings.StagingEpoch)
				if flags.Changed("log-keep") {
					config.Settings.LogKeep = logKeep
				}
				return config.Save()
			})
			if err != nil {
				return err
			}
			s.Say("Saved.%s", s.Cluster.Config().CopyAdvice())
		}
		kept, err := s.Retention(ctx)
		if err == nil {
			s.Say("history_keep     %v\nkeep_superseded  %v", kept.HistoryKeep, kept.KeepSuperseded)
			config := s.Cluster.Config()
			s.Say("repair_after     %s\nstaging_epoch    %v\nlog_keep         %d",
				describeRepairDelay(config.RepairDelay()), config.Settings.StagingEpoch, config.Settings.LogKeep)
			err = slowSearch.apply(ctx, s)
		}
		if err == nil {
			err = similarity.apply(ctx, s)
		}
		return err
	})
}

const never = "never"

func repairAfterFlag(flags *pflag.FlagSet, after *time.Duration) {
	usage := fmt.Sprintf("give a node's place to a spare once it has been silent for this `TIME`, or %s (a new cluster has %v)",
		never, cluster.DefaultRepairAfter)
	flags.Func("repair-after", usage, func(given string) (err error) {
		if given == never {
			*after = cluster.NeverRepair
		} else if *after, err = time.ParseDuration(given); err != nil || *after < cluster.LeastRepairAfter {
			return fmt.Errorf("give a time of at least %v, such as 5m, or %s", cluster.LeastRepairAfter, never)
		}
		return nil
	})
}

func describeRepairDelay(delay time.Duration) string {
	if delay == cluster.NeverRepair {
		return never
	}
	return delay.String()
}

// setRetention changes cluster.json and then both stores' records. If it is interrupted, no less is kept than it
// asked for, and it may be run again.
func setRetention(ctx context.Context, s *operator.Session, shorten bool, change func(*cluster.Retention)) error {
	if err := s.AwaitRetention(ctx); err != nil {
		return err
	}
	return s.Edit(ctx, func(config *cluster.Config) error {
		var was cluster.Retention
		for _, of := range token.Stores {
			record, _, err := s.StoredRetention(ctx, of)
			if err != nil {
				return err
			}
			record = record.Lengthened(config.Settings.Retention())
			was = cluster.Retention{
				Revision:    max(was.Revision, record.Revision, config.Settings.Revision),
				HistoryKeep: max(was.HistoryKeep, record.HistoryKeep), KeepSuperseded: max(was.KeepSuperseded, record.KeepSuperseded),
			}
		}
		next := was
		next.Revision++
		change(&next)
		if !shorten && (next.HistoryKeep < was.HistoryKeep || next.KeepSuperseded < was.KeepSuperseded) {
			return fmt.Errorf("history is kept for %v and replaced versions for %v, and a shorter time deletes whatever "+
				"is older, for good: add --shorten if you mean that", was.HistoryKeep, was.KeepSuperseded)
		}
		settings := &config.Settings
		settings.Revision, settings.HistoryKeep, settings.KeepSuperseded = next.Revision, next.HistoryKeep, next.KeepSuperseded
		if err := config.Save(); err != nil {
			return err
		}
		for _, of := range token.Stores {
			if err := storeRetention(ctx, s, of, next); err != nil {
				return err
			}
		}
		s.Say("Saved, and in force.%s", config.CopyAdvice())
		return nil
	})
}

// storeRetention expects the old record, so that no late copy of the write can undo a later command.
func storeRetention(ctx context.Context, s *operator.Session, of token.Store, next cluster.Retention) error {
	for {
		record, stored, err := s.StoredRetention(ctx, of)
		if err != nil {
			return err
		}
		if record.Revision >= next.Revision {
			return errors.New("another command has changed the settings meanwhile: see picket settings")
		}
		// A gateway may lengthen the record in between.
		if _, err := s.Write(ctx, of, operator.Swap(keys.RetentionKey, stored, next.Encode())); !operator.Changed(err) {
			return err
		}
	}
}
