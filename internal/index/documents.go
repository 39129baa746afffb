package index

import (
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/names"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A document is what a replica remembers of a live version's record.
type document struct{ content, digest uint64 }

// documents holds the live documents of the partitions that aren't off. It belongs to replica.mu.
type documents struct {
	names names.Table
	byKey map[uint64]document
	// partlyRetracted has the whole records of the few that have retracted chunks, or some of their label to erase.
	partlyRetracted map[blobstore.Slot]*wire.Version
}

func newDocuments() *documents {
	return &documents{byKey: map[uint64]document{}, partlyRetracted: map[blobstore.Slot]*wire.Version{}}
}

func (d *documents) set(name []byte, version *wire.Version, digest uint64) {
	d.byKey[d.names.Add(name)] = document{version.Content, digest}
	if !partOf(version).none() {
		d.partlyRetracted[blobstore.Slot{Doc: keys.HashBytes(name), ID: version.Content}] = version
	}
	if d.names.SweepDue(len(d.byKey)) {
		d.names.Sweep(func(key uint64) bool {
			_, live := d.byKey[key]
			return live
		})
	}
}

// remove returns what it removed, if anything.
func (d *documents) remove(name []byte) (doc document, found bool) {
	key, _ := d.names.Find(name)
	doc, found = d.byKey[key]
	delete(d.byKey, key)
	delete(d.partlyRetracted, blobstore.Slot{Doc: keys.HashBytes(name), ID: doc.content})
	return doc, found
}

// holds reports whether the slot is a live document's content.
func (d *documents) holds(slot blobstore.Slot) bool {
	for key := range d.names.WithHash(slot.Doc) {
		if doc, live := d.byKey[key]; live && doc.content == slot.ID {
			return true
		}
	}
	return false
}

func (d *documents) forget(partitions keys.Set) {
	for slot := range d.partlyRetracted {
		if partitions.Has(slot.Partition()) {
			delete(d.partlyRetracted, slot)
		}
	}
	for key := range d.byKey {
		if partitions.Has(keys.Bucket(key % keys.Partitions)) {
			delete(d.byKey, key)
		}
	}
}
