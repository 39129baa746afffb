package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/cluster/supervise"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run this machine's nodes until Ctrl-C, making the cluster first if there is none",
		Args:  cobra.NoArgs,
	}
	flags := addInitFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out := cmd.OutOrStdout()
		config, err := flags.loadOrCreate(cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		if flags.json {
			if err := display.NodesJSON(out, config); err != nil {
				return err
			}
			out = cmd.ErrOrStderr()
		}
		return runNodes(cmd.Context(), config, out, func() error {
			for _, gateway := range config.ByRole(cluster.Gateway) {
				fmt.Fprintf(out, "  %s  %s\n", gateway.Name, gateway.URL)
			}
			fmt.Fprintf(out, "The admin key is in %s. Ctrl-C stops the cluster.\n", cluster.AdminKeyFile(flags.dir))
			return nil
		}, true)
	}
	return cmd
}

func (f *initFlags) loadOrCreate(warnings io.Writer) (*cluster.Config, error) {
	config, err := cluster.Load(f.dir)
	if errors.Is(err, cluster.ErrNoCluster) {
		return f.create(warnings)
	}
	var ignored []string
	f.shape.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			ignored = append(ignored, "--"+flag.Name)
		}
	})
	if err == nil && len(ignored) > 0 {
		fmt.Fprintf(warnings, "%s already holds a cluster, which keeps its shape: ignoring %s.\n", f.dir, strings.Join(ignored, ", "))
	}
	return config, err
}

// runNodes starts this machine's nodes, calls ready once the cluster is, and
// stops them: then and there, or with stay when ctx ends.
func runNodes(ctx context.Context, config *cluster.Config, out io.Writer, ready func() error, stay bool) error {
	surviveClosedPipes()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	nodes, err := supervise.Run(ctx, binary, config, out)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Starting. Logs are in %s.\n", filepath.Dir(cluster.LogFile(config.Dir, "")))
	switch err = nodes.WaitReady(); {
	case err == nil:
		fmt.Fprintf(out, "All %d nodes are ready.\n", len(config.Nodes))
		err = ready()
	case errors.Is(err, supervise.ErrCannotCheck):
		fmt.Fprintf(out, "Not waiting for the cluster, since %v.\n", err)
		err = nil
	}
	if err == nil && stay {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		fmt.Fprintln(out, "\nStopping.")
		err = nil
	}
	return errors.Join(err, nodes.Stop())
}
