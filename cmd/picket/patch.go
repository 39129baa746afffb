package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/text/metadata"
)

func patchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "patch --dir DIR DOCUMENT [KEY=VALUE...]",
		Short:   "Change a document's metadata",
		Long:    "Change a document's metadata. Its text, vectors and restrictions stay, and so do the keys that aren't named.",
		Example: "  picket patch --dir DIR CLM-17 status=closed paid=1200.50 --remove reserve",
		Args:    cobra.MinimumNArgs(1),
	}
	target := addClientFlags(cmd)
	patch := &picketv1.Patch{Metadata: map[string]string{}, MetadataLists: metadata.Lists{}}
	items := cmd.Flags().StringArray("list", nil, "replace a key with a list: give `KEY=ITEM` for each item")
	cmd.Flags().StringArrayVar(&patch.Remove, "remove", nil, "take this `KEY` away; may be repeated")
	version := cmd.Flags().Uint64("version", 0, "fail unless this is the document's latest version")
	asJSON := cmd.Flags().Bool("json", false, "print the API's response as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if patch.DocumentId = args[0]; cmd.Flags().Changed("version") {
			patch.ExpectedVersion = version
		}
		if err := fillPatch(patch, args[1:], *items); err != nil {
			return err
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		saved, err := c.PatchDocuments(cmd.Context(), &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{patch}})
		switch {
		case err != nil:
			return err
		case *asJSON:
			return display.JSON(cmd.OutOrStdout(), saved)
		case saved.Versions[0] == 0:
			fmt.Fprintln(cmd.OutOrStdout(), "It had that metadata already. Token:", saved.Token)
		default:
			fmt.Fprintf(cmd.OutOrStdout(), "Saved as version %d. Token: %s\n", saved.Versions[0], saved.Token)
		}
		return nil
	}
	return cmd
}

func fillPatch(patch *picketv1.Patch, values, items []string) error {
	if len(values)+len(items)+len(patch.Remove) == 0 {
		return errors.New("give KEY=VALUE, --list or --remove after the document's id")
	}
	for _, pair := range values {
		key, value, ok := strings.Cut(pair, "=")
		if _, repeated := patch.Metadata[key]; !ok || key == "" || repeated {
			return fmt.Errorf("%q: want KEY=VALUE, and each key once; for several values use --list", pair)
		}
		patch.Metadata[key] = value
	}
	for _, pair := range items {
		key, item, ok := strings.Cut(pair, "=")
		if !ok || key == "" {
			return fmt.Errorf("--list %q: want KEY=ITEM", pair)
		}
		patch.MetadataLists[key] = metadata.List(append(metadata.Items(patch.MetadataLists[key]), item)...)
	}
	return nil
}
