package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
)

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch --dir DIR",
		Short: "Print changes to permissions and documents as they happen",
		Long: "Print changes to permissions and documents as they happen.\n" +
			"Each line is JSON, with some changes and the token to resume from.",
		Example: "  picket watch --dir DIR --after TOKEN",
		Args:    cobra.NoArgs,
	}
	target := addClientFlags(cmd)
	after := cmd.Flags().StringArray("after", nil, "begin after this `TOKEN` of a line or a search, and not now; or repeat it for a write to each store")
	once := cmd.Flags().Bool("once", false, "stop when the changes so far are printed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		isFirst := true
		for page, err := range c.Watch(cmd.Context(), *after...) {
			if cmd.Context().Err() != nil && !*once {
				break
			} else if err != nil {
				return err
			}
			isLast := *once && page.CaughtUp
			if len(page.Changes) == 0 && !isFirst && !isLast {
				continue
			}
			isFirst = false
			line, err := protojson.Marshal(page)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", line)
			}
			if err != nil || isLast {
				return err
			}
		}
		return nil
	}
	return cmd
}
