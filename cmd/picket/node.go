package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/node"
)

func nodeCommand() *cobra.Command {
	var dir, data, name string
	var listen node.Listen
	var join []string
	var wall clock.Clock
	cmd := &cobra.Command{
		Use:   "node --dir DIR --name NAME",
		Short: "Run one node in the foreground",
		Long:  "Run one node in the foreground, logging JSON to standard error.\nThe same command brings it back after a crash, also with an empty or older disk.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if data == "" && cmd.Flags().Changed("data") { // an unset variable must not choose another disk
				return errors.New("--data is empty: give a directory, or leave the flag out")
			}
			for _, addr := range join {
				if _, _, err := net.SplitHostPort(addr); err != nil {
					return fmt.Errorf("--join takes HOST:PORT, as picket status shows it: %w", err)
				}
			}
			surviveClosedPipes()
			err := node.Run(cmd.Context(), dir, data, name, listen, join, wall, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
			if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil // it was told to stop while it was starting
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's directory")
	cmd.Flags().StringVar(&name, "name", "", "the node's name, such as index-0-1; a spare keeps its own, whatever place it takes")
	cmd.Flags().StringVar(&data, "data", "",
		"keep the node's state and rotated keys in `DATA`/NAME, so that --dir may be read-only")
	cmd.Flags().StringSliceVar(&join, "join", nil, "the `HOST:PORT` of a store replica or gateway, in case all those in the bundle have been replaced")
	cmd.Flags().StringVar(&listen.Nodes, "listen", "", "listen for other nodes at this `HOST:PORT`, as behind a port mapping")
	cmd.Flags().StringVar(&listen.API, "listen-api", "", "the same for a gateway's clients")
	cmd.Flags().StringVar(&listen.Metrics, "listen-metrics", "", "the same for metrics")
	cmd.Flags().DurationVar(&wall.Offset, "clock-offset", 0, "shift this node's wall clock, for fault tests")
	requireFlags(cmd, "dir", "name")
	return cmd
}
