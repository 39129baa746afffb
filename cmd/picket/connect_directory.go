package main

import (
	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/directory"
)

// directoryKind adds the flags that only a directory has.
func directoryKind(cmd *cobra.Command) opener {
	var options directory.Options
	cmd.Flags().StringVar(&options.CAFile, "directory-ca", "", "the PEM `file` of the authority that vouches for a directory (default the system's)")
	cmd.Flags().StringVar(&options.UserAttribute, "user-attribute", "",
		"the directory's `attribute` with the id by which searches name a user (default sAMAccountName, or uid)")
	return func(config connect.Config) (connect.Source, error) { return directory.New(config, options) }
}
