package index

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An erasure is the part of a blob that no node is to keep: all of it, some chunks and perhaps some of its label, or nothing.
type erasure struct {
	whole  bool
	chunks []uint32
	label  *wire.LabelErasure
}

// partOf returns what is to be erased of a live version, which may be nil.
func partOf(version *wire.Version) erasure {
	return erasure{chunks: version.GetRetractedChunks(), label: version.GetLabelErasure()}
}

// parts measures how much that is. It rises with each chunk, title or value that is added.
func (e erasure) parts() int {
	parts := len(e.chunks) + len(e.label.GetValues()) + min(1, len(e.label.GetChunks()))
	if e.label.GetTitle() {
		parts++
	}
	return parts
}

func (e erasure) none() bool { return !e.whole && e.parts() == 0 }

// isDone reports whether a blob lacks all of that already.
func (e erasure) isDone(blob content.Blob) bool {
	return blob.AreBlank(e.chunks) && blob.IsErased(e.label)
}

// erasable alone decides what text may be erased from a disk, once it has been marked. It is given a blob, the
// record of its document (nil if there is none), and the history and staging epoch of the revision with that record.
func erasable(blob blobstore.Held, version *wire.Version, now blobstore.Tag) erasure {
	if version == nil || version.Content != blob.Slot.ID {
		// It is superseded, or was never committed. Until its epoch closes, it still could be.
		closed := token.SameOrigin(blob.Tag.History, now.History) && keys.EpochClosed(blob.Tag.Epoch, now.Epoch)
		return erasure{whole: closed}
	}
	if version.Retracted {
		return erasure{whole: true}
	}
	return partOf(version)
}

// leftOutOfCopies returns the chunks that a new copy of a live version, which may be nil, is made without.
// Text that is yet to be marked is copied, and erased later: a gateway marks it from whichever copy answers first.
func leftOutOfCopies(version *wire.Version) []uint32 {
	if keys.Unmarked(version) {
		return nil
	}
	return version.GetRetractedChunks()
}
