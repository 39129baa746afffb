package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
)

func zonesCommand() *cobra.Command {
	var dir string
	list := &cobra.Command{
		Use:   "list --dir DIR",
		Short: "Show each host's zone and nodes, and which hosts or zones must not be lost",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := cluster.LoadLatest(cmd.Context(), dir)
			if err != nil {
				return err
			}
			return listZones(cmd.OutOrStdout(), config)
		},
	}
	edit := func(cmd *cobra.Command, change func(*cluster.Config) error) error {
		out := cmd.OutOrStdout()
		return cluster.Edit(cmd.Context(), dir, out, func(config *cluster.Config) error {
			if err := change(config); err != nil {
				return err
			}
			if err := config.Save(); err != nil {
				return err
			}
			sayRisks(out, config)
			_, err := fmt.Fprintln(out, "Saved."+config.CopyAdvice())
			return err
		})
	}
	set := &cobra.Command{
		Use:   "set --dir DIR HOST=ZONE...",
		Short: "Say which zones the cluster's hosts are in",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			return edit(cmd, func(config *cluster.Config) error { return config.SetZones(hosts...) })
		},
	}
	accept := &cobra.Command{
		Use:   "accept-risk --dir DIR",
		Short: "Let picket status pass, with warnings, although a host or zone has most of a store's or shard's voters",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return edit(cmd, func(config *cluster.Config) error {
				config.AcceptRisks()
				return nil
			})
		},
	}
	for _, cmd := range []*cobra.Command{list, set, accept} {
		dirFlag(cmd, &dir)
	}
	return commandGroup("zones", "Show and name the zones of the cluster's hosts", list, set, accept)
}

func listZones(out io.Writer, config *cluster.Config) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "HOST\tZONE\tNODES")
	for _, site := range config.Sites() {
		nodes := slices.DeleteFunc(config.Processes(), func(node cluster.Node) bool {
			return config.Zones.Site(node.Host()) != site
		})
		fmt.Fprintf(table, "%s\t%s\t%s\n", site.Host, site.Zone, strings.Join(cluster.Names(nodes), " "))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	sayRisks(out, config)
	return nil
}

// sayRisks prints what picket status will say of the layout.
func sayRisks(out io.Writer, config *cluster.Config) {
	var report status.Report
	status.CheckLayout(config, &report)
	for _, line := range slices.Concat(report.Problems, report.Warnings) {
		fmt.Fprintf(out, "Warning: %s.\n", line)
	}
}

// acceptRiskFlag is for the commands that place voters.
func acceptRiskFlag(flags *pflag.FlagSet, accept *bool) {
	flags.BoolVar(accept, "accept-risk", false, "go on although one host or zone gets most of a store's or shard's voters")
}
