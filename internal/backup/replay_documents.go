package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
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
	// blanks are the chunks whose text the content lacks.
	blanks []uint32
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
// The receipt still needs to know which backups of the old history came after it.
func forgetPurgeRevision(value []byte, history uint64) ([]byte, error) {
	var purge wire.PurgeRecord
	if err := purge.UnmarshalVT(value); err != nil {
		return nil, err
	}
	purge.RestoredFrom = append(purge.RestoredFrom, &wire.Point{History: history, Revision: purge.Revision})
	purge.Revision, purge.FirstWritten = 0, nil
	return purge.MarshalVT()
}

// A versionBatch is some records of the version store, sorted by what they need.
type versionBatch struct {
	// ready can be written as they are, and the content of unstaged must be saved first.
	ready    []*wire.RawWrite_Entry
	unstaged []*document
}

func (d *document) entry() *wire.RawWrite_Entry {
	value, _ := d.version.MarshalVT() // a parsed record always encodes
	return &wire.RawWrite_Entry{Key: d.key, Value: value}
}

// writeVersions is a put that keeps the old cluster's records, version numbers included.
func (p *replay) writeVersions(ctx context.Context, entries []entry) error {
	// Content that is here already needs no copy, and no second payment for its vectors.
	req := &wire.GetRequest{}
	for _, e := range entries {
		if isDocument(e.key) && (len(e.blob) == 0 || p.reembedder != nil) {
			req.Keys = append(req.Keys, e.key)
		}
	}
	stored, err := p.Read(ctx, token.Versions, req)
	if err != nil {
		return err
	}
	var batch versionBatch
	for _, e := range entries {
		if isDocument(e.key) && !e.deleted {
			err = p.addDocument(ctx, &batch, e, recordOf(entry{key: e.key, value: stored.Values[string(e.key)]}))
		} else {
			if bytes.HasPrefix(e.key, keys.PurgesPrefix) {
				e.value, err = forgetPurgeRevision(e.value, p.from.Versions.History)
			}
			batch.ready = append(batch.ready, &wire.RawWrite_Entry{Key: e.key, Value: e.value, Delete: e.deleted})
		}
		if err != nil {
			return fmt.Errorf("the record %q: %w", keys.Name(e.key), err)
		}
	}
	if p.reembedder != nil {
		if err := p.reembedder.replaceVectors(ctx, batch.unstaged); err != nil {
			return err
		}
	}
	defer p.index.done.Add(int64(len(entries)))
	return p.index.save(ctx, batch.unstaged, func(epoch uint64) error {
		w := operator.Write{Entries: slices.Clone(batch.ready), After: p.held, Epoch: &epoch, Bulk: true}
		for _, d := range batch.unstaged {
			w.Entries = append(w.Entries, d.entry())
		}
		return p.gate.write(ctx, p.Session, token.Versions, w)
	})
}

// addDocument takes a document's record, and the one that it replaces here.
func (p *replay) addDocument(ctx context.Context, batch *versionBatch, e entry, ours *wire.Version) error {
	d, err := parseDocument(e)
	if err != nil {
		return err
	}
	forgetRevisions(d.version)
	switch {
	case d.version.Retracted:
	case serves(ours, d.version):
		d.version.Shard = ours.Shard
		if p.reembedder != nil && ours.Number == d.version.Number && isStepBehind(ours, d.version) { // it still awaits its vectors
			d.letSourceRepeat()
		}
		d.version.LabelErasure, err = p.index.erasureFor(ctx, keyOf(e, ours).Doc, d.version, ours)
	case d.content != nil && (p.reembedder == nil || p.reembedder.allowMissing || p.reembedder.canEmbed(d.content)):
		if p.reembedder.awaitsVectors(d.content) {
			d.letSourceRepeat()
		}
		batch.unstaged = append(batch.unstaged, d)
		return nil
	default:
		d.withdraw()
		batch.ready = append(batch.ready, d.listAsLacking(0))
	}
	batch.ready = append(batch.ready, d.entry())
	return err
}

// serves reports whether a record, which may be nil, has another's content in service.
func serves(v, other *wire.Version) bool {
	return v.GetNumber() > 0 && !v.Retracted && v.Content == other.Content
}

// withdraw takes a version out of service until its source sends it again.
func (d *document) withdraw() {
	d.version.Retracted, d.version.Withdrawn = true, true
	d.letSourceRepeat()
}

// isStepBehind reports whether letSourceRepeat makes one record's source version of another's.
func isStepBehind(v, other *wire.Version) bool {
	return other.SourceVersion != nil && (v.SourceVersion == nil || *v.SourceVersion+1 == *other.SourceVersion)
}

// letSourceRepeat lets a feed send the same version again, but no earlier one.
func (d *document) letSourceRepeat() {
	if sent := d.version.GetSourceVersion(); sent > 0 {
		d.version.SourceVersion = new(sent - 1)
	} else {
		d.version.SourceVersion = nil
	}
}

// listAsLacking takes the record's Written if a feed may put the id again whatever has moved from it, or else 0.
func (d *document) listAsLacking(written uint64) *wire.RawWrite_Entry {
	lacked := &wire.Version{Number: d.version.Number, Retracted: keys.WhollyRetracted(d.version), Written: written}
	return (&document{key: keys.Under(keys.LackingPrefix, string(keys.Name(d.key))), version: lacked}).entry()
}

// readLacking returns the documents, quoted, that are still withdrawn for want of their text.
func readLacking(ctx context.Context, s *operator.Session) (docs []string, _ error) {
	listed, err := s.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.LackingPrefix}})
	if err != nil {
		return nil, err
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(listed.Values)), batchRecords) {
		req := &wire.GetRequest{}
		for _, name := range names {
			req.Keys = append(req.Keys, keys.VersionKey(name[len(keys.LackingPrefix):]))
		}
		stored, err := s.Read(ctx, token.Versions, req)
		if err != nil {
			return nil, err
		}
		for i, key := range req.Keys {
			then, now := recordOf(entry{key: key, value: listed.Values[names[i]]}), recordOf(entry{key: key, value: stored.Values[string(key)]})
			isAsListed := now.GetRetracted() && now.Number == then.GetNumber() && keys.WhollyRetracted(now) == then.GetRetracted()
			if doc := string(keys.Name(key)); isAsListed && !keys.IsCopy(doc) { // picket status names lost copies
				docs = append(docs, strconv.Quote(doc))
			}
		}
	}
	return docs, nil
}

const lackingAdvice = "these documents are withdrawn until they are put again"

func sayLacking(ctx context.Context, s *operator.Session) error {
	docs, err := readLacking(ctx, s)
	if len(docs) > 0 {
		s.Say("Note that %s: %s.", lackingAdvice, wholeList(docs))
	}
	return err
}

// save seals the documents' content under this cluster's secret, stages it, and has commit write their records.
func (x *index) save(ctx context.Context, docs []*document, commit func(epoch uint64) error) error {
	blobs := make([]content.Blob, len(docs))
	for i, d := range docs {
		blobs[i] = x.sealer.Encode(d.version.Content, loading.Erasable(d.version).From(d.content)).Blank(d.blanks)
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
