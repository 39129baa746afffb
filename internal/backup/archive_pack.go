package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// partBytes is about the size of a part. An entry holds up to inlineBytes itself, since every gateway reads it.
	partBytes, inlineBytes = 8 << 20, 256 << 10
	// Content is read for a window of this many documents, or chunks, at once.
	windowDocuments, windowChunks = 256, 4096
)

// A packer puts records and their content into the parts of one entry or snapshot.
type packer struct {
	log   archiveLog
	entry *wire.ArchiveEntry
	// partName begins the names of the parts, which no other writer uses.
	partName string
	// fetch gives a window's records their blobs.
	fetch func(context.Context, []*packedRecord) error

	window   []*packedRecord
	fetching []*packedRecord
	chunks   int
	part     *wire.ArchivePart
	bytes    int
	// last is the change that the part's last record of each store belongs to.
	last [2]*wire.Change
}

type packedRecord struct {
	of     token.Store
	change *wire.Change
	op     *wire.Op
	// version is set if the record needs its content.
	version *wire.Version
	blob    content.Blob
}

// newPacker files the parts under the number of the first entry whose deletion they go with.
func newPacker(log archiveLog, e *wire.ArchiveEntry, number uint64, fetch func(context.Context, []*packedRecord) error) *packer {
	return &packer{log: log, entry: e, partName: newPartName(number), fetch: fetch, part: &wire.ArchivePart{}}
}

func newPartName(number uint64) string {
	return fmt.Sprintf("%s-%.12s-", objectName(partFolder, number), rand.Text())
}

// add takes one op of a change. Content goes with it unless its old value had the same in service.
func (p *packer) add(ctx context.Context, of token.Store, change *wire.Change, op *wire.Op) error {
	r := &packedRecord{of: of, change: change, op: &wire.Op{Key: op.Key, Value: op.Value, Deleted: op.Deleted}}
	p.window = append(p.window, r)
	if of == token.Versions {
		now, before := recordOf(entry{key: op.Key, value: op.Value}), recordOf(entry{key: op.Key, value: op.Old})
		if serves(now, now) && !serves(before, now) {
			r.version, p.fetching, p.chunks = now, append(p.fetching, r), p.chunks+int(now.Chunks)
		}
	}
	if len(p.window) < batchRecords && len(p.fetching) < windowDocuments && p.chunks < windowChunks {
		return nil
	}
	return p.packWindow(ctx)
}

func (p *packer) packWindow(ctx context.Context) error {
	if len(p.fetching) > 0 {
		if err := p.fetch(ctx, p.fetching); err != nil {
			return err
		}
	}
	for _, r := range p.window {
		changes := changesOf(p.part, r.of)
		if p.last[r.of] != r.change {
			*changes = append(*changes, &wire.Change{Revision: r.change.Revision, Stamp: r.change.Stamp, Time: r.change.Time})
			p.last[r.of] = r.change
		}
		packed := (*changes)[len(*changes)-1]
		packed.Ops = append(packed.Ops, r.op)
		if r.blob != nil {
			p.part.Blobs = append(p.part.Blobs, r.blob)
		}
		if p.bytes += r.op.SizeVT() + len(r.blob); p.bytes >= partBytes {
			if err := p.writePart(ctx); err != nil {
				return err
			}
		}
	}
	p.window, p.fetching, p.chunks = nil, nil, 0
	return nil
}

func (p *packer) writePart(ctx context.Context) error {
	data, err := p.part.MarshalVT()
	if err != nil {
		return err
	}
	name := fmt.Sprint(p.partName, len(p.entry.Parts))
	p.entry.Parts = append(p.entry.Parts, name)
	p.part, p.bytes, p.last = &wire.ArchivePart{}, 0, [2]*wire.Change{}
	return p.log.Put(ctx, name, data)
}

// finish leaves only the entry itself to be written.
func (p *packer) finish(ctx context.Context) error {
	if err := p.packWindow(ctx); err != nil {
		return err
	}
	if p.bytes > inlineBytes {
		return p.writePart(ctx)
	}
	p.entry.Rest = p.part
	return nil
}

const (
	// A window's content may take fetchTimeout to read, and chunkTimeout more for each chunk.
	fetchTimeout, chunkTimeout = 2 * time.Second, time.Millisecond
)

// fetchAll reads the records' content once, without retracted text. It returns the records whose content it couldn't
// read although that is still in service. An archive never holds up erasing, so it does without any other.
func (x *index) fetchAll(ctx context.Context, records []*packedRecord, atOnce int) (unread []*packedRecord, _ error) {
	_, layout, err := x.layout(ctx)
	if err != nil {
		return nil, err
	}
	timeout := fetchTimeout
	for _, r := range records {
		timeout += time.Duration(r.version.Chunks) * chunkTimeout
	}
	brief, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, r := range records {
		group.Go(func() error {
			blob, err := x.FetchRemains(brief, layout, keyOf(entry{key: r.op.Key}, r.version), int(r.version.Shard))
			if err == nil {
				r.blob = blob.Blank(erasableChunks(r.version)).Erased(r.version.LabelErasure)
			}
			return err
		})
	}
	if group.Wait() == nil {
		return nil, nil
	}
	// The secret may have been rotated since this began.
	secrets, _, err := x.session.Secrets(ctx)
	if err != nil {
		return nil, err
	}
	x.sealer.Use(secrets...)
	req := &wire.GetRequest{}
	for _, r := range records {
		if r.blob == nil {
			unread, req.Keys = append(unread, r), append(req.Keys, r.op.Key)
		}
	}
	now, err := x.session.Read(ctx, token.Versions, req)
	return slices.DeleteFunc(unread, func(r *packedRecord) bool {
		return !serves(recordOf(entry{key: r.op.Key, value: now.Values[string(r.op.Key)]}), r.version)
	}), err
}
