package mirror

import (
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A patch, or a check that clears a title or some values, has a document indexed again although its text is the same. A
// shard that has not done so can't find it properly, and no recheck notices what was never proposed. So the mirror
// remembers the latest such changes, and a search asks whether its shards lack any that concern its user.

// A relabelling says that a shard lacks a document, or words of it, from one revision of the version store until another.
type relabelling struct {
	Doc         string
	From, Until uint64
}

// mostRelabellings bounds those that are remembered of one partition.
const mostRelabellings = 128

// relabellings are one partition's. Its fields are saved.
type relabellings struct {
	// Latest is sorted by Until. It is replaced and never changed, since a checkpoint may share it.
	Latest []relabelling
	// Forgotten spans those that have made room, and names no document.
	Forgotten relabelling
}

// noteVersion adds what a document's new record calls for. before is what its last record withheld. applying is as in
// state: while it is 0 there is no last record, and the new one must tell what may have come before it.
func (r *relabellings) noteVersion(doc []byte, v *wire.Version, before Title, isNewContent bool, applying uint64) {
	add := func(from, until uint64) { r.add(relabelling{string(doc), from, until}, applying) }
	if isNewContent && v.TextSince != 0 {
		add(0, v.Written)
	}
	switch checked := v.TitleCheck.GetWritten(); {
	case applying == 0 && checked > v.Written:
		add(v.Written, checked)
	case applying == 0 && checked > 0:
		add(0, checked)
	case isNewContent:
	case before.TitleWithheld && (before.WithheldValues.All || !keys.TitleWithheld(string(doc), v)):
		add(before.TitleChanged, applying)
	case before.WithheldValues.All:
		add(min(v.Written, before.ValuesChanged), applying)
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
	oldest := r.Latest[0]
	if r.Forgotten.Until == 0 {
		r.Forgotten.From = oldest.From
	}
	r.Latest = r.Latest[1:]
	r.Forgotten = relabelling{From: min(r.Forgotten.From, oldest.From), Until: max(r.Forgotten.Until, oldest.Until)}
}

// RelabelledUntil returns the revision of the version store that the index needs if it is to find every wanted document
// whose text it has already, or 0 if it needs no more. indexed gives the revision at which a partition was searched, and
// oldest the lowest of those. Only documents that the user may see count, unless the index is so far behind that their names are forgotten.
func (s *Snapshot) RelabelledUntil(oldest uint64, indexed func(keys.Bucket) uint64, isWanted func(doc string, revision uint64, isPatch bool) bool) (needed uint64) {
	now := s.Token.Pair[token.Versions].Revision
	for partition := 0; partition < keys.Partitions && oldest < now; partition++ {
		r := &s.state.retractions[partition].Relabellings
		if len(r.Latest) == 0 || r.Latest[len(r.Latest)-1].Until <= oldest {
			continue
		}
		at := indexed(keys.Partition(r.Latest[0].Doc))
		isLacked := func(one relabelling) bool { return one.From <= at && max(at, needed) < one.Until && one.Until <= now }
		for _, one := range slices.Backward(r.Latest) {
			if isLacked(one) && s.isFindable(one) && isWanted(one.Doc, one.Until, one.From == 0) {
				needed = one.Until
			}
		}
		if isLacked(r.Forgotten) {
			needed = r.Forgotten.Until
		}
	}
	return needed
}

// isFindable reports whether a current shard would find more of a relabelled document for the user.
func (s *Snapshot) isFindable(one relabelling) bool {
	latest, isVisible := s.Latest(one.Doc)
	return isVisible && (one.From == 0 || !latest.TitleWithheld || !latest.WithheldValues.All)
}
