package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/base/release"
	"larkmoor.example/picket/internal/index/kernel"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show the version, and the search kernel that this processor gets",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "picket %s\nbuilt with %s for %s/%s\nkernel %s\n",
				release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, kernel.Name())
		},
	}
}
