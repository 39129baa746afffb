package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/upgrade"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", Short: "Follow and finish a rolling upgrade"}
	var preview bool
	finalize := &cobra.Command{
		Use:   "finalize --dir DIR",
		Short: "Raise the cluster's protocol once every node speaks a newer one; no node can go back afterwards",
		Args:  cobra.NoArgs,
	}
	finalize.Flags().BoolVar(&preview, "preview", false, "say what becomes of the ids that feeds have moved text from, and change nothing")
	cmd.AddCommand(
		withSession(&cobra.Command{
			Use:   "status --dir DIR",
			Short: "Show the protocols that each node speaks, and the cluster's",
			Args:  cobra.NoArgs,
		}, func(ctx context.Context, s *operator.Session, _ []string) error { return upgrade.Status(ctx, s) }),
		withSession(finalize, func(ctx context.Context, s *operator.Session, _ []string) error {
			if preview {
				return upgrade.Preview(ctx, s)
			}
			if err := upgrade.Finalize(ctx, s); err != nil {
				return err
			}
			return backup.FinishUpgrade(ctx, s)
		}),
	)
	return cmd
}
