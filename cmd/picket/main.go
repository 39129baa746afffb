// Command picket runs and operates a Picket cluster.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "picket",
		Short:         "Semantic search that never returns what the asker may not see",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkDirectoryFlags,
	}
	root.AddCommand(
		initCommand(), upCommand(), nodeCommand(), statusCommand(), bundleCommand(), moveCommand(), shardCommand(),
		copyCommand(), gatewayCommand(), spareCommand(), zonesCommand(), settingsCommand(), resetClockCommand(), upgradeCommand(),
		backupCommand(), archiveCommand(), restoreCommand(), catchUpCommand(), releaseCommand(), acceptLossCommand(),
		importCommand(), syncCommand(), exportCommand(), liftCommand(), reviewCommand(), searchCommand(), synonymsCommand(), retractCommand(),
		patchCommand(), watchCommand(), expireCommand(), holdCommand(), purgeCommand(),
		grantCommand(), revokeCommand(), suspendCommand(), resumeCommand(), keyCommand(), signInCommand(),
		rotateCommand(), consoleCommand(), mcpCommand(),
		auditCommand(), explainCommand(), whoCanCommand(), canSeeCommand(),
		demoCommand(), benchCommand(), chaosCommand(), versionCommand(),
	)
	return root
}

// An exitError ends the program with another code than 1.
type exitError struct {
	error
	code int
}

func main() {
	if err := execute(rootCommand()); err != nil {
		fmt.Fprintln(os.Stderr, "picket:", display.SafeLines(err.Error()))
		if own, ok := errors.AsType[exitError](err); ok {
			os.Exit(own.code)
		}
		os.Exit(1)
	}
}
