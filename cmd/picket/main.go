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
	addGroup(root, "Try it", demoCommand(), upCommand(), consoleCommand())
	addGroup(root, "Search", searchCommand(), synonymsCommand(), mcpCommand())
	addGroup(root, "Load documents and permissions",
		importCommand(), syncCommand(), connectCommand(), reviewCommand(), liftCommand(), exportCommand(), watchCommand())
	addGroup(root, "Change a document",
		mayBeNoted(retractCommand()), patchCommand(), mayBeNoted(expireCommand()), mayBeNoted(holdCommand()), mayBeNoted(purgeCommand()))
	addGroup(root, "Change who sees what", grantCommand(), revokeCommand(), suspendCommand(), resumeCommand())
	addGroup(root, "Find out who sees what, and who saw it", explainCommand(), whoCanCommand(), canSeeCommand(), auditCommand())
	addGroup(root, "Manage credentials", keyCommand(), signInCommand(), rotateCommand())
	addGroup(root, "Run a cluster", initCommand(), bundleCommand(), nodeCommand(), statusCommand(), settingsCommand(), upgradeCommand())
	addGroup(root, "Add and replace machines",
		shardCommand(), copyCommand(), gatewayCommand(), spareCommand(), zonesCommand(), moveCommand(), lostCommand())
	addGroup(root, "Back up and recover",
		backupCommand(), archiveCommand(), restoreCommand(), catchUpCommand(), releaseCommand(), acceptLossCommand(), resetClockCommand())
	addGroup(root, "Test a build", benchCommand(), chaosCommand())
	root.AddCommand(versionCommand())
	return root
}

// addGroup adds commands that the help lists together, under the job that they serve.
func addGroup(root *cobra.Command, job string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: job, Title: job + ":"})
	for _, command := range commands {
		command.GroupID = job
	}
	root.AddCommand(commands...)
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
