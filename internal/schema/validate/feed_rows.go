package validate

import (
	"cmp"
	"errors"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// checkFeedDate accepts nil.
func checkFeedDate(date *picketv1.FeedDate) error {
	switch {
	case date == nil:
		return nil
	case date.GetAt() <= 0 || date.GetExportAt() < 0 || date.GetRepeatsAt() < 0:
		return errors.New("date needs an at, and its times must be after 1970")
	case date.GetRepeatsAt() > 0 && date.GetExportAt() == 0:
		return errors.New("date.repeats_at needs export_at")
	}
	return checkKnown(date)
}

// checkRows checks the part of a withdrawal that a feed sends.
func checkRows(req *picketv1.WithdrawFilesRequest) error {
	if req.GetDate() == nil || len(req.GetFiles())+len(req.GetTransfers()) > 0 {
		return errors.New("rows and preview need a date, which goes with neither files nor transfers")
	}
	isExport, seen := req.GetDate().GetExportAt() > 0, map[string]bool{}
	check := func(row *picketv1.WithdrawFilesRequest_Row) error {
		id := row.GetDocumentId()
		switch kind := row.GetKind(); {
		case seen[id]:
			return fmt.Errorf("document %s appears twice", quote(id))
		case kind < picketv1.WithdrawFilesRequest_Row_KIND_LACKED || kind > picketv1.WithdrawFilesRequest_Row_KIND_DELETED:
			return fmt.Errorf("document %s needs a kind", quote(id))
		case kind == picketv1.WithdrawFilesRequest_Row_KIND_LACKED && (!isExport || row.SourceVersion != nil):
			return fmt.Errorf("document %s is lacked, which needs date.export_at and takes no source_version", quote(id))
		}
		seen[id] = true
		return cmp.Or(checkKnown(row), checkID("document_id", id))
	}
	var rows error
	if len(req.GetRows()) > 0 || !isExport {
		rows = each("rows", req.GetRows(), check)
	}
	return cmp.Or(checkFeedDate(req.GetDate()), checkText("source", req.GetSource(), MaxID), rows)
}
