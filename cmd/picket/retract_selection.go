package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/schema/feedmoves"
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
	// first is the first document that it has retracted.
	first string
	// left has the old ids that the latest listing passed over, since their retraction would reach beyond it.
	left []string
	// changed has the documents that changed or moved between a listing and their turn, and so are still to be judged.
	changed map[string]bool
}

func addRetractionSelection(cmd *cobra.Command) *retractionSelection {
	s, f := &retractionSelection{changed: map[string]bool{}}, cmd.Flags()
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

func (s *retractionSelection) request() (req *picketv1.ListDocumentsRequest, err error) {
	req = &picketv1.ListDocumentsRequest{Folders: s.folders}
	if req.Filter, err = parseFilters(s.filters); err != nil {
		return nil, err
	}
	req.Where, err = parseWhere(s.where)
	return req, err
}

// A listing has documents by id.
type listing map[string]*picketv1.StoredDocument

func (l listing) sorted() []*picketv1.StoredDocument {
	return slices.SortedFunc(maps.Values(l), compareIDs)
}

// listPresent leaves out the files that have moved, which are judged in their new places.
func listPresent(cmd *cobra.Command, c *client.Client, req *picketv1.ListDocumentsRequest) (listing, error) {
	found := listing{}
	for doc, err := range c.Documents(cmd.Context(), req) {
		if err != nil {
			return nil, err
		}
		if doc.MovedTo == "" {
			found[doc.Id] = doc
		}
	}
	return found, nil
}

// list returns the selected documents, by id. Those that are out of service are among them: a file that is missing may
// return, and a retraction may be one that a release ends.
func (s *retractionSelection) list(
	cmd *cobra.Command, c *client.Client, options *picketv1.RetractDocumentsRequest,
) (found []*picketv1.StoredDocument, err error) {
	req, err := s.request()
	if err != nil {
		return nil, err
	}
	selected, err := listPresent(cmd, c, req)
	if err != nil {
		return nil, err
	}
	if found, err = withoutDeletedOldIDs(cmd, c, selected.sorted()); err != nil {
		return nil, err
	}
	if found, s.left, err = withoutLeadingOut(cmd, c, found, selected, options); err != nil {
		return nil, err
	}
	if len(found) == 0 { // a misspelt name must not pass for a retraction
		return nil, errNoMatch
	}
	return found, nil
}

// withoutDeletedOldIDs leaves out the withdrawn ids that a feed's document has left.
// One that is in question may have a document of its own, which a release would serve. And text that has yet to reach its new id
// can only be retracted by its old one.
func withoutDeletedOldIDs(cmd *cobra.Command, c *client.Client, found []*picketv1.StoredDocument) ([]*picketv1.StoredDocument, error) {
	withdrawn := map[string]bool{}
	for _, id := range idsOf(found, (*picketv1.StoredDocument).GetWithdrawn) {
		withdrawn[id] = true
	}
	loads := client.Service(c, picketv1connect.NewLoadServiceClient)
	told, moves, err := feedmoves.Describe(withdrawn, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return loads.DescribeDocuments(cmd.Context(), req)
	})
	if err != nil || len(told) == 0 {
		return found, err
	}
	feed := feedmoves.NewLoad(nil, told, moves)
	held, err := heldInQuestion(cmd, c)
	return slices.DeleteFunc(found, func(doc *picketv1.StoredDocument) bool {
		_, isHeld := held["doc:"+doc.Id]
		record := told[doc.Id]
		isEarlier := record.GetLeftAt() == 0 && record.GetMovedTo() != "" // the upgrade has yet to end it
		return withdrawn[doc.Id] && (isEarlier || feedmoves.StandingIn(record).HasEnded()) && !isHeld && !feed.IsInTransit(doc.Id)
	}), err
}

// withoutLeadingOut leaves out, and names, the ids whose retraction would follow a feed's move to a document that isn't selected.
func withoutLeadingOut(
	cmd *cobra.Command, c *client.Client, docs []*picketv1.StoredDocument, selected listing, options *picketv1.RetractDocumentsRequest,
) (_ []*picketv1.StoredDocument, left []string, _ error) {
	var find func(ids []string) error
	find = func(ids []string) error {
		others, err := othersReached(cmd, c, ids, selected, options)
		maps.DeleteFunc(others, func(_ string, doc *picketv1.StoredDocument) bool {
			// It is another old id, a new one without text yet, or a file with some of the text.
			return doc.MovedTo != "" || doc.Placeholder || doc.Origin == picketv1.Origin_ORIGIN_FILE
		})
		switch {
		case err != nil || len(others) == 0:
			return err
		case len(ids) == 1:
			left = append(left, ids[0])
			return nil
		}
		return errors.Join(find(ids[:len(ids)/2]), find(ids[len(ids)/2:]))
	}
	loads := client.Service(c, picketv1connect.NewLoadServiceClient)
	for ids := range slices.Chunk(idsOf(docs, nil), describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: ids, Moves: true})
		if err != nil {
			return nil, nil, err
		}
		old := idsOf(told.Documents, func(doc *picketv1.StoredDocument) bool {
			return doc.MovedTo != "" || slices.ContainsFunc(told.Moves, func(m *picketv1.Move) bool { return m.From == doc.Id })
		})
		if err := find(old); err != nil {
			return nil, nil, err
		}
	}
	slices.Sort(left)
	return slices.DeleteFunc(slices.Clone(docs), func(doc *picketv1.StoredDocument) bool {
		_, isLeft := slices.BinarySearch(left, doc.Id)
		return isLeft
	}), left, nil
}

