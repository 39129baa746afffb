package versions

import (
	"bytes"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// Releases up to 0.3.0 gave old ids no present ids. Steps of the upgrade do, once the protocol that has them is in force.

func needsPresentIDs(view *state.View) (bool, error) {
	if view.Position.ProtocolInForce() < wire.LoadsProtocol {
		return false, nil
	}
	found, err := view.Get([][]byte{keys.PresentIDsKey}, nil)
	if err != nil || len(found) > 0 {
		return err == nil && keys.BucketOf(found[0].Value) < keys.Partitions, err
	}
	first, _, err := view.Scan(keys.NewSet(keys.BucketOf(keys.AllLinksPrefix)), keys.AllLinksPrefix, 1)
	return len(first) > 0 && bytes.HasPrefix(first[0].Key, keys.AllLinksPrefix), err
}

// noteFirstLink comes before a link is saved or changed. A store that has had none needs no step.
func (w *writer) noteFirstLink() {
	if !w.isProtocol7() || w.linking.hasLinked {
		return
	}
	w.linking.hasLinked = true
	if _, isBegun := w.get(keys.PresentIDsKey); !isBegun && !w.hasPrefix(keys.AllLinksPrefix) {
		w.set(keys.PresentIDsKey, keys.Bucket(keys.Partitions).Key(""))
	}
}

// locateSome takes one step.
func (w *writer) locateSome() {
	next, k := keys.Bucket(0), w.newLocator()
	k.isUpgrade = true
	if value, ok := w.get(keys.PresentIDsKey); ok {
		next = keys.BucketOf(value)
	}
	for read := 0; next < keys.Partitions && read < recordsAStep && w.err == nil; next++ {
		for _, op := range w.scan(next.Key("")) {
			id := string(keys.Name(op.Key))
			if read++; w.hasPrefix(keys.LinksFromPrefix(id)) && k.locate(id) && k.mayBeRest(id) {
				w.noteLine(id)
			}
		}
	}
	w.set(keys.PresentIDsKey, next.Key(""))
}
