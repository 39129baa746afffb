package confine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// effects is what a request could change. Something that only gives its restrictions to another is not changed by that.
type effects struct {
	// changed has objects, written "type:id".
	changed []string
	// givers has the ids in the moved_from of files. They count as changed, but for retracted files, which only pass that on.
	givers []string
	// sources has those that the request speaks for.
	sources []string
	// mayBeNew says that the request stores no document and no retraction, so it may name ids that are about to be filed.
	mayBeNew bool
	// filed has the folders that the request puts things into, and parents the last one for each thing.
	filed   map[string]bool
	parents map[string]string
}

func effectsOf(request any, to *picketv1.Confinement) (e effects, known bool) {
	switch req := request.(type) {
	case *picketv1.WritePermissionsRequest:
		e.permissions(req)
	case *picketv1.PutDocumentsRequest:
		if req.Load != nil {
			e.sources = append(e.sources, cmp.Or(req.Load.Source, keys.DefaultSource))
		}
		for _, doc := range req.Documents {
			e.documents(doc.GetId())
			if req.Load.GetFiles() {
				e.givers = append(e.givers, doc.GetMovedFrom()...)
			} else {
				e.documents(doc.GetMovedFrom()...)
			}
		}
	case *picketv1.PatchDocumentsRequest:
		for _, patch := range req.Patches {
			e.documents(patch.GetDocumentId())
		}
	case *picketv1.RetractDocumentsRequest:
		for _, r := range req.Retractions {
			e.documents(r.GetDocumentId())
		}
		e.documents(req.Also...)
	case *picketv1.SetExpiryRequest:
		e.documents(req.DocumentIds...)
	case *picketv1.HoldRequest:
		e.documents(req.DocumentId)
	case *picketv1.WithdrawFilesRequest:
		e.withdrawals(req)
	case *picketv1.SaveRootsRequest:
		known = e.roots(req, to)
		return e, known
	case *picketv1.AskRequest:
		e.mayBeNew = true
		for _, suspicion := range req.Suspicions {
			e.changed = append(e.changed, suspicion.GetTaker())
		}
	case *picketv1.CheckNamesRequest, *picketv1.ListPermissionsRequest, *picketv1.ListDocumentsRequest, *picketv1.ListRootsRequest,
		*picketv1.DescribeDocumentsRequest, *picketv1.DescribeAccessRequest, *picketv1.AwaitIndexRequest,
		*picketv1.ListQuestionsRequest, *picketv1.ListAnswersRequest, *picketv1.ListChangesAcrossUpgradeRequest,
		*picketv1.GetEmbeddingRequest, *picketv1.DecodeTokenRequest, *picketv1.WhoAmIRequest, *picketv1.CreateConsoleLinkRequest:
	default:
		return e, false
	}
	return e, true
}

func (e *effects) documents(ids ...string) {
	for _, id := range ids {
		e.changed = append(e.changed, "doc:"+id)
	}
}

func (e *effects) permissions(req *picketv1.WritePermissionsRequest) {
	e.mayBeNew, e.filed, e.parents = true, map[string]bool{}, map[string]string{}
	// A lift only names the sources whose changes were held back.
	if !req.Lift || len(req.SourceNote) > 0 || req.ExportId != "" {
		e.sources = append(e.sources, req.Source)
	}
	for i, change := range req.Changes {
		isExportedEnd := change.GetSource() == keys.ExportedEnds &&
			(change.GetAdd().GetRelation() == keys.ViewerUntil || change.GetAdd().GetRelation() == keys.MemberUntil)
		if !req.Lift && change.GetSource() != keys.ByHand && change.GetSource() != keys.FolderSource && !isExportedEnd {
			e.sources = append(e.sources, change.GetSource())
		}
		row, copied := cmp.Or(change.GetAdd(), change.GetRemove()), change.GetCopyRestrictions()
		isParent := row.GetRelation() == "parent" || row.GetRelation() == keys.ParentWalls
		switch {
		case copied != nil:
			if e.changed = append(e.changed, copied.To); changesGiver(copied) {
				e.changed = append(e.changed, copied.From)
			}
		case row == nil:
			e.changed = append(e.changed, cmp.Or(change.GetSetLevel().GetObject(), change.GetSuspend(), change.GetResume()))
		case strings.HasPrefix(row.Object, keys.HoldPrefix) && req.Source != "" && change.Source == "" && !req.Lift:
			// The members of a load's temporary wall. A load removes only its own.
		case isParent && change.GetAdd() != nil && !isVisit(req.Changes[i:]):
			e.changed = append(e.changed, row.Object, row.Subject)
			e.filed[row.Subject], e.parents[row.Object] = true, row.Subject
		case isParent:
			e.changed = append(e.changed, row.Object, row.Subject)
		default:
			e.changed = append(e.changed, row.Object)
		}
	}
}

