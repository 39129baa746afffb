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
	cmd.AddCommand(
		withSession(&cobra.Command{
			Use:   "status --dir DIR",
			Short: "Show the protocols that each node speaks, and the cluster's",
			Args:  cobra.NoArgs,
		}, func(ctx context.Context, s *operator.Session, _ []string) error { return upgrade.Status(ctx, s) }),
		withSession(&cobra.Command{
			Use:   "finalize --dir DIR",
			Short: "Raise the cluster's protocol once every node speaks a newer one; no node can go back afterwards",
			Args:  cobra.NoArgs,
		}, func(ctx context.Context, s *operator.Session, _ []string) error {
			if err := upgrade.Finalize(ctx, s); err != nil {
				return err
			}
			return backup.NoteEarlierRelease(ctx, s)
		}),
	)
	return cmd
}
