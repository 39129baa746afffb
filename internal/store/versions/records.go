package versions

import (
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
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

// load returns the zero Version for a document that never had one. It does so for a kept copy too, and save refuses
// one, so that only retention.go can change a copy, whatever a command or a record names.
func (w *writer) load(id string) *wire.Version {
	v := &wire.Version{}
	if w.isOutOfReach(id) {
		return v
	}
	if value, ok := w.get(keys.VersionKey(id)); ok && w.err == nil {
		w.err = v.UnmarshalVT(value)
	}
	return v
}

// isOutOfReach is false for the entries of release 0.1.1, which could reach a copy, and have on other replicas.
func (w *writer) isOutOfReach(id string) bool { return keys.IsCopy(id) && !w.protocol2 }

func (w *writer) save(id string, v *wire.Version) {
	if w.isOutOfReach(id) {
		w.conflicts = append(w.conflicts, strconv.Quote(id)+" is a kept version's copy")
		return
	}
	if !w.protocol2 {
		w.storeMarksApart(id, v)
	}
	w.setMessage(keys.VersionKey(id), v)
}
