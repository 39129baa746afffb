package index

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// An erasure is the part of a blob that no node is to keep: all of it, some chunks and perhaps its title, or nothing.
type erasure struct {
	whole  bool
	chunks []uint32
	// untitledSeal is set if the title is to go. See content.Blob.Untitled.
	untitledSeal []byte
}

// partOf returns what is to be erased of a live version, which may be nil.
func partOf(version *wire.Version) erasure {
	return erasure{chunks: version.GetRetractedChunks(), untitledSeal: version.GetTitleCheck().GetUntitledSeal()}
}

// parts counts the chunks, and the title as one more.
func (e erasure) parts() int { return len(e.chunks) + min(1, len(e.untitledSeal)) }

func (e erasure) none() bool { return !e.whole && e.parts() == 0 }

// isDone reports whether a blob lacks the chunks and the title already.
func (e erasure) isDone(blob content.Blob) bool {
	return blob.AreBlank(e.chunks) && (len(e.untitledSeal) == 0 || blob.Title() == "")
}

// erasable alone decides what text may be erased from a disk, or left out of a copy. It is given a blob, the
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
