package index

import (
	"bytes"
	"slices"
	"time"

	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// consultSize keeps each read of the store too brief to be hedged, or to hold up a fence.
const consultSize = 32

// A reading is what one revision of the version store says about some documents.
type reading struct {
	// now is the store's history and staging epoch.
	now blobstore.Tag
	// wentBack says that the store has lost writes that picket release has yet to look into, so its records condemn nothing.
	wentBack bool
	// pins are the keys of the unexpired pins: the backups that are running.
	pins     []string
	versions map[string]*wire.Version // by the document's id
}

// committedBy returns a revision that has the commit of each blob that was staged after its commit. Such a blob has the
// epoch 0, which is closed at any revision, so a record that is older than its commit would condemn it.
func (r *replica) committedBy(blobs []blobstore.Held) (uint64, error) {
	if !slices.ContainsFunc(blobs, func(held blobstore.Held) bool { return held.Tag.Epoch == 0 }) {
		return 0, nil
	}
	fence, err := r.Versions.Fence(r.ctx)
	return fence.GetRevision(), err
}

// consult reads the records of some documents, at a revision no older than the replica's, nor than atLeast.
func (r *replica) consult(docs []string, atLeast uint64) (*reading, error) {
	req := &wire.GetRequest{
		Keys: [][]byte{keys.EpochKey, keys.LossKey, keys.UncheckedLossKey}, Prefixes: [][]byte{keys.PinPrefix},
		AtLeast: max(atLeast, r.view.Load().applied.GetRevision()),
	}
	for _, doc := range docs {
		req.Keys = append(req.Keys, keys.VersionKey(doc))
	}
	resp, err := r.Versions.Get(r.ctx, req)
	if err != nil {
		return nil, err
	}
	read := &reading{versions: map[string]*wire.Version{}}
	read.now.History = resp.GetPosition().GetPoint().GetHistory()
	for _, op := range resp.Ops {
		switch {
		case bytes.Equal(op.Key, keys.EpochKey):
			read.now.Epoch = keys.ParseEpoch(op.Value)
		case bytes.Equal(op.Key, keys.LossKey), bytes.Equal(op.Key, keys.UncheckedLossKey):
			read.wentBack = true
		case bytes.HasPrefix(op.Key, keys.PinPrefix):
			if time.Now().Before(keys.ParsePin(op.Value)) {
				read.pins = append(read.pins, string(op.Key))
			}
		default:
			version := &wire.Version{}
			if err := version.UnmarshalVT(op.Value); err != nil {
				return nil, err
			}
			read.versions[string(keys.Name(op.Key))] = version
		}
	}
	return read, nil
}
