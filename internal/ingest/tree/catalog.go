package tree

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/traces"
)

// Lookups is what the rules ask of a cluster about all of its files, and not only those of the import.
type Lookups interface {
	// Files returns the records of the files of every root, served or not.
	Files(ctx context.Context) ([]*picketv1.StoredDocument, error)
	// Holders returns the files that have or had each of some traces. Those that are unread may have any.
	Holders(ctx context.Context, wanted traceset.Set) (found map[traceset.Trace][]Holder, unread []string, err error)
	// TracesOf leaves out the ids that are no stored files.
	TracesOf(ctx context.Context, ids []string) (map[string]traces.Stored, error)
	// Marks returns those of some files' retracted text.
	Marks(ctx context.Context, ids []string) (Marked, error)
	// Access takes "doc:ID" and "folder:ID". Where the cluster has no parent of an id, parentOf gives its folder's id, or "".
	Access(ctx context.Context, objects []string, parentOf func(id string) string) (map[string]Access, error)
}

// Marked is the retracted text of some files.
type Marked struct {
	// Of has the marks of their text, and Titles those of their titles.
	Of, Titles map[string]fingerprint.Marks
	// Unread has the files with more, which can't be marked while their shards are down.
	Unread []string
	// TakesQuotations is false until the cluster's upgrade is finalized.
	TakesQuotations bool
}

// A Holder is a file that has or had a trace.
type Holder = tracecache.Holder

// Access is what opens and closes a document or folder, over its whole chain.
type Access struct {
	// Walls and Viewers are sorted subjects. Walls also has a description of each limit, since those are compared alike.
	// A viewer with an end is written as that limit is, so that it stands for no viewer who reads for longer.
	Walls, Viewers []string
	Level          uint32
	// Gates has the sorted keys.GateMeaning of a connected share's own rules. They are not among Walls, and follow no file.
	// All shares have one viewer, since their gates say who reads.
	Gates []string
	// Held says that the document is on legal hold.
	Held bool
	// Unplaced says that some of the chain is only what its path would give, so that it may not have those viewers yet.
	Unplaced bool
	// Pinned has the objects in the chain with a standing revocation, or with a parent that doesn't just mirror their place.
	Pinned []string
	// Excludes says that a viewer in the chain has an end or is revoked.
	Excludes bool
	// Provisional says that some wall or level in the chain has come with an open question.
	Provisional bool
	// Hidden says that the key may not read permissions. Only Held is then known.
	Hidden bool
}

// HasHonestTimes reports whether one of the import's files lies on a file system whose times no program can set.
func (t *Tree) HasHonestTimes(id string) bool {
	name, _ := t.pathOf(id)
	return IdentityAt(name) != ""
}

// SharedIdentity is FileIdentity for a share's file, whose status on disk doesn't tell of a change in that. Any other's is 0.
func (t *Tree) SharedIdentity(id string) uint64 {
	if t.shareOf(id) == nil {
		return 0
	}
	return t.FileIdentity(id)
}

// FileIdentity returns what the record of one of the import's files keeps of its inode and birth, or 0.
func (t *Tree) FileIdentity(id string) uint64 { return traces.Identity(t.identityOf(id)) }
