package confine

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// names is what a request names that must be its key's own.
type names struct {
	// objects are written "type:id".
	objects []string
	// sources has those that the request speaks for.
	sources []string
	// files says that the request is part of an import of files.
	files bool
}

func (n *names) addRequest(request any) (known bool) {
	switch req := request.(type) {
	case *picketv1.WritePermissionsRequest:
		n.addPermissions(req)
	case *picketv1.PutDocumentsRequest:
		if req.Load != nil {
			n.sources, n.files = append(n.sources, cmp.Or(req.Load.Source, keys.DefaultSource)), req.Load.Files
		}
		for _, doc := range req.Documents {
			n.addDocuments(doc.GetId())
			n.addDocuments(slices.Concat(doc.GetMovedFrom(), doc.GetTextFrom())...)
			for _, quotation := range doc.GetQuotations() {
				n.addDocuments(quotation.GetFrom())
			}
		}
	case *picketv1.PatchDocumentsRequest:
		for _, patch := range req.Patches {
			n.addDocuments(patch.GetDocumentId())
		}
	case *picketv1.RetractDocumentsRequest:
		for _, r := range req.Retractions {
			n.addDocuments(r.GetDocumentId())
		}
		n.addDocuments(slices.Concat(req.Also, req.Spare)...)
	case *picketv1.SetExpiryRequest:
		n.addDocuments(req.DocumentIds...)
	case *picketv1.HoldRequest:
		n.addDocuments(req.DocumentId)
	case *picketv1.WithdrawFilesRequest:
		n.addWithdrawals(req)
	case *picketv1.SaveRootsRequest:
		n.files = len(req.Changes) > 0
		return req.History == nil || n.addHistory(req.History)
	case *picketv1.AskRequest:
		for _, suspicion := range req.Suspicions {
			n.objects = append(n.objects, suspicion.GetGiver(), suspicion.GetTaker())
		}
	default:
		return n.addRead(request)
	}
	return true
}

// addRead adds only what Serve can't leave out of the answer.
func (n *names) addRead(request any) (known bool) {
	switch req := request.(type) {
	case *picketv1.DescribeDocumentsRequest:
		n.files = req.ChangedSince != nil
		if req.Prefix != "" {
			n.addDocuments(req.Prefix)
		}
		if preview := req.Retraction; preview != nil {
			n.addDocuments(slices.Concat(req.DocumentIds, preview.Also, preview.Spare)...)
		}
	case *picketv1.ListDocumentsRequest:
		for _, folder := range req.Folders {
			n.objects = append(n.objects, "folder:"+strings.TrimPrefix(folder, "folder:"))
		}
	case *picketv1.ListQuestionsRequest:
		if req.Name != "" {
			n.objects = append(n.objects, req.Name)
		}
	case *picketv1.ListRootsRequest:
		if req.Source != keys.CopiesSource {
			n.addSourceOfHistory(req.Source)
		}
	case *picketv1.ListAnswersRequest:
		n.files = true
	case *picketv1.CheckNamesRequest, *picketv1.ListPermissionsRequest, *picketv1.DescribeAccessRequest,
		*picketv1.ListChangesAcrossUpgradeRequest, *picketv1.AwaitIndexRequest, *picketv1.GetEmbeddingRequest,
		*picketv1.DecodeTokenRequest, *picketv1.WhoAmIRequest, *picketv1.CreateConsoleLinkRequest:
	default:
		return false
	}
	return true
}

func (n *names) addDocuments(ids ...string) {
	for _, id := range ids {
		n.objects = append(n.objects, "doc:"+id)
	}
}

func (n *names) addPermissions(req *picketv1.WritePermissionsRequest) {
	// A lift only names the sources whose changes were held back.
	if !req.Lift || len(req.SourceNote) > 0 || req.ExportId != "" {
		n.sources = append(n.sources, req.Source)
	}
	for _, swap := range req.NoteSwaps {
		n.sources = append(n.sources, swap.GetSource())
	}
	for _, taken := range req.Departures.GetTaken() {
		n.objects = append(n.objects, taken.GetObject())
	}
	for _, leaver := range req.Departures.GetLeavers() {
		n.objects = append(n.objects, leaver.GetGroup())
	}
	for _, change := range req.Changes {
		isExportedEnd := change.GetSource() == keys.ExportedEnds &&
			(change.GetAdd().GetRelation() == keys.ViewerUntil || change.GetAdd().GetRelation() == keys.MemberUntil)
		if !req.Lift && change.GetSource() != keys.ByHand && change.GetSource() != keys.FolderSource && !isExportedEnd {
			n.sources = append(n.sources, change.GetSource())
		}
		row, copied := cmp.Or(change.GetAdd(), change.GetRemove()), change.GetCopyRestrictions()
		switch {
		case copied != nil:
			n.objects = append(n.objects, copied.From, copied.To)
			if copied.Host != "" {
				n.objects = append(n.objects, "folder:"+strings.TrimPrefix(copied.Host, "folder:"))
			}
		case row == nil:
			n.objects = append(n.objects, objectOf(change))
		case strings.HasPrefix(row.Object, keys.HoldPrefix) && req.Source != "" && change.Source == "" && !req.Lift:
			// The members of a load's temporary wall. The store lets a load change only its own.
		case strings.HasPrefix(row.Subject, "folder:") && change.GetRemove().GetSubject() != "folder:"+keys.AnyFolder:
			n.objects = append(n.objects, row.Object, row.Subject)
		default:
			n.objects = append(n.objects, row.Object)
		}
	}
}

// objectOf returns what a change is about.
func objectOf(change *picketv1.PermissionChange) string {
	return cmp.Or(change.GetAdd().GetObject(), change.GetRemove().GetObject(), change.GetSetLevel().GetObject(),
		change.GetSuspend(), change.GetResume())
}

func (n *names) addWithdrawals(req *picketv1.WithdrawFilesRequest) {
	if req.Date != nil || req.Source != "" {
		n.sources = append(n.sources, cmp.Or(req.Source, keys.DefaultSource))
	}
	for _, row := range req.Rows {
		n.addDocuments(row.GetDocumentId())
	}
	for _, file := range req.Files {
		n.addDocuments(file.GetDocumentId(), cmp.Or(file.GetMovedTo(), file.GetDocumentId()))
		n.addDocuments(file.GetAlsoMovedTo()...)
	}
	for _, transfer := range req.Transfers {
		n.addDocuments(transfer.GetFrom(), cmp.Or(transfer.GetTo(), transfer.GetFrom()))
	}
}

func (n *names) addSourceOfHistory(source string) {
	n.sources = append(n.sources, keys.SourceOfRoster(source))
	n.files = n.files || strings.HasPrefix(source, keys.HistoryOfRoot("")) || strings.HasPrefix(source, keys.RegisterPrefix)
}

// addHistory reports whether the history can be read.
func (n *names) addHistory(h *picketv1.SourceHistory) bool {
	if h.Source != keys.CopiesSource {
		n.addSourceOfHistory(cmp.Or(h.Source, keys.DefaultSource))
		return true
	}
	// These copies would be made again for a permission store that went back.
	var req picketv1.WritePermissionsRequest
	body, ok := bytes.CutPrefix(h.History, []byte(keys.CopiesFormat))
	if !ok || req.UnmarshalVT(body) != nil {
		return false
	}
	n.addPermissions(&req)
	return true
}
