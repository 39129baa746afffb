package validate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// MaxPatches bounds a request, since each patch reads its document's content.
const MaxPatches = 1000

// PatchDocuments checks a request.
func PatchDocuments(req *picketv1.PatchDocumentsRequest) error {
	seen := map[string]bool{}
	check := func(patch *picketv1.Patch) error {
		id := patch.GetDocumentId()
		if seen[id] {
			return fmt.Errorf("document %s appears twice", quote(id))
		}
		seen[id] = true
		values := &picketv1.Document{Metadata: patch.GetMetadata(), MetadataLists: patch.GetMetadataLists()}
		return cmp.Or(checkKnown(patch), checkID("document_id", id), checkHeader(values), checkPatchedKeys(patch))
	}
	return invalid(checkWrite(req, req.GetRequestId()), checkCount("patches", len(req.GetPatches()), MaxPatches), each("patches", req.GetPatches(), check))
}

func checkPatchedKeys(patch *picketv1.Patch) error {
	if len(patch.GetMetadata())+len(patch.GetMetadataLists())+len(patch.GetRemove()) == 0 {
		return errors.New("set metadata, metadata_lists or remove")
	}
	isSet := func(key string) bool {
		_, isValue := patch.GetMetadata()[key]
		_, isList := patch.GetMetadataLists()[key]
		return isValue || isList
	}
	if i := slices.IndexFunc(patch.GetRemove(), isSet); i >= 0 {
		return fmt.Errorf("the key %s is both set and removed", quote(patch.GetRemove()[i]))
	}
	return nil
}

// Patched checks a document's title and metadata as a patch leaves them.
func Patched(doc *picketv1.Document) error {
	if err := checkHeader(doc); err != nil {
		return invalid(fmt.Errorf("document %s: %w", quote(doc.GetId()), err))
	}
	return nil
}

// ListDocuments checks a request, but not its conditions.
func ListDocuments(req *picketv1.ListDocumentsRequest) error {
	var within *picketv1.Within
	if len(req.GetFolders()) > 0 {
		within = &picketv1.Within{Folders: req.GetFolders()}
	}
	return invalid(checkKnown(req), checkWithin(within), checkListedIDs(req),
		checkCount("filter", len(req.GetFilter()), MaxFilterPairs), checkPairs("filter", req.GetFilter()))
}

func checkListedIDs(req *picketv1.ListDocumentsRequest) error {
	switch {
	case len(req.GetDocumentIds()) == 0:
		return nil
	case req.GetPageToken() != "" || len(req.GetFilter())+len(req.GetWhere()) > 0:
		return errors.New("document_ids takes no page_token, filter or where")
	}
	return checkDocumentIDs(req.GetDocumentIds())
}
