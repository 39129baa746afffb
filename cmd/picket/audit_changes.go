package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster/display"
)

func auditChangesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes --dir DIR [TYPE:ID]",
		Short:   "List who granted, revoked, put, retracted, held or purged what, oldest first",
		Example: "  picket audit changes --dir DIR --from 24h user:ana",
		Args:    cobra.MaximumNArgs(1),
	}
	var from, to time.Time
	target, asCSV := addClientFlags(cmd), csvFlag(cmd)
	rangeFlags(cmd, &from, &to)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		c, err := target.dial()
		if err == nil && len(names) > 0 {
			err = refuseUnknown(cmd, c, names...)
		}
		if err != nil {
			return err
		}
		service := client.Service(c, picketv1connect.NewAuditServiceClient)
		req := &picketv1.ListChangesRequest{Name: strings.Join(names, ""), From: timestampOf(from), To: timestampOf(to)}
		table := display.NewTable(cmd.OutOrStdout(), *asCSV,
			"time", "author", "action", "object", "subject", "version", "detail", "sources", "made by")
		var incomplete error
		_, err = printPages(table, func(token string) (*picketv1.ListChangesResponse, error) {
			req.PageToken = token
			page, err := service.ListChanges(cmd.Context(), req)
			for _, change := range page.GetChanges() {
				version := ""
				if change.Version > 0 {
					version = fmt.Sprint(change.Version)
				}
				table.Row(display.Time(change.Time), change.Author, change.Action, change.Object, change.Subject,
					version, change.Detail, strings.Join(change.Sources, " "), change.Source)
			}
			if page.GetKeptSince() != nil {
				incomplete = fmt.Errorf("the history before %s is no longer kept", display.Time(page.KeptSince))
			}
			for _, lost := range page.GetLost() {
				incomplete = errors.Join(incomplete, fmt.Errorf("the %s went back, and lost any changes made between %s and %s",
					lost.Store, display.Time(lost.From), display.Time(lost.To)))
			}
			return page, err
		})
		if err != nil {
			return err
		}
		return incomplete
	}
	return cmd
}
