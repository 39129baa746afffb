package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
)

func expireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "expire --dir DIR (--at TIME | --never) DOCUMENT...",
		Short:   "Set or clear the expiry of documents",
		Long:    "Set or clear the expiry of documents. No import postpones an expiry that is set here.",
		Example: "  picket expire --dir DIR --at 2030-12-31T17:00:00+01:00 policy-home\n  picket expire --dir DIR --never policy-home",
		Args:    cobra.MinimumNArgs(1),
	}
	target := addClientFlags(cmd)
	at := cmd.Flags().Time(
		"at",
		time.Time{},
		[]string{time.RFC3339Nano},
		"the `time` from which they are not served, with its zone",
	)
	never := cmd.Flags().Bool("never", false, "serve them with no expiry")
	asJSON := cmd.Flags().Bool("json", false, "print the API's response as JSON")
	cmd.MarkFlagsOneRequired("at", "never")
	cmd.MarkFlagsMutuallyExclusive("at", "never")
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		req := &picketv1.SetExpiryRequest{DocumentIds: ids, NeverExpires: *never}
		if cmd.Flags().Changed("at") {
			req.ExpiresAt = timestamppb.New(*at)
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		saved, err := c.SetExpiry(cmd.Context(), req)
		if err != nil {
			return err
		}
		if *asJSON {
			return display.JSON(cmd.OutOrStdout(), saved)
		}
		fmt.Fprintln(cmd.OutOrStdout(), "Saved. Token:", saved.GetToken())
		return nil
	}
	return cmd
}
