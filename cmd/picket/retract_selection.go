package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/schema/validate"
)

// retractionPasses bounds how often a selection is retracted while others keep adding to it.
const retractionPasses = 5

// describeBatch is small, since the gateway reads the links of each document.
const describeBatch = 200

var errNoMatch = errors.New("no document matches; nothing was done")

// A retractionSelection is the flags of retract that stand in for ids.
type retractionSelection struct {
	folders, filters, where []string
	preview                 bool
	// left has the old ids in service that the latest listing passed over.
	left []string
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

func (s *retractionSelection) isSet() bool { return len(s.folders) > 0 || s.hasConditions() }

func (s *retractionSelection) hasConditions() bool { return len(s.filters)+len(s.where) > 0 }

// list returns the selected documents, by id. Those that are out of service are among them: a file that is missing may
// return, and a retraction may be one that a release ends.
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
		if doc.MovedTo == "" { // a file that has moved is judged in its new place
			found = append(found, doc)
		}
	}
	if found, s.left, err = s.withoutFormerIDs(cmd, c, found); err != nil {
		return nil, err
	}
	if len(found) == 0 { // a misspelt name must not pass for a retraction
		return nil, errNoMatch
	}
	slices.SortFunc(found, compareIDs)
	return found, nil
}

// withoutFormerIDs leaves out the ids that a feed's document has left, since a retraction would follow it. left has those
// that are in service, which a folder alone covers, but whose metadata is too stale for a condition.
// A withdrawn one that is in question may have a document of its own, which a release would serve. One that has been released has.
func (s *retractionSelection) withoutFormerIDs(
	cmd *cobra.Command, c *client.Client, found []*picketv1.StoredDocument,
) (_ []*picketv1.StoredDocument, left []string, _ error) {
	var unretracted []string
	isSelected := map[string]bool{}
	for _, doc := range found {
		if isSelected[doc.Id] = true; doc.Withdrawn || !doc.Retracted && s.hasConditions() {
			unretracted = append(unretracted, doc.Id)
		}
	}
	var withdrawn []string
	loads, oldIDs := client.Service(c, picketv1connect.NewLoadServiceClient), map[string][]string{}
	for ids := range slices.Chunk(unretracted, describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: ids})
		if err != nil {
			return nil, nil, err
		}
		for _, doc := range told.Documents {
			switch {
			case doc.MovedTo == "" || doc.Released:
			case doc.Withdrawn:
				withdrawn = append(withdrawn, doc.Id)
			case !doc.Retracted:
				for _, to := range append(doc.AlsoMovedTo, doc.MovedTo) {
					oldIDs[to] = append(oldIDs[to], doc.Id)
				}
			}
		}
	}
	if len(withdrawn) > 0 {
		held, err := heldInQuestion(cmd, c)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range withdrawn {
			if _, isHeld := held["doc:"+id]; !isHeld {
				delete(isSelected, id)
			}
		}
	}
	left = deselectOldIDs(isSelected, oldIDs)
	return slices.DeleteFunc(found, func(doc *picketv1.StoredDocument) bool { return !isSelected[doc.Id] }), left, nil
}

// deselectOldIDs removes and returns the ids from which moves lead out of a selection. oldIDs is by new id.
func deselectOldIDs(isSelected map[string]bool, oldIDs map[string][]string) (left []string) {
	outside := slices.DeleteFunc(slices.Collect(maps.Keys(oldIDs)), func(id string) bool { return isSelected[id] })
	for ; len(outside) > 0; outside = outside[1:] {
		for _, old := range oldIDs[outside[0]] {
			if isSelected[old] {
				delete(isSelected, old)
				left, outside = append(left, old), append(outside, old)
			}
		}
	}
	slices.Sort(left)
	return left
}

// checkNoneLeft fails if old ids that match are still served, unless the caller has spared them.
func (s *retractionSelection) checkNoneLeft(spared []string) error {
	left := slices.DeleteFunc(slices.Clone(s.left), func(id string) bool { return slices.Contains(spared, id) })
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("these old ids match, but their documents have moved to ids that don't, so they are still served. "+
		"Have the feed delete them, pass over them with --spare, or retract them by id, which retracts the new ids too: %q", left)
}

