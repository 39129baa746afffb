package loading

import (
	"context"
	"fmt"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A holder is a document whose latest version has some text.
type holder struct {
	id     string
	record *wire.Version
}

// findHolders says where each document's text is: in the document if it is served, and else in the copy that a hold
// has kept of a deleted file. A retracted record no longer says whether its file was deleted.
func (s Service) findHolders(ctx context.Context, found records) (map[string]holder, error) {
	holders, req := map[string]holder{}, &wire.GetRequest{}
	for id, v := range found.of {
		if !v.Retracted {
			holders[id] = holder{id, v}
		} else {
			req.Keys = append(req.Keys, keys.KeptKey(id, v.Number))
		}
	}
	if len(req.Keys) == 0 {
		return holders, nil
	}
	resp, err := s.Backend.Read(ctx, req)
	if err != nil || len(resp.GetOps()) == 0 {
		return holders, err
	}
	var ids []string
	originals := map[string]string{}
	for _, op := range resp.GetOps() {
		var kept wire.KeptVersion
		original := keys.KeptDocument(op.GetKey())
		if err := kept.UnmarshalVT(op.GetValue()); err != nil {
			return nil, fmt.Errorf("the kept version of %q: %w", original, err)
		}
		ids, originals[kept.Copy] = append(ids, kept.Copy), original
	}
	copies, err := s.readDocuments(ctx, ids)
	for id, v := range copies.of {
		holders[originals[id]] = holder{id, v}
	}
	return holders, err
}
