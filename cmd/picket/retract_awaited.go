package main

import (
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/awaited"
)

// mayBeNoted makes a command succeed if a cluster on hold has noted its restriction for the release.
func mayBeNoted(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if refusal.ReasonOf(err) != awaited.Noted {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "Not yet applied:", display.SafeLines(refusal.Message(err)))
		return nil
	}
	return cmd
}

// noteIfOnHold retracts what a cluster on hold has of the selection, and has the release retract what loads bring until then.
func (s *retractionSelection) noteIfOnHold(
	cmd *cobra.Command, c *client.Client, dir string, options *picketv1.RetractDocumentsRequest, asJSON bool,
) (isNoted bool, _ error) {
	req, err := s.request()
	if err != nil {
		return false, err
	}
	page, err := client.Service(c, picketv1connect.NewExportServiceClient).ListDocuments(cmd.Context(), req)
	if !page.GetOnHold() && !isOfEmptyFolderOnHold(err) {
		return false, err
	}
	if dir == "" {
		return false, errors.New("the cluster is on hold, and loads may bring more that matches: run this with --dir, so that picket release repeats it")
	}
	session, err := operator.Open(cmd.Context(), dir, cmd.OutOrStdout())
	if err != nil {
		return false, err
	}
	defer session.Close()
	for _, r := range s.restrictions(options) {
		if r.Left, err = listLeft(cmd, c, r); err != nil {
			return false, err
		}
		one := selectionOf(r)
		err := one.retractNow(cmd, c, options, asJSON)
		r.Matched = one.first
		if matchesNothing(err) || refusal.ReasonOf(err) == awaited.Noted {
			err = nil
		}
		if err := errors.Join(err, backup.NoteAwaited(cmd.Context(), session, r)); err != nil {
			return true, err
		}
	}
	fmt.Fprintln(cmd.ErrOrStderr(), awaited.Promise)
	return true, nil
}

func isOfEmptyFolderOnHold(err error) bool {
	return connect.CodeOf(err) == connect.CodeNotFound && refusal.ReasonOf(err) == refusal.Held
}

// restrictions has one for each folder, so that a folder which never comes holds up no other.
func (s *retractionSelection) restrictions(options *picketv1.RetractDocumentsRequest) (all []awaited.Restriction) {
	r := awaited.Restriction{Kind: awaited.Selection, Filters: s.filters, Where: s.where, Also: options.Also, Spare: options.Spare}
	if len(s.folders) == 0 {
		return []awaited.Restriction{r}
	}
	for r.Folders = range slices.Chunk(s.folders, 1) {
		all = append(all, r)
	}
	return all
}

func selectionOf(r awaited.Restriction) *retractionSelection {
	return &retractionSelection{folders: r.Folders, filters: r.Filters, where: r.Where, changed: map[string]bool{}}
}

// repeatSelection fails if what the selection has matched before has left the folder, since files of the gap may have gone with it.
func repeatSelection(cmd *cobra.Command, c *client.Client, r awaited.Restriction) error {
	err := selectionOf(r).retractNow(cmd, c, &picketv1.RetractDocumentsRequest{Also: r.Also, Spare: r.Spare}, false)
	if err != nil && (r.Matched == "" || !matchesNothing(err)) {
		return err
	}
	left, err := listLeft(cmd, c, r)
	if left = slices.DeleteFunc(left, func(id string) bool { return slices.Contains(r.Left, id) }); len(left) > 0 {
		return fmt.Errorf("these files have left the folder since, and are not retracted: %s", refusal.List(left))
	}
	if err != nil || r.Matched == "" {
		return err
	}
	if len(r.Folders) == 0 { // a retracted document has no metadata to match
		return nil
	}
	still, err := listPresent(cmd, c, &picketv1.ListDocumentsRequest{Folders: r.Folders, DocumentIds: []string{r.Matched}})
	if err == nil && len(still) == 0 {
		err = fmt.Errorf("%q has left the folder, which may have been renamed", r.Matched)
	}
	return err
}

// listLeft returns the files that have moved out of a selection's folder, and are in service elsewhere.
func listLeft(cmd *cobra.Command, c *client.Client, r awaited.Restriction) (left []string, _ error) {
	if len(r.Folders) == 0 {
		return nil, nil
	}
	var inFolder []*picketv1.StoredDocument
	for doc, err := range c.Documents(cmd.Context(), &picketv1.ListDocumentsRequest{Folders: r.Folders}) {
		if isOfEmptyFolderOnHold(err) {
			break
		} else if err != nil {
			return nil, err
		}
		inFolder = append(inFolder, doc)
	}
	stayed := listingOf(inFolder)
	return idsOf(inFolder, func(doc *picketv1.StoredDocument) bool {
		return doc.MovedTo != "" && stayed[doc.MovedTo] == nil && !doc.Retracted
	}), nil
}

// matchesNothing is false if there is more to say, such as of documents that couldn't be judged.
func matchesNothing(err error) bool {
	return err != nil && err.Error() == errNoMatch.Error() || isOfEmptyFolderOnHold(err)
}
