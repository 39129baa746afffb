package main

import (
	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/importer"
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
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		return importer.Export(cmd.Context(), importer.Over(c), cmd.OutOrStdout())
	}
	return cmd
}
