package main

import (
	"context"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/admin/rotate"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
)

func rotateCertificatesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certificates --dir DIR",
		Short: "Give every node and the operator new certificates, and revoke the old ones",
		Args:  cobra.NoArgs,
	}
	stage := cmd.Flags().String("ca", "",
		"replace the CA too, in two `STAGE`s: begin, and once clients have the new ca.pem, finish")
	skip := cmd.Flags().Bool("skip-unreachable",
		false, "don't wait for nodes that don't answer; they keep their old certificates")
	add := cmd.Flags().StringArray("add-load-balancer", nil,
		"only add this DNS `NAME` or IP address to those of the load balancer's next bundle; may be repeated")
	remove := cmd.Flags().StringArray("remove-load-balancer", nil, "only take this `NAME` from those; may be repeated")
	cmd.MarkFlagsMutuallyExclusive("ca", "add-load-balancer")
	cmd.MarkFlagsMutuallyExclusive("ca", "remove-load-balancer")
	return withSession(cmd, func(ctx context.Context, s *operator.Session, _ []string) error {
		if len(*add)+len(*remove) > 0 {
			if err := rotate.ChangeBalancers(ctx, s, *add, *remove); err != nil {
				return err
			}
			s.Say("The names are saved. Now %s.", cluster.BalancerAdvice)
			return nil
		}
		return rotate.Certificates(ctx, s, rotate.CAStage(*stage), *skip)
	})
}
