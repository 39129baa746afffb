package validate

import (
	"cmp"
	"errors"
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// The stated limits of a search's options.
const (
	MaxWithinFolders   = 100
	MaxWithinDocuments = 1000
	// MaxContext bounds the chunks on each side of a result, and MaxContextChunks those of a whole response.
	MaxContext       = 10
	MaxContextChunks = 2000
	// MaxPaged bounds the results that the pages of one search may have before their last page.
	MaxPaged     = 10_000
	MaxPageToken = 272 << 10
)

func checkWithin(within *picketv1.Within) error {
	if within == nil {
		return nil
	}
	if len(within.Folders)+len(within.Documents) == 0 {
		return errors.New("within names no folder or document, so nothing could match")
	}
	return cmp.Or(
		checkIDs("within.folders", within.Folders, MaxWithinFolders),
		checkIDs("within.documents", within.Documents, MaxWithinDocuments),
	)
}

func checkIDs(field string, ids []string, limit int) error {
	if err := checkCount(field, len(ids), limit); err != nil || len(ids) == 0 {
		return err
	}
	return each(field, ids, func(id string) error { return checkID("the id", id) })
}

func checkResultOptions(req *picketv1.SearchRequest) error {
	switch chunks := 2 * int(req.GetContext()) * int(req.GetLimit()); {
	case req.GetContext() > MaxContext:
		return fmt.Errorf("context is %d; it runs from 0 to %d", req.GetContext(), MaxContext)
	case chunks > MaxContextChunks:
		return fmt.Errorf("limit and context ask for %d chunks of context; the limit is %d: lower one of them",
			chunks, MaxContextChunks)
	}
	return checkText("page_token", req.GetPageToken(), MaxPageToken)
}
