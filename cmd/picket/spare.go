package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/operator"
)

func spareCommand() *cobra.Command {
	var hosts []string
	add := withSession(&cobra.Command{
		Use:   "add --dir DIR [--hosts HOST,...]",
		Short: "Add a spare for each mention of a host, unless it has that many already",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return reshard.AddSpares(ctx, s, hosts)
	})
	hostsFlag(add, &hosts)
	remove := withSession(&cobra.Command{
		Use:   "remove --dir DIR NAME",
		Short: "Retire a spare that has no place",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return reshard.RemoveSpare(ctx, s, args[0])
	})
	return commandGroup("spare", "Add and remove the spares that take the places of lost nodes", add, remove)
}
