package reshard

import (
	"context"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// debtsInRead bounds the records that one read asks for.
const debtsInRead = 1000

// awaitFingerprints waits until gateways have fingerprinted all the text that has been retracted so far. No shard copies
// superseded or retracted content, and if it were lost first, its document would take no new text without reinstate.
func awaitFingerprints(ctx context.Context, s *operator.Session) error {
	var owed []content.Key
	if err := operator.Retry(ctx, func() (err error) {
		owed, err = listOwed(ctx, s)
		return err
	}); err != nil {
		return err
	}
	for batch := range slices.Chunk(owed, debtsInRead) {
		if err := s.Await(ctx, func() (string, error) { return stillOwed(ctx, s, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// listOwed returns the content that has retracted text without fingerprints.
func listOwed(ctx context.Context, s *operator.Session) (owed []content.Key, _ error) {
	fence, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	req := &wire.ScanRequest{Buckets: keys.Through(keys.Partitions - 1), AtLeast: fence.Revision, Abridged: true}
	_, err = s.Stores[token.Versions].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			var v wire.Version
			if err := v.UnmarshalVT(op.Value); err != nil {
				return err
			}
			id := string(keys.Name(op.Key))
			if keys.Unmarked(&v) {
				owed = append(owed, content.Key{Doc: id, ID: v.Content})
			}
			for _, debt := range v.Debts {
				owed = append(owed, content.Key{Doc: id, ID: debt.Version.GetContent()})
			}
		}
		return nil
	})
	return owed, err
}

// stillOwed says what is waited for, or returns "" once all of the content has been fingerprinted.
func stillOwed(ctx context.Context, s *operator.Session, owed []content.Key) (string, error) {
	req := &wire.GetRequest{}
	for _, key := range owed {
		req.Keys = append(req.Keys, keys.VersionKey(key.Doc))
	}
	records, err := s.Read(ctx, token.Versions, req)
	if err != nil {
		return "", err
	}
	for _, key := range owed {
		var v wire.Version
		if err := v.UnmarshalVT(records.Values[string(keys.VersionKey(key.Doc))]); err != nil {
			return "", err
		}
		if keys.Owes(&v, key.ID) {
			return fmt.Sprintf("a gateway to take the fingerprints of the text that was retracted from %q", key.Doc), nil
		}
	}
	return "", nil
}
