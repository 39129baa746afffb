package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
)

func backupCommand() *cobra.Command {
	cmd := withSession(&cobra.Command{
		Use:   "backup --dir DIR BACKUP",
		Short: "Copy one snapshot of permissions and documents into a new directory, while serving",
		Args:  localDirectoryArg,
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return backup.Take(ctx, s, args[0])
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "verify BACKUP",
		Short: "Check every byte of a backup, without a cluster",
		Args:  localDirectoryArg,
		RunE: func(cmd *cobra.Command, args []string) error {
			manifest, err := backup.Verify(cmd.Context(), args[0])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s is sound: %s.\n", args[0], manifest)
			}
			return err
		},
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	var allowMissingVectors bool
	cmd := withSession(&cobra.Command{
		Use:   "restore --dir DIR BACKUP",
		Short: "Load a backup into a new, running cluster, which then refuses reads until picket release",
		Long: `Loads a backup into a new, running cluster, which then refuses reads until picket release.
If the cluster has another embedding model or vector length, the text is embedded again.
An interrupted restore goes on from where it was when it is run again.`,
		Args: localDirectoryArg,
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return backup.Restore(ctx, s, args[0], allowMissingVectors)
	})
	cmd.Flags().BoolVar(&allowMissingVectors, "allow-missing-vectors", false,
		"with another embedding: also restore the documents that can't be embedded again, without their vectors")
	return cmd
}

func catchUpCommand() *cobra.Command {
	var allowUnrecovered bool
	cmd := withSession(&cobra.Command{
		Use:   "catch-up --dir DIR OLD...",
		Short: "Give a restored cluster the later revocations and retractions, from what is left of the old stores",
		Long: `Reads the data directories of the old cluster's nodes, at or under each OLD, and applies what
was restricted, held or purged after the backup. The old nodes must be stopped. It exits with 1
if it can tell that part of their history is missing, or text that a legal hold has kept, or if it
can't recover a newer version or permission.`,
		Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s *operator.Session, paths []string) error {
		return backup.CatchUp(ctx, s, paths, allowUnrecovered)
	})
	cmd.Flags().BoolVar(&allowUnrecovered, "allow-unrecovered", false,
		"only list the versions and permissions that are newer than the backup and can't be recovered, and don't fail for them")
	return cmd
}

func releaseCommand() *cobra.Command {
	var acceptGap bool
	cmd := withSession(&cobra.Command{
		Use:   "release --dir DIR",
		Short: "Let a cluster serve after a restore or lost writes, once later revocations and retractions have been repeated",
		Long: `Lets a cluster serve after a restore, or after a store has lost writes. Unless a catch-up has read
both old stores to their ends, it says how much time may be missing, changes nothing, and exits with 1.
Repeat that time's revocations and retractions, and then pass --accept-gap.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return backup.Release(ctx, s, acceptGap)
	})
	cmd.Flags().BoolVar(&acceptGap, "accept-gap", false,
		"serve although writes may be missing: what was revoked or retracted then, and not repeated, is served again")
	return cmd
}
