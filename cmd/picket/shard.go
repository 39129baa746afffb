package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/operator"
)

func shardCommand() *cobra.Command {
	var hosts []string
	var acceptRisk bool
	add := withSession(&cobra.Command{
		Use:   "add --dir DIR [--hosts HOST,...]",
		Short: "Add a shard and move its share of the documents to it",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return reshard.Add(ctx, s, hosts, acceptRisk)
	})
	acceptRiskFlag(add.Flags(), &acceptRisk)
	add.Flags().StringSliceVar(&hosts, "hosts", nil,
		"a HOST or HOST=ZONE for each replica; those farthest apart vote (not needed for a cluster on one machine)")

	retire := withSession(&cobra.Command{
		Use:   "retire --dir DIR SHARD",
		Short: "Move a shard's documents to the others and remove it",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a shard's number: see picket shard list", args[0])
		}
		return reshard.Retire(ctx, s, shard)
	})

	balance := withSession(&cobra.Command{
		Use:   "balance --dir DIR",
		Short: "Give every shard an equal share, which undoes an unfinished retirement",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error { return reshard.Balance(ctx, s) })

	list := &cobra.Command{Use: "list --dir DIR", Short: "Show each shard's share of the partitions", Args: cobra.NoArgs}
	withSession(list, func(ctx context.Context, s *operator.Session, _ []string) error {
		return reshard.List(ctx, s, list.OutOrStdout())
	})

	return commandGroup("shard", "List, add, retire and reshape shards while the cluster serves",
		list, add, retire, balance, reshapeCommand())
}
