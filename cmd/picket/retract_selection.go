package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/schema/validate"
)

// A retractionSelection is the flags of retract that stand in for ids.
type retractionSelection struct {
	folders, filters, where []string
	preview                 bool
}

func addRetractionSelection(cmd *cobra.Command) *retractionSelection {
	s, f := &retractionSelection{}, cmd.Flags()
	f.StringArrayVar(&s.folders, "folder", nil, "withdraw the documents below the folder with this `ID`; repeat for several")
	f.StringArrayVar(&s.filters, "filter", nil, "only those whose metadata has this `KEY=VALUE`; needs the scope admin")
	f.StringArrayVar(&s.where, "where", nil, "only those that meet this `CONDITION`, as in picket search; needs the scope admin")
	f.BoolVar(&s.preview, "preview", false, "list those documents, and change nothing")
	for _, name := range []string{"folder", "filter", "where"} {
		cmd.MarkFlagsMutuallyExclusive(name, "chunks")
		cmd.MarkFlagsMutuallyExclusive(name, "version")
	}
	return s
}

func (s *retractionSelection) isSet() bool { return len(s.folders)+len(s.filters)+len(s.where) > 0 }

// list returns the selected documents that are still in service, by id.
func (s *retractionSelection) list(cmd *cobra.Command, c *client.Client) (found []*picketv1.StoredDocument, err error) {
	req := &picketv1.ListDocumentsRequest{Folders: s.folders}
	if req.Filter, err = parseFilters(s.filters); err != nil {
		return nil, err
	}
	if req.Where, err = parseWhere(s.where); err != nil {
		return nil, err
	}
	for doc, err := range c.Documents(cmd.Context(), req) {
		if err != nil {
			return nil, err
		}
		if !doc.Retracted && !doc.Withdrawn { // a withdrawn id stands for a file that may have moved out of the folder
			found = append(found, doc)
		}
	}
	if len(found) == 0 { // a misspelt name must not pass for a retraction
		return nil, errors.New("no document that is in service matches; nothing was done")
	}
	slices.SortFunc(found, func(a, b *picketv1.StoredDocument) int { return strings.Compare(a.Id, b.Id) })
	return found, nil
}

func (s *retractionSelection) retract(
	cmd *cobra.Command, dial func() (*client.Client, error), options *picketv1.RetractDocumentsRequest, asJSON bool,
) error {
	c, err := dial()
	if err != nil {
		return err
	}
	found, err := s.list(cmd, c)
	switch {
	case err != nil:
		return err
	case s.preview && asJSON:
		return display.JSON(cmd.OutOrStdout(), &picketv1.ListDocumentsResponse{Documents: found})
	case !asJSON:
		for _, doc := range found {
			fmt.Fprintln(cmd.OutOrStdout(), display.Safe(doc.Id))
		}
	}
	if s.preview {
		fmt.Fprintf(cmd.ErrOrStderr(), "Documents that would be retracted: %d. Nothing was changed.\n", len(found))
		return nil
	}
	all, done := &picketv1.RetractDocumentsResponse{}, 0
	for some := range slices.Chunk(found, validate.MaxItems) {
		req := &picketv1.RetractDocumentsRequest{Also: options.Also, Spare: options.Spare}
		for _, doc := range some {
			req.Retractions = append(req.Retractions, &picketv1.Retraction{DocumentId: doc.Id})
		}
		saved, err := c.RetractDocuments(cmd.Context(), req)
		if err != nil {
			return fmt.Errorf("%w\nThe first %d of %d are retracted: run the same command again for the rest", err, done, len(found))
		}
		all.Token, all.OtherDocuments, done = saved.Token, append(all.OtherDocuments, saved.OtherDocuments...), done+len(some)
	}
	return printRetraction(cmd, all, asJSON)
}
