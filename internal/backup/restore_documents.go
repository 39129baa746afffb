package backup

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func isDocument(key []byte) bool { return keys.BucketOf(key) < keys.Partitions }

// recordOf returns nil unless the entry is a document's.
func recordOf(e entry) *wire.Version {
	version := &wire.Version{}
	if !isDocument(e.key) || version.UnmarshalVT(e.value) != nil {
		return nil
	}
	return version
}

// A document is a record of the old cluster's, and its content unless it is retracted.
type document struct {
	key     []byte
	version *wire.Version
	content *picketv1.Document
}

// restoredAt dates the retractions that come from the old cluster. 0 would say that there have been none.
const restoredAt = 1

// forgetRevisions clears what a record says of the old cluster's history and secret, which mean nothing in the new one.
func forgetRevisions(version *wire.Version) {
	version.Written, version.ExpiryWritten, version.FirstWritten = 0, 0, 0
	version.RetractedAt = min(version.RetractedAt, restoredAt)
	version.LabelErasure = nil
	if check := version.TitleCheck; check != nil {
		check.Written = 0
	}
}

// forgetPurgeRevision does the same for a purge, whose receipt would wait for the index to reach that revision.
func forgetPurgeRevision(value []byte) ([]byte, error) {
	var purge wire.PurgeRecord
	if err := purge.UnmarshalVT(value); err != nil {
		return nil, err
	}
	purge.Revision, purge.FirstWritten = 0, nil
	return purge.MarshalVT()
}

// writeDocuments is a put that keeps the backup's records, version numbers included.
func (r *restore) writeDocuments(ctx context.Context, x *index, batch []entry) error {
	var live []*document
	var others []*wire.RawWrite_Entry
	for _, e := range batch {
		var err error
		switch {
		case bytes.HasPrefix(e.key, keys.PurgesPrefix):
			e.value, err = forgetPurgeRevision(e.value)
		case isDocument(e.key):
			d, err := parseDocument(e)
			if err != nil {
				return err
			}
			if forgetRevisions(d.version); d.content != nil {
				live = append(live, d)
				continue
			}
			e.value, _ = d.version.MarshalVT() // a parsed record always encodes
		}
		if err != nil {
			return err
		}
		others = append(others, &wire.RawWrite_Entry{Key: e.key, Value: e.value})
	}
	if r.reembedder != nil {
		if err := r.reembedder.replaceVectors(ctx, x, live); err != nil {
			return err
		}
	}
	defer x.done.Add(int64(len(batch)))
	return x.save(ctx, live, func(epoch uint64) error {
		w := operator.Write{Entries: slices.Clone(others), After: r.held, Epoch: &epoch, Bulk: true}
		for _, d := range live {
			value, _ := d.version.MarshalVT() // a parsed record always encodes
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: d.key, Value: value})
		}
		return r.gate.write(ctx, r.Session, token.Versions, w)
	})
}

// save seals the documents' content under this cluster's secret, stages it, and has commit write their records.
func (x *index) save(ctx context.Context, docs []*document, commit func(epoch uint64) error) error {
	blobs := make([]content.Blob, len(docs))
	for i, d := range docs {
		blobs[i] = x.sealer.Encode(d.version.Content, d.content).Blank(d.version.RetractedChunks)
	}
	return operator.Retry(ctx, func() error {
		stored, layout, err := x.layout(ctx)
		if err != nil {
			return err
		}
		shards, err := x.Stage(ctx, layout, stored.At.History, stored.Epoch, blobs)
		if err != nil {
			return err
		}
		for i, d := range docs {
			d.version.Shard = uint32(shards[i])
		}
		if err := commit(stored.Epoch); err != nil {
			return err
		}
		return x.Confirm(ctx, layout, stored.At.History, stored.Epoch, blobs, shards)
	})
}