// changesGiver reports whether a copy does more than give the old id's restrictions, present and later, to the new one.
func changesGiver(c *picketv1.CopyRestrictions) bool {
	if c.Provisional && c.FromVersion == 0 && !c.Named {
		return false
	}
	return c.Vacated || c.Refilled || !c.Provisional && !c.Guessed
}

// isVisit reports whether the first two changes enter a folder and leave it, as a load does to take only its walls.
func isVisit(changes []*picketv1.PermissionChange) bool {
	return len(changes) > 1 && proto.Equal(changes[0].GetAdd(), changes[1].GetRemove()) && changes[0].GetSource() == changes[1].GetSource()
}

func (e *effects) withdrawals(req *picketv1.WithdrawFilesRequest) {
	e.mayBeNew = true
	for _, file := range req.Files {
		e.documents(file.GetDocumentId(), cmp.Or(file.GetMovedTo(), file.GetDocumentId()))
		e.documents(file.GetAlsoMovedTo()...)
	}
	for _, transfer := range req.Transfers {
		e.documents(cmp.Or(transfer.GetTo(), transfer.GetFrom()))
	}
}

// roots reports whether the request's history can be read.
func (e *effects) roots(req *picketv1.SaveRootsRequest, to *picketv1.Confinement) bool {
	for _, change := range req.Changes {
		if root := change.GetRoot(); root.GetIsFile() {
			e.documents(root.GetName())
		} else {
			e.changed = append(e.changed, "folder:"+root.GetName())
		}
	}
	switch h := req.History; {
	case h == nil:
	case strings.HasPrefix(h.Source, keys.HistoryOfRoot("")):
		e.changed = append(e.changed, "folder:"+strings.TrimPrefix(h.Source, keys.HistoryOfRoot("")))
	case strings.HasPrefix(h.Source, keys.RegisterPrefix):
		return len(req.Changes) == 0 && e.register(h, to)
	case h.Source == keys.CopiesSource:
		return len(req.Changes) == 0 && e.recordedCopies(h.History)
	default:
		e.sources = append(e.sources, cmp.Or(h.Source, keys.DefaultSource))
	}
	return true
}

// register adds the files whose entries change in a page that all imports share.
func (e *effects) register(page *picketv1.SourceHistory, to *picketv1.Confinement) bool {
	var entries [2]map[string]json.RawMessage
	for i, stored := range [][]byte{page.Expected, page.History} {
		body, ok := bytes.CutPrefix(stored, []byte(keys.RegisterFormat))
		if isFirst := i == 0 && len(stored) == 0; !isFirst && (!ok || json.Unmarshal(body, &entries[i]) != nil) {
			return false
		}
	}
	e.mayBeNew = true
	for i := range entries {
		for id, entry := range entries[i] {
			if !bytes.Equal(entry, entries[1-i][id]) && !differInOwnHeirs(entry, entries[1-i][id], to) {
				e.documents(id)
			}
		}
	}
	return true
}

// differInOwnHeirs reports whether two entries differ only in which of the key's own files are to get the file's restrictions.
func differInOwnHeirs(a, b json.RawMessage, to *picketv1.Confinement) bool {
	var fields [2]map[string]json.RawMessage
	var heirs [2][]string
	for i, entry := range []json.RawMessage{a, b} {
		if json.Unmarshal(entry, &fields[i]) != nil || fields[i]["heirs"] != nil && json.Unmarshal(fields[i]["heirs"], &heirs[i]) != nil {
			return false
		}
		delete(fields[i], "heirs")
		heirs[i] = slices.DeleteFunc(heirs[i], func(id string) bool { return keys.IsNamedAsOwn(to, "doc:"+id) })
	}
	return slices.Equal(heirs[0], heirs[1]) && reflect.DeepEqual(fields[0], fields[1])
}

// recordedCopies adds the copies that would be made again for a permission store that went back.
func (e *effects) recordedCopies(record []byte) bool {
	var req picketv1.WritePermissionsRequest
	if body, ok := bytes.CutPrefix(record, []byte(keys.CopiesFormat)); !ok || req.UnmarshalVT(body) != nil {
		return false
	}
	// These say where the givers lay, which may be anywhere, and grant nothing.
	req.Changes = slices.DeleteFunc(req.Changes, func(c *picketv1.PermissionChange) bool { return c.GetAdd().GetRelation() == keys.ParentWalls })
	e.permissions(&req)
	return true
}
