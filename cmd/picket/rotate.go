package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/rotate"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/operator"
)

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate", Short: "Replace the cluster's own keys while it serves"}
	cmd.AddCommand(rotateAdminKeyCommand(), rotateSecretCommand(), rotateCertificatesCommand())
	return cmd
}

func rotateAdminKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "admin-key --dir DIR", Short: "Write a new admin key to DIR, and end the old one at every gateway",
		Args: cobra.NoArgs,
	}
	keepOld := cmd.Flags().Bool("keep-old", false, "let the old key work too, while programs move to the new one")
	endOld := cmd.Flags().Bool("end-old", false, "make no new key, and end every key but the one in DIR")
	cmd.MarkFlagsMutuallyExclusive("keep-old", "end-old")
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		if err := backup.RefuseIfStillFenced(ctx, s); err != nil {
			return err
		}
		if *endOld {
			return rotate.EndOldAdminKeys(ctx, s)
		}
		return rotate.AdminKey(ctx, s, *keepOld)
	})
}

func rotateSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "secret --dir DIR", Short: "Give the gateways a new secret for tokens and content", Args: cobra.NoArgs,
	}
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		if err := backup.RefuseIfFenced(ctx, s); err != nil {
			return err
		}
		return rotate.Secret(ctx, s)
	})
}
