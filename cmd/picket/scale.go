package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/operator"
)

func copyCommand() *cobra.Command {
	var hosts []string
	var shard int
	add := &cobra.Command{
		Use:   "add --dir DIR [--hosts HOST,...] [--shard SHARD]",
		Short: "Add a serving copy on each host, and wait until it has caught up",
		Args:  cobra.NoArgs,
	}
	withSession(add, func(ctx context.Context, s *operator.Session, _ []string) error {
		if !add.Flags().Changed("shard") {
			shard = reshard.AnyShard
		} else if shard < 0 {
			return errors.New("--shard takes a shard's number: see picket shard list")
		}
		return reshard.AddCopies(ctx, s, shard, hosts)
	})
	hostsFlag(add, &hosts)
	add.Flags().IntVar(&shard, "shard", 0, "the shard to copy (default: the one with the fewest replicas)")

	remove := withSession(&cobra.Command{
		Use:   "remove --dir DIR NAME",
		Short: "Retire a serving copy",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return reshard.RemoveCopy(ctx, s, args[0])
	})
	return commandGroup("copy", "Add and remove a shard's serving copies while the cluster serves", add, remove)
}

func gatewayCommand() *cobra.Command {
	var hosts []string
	add := withSession(&cobra.Command{
		Use:   "add --dir DIR [--hosts HOST,...]",
		Short: "Add a gateway on each host, and wait until it serves",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error {
		return reshard.AddGateways(ctx, s, hosts)
	})
	hostsFlag(add, &hosts)

	var lost bool
	remove := withSession(&cobra.Command{
		Use:   "remove --dir DIR NAME",
		Short: "Let a gateway finish its requests and close its audit trail, and retire it",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s *operator.Session, args []string) error {
		return reshard.RemoveGateway(ctx, s, args[0], lost)
	})
	remove.Flags().BoolVar(&lost, "lost", false, "its machine is gone, with the last two seconds of its audit trail")
	return commandGroup("gateway", "Add and remove gateways while the cluster serves", add, remove)
}

func reshapeCommand() *cobra.Command {
	var goal reshard.Goal
	cmd := &cobra.Command{
		Use:   "reshape --dir DIR [--shards N]",
		Short: "Make fewer, larger shards, and serving copies of the hosts that this frees",
		Args:  cobra.NoArgs,
	}
	withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		if cmd.Flags().Changed("shards") && goal.Shards < 1 || cmd.Flags().Changed("index-memory") && goal.IndexMemory < 1 {
			return errors.New("--shards and --index-memory must be at least 1")
		}
		return reshard.Reshape(ctx, s, goal)
	})
	cmd.Flags().IntVar(&goal.Shards, "shards", 0,
		"the shards to keep (default: one for every ten index nodes, or more if the corpus needs them)")
	cmd.Flags().IntVar(&goal.IndexMemory, "index-memory", 0,
		"the memory of each index node, in `GiB` (default: the least that any has)")
	return cmd
}

func hostsFlag(cmd *cobra.Command, hosts *[]string) {
	cmd.Flags().StringSliceVar(hosts, "hosts", nil, "the new machines, each as HOST or HOST=ZONE (not needed for a cluster on one machine)")
}

// commandGroup returns a command that only has others.
func commandGroup(name, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(commands...)
	return group
}
