package main

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
)

func retractCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retract --dir DIR [DOCUMENT...]",
		Short: "Withdraw documents, or chunks of one",
		Long: "Withdraw documents, or chunks of one. No search that starts after this returns shows them.\nA DOCUMENT is its id, without \"doc:\". " +
			"Instead of ids, give folders, conditions on metadata, or both.",
		Example: "  picket retract --dir DIR policy-home\n  picket retract --dir DIR policy-home --version 3 --chunks 2,5\n" +
			"  picket retract --dir DIR --folder claims --where 'closed<2020-01-01' --preview",
	}
	target := addClientFlags(cmd)
	chunks := cmd.Flags().UintSlice("chunks", nil, "withdraw only the chunks at these positions, from 0; needs --version")
	version := cmd.Flags().Uint64("version", 0, "fail unless this is the document's latest version")
	also := cmd.Flags().StringArray("also", nil, "a `document` that a refusal has named, and that should lose the chunks; may be repeated")
	spare := cmd.Flags().StringArray("spare", nil, "a `document` that no guess should reach; may be repeated")
	asJSON := cmd.Flags().Bool("json", false, "print the API's response as JSON")
	selection := addRetractionSelection(cmd)
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		req := &picketv1.RetractDocumentsRequest{Also: *also, Spare: *spare}
		switch {
		case selection.isSet() == (len(ids) > 0):
			return errors.New("give either documents' ids, or some of --folder, --filter and --where")
		case selection.isSet():
			return selection.retract(cmd, target, req, *asJSON)
		case selection.preview:
			return errors.New("--preview is for --folder, --filter and --where; nothing was retracted")
		}
		for _, id := range ids {
			req.Retractions = append(req.Retractions, &picketv1.Retraction{DocumentId: id})
		}
		switch hasVersion := cmd.Flags().Changed("version"); {
		case len(*chunks) > 0 && !hasVersion:
			return errors.New("--chunks needs --version, because positions belong to one version: picket search shows both")
		case hasVersion && len(ids) > 1:
			return errors.New("--version and --chunks take one document")
		case hasVersion:
			req.Retractions[0].ExpectedVersion = version
		}
		for _, chunk := range *chunks {
			req.Retractions[0].Chunks = append(req.Retractions[0].Chunks, uint32(min(chunk, math.MaxUint32)))
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		saved, err := c.RetractDocuments(cmd.Context(), req)
		if err != nil {
			return err
		}
		return printRetraction(cmd, saved, *asJSON)
	}
	return cmd
}

func printRetraction(cmd *cobra.Command, saved *picketv1.RetractDocumentsResponse, asJSON bool) error {
	if asJSON {
		return display.JSON(cmd.OutOrStdout(), saved)
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Retracted. Token:", saved.GetToken())
	for _, id := range saved.GetOtherDocuments() {
		fmt.Fprintf(cmd.OutOrStdout(), "The text had moved to %s, and is retracted there too. "+
			"If that is wrong, import its file with --reinstate.\n", display.Safe(id))
	}
	return nil
}
