package gate

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// maxAttempts bounds the snapshots that one read tries, for a document that keeps changing under it.
const maxAttempts = 32

// A Fetcher gets a version's content from the index. shard is the one that its record names.
type Fetcher func(ctx context.Context, key content.Key, shard int, retracted []uint32) (Content, error)

// Document returns what the user may see of a document's latest version.
func (r *Read) Document(ctx context.Context, id string, fetch Fetcher) (resp *picketv1.GetDocumentResponse, err error) {
	r.BeginFence()
	early, err := r.fetchEarly(ctx, id, fetch)
	if err != nil {
		return nil, err
	}
	defer early.drop()
	var unfetched mirror.Version // the version whose content could not be had
	for range maxAttempts {
		var latest mirror.Version
		var visible []bool
		var found bool
		if err := r.At(ctx, func(snap *Snapshot) {
			r.bound = snap.token
			latest, visible, found = snap.state.Document(id)
		}); err != nil {
			return nil, err
		}
		if !found {
			return nil, refusal.New(connect.CodeNotFound, refusal.Unknown, "no document %q that %q may see", id, r.user)
		}
		var current bool
		resp, current, err = r.gate.showVersion(ctx, id, latest, visible, early.orElse(fetch))
		if err == nil && current {
			resp.Snapshot = r.gate.tokens.Encode(r.bound)
			return resp, nil
		}
		if err == nil {
			err = refusal.Unavailable(refusal.Unreachable, "%q changed while it was being read", id)
		}
		same := unfetched.Number == latest.Number && len(unfetched.RetractedChunks) == len(latest.RetractedChunks)
		if same || refusal.ReasonOf(err) == refusal.Overload {
			break
		}
		unfetched = latest // it may have been superseded or retracted, and erased, meanwhile
		r.BeginFence()
	}
	return nil, err
}

// showVersion fetches a version, and takes out the chunks that are not visible and the labels that are withheld.
// If current is false, the version was found to have been replaced, and more of its metadata may be withheld than must be.
func (g *Gate) showVersion(
	ctx context.Context, id string, v mirror.Version, visible []bool, fetch Fetcher,
) (resp *picketv1.GetDocumentResponse, current bool, err error) {
	key := content.Key{Doc: id, ID: v.Content}
	fetched, err := fetch(ctx, key, v.Shard, v.RetractedChunks)
	if err != nil {
		return nil, false, err
	}
	blob := fetched.blob
	if blob == nil || !blob.Is(key) {
		return nil, false, content.ErrBadSeal
	}
	if v.TitleWithheld {
		blob = blob.Untitled()
	}
	doc := blob.Document()
	lacksTitleForNow := v.TitleWithheld && v.WithheldValues.All && fetched.blob.Title() != ""
	current = g.checkValues(ctx, id, &v)
	resp = &picketv1.GetDocumentResponse{
		Document: doc, Version: v.Number, TitleWithheld: v.TitleWithheld, MetadataWithheld: v.WithheldValues.Withholds(doc),
	}
	doc.Incomplete = lacksTitleForNow || v.WithheldValues.All && resp.MetadataWithheld
	v.WithheldValues.RemoveFrom(doc)
	doc.Title = cmp.Or(doc.Title, v.TitleInstead)
	for i := range doc.Chunks {
		if i >= len(visible) || !visible[i] {
			doc.Chunks[i] = &picketv1.Chunk{}
		}
	}
	if g.tiesVectors && protocol.InForce(wire.RulesProtocol) {
		embed.TieVectors(doc)
	}
	if v.Expires != access.Never {
		doc.ExpiresAt = timestamppb.New(time.UnixMicro(v.Expires))
	}
	return resp, current, nil
}
