package write

import (
	"cmp"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/synonym"
)

// synonymAttempts bounds how often a change of the synonyms is tried, while others keep coming first.
const synonymAttempts = 50

// WriteSynonyms implements picketv1connect.SynonymServiceHandler. It writes only over the list that it read, and begins
// again if another write came first.
func (svc *Service) WriteSynonyms(ctx context.Context, req *picketv1.WriteSynonymsRequest) (*picketv1.WriteSynonymsResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		resp, err := svc.replaceSynonyms(ctx, req, attempt)
		if refusal.ReasonOf(err) != refusal.Conflict || attempt == synonymAttempts {
			return resp, err
		}
	}
}

func (svc *Service) replaceSynonyms(ctx context.Context, req *picketv1.WriteSynonymsRequest, attempt int) (*picketv1.WriteSynonymsResponse, error) {
	list, stored, err := svc.storedSynonyms(ctx)
	if err != nil {
		return nil, err
	}
	next, err := synonym.Edit(list, req)
	if err != nil {
		return nil, refusal.Invalid("%v", err)
	}
	value, err := next.MarshalVT()
	if err == nil { // also if nothing changes, so that no late copy of an earlier write can undo this one
		entry := &wire.RawWrite_Entry{Key: keys.SynonymsKey, Value: value, Delete: len(value) == 0, Expected: append([]byte{}, stored...)}
		_, err = svc.WriteCredential(ctx, standInFor(ctx, attempt), entry)
	}
	return &picketv1.WriteSynonymsResponse{
		Added: synonym.Without(next, list), Removed: synonym.Without(list, next), Total: uint32(len(next.Rules)),
	}, err
}

// ListSynonyms implements picketv1connect.SynonymServiceHandler.
func (svc *Service) ListSynonyms(ctx context.Context, _ *picketv1.ListSynonymsRequest) (*picketv1.SynonymList, error) {
	list, _, err := svc.storedSynonyms(ctx)
	return list, err
}

func (svc *Service) storedSynonyms(ctx context.Context) (list *picketv1.SynonymList, stored []byte, err error) {
	list = &picketv1.SynonymList{}
	found, err := svc.GetLatest(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{keys.SynonymsKey}})
	if len(found) > 0 {
		stored = found[0].Value
	}
	return list, stored, cmp.Or(err, list.UnmarshalVT(stored))
}
