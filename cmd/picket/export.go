package main

import (
	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/ingest/importer"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export --dir DIR",
		Short:   "Print every permission as CSV",
		Long:    "Print the permissions of one revision as the CSV that import and sync read.",
		Example: "  picket export --dir DIR > permissions.csv",
		Args:    cobra.NoArgs,
	}
	target := addClientFlags(cmd)
	source := cmd.Flags().String("source", "", `only those that this source has; "hand" gives those made by hand`)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		if *source != "" {
			return importer.ExportSource(cmd.Context(), importer.Over(c), *source, cmd.OutOrStdout())
		}
		return importer.Export(cmd.Context(), importer.Over(c), cmd.OutOrStdout())
	}
	return cmd
}
