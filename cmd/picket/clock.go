package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/operator"
)

func resetClockCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:   "reset-clock --dir DIR",
		Short: "Serve again after clocks that were ahead have been set right",
		Long: "Queries are refused while the clocks are behind a time that the stores have recorded. If the clocks are right now,\n" +
			"and were ahead before, this makes the stores forget that time. What had expired too early is served again.\n" +
			"If the clocks are wrong now, set them instead: this would serve what has expired.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *operator.Session, _ []string) error { return s.ResetTimeFloor(ctx) })
}
