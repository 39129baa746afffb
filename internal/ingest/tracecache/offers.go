package tracecache

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// An offer waits beside its file's entry, which still has the traces of the stored version.

func (d *database) putOffers(offers []Offer) error {
	return d.write(func(b *pebble.Batch) error {
		for _, o := range offers {
			text := appendText(nil, stampOfDigest(o.Digest), &picketv1.StoredDocument{Traces: o.Traces.Numbers()})
			_ = b.Set(keyOf(offerKey, o.ID), text, nil) // only an indexed batch can fail
		}
		return nil
	})
}

func (d *database) wants(id string, digest []byte) (bool, error) {
	stored, err := d.get(keyOf(entryKey, id))
	s := stampOfDigest(digest)
	return len(stored) < numberSize || !bytes.HasPrefix(stored[numberSize:], s[:]), err
}

// takeOffers returns those of some files that still lack the traces of their text.
func (d *database) takeOffers(ids []string) (lacking []string, err error) {
	err = d.change(slices.Compact(slices.Sorted(slices.Values(ids))), func(id string, e entry) (entry, error) {
		if !e.lacksText() {
			return e, nil
		}
		offer, err := d.get(keyOf(offerKey, id))
		if err != nil {
			return e, err
		}
		s, text, err := parseText(offer)
		if text != nil && s == d.stampOf(e.record) {
			e.stamp, e.text = s, text
		} else {
			lacking = append(lacking, id)
		}
		return e, err
	})
	return lacking, err
}
