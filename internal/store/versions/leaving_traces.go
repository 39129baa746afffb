package versions

import (
	"bytes"
	"hash/crc32"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A command's result says which versions it has retracted and linked. Its gateway takes that to the permission store,
// in case this one goes back. See internal/backup/setback.

// A linkWatch is a store.Txn that remembers how the links were that it has changed.
type linkWatch struct {
	store.Txn
	before map[string][]byte
}

func (t *linkWatch) Set(key, value []byte) error {
	if err := t.watch(key); err != nil {
		return err
	}
	return t.Txn.Set(key, value)
}

func (t *linkWatch) Delete(key []byte) error {
	if err := t.watch(key); err != nil {
		return err
	}
	return t.Txn.Delete(key)
}

func (t *linkWatch) watch(key []byte) (err error) {
	if _, seen := t.before[string(key)]; seen || !bytes.HasPrefix(key, keys.AllLinksPrefix) {
		return nil
	}
	if t.before == nil {
		t.before = map[string][]byte{}
	}
	t.before[string(key)], _, err = t.Get(key)
	return err
}

// newLinks passes over a link that has only followed its giver to the next version.
func (t *linkWatch) newLinks() (links []*wire.RetractionTrace_Link, _ error) {
	type arrival struct {
		from, to string
		first    uint64
		kind     wire.MoveRecord_Kind
		awaited  bool
	}
	w, known := writer{tx: t.Txn}, map[arrival]bool{}
	parse := func(key string, value []byte) (_ arrival, last uint64) {
		from, to, first := keys.ParseLinkKey([]byte(key))
		move := w.parseMove(value)
		return arrival{from, to, first, move.Kind, move.Awaited}, move.Last
	}
	for key, value := range t.before {
		if a, _ := parse(key, value); len(value) > 0 {
			known[a] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(t.before)) {
		value, exists := w.get([]byte(key))
		if a, last := parse(key, value); exists && !known[a] {
			move := &wire.MoveRecord{Last: last, First: a.first, Kind: a.kind, Awaited: a.awaited}
			links = append(links, &wire.RetractionTrace_Link{From: a.from, To: a.to, Move: move})
		}
	}
	return links, w.err
}

// RetractionOf describes the retraction of some of a version's chunks, or of all if none are given.
func RetractionOf(id string, v *wire.Version, chunks []uint32) *wire.RetractionTrace_Retraction {
	return &wire.RetractionTrace_Retraction{
		Id: id, Number: v.Number, Chunks: slices.Compact(slices.Sorted(slices.Values(chunks))), Digest: crc32.ChecksumIEEE(v.Digest),
	}
}

// traceOf returns wire.VersionResult.Trace.
func traceOf(cmd *wire.VersionCommand, retractions []*wire.RetractionTrace_Retraction, watched *linkWatch) ([]byte, error) {
	links, err := watched.newLinks()
	if err != nil || len(retractions)+len(links) == 0 {
		return nil, err
	}
	marks := map[versionName][]byte{}
	for _, n := range cmd.Notes {
		if n.Learned.GetMarked() > 0 {
			marks[versionName{n.Id, n.Number}] = n.Learned.Marks
		}
	}
	for _, r := range retractions {
		r.Marks = crc32.ChecksumIEEE(marks[versionName{r.Id, r.Number}])
	}
	return (&wire.RetractionTrace{Retractions: retractions, Spare: cmd.Spare, Links: links}).MarshalVT()
}