// idsOf returns the ids of the documents that pass a test, or of all if that is nil.
func idsOf(docs []*picketv1.StoredDocument, isWanted func(*picketv1.StoredDocument) bool) (ids []string) {
	for _, doc := range docs {
		if isWanted == nil || isWanted(doc) {
			ids = append(ids, doc.Id)
		}
	}
	return ids
}

func describeAll(cmd *cobra.Command, c *client.Client, all []string) (listing, error) {
	loads, found := client.Service(c, picketv1connect.NewLoadServiceClient), listing{}
	for ids := range slices.Chunk(all, describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: ids})
		if err != nil {
			return nil, err
		}
		for _, doc := range told.Documents {
			found[doc.Id] = doc
		}
	}
	return found, nil
}

// checkNoneLeft fails if old ids that match have been passed over, unless the caller has spared them.
func (s *retractionSelection) checkNoneLeft(spared []string) error {
	left := slices.DeleteFunc(slices.Clone(s.left), func(id string) bool { return slices.Contains(spared, id) })
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("these old ids match, but their documents have moved to ids that don't, so they are not retracted. "+
		"Have the feed delete them, pass over them with --spare, or retract them by id, which retracts the new ids too: %q", left)
}

// heldInQuestion returns the objects that open questions hold, and whether any keeps each retracted.
func heldInQuestion(cmd *cobra.Command, c *client.Client) (map[string]bool, error) {
	open, err := c.ListQuestions(cmd.Context(), &picketv1.ListQuestionsRequest{Unread: true})
	isRetracted := map[string]bool{}
	for _, question := range open.GetQuestions() {
		for _, held := range question.Held {
			isRetracted[held.Object] = isRetracted[held.Object] || held.Retracted
		}
	}
	return isRetracted, err
}

// othersReached returns the documents that aren't selected, and that a retraction of some would close too, since they have the same text.
func othersReached(
	cmd *cobra.Command, c *client.Client, all []string, selected listing, options *picketv1.RetractDocumentsRequest,
) (listing, error) {
	loads := client.Service(c, picketv1connect.NewLoadServiceClient)
	var others []string
	for ids := range slices.Chunk(all, describeBatch) {
		told, err := loads.DescribeDocuments(cmd.Context(), &picketv1.DescribeDocumentsRequest{
			DocumentIds: ids, Retraction: &picketv1.RetractionPreview{Also: options.Also, Spare: options.Spare},
		})
		if err != nil {
			return nil, err
		}
		others = append(others, slices.DeleteFunc(told.OtherDocuments, func(id string) bool { return selected[id] != nil })...)
	}
	slices.Sort(others)
	return describeAll(cmd, c, slices.Compact(others))
}

func listingOf(docs []*picketv1.StoredDocument) listing {
	byID := listing{}
	for _, doc := range docs {
		byID[doc.Id] = doc
	}
	return byID
}

func compareIDs(a, b *picketv1.StoredDocument) int { return strings.Compare(a.Id, b.Id) }

func (s *retractionSelection) retract(
	cmd *cobra.Command, target *clientFlags, options *picketv1.RetractDocumentsRequest, asJSON bool,
) error {
	c, err := target.dial()
	if err != nil {
		return err
	}
	if !s.preview {
		if isNoted, err := s.noteIfOnHold(cmd, c, target.dir, options, asJSON); isNoted || err != nil {
			return err
		}
	}
	return s.retractNow(cmd, c, options, asJSON)
}

func (s *retractionSelection) retractNow(cmd *cobra.Command, c *client.Client, options *picketv1.RetractDocumentsRequest, asJSON bool) error {
	err := s.retractMatches(cmd, c, options, asJSON)
	return errors.Join(err, s.checkNoneLeft(options.Spare))
}

