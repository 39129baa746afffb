package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/index/kernel"
)

// version is set by make release. Other builds show the module's version.
var version string

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show the version, and the search kernel that this processor gets",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			if build, ok := debug.ReadBuildInfo(); ok && version == "" {
				version = build.Main.Version
			}
			fmt.Fprintf(cmd.OutOrStdout(), "picket %s\nbuilt with %s for %s/%s\nkernel %s\n",
				version, runtime.Version(), runtime.GOOS, runtime.GOARCH, kernel.Name())
		},
	}
}
