package main

import (
	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/filetree"
	"larkmoor.example/picket/internal/ingest/connect/smb"
	"larkmoor.example/picket/internal/ingest/importer"
)

// shareKind adds the flags that only a file share has.
func shareKind(cmd *cobra.Command) opener {
	var options importer.Options
	converterFlags(cmd, &options)
	linkFlag(cmd, &options)
	cmd.Flags().BoolVar(&options.Tree.Moved, "moved", false, "take a share for the folder of the source's name that was imported before")
	isWindows := cmd.Flags().Bool("windows", false,
		"the server is Windows, or Samba without Unix lists; without this, whatever such a list might refuse is closed too")
	return func(config connect.Config) (connect.Source, error) {
		server, err := smb.New(config, *isWindows)
		if err != nil {
			return nil, err
		}
		return filetree.New(config, server, options)
	}
}
