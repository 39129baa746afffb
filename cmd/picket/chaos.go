package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/lab/chaos"
	"larkmoor.example/picket/internal/lab/chaos/check"
	"larkmoor.example/picket/internal/lab/chaos/faults"
	"larkmoor.example/picket/internal/lab/chaos/history"
	"larkmoor.example/picket/internal/text/embed"
)

func chaosCommand() *cobra.Command {
	var o chaos.Options
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a cluster under load, and check every answer against the promises",
		Long: `Starts a cluster of its own in --dir, drives it with skewed load and injects a
seeded fault every 5 to 10 seconds. Meanwhile an operator reshards, adds and
removes serving copies, backs up, rotates keys and loads files, and interrupts,
repeats and doubles those commands.
Afterwards a backup is restored, and a store goes back. Every call is recorded,
and checked against the promises by a naive model of the permissions and documents.

With --faults none it drives the running cluster that --dir describes, whose
faults may come from outside. They must be healed within two minutes of the
load's end, and this machine's clock must be true. The run's users and documents
have names of their own, and stay in that cluster.

Faults: ` + strings.Join(faults.Names(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Binary, err = os.Executable(); err != nil {
				return err
			}
			if o.Record == "" {
				o.Record = filepath.Join(o.Dir, time.Now().UTC().Format("chaos-20060102-150405.record"))
			}
			o.Out = cmd.OutOrStdout()
			report, err := chaos.Run(cmd.Context(), o)
			if report == nil {
				return err
			}
			err = errors.Join(printVerdict(o.Out, report), err)
			fmt.Fprintln(o.Out, "record:", o.Record)
			fmt.Fprintln(o.Out, "logs:  ", o.Dir)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "picket-chaos", "a new directory for the cluster; with --faults none, an existing cluster's")
	flags.StringVar(&o.Record, "record", "", "the record's file (default DIR/chaos-TIME.record)")
	flags.StringSliceVar(&o.Faults, "faults", nil, "the kinds of fault to inject, or none (default all)")
	flags.StringVar(&o.UpgradeFrom, "upgrade-from", "", "an earlier picket `file` to begin with; nodes change builds under the faults, until the upgrade is finalized")
	flags.DurationVar(&o.Gap, "gap", 5*time.Second, "a fault starts between this and twice this after the last")
	flags.Uint64Var(&o.Seed, "seed", 1, "chooses the company, its calls and the faults")
	flags.DurationVar(&o.Duration, "duration", 3*time.Minute, "how long the load and the faults last")
	flags.IntVar(&o.Documents, "documents", 2000, "documents in the corpus")
	flags.Float64Var(&o.Queries, "queries", 300, "queries a second, besides those that follow writes")
	flags.Float64Var(&o.Writes, "writes", 150, "writes a second")
	flags.DurationVar(&o.ClockSlack, "clock-slack", 0, "how far other machines' sound clocks may be from this one's")
	flags.IntVar(&o.Shape.Shards, "shards", 2, "index shards")
	flags.IntVar(&o.Shape.Replicas, "replicas", 3, "voters of each shard")
	flags.IntVar(&o.Shape.Copies, "copies", 1, "serving copies of each shard")
	flags.IntVar(&o.Shape.StoreReplicas, "store-replicas", 3, "replicas of each store")
	flags.IntVar(&o.Shape.Gateways, "gateways", 3, "gateways")
	flags.IntVar(&o.Shape.Settings.Embedding.Dimensions, "dimensions", embed.DefaultDimensions, "the length of vectors")
	flags.DurationVar(&o.Shape.Settings.HistoryKeep, "history-keep", 10*time.Second, "how long the stores keep history; a node that misses more must load afresh")
	cmd.AddCommand(
		recordCommand("check", "Check a run's record again", func(out io.Writer, record io.Reader) error {
			report, err := check.Record(record, out)
			if err != nil {
				return err
			}
			return printVerdict(out, report)
		}),
		recordCommand("dump", "Print a run's record as JSON Lines", history.Dump),
	)
	return cmd
}

func recordCommand(name, short string, run func(out io.Writer, record io.Reader) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " FILE",
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			record, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer record.Close()
			return run(cmd.OutOrStdout(), record)
		},
	}
}

// printVerdict gives the causes of a failure before the table, which is long.
func printVerdict(out io.Writer, report *check.Report) error {
	if err := report.Err(); err != nil {
		fmt.Fprintf(out, "\nFAIL: %v\n\n%v\nFAIL\n", err, report)
		return err
	}
	fmt.Fprintf(out, "\n%v\nPASS\n", report)
	return nil
}
