package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/index/kernel"
)

func init() { register(versionCommand) }

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show the version, and the search kernel that this processor gets",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			version := "(unknown)"
			if build, ok := debug.ReadBuildInfo(); ok {
				version = build.Main.Version
			}
			fmt.Fprintf(cmd.OutOrStdout(), "picket %s\nbuilt with %s for %s/%s\nkernel %s\n",
				version, runtime.Version(), runtime.GOOS, runtime.GOARCH, kernel.Name())
		},
	}
}
