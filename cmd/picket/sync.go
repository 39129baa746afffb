package main

import (
	"bufio"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/dates"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

func syncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync --dir DIR FILE...",
		Short: "Make one source's permissions or documents match its full export",
		Long: `Make one source's permissions match its full export, in CSV. Grants and memberships that
the source loaded, and that the files no longer list, are removed.

A sync never lifts what a person or another source closed, and a missing row never opens
access. Such changes are held back and listed, until picket lift applies them. With --authoritative,
the walls, levels, requires, inherit and until that the source alone set follow its files instead.
A stale file only closes access, and the command exits with 1. A later --as-of says that it is current.

An export in JSON Lines or Parquet has documents. They are imported, and those of the source that it
lacks are withdrawn until their rows come back. The FILE - is standard input.

On the way, nobody sees what neither the old nor the new permissions allow.
The same command finishes an interrupted sync.`,
		Example: "  picket sync --dir DIR --dry-run permissions.csv\n  picket sync --dir DIR --source hr hr.csv\n" +
			"  psql -qAt -f export.sql | picket sync --dir DIR --source claims -",
		Args: cobra.MinimumNArgs(1),
	}
	target := addClientFlags(cmd)
	var options importer.SyncOptions
	ignoreColumnFlag(cmd, &options.IgnoredColumns)
	loadFlags(cmd, &options.Source, &options.AllowUnknown, &options.AsOf)
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the differences and write nothing")
	cmd.Flags().BoolVar(&options.Complete, "complete", false, "the files are whole: accept one that seems cut short, and end at once the pins of the rows that they lack")
	cmd.Flags().BoolVar(&options.Authoritative, "authoritative", false,
		"lift the restrictions that only this source set, and that its files no longer have; needs the scope lift")
	zoneFlag(cmd, &options.Zone)
	maxRemovals := cmd.Flags().Uint32("max-removals", 0,
		"refuse to remove more (default: 5% of the source's permissions or documents, and at least 10)")
	preview := addPreviewFlags(cmd)
	readingFlags(cmd, &options.Documents)
	cacheDir := cacheFlag(cmd, target)
	asJSON := cmd.Flags().Bool("json", false, "print the counts as JSON")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		options.DryRun = options.DryRun || preview.wanted()
		if cmd.Flags().Changed("max-removals") {
			options.MaxRemovals = new(int(*maxRemovals))
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		progress, erase := importer.Bar(cmd.ErrOrStderr())
		options.Progress, options.Stdin, options.Documents.CacheDir = progress, cmd.InOrStdin(), cacheDir()
		report, err := importer.Sync(cmd.Context(), importer.Over(c), paths, options)
		erase()
		if err != nil {
			return err
		}
		if report.Documents != nil {
			return errors.Join(printDocuments(cmd, report.Documents, options.DryRun, *asJSON), report.Refusal)
		} else if *asJSON && !preview.wanted() {
			return errors.Join(display.JSON(cmd.OutOrStdout(), map[string]any{
				"changed": report.Changed, "removed": report.Removed, "warnings": report.Warnings, "held_back": report.Held,
			}), report.Refusal)
		}
		if preview.wanted() {
			return errors.Join(preview.print(cmd, c, report.Write), report.Refusal)
		}
		out, summary := bufio.NewWriter(cmd.OutOrStdout()), "In step: %d added or changed, %d removed.\n"
		if options.DryRun {
			summary = "Dry run: %d to add or change, %d to remove.\n"
		}
		for _, step := range report.Steps {
			fmt.Fprintln(out, step)
		}
		for _, line := range report.Departures {
			fmt.Fprintln(out, "departure:", line)
		}
		for _, step := range report.HeldSteps {
			fmt.Fprintln(out, "held back:", step)
		}
		fmt.Fprint(out, display.SafeLines(report.Remarks()))
		fmt.Fprintf(out, summary, report.Changed, report.Removed)
		return errors.Join(out.Flush(), report.Refusal)
	}
	return cmd
}

func printDocuments(cmd *cobra.Command, report *importer.Report, isDryRun, asJSON bool) error {
	if !isDryRun || asJSON {
		return printImport(cmd, report, asJSON)
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	for _, id := range report.Lacking {
		fmt.Fprintln(out, "withdraw", display.Safe(id))
	}
	fmt.Fprintf(out, "Dry run: %d to withdraw. The other documents are checked, and not compared.\n", len(report.Lacking))
	return errors.Join(printImport(cmd, &importer.Report{Warnings: report.Warnings}, false), out.Flush())
}

// loadFlags adds the flags that import and sync share.
func loadFlags(cmd *cobra.Command, source *string, allowUnknown *bool, asOf *time.Time) {
	cmd.Flags().StringVar(source, "source", keys.DefaultSource,
		"the feed that the files come from, which owns what they load")
	cmd.Flags().BoolVar(allowUnknown, "allow-unknown", false,
		"accept walls, levels and suspensions on names that nothing else mentions, and an import's deletions of unknown ids")
	cmd.Flags().Func("as-of", "the `time` that the files speak for, in place of their own dates: now, a day, or an RFC 3339 time",
		func(text string) (err error) {
			*asOf, err = age.ParseAsOf(text, time.Now())
			return err
		})
	cmd.PreRunE = func(*cobra.Command, []string) error { return validate.Source(*source) }
}

func zoneFlag(cmd *cobra.Command, zone **time.Location) {
	cmd.Flags().Func("zone", "the time `zone` of dates and times that have none, such as Europe/Berlin", func(name string) (err error) {
		*zone, err = dates.ParseZone(name)
		return err
	})
}
