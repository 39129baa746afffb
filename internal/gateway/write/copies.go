package write

import (
	"context"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A stagedPut is a put whose content is on the index's disks.
type stagedPut struct {
	command *wire.VersionCommand
	// documents and blobs go with the command's puts. A put that brings no content has no blob.
	documents []*picketv1.Document
	blobs     []content.Blob
	// firstContent is the id of the first blob, or 0.
	firstContent uint64
	layout       *fanout.Layout
	history      uint64
}

// confirmCopies comes between a put's commit and its acknowledgment. It makes sure that a majority of some shard
// holds the content of each version that the put made.
func (svc *Service) confirmCopies(ctx context.Context, put *stagedPut, result *wire.VersionResult) (err error) {
	var blobs []content.Blob
	var shards []int
	epoch := *put.command.Epoch
	// A repeated request gets the first one's result, and that one's gateway may have died before this step.
	if result.FirstContent != put.firstContent {
		if blobs, shards, err = svc.contentToRepeat(ctx, put, result.Versions); err != nil {
			return err
		}
		epoch = 0 // committed content needs no open epoch, and only a later one would replace a sound copy
	} else {
		for i, p := range put.command.Puts {
			if result.Versions[i] != 0 && put.blobs[i] != nil {
				blobs, shards = append(blobs, put.blobs[i]), append(shards, int(p.Version.Shard))
			}
		}
	}
	if err := svc.Index.Confirm(ctx, put.layout, put.history, epoch, blobs, shards); err != nil {
		return errUnconfirmed(err)
	}
	return nil
}

func errUnconfirmed(cause error) error {
	return refusal.Unavailable(refusal.NoMajority,
		"the put is recorded, but its content may have too few copies: send it again with the same request_id (%s)", refusal.Message(cause))
}

// committedDocument returns the content of the version that the first copy of a request made at some position. A put has
// that in its request. A patch has only what this attempt has read, which may be another version's text, so it reads again.
func (put *stagedPut) committedDocument(
	ctx context.Context, i int, version *wire.Version, read func(context.Context, string, *wire.Version) (*picketv1.Document, error),
) (*picketv1.Document, error) {
	if isPatch(put.command) {
		return read(ctx, put.command.Puts[i].Id, version)
	}
	return put.documents[i], nil
}

// contentToRepeat makes again the content of those of the first request's versions that are still live, and says where
// each was staged. A copy that is sent again may become the only one, so it must be whole. But a repeated load has
// found its documents unchanged, and embedded none. It does so now, unless there is no need to send them.
func (svc *Service) contentToRepeat(ctx context.Context, put *stagedPut, numbers []uint64) ([]content.Blob, []int, error) {
	versions, err := svc.stillLive(ctx, put.command.Puts, numbers)
	if err != nil {
		return nil, nil, err
	}
	live := &wire.VersionCommand{}
	var docs []*picketv1.Document
	var shards []int
	for i, version := range versions {
		if version == nil {
			continue
		}
		doc, err := put.committedDocument(ctx, i, version, loadBackend{svc}.Content)
		if err != nil {
			return nil, nil, errUnconfirmed(err)
		}
		live.Puts = append(live.Puts, &wire.VersionCommand_Put{Version: version})
		docs, shards = append(docs, doc), append(shards, int(version.Shard))
	}
	sealAll := func() (blobs []content.Blob) {
		for i, doc := range docs {
			blobs = append(blobs, svc.sealAgain(live.Puts[i].Version, doc))
		}
		return blobs
	}
	if svc.Index.IsConfirmed(sealAll(), shards) {
		return nil, nil, nil
	}
	embedder := &putEmbedder{Service: svc, vectors: map[string][]float32{}}
	if docs, err = embedder.withVectors(ctx, live, docs); err != nil {
		return nil, nil, err
	}
	return sealAll(), shards, nil
}

// sealAgain makes a committed version's content.
func (svc *Service) sealAgain(version *wire.Version, doc *picketv1.Document) content.Blob {
	if keys.Unmarked(version) { // its fingerprints may be taken from this copy, which is blanked afterwards
		version = proto.CloneOf(version)
		version.RetractedChunks = nil
	}
	return svc.seal(version, doc)
}

// stillLive returns the record of each put's document if its live version has the given number, and otherwise nil.
func (svc *Service) stillLive(
	ctx context.Context, puts []*wire.VersionCommand_Put, numbers []uint64,
) ([]*wire.Version, error) {
	store := svc.Stores[token.Versions]
	fence, err := store.Fence(ctx)
	if err != nil {
		return nil, err
	}
	req, positions := &wire.GetRequest{AtLeast: fence.Revision}, map[string]int{}
	for i, put := range puts {
		req.Keys, positions[put.Id] = append(req.Keys, keys.VersionKey(put.Id)), i
	}
	resp, err := store.Get(ctx, req)
	if err != nil {
		return nil, err
	}
	versions := make([]*wire.Version, len(puts))
	for _, op := range resp.Ops {
		version := &wire.Version{}
		if err := version.UnmarshalVT(op.Value); err != nil {
			return nil, err
		}
		if i := positions[string(keys.Name(op.Key))]; version.Number == numbers[i] && !version.Retracted {
			versions[i] = version
		}
	}
	return versions, nil
}
