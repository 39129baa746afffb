package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/cluster/kubernetes"
)

func bundleCommand() *cobra.Command {
	var dir, host, out, format string
	var names []string
	var admin, balancer bool
	cmd := &cobra.Command{
		Use:   "bundle --dir DIR --host HOST --out OUT",
		Short: "Write a directory with only the keys that one host needs",
		Long: `Write a directory with only the keys that one host needs.

For Kubernetes, --format secret prints a Secret for each pod, with only that pod's keys, and --format values prints
the cluster's shape for the Helm chart, with no key. Either covers the whole cluster.`,
		Example: "  picket bundle --dir DIR --format secret | kubectl apply --server-side -f -",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := cluster.LoadLatest(cmd.Context(), dir)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("format") {
				return printForKubernetes(cmd.OutOrStdout(), config, format)
			}
			if balancer {
				if err := config.BundleBalancer(out); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s has load-balancer.pem and load-balancer.key, with which the load balancer "+
					"ends TLS, and ca.pem, by which it verifies the gateways.\n", out)
				return nil
			}
			nodes := config.OnHost(host)
			if host != "" && len(nodes) == 0 {
				return fmt.Errorf("no node has the host %q", host)
			}
			for _, name := range names {
				node, ok := config.Node(name)
				if !ok {
					node, ok = config.Process(name)
				}
				if !ok {
					return fmt.Errorf("the cluster has no node %q", name)
				}
				nodes = append(nodes, node)
			}
			if err := config.Bundle(out, nodes, admin); err != nil {
				return err
			}
			var holders []string
			for _, node := range nodes {
				holders = append(holders, node.ProcessName())
			}
			if admin {
				holders = append(holders, cluster.Admin)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has the keys of %s. Copy it to the host, and use it there as --dir.\n", out, strings.Join(holders, ", "))
			return nil
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&host, "host", "", "include every node and spare of this host")
	cmd.Flags().StringSliceVar(&names, "name", nil, "include these nodes and spares")
	cmd.Flags().BoolVar(&admin, "admin", false, "include the keys that status, import and the other commands need")
	cmd.Flags().BoolVar(&balancer, "load-balancer", false, "write only a new key and certificate for the load balancer")
	cmd.Flags().StringVar(&out, "out", "", "the directory to make (required without --format)")
	cmd.Flags().StringVar(&format, "format", "", "print for Kubernetes instead: secret or values")
	cmd.MarkFlagsOneRequired("out", "format")
	cmd.MarkFlagsOneRequired("host", "name", "admin", "load-balancer", "format")
	for _, other := range []string{"host", "name", "admin", "load-balancer", "out"} {
		cmd.MarkFlagsMutuallyExclusive("format", other)
	}
	for _, other := range []string{"host", "name", "admin"} {
		cmd.MarkFlagsMutuallyExclusive("load-balancer", other)
	}
	return cmd
}

func printForKubernetes(out io.Writer, config *cluster.Config, format string) (err error) {
	var document any
	switch format {
	case "secret":
		document, err = kubernetes.Secrets(config)
	case "values":
		document, err = kubernetes.Values(config)
	default:
		err = fmt.Errorf("--format takes secret or values, not %q", format)
	}
	if err != nil {
		return err
	}
	return display.JSON(out, document)
}
