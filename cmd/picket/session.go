package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/operator"
)

// withSession gives a command --dir, and runs it connected to that cluster's nodes.
func withSession(cmd *cobra.Command, run func(ctx context.Context, s *operator.Session, args []string) error) *cobra.Command {
	var dir string
	dirFlag(cmd, &dir)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := operator.Open(cmd.Context(), dir, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		defer s.Close()
		return run(cmd.Context(), s, args)
	}
	return cmd
}