func (s *retractionSelection) retractMatches(cmd *cobra.Command, c *client.Client, options *picketv1.RetractDocumentsRequest, asJSON bool) error {
	found, err := s.list(cmd, c, options)
	if err == nil && s.preview {
		var others listing
		others, err = othersReached(cmd, c, idsOf(found, nil), listingOf(found), options)
		found = slices.SortedFunc(slices.Values(append(found, others.sorted()...)), compareIDs)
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
		s.first = cmp.Or(s.first, found[0].Id)
		if found, err = s.list(cmd, c, options); err != nil && !errors.Is(err, errNoMatch) {
			return fmt.Errorf("%w\nThose are retracted, but others may have been put meanwhile: run the same command again", err)
		}
		found = slices.DeleteFunc(found, func(doc *picketv1.StoredDocument) bool { return (doc.Retracted || doc.Withdrawn) && !s.changed[doc.Id] })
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

// retractAll adds the answers to all. Just before each write, it looks again at what lies in the folders.
func (s *retractionSelection) retractAll(
	cmd *cobra.Command, c *client.Client, found []*picketv1.StoredDocument,
	options *picketv1.RetractDocumentsRequest, all *picketv1.RetractDocumentsResponse,
) error {
	busy := idsOf(found, func(doc *picketv1.StoredDocument) bool { return s.changed[doc.Id] && !s.hasConditions() })
	clear(s.changed)
	batch, done := retractionBatch{cmd, c, listingOf(found), s.changed, options, all}, 0
	tried, err := batch.retractBusy(s.folders, busy)
	if err != nil {
		return fmt.Errorf("%w\nSome may be retracted: run the same command again for the rest", err)
	}
	found = slices.DeleteFunc(slices.Clone(found), func(doc *picketv1.StoredDocument) bool { return tried[doc.Id] != nil })
	for some := range slices.Chunk(found, validate.MaxItems) {
		now, err := listPresent(cmd, c, &picketv1.ListDocumentsRequest{Folders: s.folders})
		if err == nil {
			batch.dropChanged(found[done:], now)
			err = batch.retract(some)
		}
		if err != nil {
			return fmt.Errorf("%w\nThe first %d of %d are retracted: run the same command again for the rest", err, done, len(found))
		}
		done += len(some)
	}
	return nil
}

// A retractionBatch retracts only the versions that were listed. It leaves what has changed since to the next listing.
type retractionBatch struct {
	cmd       *cobra.Command
	client    *client.Client
	unchanged listing
	changed   map[string]bool
	options   *picketv1.RetractDocumentsRequest
	answers   *picketv1.RetractDocumentsResponse
}

// retractBusy is for documents that may be rewritten more often than the folders can be listed. It lists only a few at a
// time, and retracts at once the versions that lie in the folders. It returns those that it has tried.
func (b retractionBatch) retractBusy(folders, all []string) (listing, error) {
	tried := listing{}
	for ids := range slices.Chunk(all, describeBatch) {
		now, err := listPresent(b.cmd, b.client, &picketv1.ListDocumentsRequest{Folders: folders, DocumentIds: ids})
		if connect.CodeOf(err) == connect.CodeInvalidArgument { // a gateway of 0.3.0 can list only all
			break
		} else if err != nil {
			return nil, err
		}
		for _, id := range ids {
			if now[id] == nil {
				delete(b.unchanged, id)
			}
		}
		if err := b.retract(now.sorted()); err != nil {
			return nil, err
		}
		maps.Copy(tried, now)
	}
	return tried, nil
}

// dropChanged reports whether any of some documents is gone from a later listing, or has another version there.
func (b retractionBatch) dropChanged(docs []*picketv1.StoredDocument, now listing) (dropped bool) {
	for _, doc := range docs {
		if !b.changed[doc.Id] && now[doc.Id].GetVersion() != doc.Version {
			fmt.Fprintf(b.cmd.ErrOrStderr(), "%q has changed since it was listed, and is retracted only if it still matches.\n", doc.Id)
			delete(b.unchanged, doc.Id)
			b.changed[doc.Id], dropped = true, true
		}
	}
	return dropped
}

func (b retractionBatch) retract(docs []*picketv1.StoredDocument) error {
	docs = slices.DeleteFunc(slices.Clone(docs), func(doc *picketv1.StoredDocument) bool { return b.changed[doc.Id] })
	docs, left, err := withoutLeadingOut(b.cmd, b.client, docs, b.unchanged, b.options)
	for _, id := range left {
		b.changed[id] = true
	}
	if err != nil || len(docs) == 0 {
		return err
	}
	req := &picketv1.RetractDocumentsRequest{Also: b.options.Also, Spare: b.options.Spare}
	for _, doc := range docs {
		req.Retractions = append(req.Retractions, &picketv1.Retraction{DocumentId: doc.Id, ExpectedVersion: &doc.Version})
	}
	saved, refused := b.client.RetractDocuments(b.cmd.Context(), req)
	if refused == nil {
		b.answers.Token, b.answers.OtherDocuments = saved.Token, append(b.answers.OtherDocuments, saved.OtherDocuments...)
	}
	if refusal.ReasonOf(refused) != refusal.Conflict {
		return refused
	}
	now, err := describeAll(b.cmd, b.client, idsOf(docs, nil))
	if err != nil || !b.dropChanged(docs, now) {
		return cmp.Or(err, refused)
	}
	if err := b.retract(docs[:len(docs)/2]); err != nil { // in halves, or a steady writer would hold up all of them
		return err
	}
	return b.retract(docs[len(docs)/2:])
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
	if unjudged, err = withoutDeletedOldIDs(cmd, c, unjudged); err != nil || len(unjudged) == 0 {
		return err
	}
	var ids strings.Builder
	for _, doc := range slices.SortedFunc(slices.Values(unjudged), compareIDs) {
		fmt.Fprintf(&ids, "\n  %q", doc.Id)
	}
	return fmt.Errorf("nothing tells whether these match, since their files are missing, or only a question keeps them retracted. "+
		"They may be served again: retract them by id, or pass over them with --spare%s", ids.String())
}
