package validate

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
)

const (
	// MaxMovedFrom is how many earlier ids a document may name.
	MaxMovedFrom = MaxItems
	maxPath      = 32 << 10
	maxHistory   = 1 << 20
)

func checkLoad(load *picketv1.Load) error {
	if load == nil {
		return nil
	}
	if load.GetOnlyMoves() && (load.GetFiles() || load.GetOnlyExpiries()) {
		return errors.New("load.only_moves goes with neither files nor only_expiries")
	}
	if load.GetCopiedSinceRecorded() && (load.GetOnlyMoves() || !load.GetRestrictionsCopied()) {
		return errors.New("load.copied_since_recorded needs restrictions_copied, and doesn't go with only_moves")
	}
	const mostPatchedKeys = 16
	if keys := len(load.GetPatchedKeys()); keys > mostPatchedKeys || keys > 0 && !load.GetFiles() {
		return fmt.Errorf("load.patched_keys needs files, and may have %d", mostPatchedKeys)
	}
	if load.GetDate() != nil && load.GetFiles() {
		return errors.New("load.date doesn't go with files")
	}
	return cmp.Or(checkKnown(load), checkFeedDate(load.GetDate()), checkText("load.source", load.GetSource(), MaxID))
}

func checkEarlierReading(doc *picketv1.Document) error {
	for _, passage := range doc.GetEarlierReading().GetPassages() {
		for _, position := range passage.GetChunks() {
			if int(position) >= len(doc.GetChunks()) {
				return fmt.Errorf("earlier_reading names chunk %d, but there are %d", position, len(doc.GetChunks()))
			}
		}
	}
	return nil
}

func checkQuotations(doc *picketv1.Document) error {
	if len(doc.GetQuotations()) > MaxMovedFrom || len(doc.GetStockMarks())%markset.MarkSize != 0 {
		return fmt.Errorf("it may have %d quotations, and stock_marks of %d bytes each", MaxMovedFrom, markset.MarkSize)
	}
	for _, q := range doc.GetQuotations() {
		if err := cmp.Or(checkKnown(q), checkID("a quotation's from", q.GetFrom())); err != nil {
			return err
		}
		if q.GetFrom() == doc.GetId() || len(q.GetMarks()) == 0 || len(q.GetMarks())%markset.MarkSize != 0 {
			return fmt.Errorf("a quotation needs another document's id, and marks of %d bytes each", markset.MarkSize)
		}
	}
	return nil
}

// Move checks a document that has only its moves.
func Move(doc *picketv1.Document) error {
	if err := checkID("id", doc.GetId()); err != nil {
		return err
	}
	if err := cmp.Or(checkKnown(doc), checkPlaces("moved_from", doc.GetMovedFrom()), checkMovedAt(doc.GetMovedAt())); err != nil {
		return fmt.Errorf("document %s: %w", quote(doc.GetId()), err)
	}
	return nil
}

// mostMovedAhead allows for a feed's clock and time zone.
const mostMovedAhead = 24 * time.Hour

// checkMovedAt refuses the zero times of most languages, which would pass for one moment at which all moves happened.
// It also refuses the future. Every true move from the id would come before that, and so shed the document's restrictions.
func checkMovedAt(at *timestamppb.Timestamp) error {
	switch {
	case at == nil:
		return nil
	case !at.IsValid() || at.GetSeconds() <= 0:
		return errors.New("moved_at is not a time after the start of 1970 and before the year 10000")
	case time.Until(at.AsTime()) > mostMovedAhead:
		return fmt.Errorf("moved_at %s is over a day in the future: give the time at which the move happened", at.AsTime().Format(time.RFC3339))
	}
	return checkKnown(at)
}

func checkPlaces(field string, ids []string) error {
	if len(ids) > MaxMovedFrom {
		return fmt.Errorf("%s has %d ids; the limit is %d", field, len(ids), MaxMovedFrom)
	}
	for _, id := range ids {
		if err := checkID(field, id); err != nil {
			return err
		}
	}
	return nil
}

// RootName checks the name of an imported folder or file.
func RootName(name string) error { return invalid(checkRootName(name)) }

func checkRootName(name string) error {
	if strings.Contains(name, "/") || name == "." || name == ".." {
		return fmt.Errorf("the name %s must be that of one folder or file, with no slash", quote(name))
	}
	return checkID("the name", name)
}

