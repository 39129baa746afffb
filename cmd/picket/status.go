package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/cluster/status"
)

func statusCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status --dir DIR",
		Short: "Show every node and what is wrong; exit 0 if all are up and caught up, and nothing is wrong",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), wait)
			defer cancel()
			config, err := cluster.AwaitConfig(ctx, dir)
			if err != nil {
				return err
			}
			checker, err := status.NewChecker(config)
			if err != nil {
				return err
			}
			defer checker.Close()
			checker.FollowConfig()
			report, show := checker.Wait(ctx), display.Status
			failure := errors.New("not every node is up and caught up")
			if report.Healthy() {
				failure = errors.New("the cluster would not survive the loss of one host or zone")
			}
			checker.CheckSpares(cmd.Context(), &report)
			status.CheckHosts(checker.Config(), &report)
			status.CheckAdminKey(checker.Config(), &report)
			status.CheckLayout(checker.Config(), &report)
			if asJSON {
				show = display.StatusJSON
			}
			if err := show(cmd.OutOrStdout(), report); err != nil || report.Healthy() {
				return err
			}
			return failure
		},
	}
	dirFlag(cmd, &dir)
	// Even a healthy follower is a moment behind while writes arrive.
	cmd.Flags().DurationVar(&wait, "wait", time.Second, "how long to wait for every node to be up and caught up")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