// heldInQuestion returns the objects that open questions hold, and whether any keeps each retracted.
func heldInQuestion(cmd *cobra.Command, c *client.Client) (map[string]bool, error) {
	open, err := c.ListQuestions(cmd.Context(), &picketv1.ListQuestionsRequest{})
	isRetracted := map[string]bool{}
	for _, question := range open.GetQuestions() {
		for _, held := range question.Held {
			isRetracted[held.Object] = isRetracted[held.Object] || held.Retracted
		}
	}
	return isRetracted, err
}

// withOthersReached adds the documents that a retraction of some would close too, since they have the same text under other ids.
func withOthersReached(
	cmd *cobra.Command, c *client.Client, found []*picketv1.StoredDocument, options *picketv1.RetractDocumentsRequest,
) ([]*picketv1.StoredDocument, error) {
	loads, byID := client.Service(c, picketv1connect.NewLoadServiceClient), map[string]*picketv1.StoredDocument{}
	for _, doc := range found {
		byID[doc.Id] = doc
	}
	var others []string
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(byID)), describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{
			DocumentIds: ids, Retraction: &picketv1.RetractionPreview{Also: options.Also, Spare: options.Spare},
		})
		if err != nil {
			return nil, err
		}
		others = append(others, slices.DeleteFunc(told.OtherDocuments, func(id string) bool { return byID[id] != nil })...)
	}
	slices.Sort(others)
	for ids := range slices.Chunk(slices.Compact(others), describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: ids})
		if err != nil {
			return nil, err
		}
		found = append(found, told.Documents...)
	}
	slices.SortFunc(found, compareIDs)
	return found, nil
}

func compareIDs(a, b *picketv1.StoredDocument) int { return strings.Compare(a.Id, b.Id) }

func (s *retractionSelection) retract(
	cmd *cobra.Command, dial func() (*client.Client, error), options *picketv1.RetractDocumentsRequest, asJSON bool,
) error {
	c, err := dial()
	if err != nil {
		return err
	}
	err = s.retractMatches(cmd, c, options, asJSON)
	return errors.Join(err, s.checkNoneLeft(options.Spare))
}

func (s *retractionSelection) retractMatches(cmd *cobra.Command, c *client.Client, options *picketv1.RetractDocumentsRequest, asJSON bool) error {
	found, err := s.list(cmd, c)
	if err == nil && s.preview {
		found, err = withOthersReached(cmd, c, found, options)
	}
	switch {
	case errors.Is(err, errNoMatch):
		return errors.Join(err, s.checkAllJudged(cmd, c, options.Spare))
	case err != nil:
		return err
	case s.preview && asJSON:
		return display.JSON(cmd.OutOrStdout(), &picketv1.ListDocumentsResponse{Documents: found})
	case !asJSON:
		printIDs(cmd, found)
	}
	unjudged := s.checkAllJudged(cmd, c, options.Spare) // before the retraction raises questions of its own
	if s.preview {
		fmt.Fprintf(cmd.ErrOrStderr(), "Documents that would be retracted: %d. Nothing was changed.\n", len(found))
		return unjudged
	}
	all := &picketv1.RetractDocumentsResponse{}
	for pass := 1; ; pass++ {
		if err := s.retractAll(cmd, c, found, options, all); err != nil {
			return err
		}
		if found, err = s.list(cmd, c); err != nil && !errors.Is(err, errNoMatch) {
			return fmt.Errorf("%w\nThose are retracted, but others may have been put meanwhile: run the same command again", err)
		}
		found = slices.DeleteFunc(found, func(doc *picketv1.StoredDocument) bool { return doc.Retracted || doc.Withdrawn })
		switch {
		case len(found) == 0 && all.Token == "":
			return errors.Join(errNoMatch, unjudged)
		case len(found) == 0:
			return errors.Join(printRetraction(cmd, all, asJSON), unjudged)
		case pass == retractionPasses:
			return fmt.Errorf("those are retracted, but more keep being put, such as %q: stop what puts them, and run this again", found[0].Id)
		case !asJSON:
			printIDs(cmd, found)
		}
	}
}

func printIDs(cmd *cobra.Command, docs []*picketv1.StoredDocument) {
	for _, doc := range docs {
		fmt.Fprintln(cmd.OutOrStdout(), display.Safe(doc.Id))
	}
}

