package fanout

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// No shard ever learns that a departure has closed a folder, so naming the folder can save very many calls. But a shard that is
// behind would also skip what has since left the folder or been granted below it, and that loss would tell that a hidden
// document is near the query. So a folder is named only to a shard that has every change up to a snapshot at which it was
// closed. See journal/closed-folders-tell-of-hidden-text.md.

// closedFolders is that part of a skip.
type closedFolders struct {
	// closedAt has, for each folder's id, the permission store's point in such a snapshot.
	closedAt map[string]token.Point
	// needed is what a replica must have, given those that the latest request named.
	needed token.Pair
}

// CloseFolder notes that a folder did not admit the user at a point of the permission store. It reports whether the folder is new.
func (c *Candidate) CloseFolder(id []byte, at token.Point) bool {
	f := &c.source.mistakes().folders
	if _, known := f.closedAt[string(id)]; known {
		return false
	}
	if f.closedAt == nil {
		f.closedAt = map[string]token.Point{}
	}
	f.closedAt[string(id)] = at
	return true
}

// tellFolders adds to a request the folders that the shard, by its latest reply, may be told of.
func (from *source) tellFolders(req *wire.ShardSearchRequest) {
	if from.skip == nil || from.progress == nil || !mayNameFolders(req) {
		return
	}
	f, has := &from.skip.folders, pairOf(from.progress)
	f.needed = token.Pair{}
	for id, at := range f.closedAt {
		if need := (token.Pair{token.Permissions: at}); has.Covers(need) {
			req.ClosedFolders = append(req.ClosedFolders, []byte(id))
			if !f.needed.Covers(need) {
				f.needed = need
			}
		}
	}
}

// mayNameFolders reports whether a request is by a vector alone. Any other promises particular chunks.
func mayNameFolders(req *wire.ShardSearchRequest) bool {
	return len(req.Vector) > 0 && req.Keywords == nil && len(req.Selection.GetWhere()) == 0
}

// checkFolders has the shard asked again, in a call that isn't counted, if the replica that answered was further behind than the last.
func (from *source) checkFolders() {
	if s := from.skip; s != nil && from.progress != nil && !pairOf(from.progress).Covers(s.folders.needed) {
		from.ceiling = unbounded
		s.add(mistake{kind: skippedTooMuch, number: int64(len(s.order))})
	}
}
