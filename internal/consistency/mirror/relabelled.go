package mirror

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A patch has a document indexed again although its text is the same. A shard that has not done so can't find it properly,
// and no recheck notices what was never proposed. So the mirror remembers the latest patches, and a search asks whether
// its shards lack any that concern its user.

// A relabelling says that a shard lacks a document, or words of it, until a revision of the version store.
type relabelling struct {
	Doc   string
	Until uint64
}

// mostRelabellings bounds those that are remembered of one partition.
const mostRelabellings = 128

// relabellings are one partition's. Its fields are saved.
type relabellings struct {
	// Latest is sorted by Until. It is replaced and never changed, since a checkpoint may share it.
	Latest []relabelling
	// Forgotten covers those that have made room, and names no document.
	Forgotten relabelling
}

// noteVersion adds what a document's new record calls for. applying is as in state.
func (r *relabellings) noteVersion(doc []byte, v *wire.Version, isNewContent bool, applying uint64) {
	if isNewContent && v.TextSince != 0 {
		r.add(relabelling{string(doc), v.Written}, applying)
	}
}

func (r *relabellings) add(next relabelling, applying uint64) {
	// A restored record may name a revision of another history, which must not crowd out those of this one.
	isForeign := func(one relabelling) bool { return applying > 0 && one.Until > applying }
	if isForeign(r.Forgotten) {
		r.Forgotten = relabelling{}
	}
	at, _ := slices.BinarySearchFunc(r.Latest, next.Until, func(one relabelling, until uint64) int { return cmp.Compare(one.Until, until) })
	r.Latest = slices.DeleteFunc(slices.Concat(r.Latest[:at], []relabelling{next}, r.Latest[at:]), isForeign)
	if len(r.Latest) <= mostRelabellings {
		return
	}
	r.Forgotten.Until = max(r.Forgotten.Until, r.Latest[0].Until)
	r.Latest = r.Latest[1:]
}

// RelabelledUntil returns the revision of the version store that the index needs if it is to find every wanted document
// whose text it has already, or 0 if it needs no more. indexed gives the revision at which a partition was searched, and
// oldest the lowest of those. Only documents that the user may see count, unless the index is so far behind that their names are forgotten.
func (s *Snapshot) RelabelledUntil(oldest uint64, indexed func(keys.Bucket) uint64, isWanted func(doc string, revision uint64) bool) (needed uint64) {
	now := s.Token.Pair[token.Versions].Revision
	for partition := 0; partition < keys.Partitions && oldest < now; partition++ {
		r := &s.state.retractions[partition].Relabellings
		if len(r.Latest) == 0 || r.Latest[len(r.Latest)-1].Until <= oldest {
			continue
		}
		at := indexed(keys.Partition(r.Latest[0].Doc))
		isLacked := func(one relabelling) bool { return max(at, needed) < one.Until && one.Until <= now }
		for _, one := range slices.Backward(r.Latest) {
			if isLacked(one) && s.isVisible(one.Doc) && isWanted(one.Doc, one.Until) {
				needed = one.Until
			}
		}
		if isLacked(r.Forgotten) {
			needed = r.Forgotten.Until
		}
	}
	return needed
}

func (s *Snapshot) isVisible(doc string) bool {
	_, ok := s.Latest(doc)
	return ok
}