// retractAll adds the answers to all.
func (s *retractionSelection) retractAll(
	cmd *cobra.Command, c *client.Client, found []*picketv1.StoredDocument,
	options *picketv1.RetractDocumentsRequest, all *picketv1.RetractDocumentsResponse,
) error {
	done := 0
	for some := range slices.Chunk(found, validate.MaxItems) {
		saved, err := s.retractUnchanged(cmd, c, some, options)
		if err != nil {
			return fmt.Errorf("%w\nThe first %d of %d are retracted: run the same command again for the rest", err, done, len(found))
		}
		all.Token, all.OtherDocuments = cmp.Or(saved.GetToken(), all.Token), append(all.OtherDocuments, saved.GetOtherDocuments()...)
		done += len(some)
	}
	return nil
}

// retractUnchanged retracts only the versions that a condition has matched. It leaves a document that has been written
// since to the next listing, and returns nil if all have.
func (s *retractionSelection) retractUnchanged(
	cmd *cobra.Command, c *client.Client, docs []*picketv1.StoredDocument, options *picketv1.RetractDocumentsRequest,
) (*picketv1.RetractDocumentsResponse, error) {
	req := &picketv1.RetractDocumentsRequest{Also: options.Also, Spare: options.Spare}
	for _, doc := range docs {
		r := &picketv1.Retraction{DocumentId: doc.Id}
		if req.Retractions = append(req.Retractions, r); s.hasConditions() {
			r.ExpectedVersion = &doc.Version
		}
	}
	for len(req.Retractions) > 0 {
		saved, refused := c.RetractDocuments(cmd.Context(), proto.CloneOf(req))
		if refusal.ReasonOf(refused) != refusal.Conflict || !s.hasConditions() {
			return saved, refused
		}
		unchanged, err := withoutChanged(cmd, c, req.Retractions)
		if err != nil || len(unchanged) == len(req.Retractions) {
			return nil, cmp.Or(err, refused)
		}
		req.Retractions = unchanged
	}
	return nil, nil
}

func withoutChanged(cmd *cobra.Command, c *client.Client, all []*picketv1.Retraction) (unchanged []*picketv1.Retraction, _ error) {
	loads := client.Service(c, picketv1connect.NewLoadServiceClient)
	for some := range slices.Chunk(all, describeBatch) {
		req, versions := &picketv1.DescribeDocumentsRequest{}, map[string]uint64{}
		for _, r := range some {
			req.DocumentIds = append(req.DocumentIds, r.DocumentId)
		}
		told, err := loads.DescribeDocuments(cmd.Context(), req)
		if err != nil {
			return nil, err
		}
		for _, doc := range told.Documents {
			versions[doc.Id] = doc.Version
		}
		for _, r := range some {
			if versions[r.DocumentId] == r.GetExpectedVersion() {
				unchanged = append(unchanged, r)
			} else {
				fmt.Fprintf(cmd.ErrOrStderr(), "%q has changed since it was listed, and is retracted only if it still matches.\n", r.DocumentId)
			}
		}
	}
	return unchanged, nil
}

// checkAllJudged fails if a condition has passed over documents that an import or a release would serve again. Their metadata
// isn't stored. Those that are spared have been judged by the caller.
func (s *retractionSelection) checkAllJudged(cmd *cobra.Command, c *client.Client, spared []string) error {
	if !s.hasConditions() {
		return nil
	}
	inQuestion, err := heldInQuestion(cmd, c)
	if err != nil {
		return err
	}
	var unjudged []*picketv1.StoredDocument
	for doc, err := range c.Documents(cmd.Context(), &picketv1.ListDocumentsRequest{Folders: s.folders}) {
		if err != nil {
			return err
		}
		if (inQuestion["doc:"+doc.Id] || doc.Withdrawn && doc.MovedTo == "") && !slices.Contains(spared, doc.Id) {
			unjudged = append(unjudged, doc)
		}
	}
	if unjudged, _, err = s.withoutFormerIDs(cmd, c, unjudged); err != nil || len(unjudged) == 0 {
		return err
	}
	var ids strings.Builder
	for _, doc := range slices.SortedFunc(slices.Values(unjudged), compareIDs) {
		fmt.Fprintf(&ids, "\n  %q", doc.Id)
	}
	return fmt.Errorf("nothing tells whether these match, since their files are missing, or only a question keeps them retracted. "+
		"They may be served again: retract them by id, or pass over them with --spare%s", ids.String())
}
