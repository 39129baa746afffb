package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
)

func archiveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "archive", Short: "Keep an encrypted copy of every change at another site, about a second behind"}
	var isLost bool
	stop := withSession(&cobra.Command{
		Use:   "stop --dir DIR",
		Short: "Stop adding to the archive, and leave it as it is",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return backup.StopArchive(ctx, s, isLost)
	})
	stop.Flags().BoolVar(&isLost, "lost", false, "after a fence or hand-over: affirm that nothing will be restored from an archive that can't be read")
	handOver := withSession(&cobra.Command{
		Use:   "hand-over --dir DIR",
		Short: "Stop serving, and wait until the archive has every write, so that a standby can be released without a gap",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error { return backup.HandOver(ctx, s) })
	cmd.AddCommand(archiveStartCommand(), stop, handOver, archiveVerifyCommand())
	return cmd
}

func keyFileFlag(cmd *cobra.Command, keyFile *string, usage string) {
	cmd.Flags().StringVar(keyFile, "key-file", "", usage)
	_ = cmd.MarkFlagRequired("key-file") // it has just been made
}

func archiveStartCommand() *cobra.Command {
	var keyFile string
	var periods archive.Periods
	cmd := withSession(&cobra.Command{
		Use:   "start --dir DIR URL --key-file FILE",
		Short: "Have the gateways keep an archive in S3 or in a directory, and wait for its first snapshot",
		Long: `Has the gateways keep an archive at s3://BUCKET/PREFIX, or at file:///DIRECTORY, which every gateway's
host must have mounted. For S3 it reads AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE,
and AWS_REGION and AWS_ENDPOINT_URL, and passes them on. Run it again to change those or the periods.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(cmd *cobra.Command, _ []string) error {
			for flag, period := range map[string]time.Duration{"keep": periods.Keep, "snapshot-every": periods.SnapshotEvery, "local-trail": periods.LocalTrail} {
				if cmd.Flags().Changed(flag) && period < time.Second {
					return fmt.Errorf("--%s must be 1s or more", flag)
				}
			}
			return nil
		}),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return backup.StartArchive(ctx, s, args[0], keyFile, periods)
	})
	keyFileFlag(cmd, &keyFile, "the `FILE` with the archive's key; for a new archive, it is made if it is absent")
	cmd.Flags().DurationVar(&periods.Keep, "keep", 0, fmt.Sprintf("how far back the archive can be restored (at first %v)", archive.DefaultKeep))
	cmd.Flags().DurationVar(&periods.SnapshotEvery, "snapshot-every", 0, fmt.Sprintf("the time between snapshots (at first %v)", archive.DefaultSnapshotEvery))
	cmd.Flags().DurationVar(&periods.LocalTrail, "local-trail", 0,
		fmt.Sprintf("how long the audit trail also stays on the nodes, if they have room (at first %v)", archive.DefaultLocalTrail))
	return cmd
}

func archiveVerifyCommand() *cobra.Command {
	var keyFile string
	cmd := &cobra.Command{
		Use:   "verify URL --key-file FILE",
		Short: "Check every byte that a restore could need, without a cluster, and say which times can be restored",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			verdict, err := backup.VerifyArchive(cmd.Context(), args[0], keyFile)
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), verdict)
			}
			return err
		},
	}
	keyFileFlag(cmd, &keyFile, "the `FILE` with the archive's key")
	return cmd
}
