package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/importer"
)

func syncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync --dir DIR FILE...",
		Short: "Make the permissions match a full export",
		Long: `Make the permissions match a full export, in CSV. What the files don't list is removed:
grants and memberships, but also walls, levels and suspensions.

On the way, nobody sees what neither the old nor the new permissions allow.
The same command finishes an interrupted sync.`,
		Example: "  picket sync --dir DIR --dry-run permissions.csv",
		Args:    cobra.MinimumNArgs(1),
	}
	target := addClientFlags(cmd)
	var options importer.SyncOptions
	ignoreColumnFlag(cmd, &options.IgnoredColumns)
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the differences and write nothing")
	maxRemovals := cmd.Flags().Uint32("max-removals", 0, "refuse to remove more (default: 5% of the stored permissions, and at least 10)")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if cmd.Flags().Changed("max-removals") {
			options.MaxRemovals = new(int(*maxRemovals))
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		progress, erase := importer.Bar(cmd.ErrOrStderr())
		options.Progress = progress
		report, err := importer.Sync(cmd.Context(), importer.Over(c), paths, options)
		erase()
		if err != nil {
			return err
		}
		out, summary := bufio.NewWriter(cmd.OutOrStdout()), "In step: %d added or changed, %d removed.\n"
		if options.DryRun {
			for _, step := range report.Steps {
				fmt.Fprintln(out, step)
			}
			summary = "Dry run: %d to add or change, %d to remove.\n"
		}
		fmt.Fprintf(out, summary, len(report.Steps)-report.Removals, report.Removals)
		return errors.Join(out.Flush(), report.Refusal())
	}
	return cmd
}
