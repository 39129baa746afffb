package versions

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// The writer keeps the first error of a read or a write, and after that does neither.

func (w *writer) get(key []byte) (value []byte, ok bool) {
	if w.err == nil {
		value, ok, w.err = w.tx.Get(key)
	}
	return value, ok
}

func (w *writer) set(key, value []byte) {
	if w.err == nil {
		w.err = w.tx.Set(key, value)
	}
}

func (w *writer) setMessage(key []byte, message interface{ MarshalVT() ([]byte, error) }) {
	if w.err == nil {
		var value []byte
		value, w.err = message.MarshalVT()
		w.set(key, value)
	}
}

func (w *writer) delete(key []byte) {
	if w.err == nil {
		w.err = w.tx.Delete(key)
	}
}

func (w *writer) scan(prefix []byte) (found []*wire.Op) {
	if w.err == nil {
		w.err = w.tx.Scan(prefix, func(key, value []byte) {
			found = append(found, &wire.Op{Key: slices.Clone(key), Value: slices.Clone(value)})
		})
	}
	return found
}

func (w *writer) hasPrefix(prefix []byte) bool {
	has, err := w.tx.HasPrefix(prefix)
	w.err = cmp.Or(w.err, err)
	return has
}

func sortedSet(ids []string) []string { return slices.Compact(slices.Sorted(slices.Values(ids))) }

// load returns the zero Version for a document that never had one. It does so for a kept copy too, and save refuses
// one, so that only retention.go can change a copy, whatever a command or a record names.
func (w *writer) load(id string) *wire.Version {
	v := &wire.Version{}
	if w.isOutOfReach(id) {
		return v
	}
	value, ok := w.get(keys.VersionKey(id))
	switch {
	case !ok || w.err != nil:
	case w.linking.giver.record != nil && bytes.Equal(value, w.linking.giver.value):
		v = w.linking.giver.copy()
	default:
		if w.err = v.UnmarshalVT(value); len(v.Transfers)+len(v.AlsoMovedTo) > manyTransfers {
			w.linking.giver = decodedGiver{value: value, record: v, transfers: v.Transfers, places: v.AlsoMovedTo}
			v.Transfers, v.AlsoMovedTo = nil, nil
			v = w.linking.giver.copy()
		}
	}
	return v
}

// manyTransfers is how many make a record worth decoding only once.
const manyTransfers = 32

// A decodedGiver is the record of a file that has given text to many others, each of which has it loaded several times.
// Those loads share its long lists, so whoever changes one must copy it first.
type decodedGiver struct {
	value     []byte
	record    *wire.Version
	transfers []*wire.Transfer
	places    []string
}

func (g *decodedGiver) copy() *wire.Version {
	v := proto.CloneOf(g.record)
	v.Transfers, v.AlsoMovedTo = slices.Clip(g.transfers), slices.Clip(g.places)
	return v
}

// isOutOfReach is false for the entries of release 0.1.1, which could reach a copy, and have on other replicas.
func (w *writer) isOutOfReach(id string) bool { return keys.IsCopy(id) && !w.protocol2 }

func (w *writer) save(id string, v *wire.Version) {
	if !w.protocol3 && (retracted(v) || keys.HasRetractions(v)) {
		w.withRetractions = append(w.withRetractions, versionName{id, v.Number})
	}
	if w.isOutOfReach(id) {
		w.conflicts = append(w.conflicts, strconv.Quote(id)+" is a kept version's copy")
		return
	}
	if !w.protocol2 {
		w.storeMarksApart(id, v)
	}
	w.noteWrittenBeforeMoves(id, v)
	w.setMessage(keys.VersionKey(id), v)
}
