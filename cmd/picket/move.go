package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster"
)

func moveCommand() *cobra.Command {
	var dir, name, host string
	cmd := &cobra.Command{
		Use:   "move --dir DIR --name NAME --host HOST",
		Short: "Give a node a new address, to replace its machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := cluster.Load(dir)
			if err != nil {
				return err
			}
			node, err := config.Move(name, host)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is now at %s. Make sure that the old one is stopped, copy cluster.json to any other hosts, and on %s run:\n"+
				"  picket node --dir %s --name %s\n", name, node.Addr, host, dir, name)
			if node.URL != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "Its clients must call %s.\n", node.URL)
			}
			return nil
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&name, "name", "", "the node (required)")
	cmd.Flags().StringVar(&host, "host", "", "its new host (required)")
	requireFlags(cmd, "name", "host")
	return cmd
}
