package main

import (
	"cmp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster/display"
)

func explainCommand() *cobra.Command {
	req := &picketv1.ExplainRequest{}
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "explain --dir DIR --user USER --doc DOC",
		Short:   "Show why a user may or may not see a document, or how imports follow a file",
		Example: "  picket explain --dir DIR --user ana --doc claim-17\n  picket explain --traces handbook/leave.md",
		Args:    cobra.NoArgs,
	}
	target := addClientFlags(cmd)
	cmd.Flags().StringVar(&req.User, "user", "", "the user's id, without \"user:\"")
	cmd.Flags().StringVar(&req.DocumentId, "doc", "", "the document's id, without \"doc:\"")
	cmd.Flags().Func("at", "`WHEN`: the snapshot token of an earlier response, or "+timeForms+" (default now)", func(text string) error {
		var when time.Time
		if strings.HasPrefix(text, "pk") {
			req.Snapshot = text
			return nil
		}
		err := setTime(&when)(text)
		req.Time = timestampOf(when)
		return err
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	file := tracesFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("traces") {
			return explainTraces(cmd, *file, asJSON)
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		if err := cmp.Or(dropType(cmd, c, "user:", &req.User), dropType(cmd, c, "doc:", &req.DocumentId)); err != nil {
			return err
		}
		why, err := client.Service(c, picketv1connect.NewAuditServiceClient).Explain(cmd.Context(), req)
		if err != nil {
			return err
		}
		if !why.Allowed {
			defer warnOfUnknown(cmd, c, "user:"+req.User, "doc:"+req.DocumentId)
		}
		if asJSON {
			return display.JSON(cmd.OutOrStdout(), why)
		}
		return display.Explanation(cmd.OutOrStdout(), req, why)
	}
	return cmd
}
