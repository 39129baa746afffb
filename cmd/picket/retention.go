package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/display"
)

type retention = picketv1connect.RetentionServiceClient

func withRetention(cmd *cobra.Command, run func(service retention, args []string) error) *cobra.Command {
	target := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		return run(client.Service(c, picketv1connect.NewRetentionServiceClient), args)
	}
	return cmd
}

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold --dir DIR DOCUMENT --reason REASON",
		Short: "Keep every version of a document from now on, for auditors only",
		Args:  cobra.ExactArgs(1),
	}
	reason := cmd.Flags().String("reason", "", "such as the matter's number")
	release := cmd.Flags().Bool("release", false, "end the hold; if there are several, the one with --reason")
	cmd.MarkFlagsOneRequired("reason", "release")
	return withRetention(cmd, func(service retention, args []string) error {
		if *release {
			req := &picketv1.ReleaseHoldRequest{DocumentId: args[0], Reason: *reason, RequestId: rand.Text()}
			saved, err := service.ReleaseHold(cmd.Context(), req)
			if saved.GetHadNone() {
				fmt.Fprintln(cmd.OutOrStdout(), "Nothing changed: it had no hold. Token:", saved.Token)
			} else if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "Released. Token:", saved.Token)
			}
			return err
		}
		held, err := service.Hold(cmd.Context(), &picketv1.HoldRequest{DocumentId: args[0], Reason: *reason, RequestId: rand.Text()})
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Held. Token:", held.Token)
		}
		if held.GetPartlyErased() {
			fmt.Fprintln(cmd.OutOrStdout(), "Text that was retracted from its present version had been erased already.")
		}
		return err
	})
}

func auditKeptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "kept --dir DIR [DOCUMENT [--version N]]",
		Short: "List the legal holds or a document's kept versions, or read one",
		Args:  cobra.MaximumNArgs(1),
	}
	version, asCSV := cmd.Flags().Uint64("version", 0, "print this version's text"), csvFlag(cmd)
	target := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := target.dial()
		if err != nil {
			return err
		}
		service, id := client.Service(c, picketv1connect.NewRetentionServiceClient), strings.Join(args, "")
		if *version != 0 {
			kept, err := service.ReadKept(cmd.Context(), &picketv1.ReadKeptRequest{DocumentId: id, Version: *version})
			if err != nil {
				return err
			}
			fmt.Fprintln(remarks(cmd, *asCSV), "Title:", display.Safe(kept.Document.Title))
			table := display.NewTable(cmd.OutOrStdout(), *asCSV, "chunk", "text")
			for i, chunk := range kept.Document.Chunks {
				table.Row(i, chunk.Text)
			}
			return table.Flush()
		}
		list, err := service.ListKept(cmd.Context(), &picketv1.ListKeptRequest{DocumentId: id})
		if err != nil {
			return err
		}
		if id != "" && len(list.Versions)+len(list.Holds) == 0 {
			if err := refuseUnknown(cmd, c, "doc:"+id); err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
				return err
			}
		}
		if id != "" {
			fmt.Fprintln(remarks(cmd, *asCSV), "Kept versions:", list.Versions)
		}
		table := display.NewTable(cmd.OutOrStdout(), *asCSV, "held", "since", "by", "reason")
		for _, hold := range list.Holds {
			table.Row(hold.DocumentId, display.Time(hold.Time), hold.Author, hold.Reason)
		}
		return table.Flush()
	}
	return cmd
}

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge --dir DIR DOCUMENT",
		Short: "Erase every version of a document from every node, and print a receipt",
		Long: `Erase every version of a document from every node, and print a receipt. It refuses a document
that is on hold. A node that is away erases it on its return: confirm that with --receipt. Without
that flag each run is a new purge, which also erases whatever has been put since the last.`,
		Args: cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Duration("wait", 15*time.Minute, "how long the nodes that are up get")
	also := cmd.Flags().StringArray("also", nil, "a `document` that a refusal has named, whose linked versions go too; may be repeated")
	spare := cmd.Flags().StringArray("spare", nil, "a `document` that a refusal has named, which loses nothing by a guess; may be repeated")
	asJSON := cmd.Flags().Bool("json", false, "print the receipt as JSON")
	receiptOnly := cmd.Flags().Bool("receipt", false, "purge nothing, and only report on the document's last purge")
	return withRetention(cmd, func(service retention, args []string) error {
		ctx, deadline := cmd.Context(), time.Now().Add(*wait)
		confirm := &picketv1.PurgeRequest{DocumentId: args[0], ReceiptOnly: true, AllowPutSince: true}
		first := &picketv1.PurgeRequest{DocumentId: args[0], RequestId: rand.Text(), Also: *also, Spare: *spare}
		if *receiptOnly {
			first = confirm
		}
		receipt, err := service.Purge(ctx, first)
		for err == nil && len(receipt.Erasing) > 0 && time.Now().Before(deadline) && clock.Sleep(ctx, time.Second) {
			receipt, err = service.Purge(ctx, confirm)
		}
		if err != nil {
			return err
		}
		if receipt.Caveats = append(receipt.Caveats, caveatsOfCaches(cmd)...); *asJSON {
			err = display.JSON(cmd.OutOrStdout(), receipt)
		} else {
			err = display.Receipt(cmd.OutOrStdout(), receipt)
		}
		if err == nil && len(receipt.Erasing) > 0 {
			err = errors.New("some nodes have not finished, as during a backup; run the command again with --receipt")
		}
		return err
	})
}