// SaveRoots checks a request.
func SaveRoots(req *picketv1.SaveRootsRequest) error {
	check := func(change *picketv1.SaveRootsRequest_Change) error {
		root := change.GetRoot()
		if len(root.GetPath()) == 0 || root.SizeVT() > maxPath {
			return fmt.Errorf("a root needs a path, and may have %d bytes in all", maxPath)
		}
		return cmp.Or(checkKnown(change), checkKnown(root), checkRootName(root.GetName()))
	}
	history := req.GetHistory()
	if history != nil && len(req.GetChanges()) == 0 {
		return invalid(checkWrite(req, req.GetRequestId()), checkHistory(history))
	}
	return invalid(checkWrite(req, req.GetRequestId()), checkHistory(history), each("changes", req.GetChanges(), check))
}

func checkHistory(history *picketv1.SourceHistory) error {
	switch {
	case history == nil:
		return nil
	case len(history.GetHistory()) > maxHistory:
		return fmt.Errorf("a history may have %d bytes", maxHistory)
	}
	return cmp.Or(checkKnown(history), checkID("history.source", history.GetSource()))
}

// DescribeDocuments checks a request.
func DescribeDocuments(req *picketv1.DescribeDocumentsRequest) error {
	switch {
	case req.ChangedSince != nil && !proto.Equal(req, &picketv1.DescribeDocumentsRequest{ChangedSince: req.ChangedSince}):
		return invalid(errors.New("changed_since goes with no other field"))
	case req.ChangedSince != nil:
		return invalid(checkText("changed_since", req.GetChangedSince(), MaxID))
	case req.GetWithTraces() && len(req.GetDocumentIds()) == 0:
		return invalid(errors.New("with_traces needs document_ids"))
	case req.GetWithMarks() && len(req.GetDocumentIds()) == 0:
		return invalid(errors.New("with_marks needs document_ids"))
	case req.Retraction != nil && len(req.GetDocumentIds()) == 0:
		return invalid(errors.New("retraction needs document_ids"))
	case req.GetPrefix() == "":
		return invalid(checkKnown(req), checkDocumentIDs(req.GetDocumentIds()))
	case len(req.GetDocumentIds()) > 0 || req.GetMakeSketches() || req.GetWholeSketches():
		return invalid(errors.New("prefix goes with none of document_ids, make_sketches and whole_sketches"))
	case keys.IsCopy(req.GetPrefix()) || strings.HasPrefix(keys.CopyPrefix, req.GetPrefix()): //nolint:gocritic // a shorter prefix matches them too
		return invalid(fmt.Errorf("prefix matches ids that begin with %q, which is reserved", keys.CopyPrefix))
	case req.GetPage() >= keys.Partitions:
		return invalid(errors.New("page must be 0, or a response's next_page"))
	}
	return invalid(checkKnown(req), checkText("prefix", req.GetPrefix(), MaxID+1))
}

// DescribeAccess checks a request.
func DescribeAccess(req *picketv1.DescribeAccessRequest) error {
	check := func(object string) error { return checkName("object", object, []string{"doc", "folder"}) }
	return invalid(checkKnown(req), each("objects", req.GetObjects(), check))
}

// WithdrawFiles checks a request.
func WithdrawFiles(req *picketv1.WithdrawFilesRequest) error {
	if req.GetDate() != nil || len(req.GetRows()) > 0 || req.GetPreview() {
		return invalid(checkWrite(req, req.GetRequestId()), checkRows(req))
	}
	check := func(file *picketv1.WithdrawFilesRequest_File) error {
		if file.GetVersion() == 0 {
			return fmt.Errorf("document %s needs a version", quote(file.GetDocumentId()))
		}
		return cmp.Or(
			checkKnown(file),
			checkID("document_id", file.GetDocumentId()),
			checkID("moved_to", cmp.Or(file.GetMovedTo(), file.GetDocumentId())), // it may be empty
			checkPlaces("also_moved_to", file.GetAlsoMovedTo()),
		)
	}
	var files, transfers error
	if len(req.GetTransfers()) > 0 {
		transfers = each("transfers", req.GetTransfers(), checkTransfer)
	}
	if len(req.GetFiles()) > 0 || len(req.GetTransfers()) == 0 {
		files = each("files", req.GetFiles(), check)
	}
	return invalid(checkWrite(req, req.GetRequestId()), files, transfers)
}

func checkTransfer(transfer *picketv1.Transfer) error {
	if len(transfer.GetPassages()) == 0 {
		return errors.New("a transfer needs a passage")
	}
	if high := len(transfer.GetHighBits()); high > 0 && high != len(transfer.GetPassages()) {
		return fmt.Errorf("a transfer has %d passages, but %d high_bits", len(transfer.GetPassages()), high)
	}
	if transfer.GetLostAt() != nil && !transfer.GetLostAt().IsValid() {
		return errors.New("a transfer's lost_at is no valid time")
	}
	to := cmp.Or(transfer.GetTo(), transfer.GetFrom()) // it may be empty
	return cmp.Or(checkKnown(transfer), checkID("from", transfer.GetFrom()), checkID("to", to))
}
