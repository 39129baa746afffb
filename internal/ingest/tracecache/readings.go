package tracecache

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
)

// A Reading is what a file was like when an import last loaded it. The cache has one only while loading that file again
// would change nothing: it is dropped with any change to the record, and whenever the cache starts over.
type Reading struct {
	// Status stands for the file's size, times and inode, and for the program that read it.
	Status uint64
	// IsConclusive says that any change to what the file holds would change its status too.
	IsConclusive bool
	Digest       [16]byte
	// Subject stands for that of a message.
	Subject traceset.Trace
}

// A reading of release 0.4.0 has no subject.
const readingSize, subjectSize = 8 + 1 + 16, 8

func (r Reading) encode() []byte {
	b := append(binary.BigEndian.AppendUint64(make([]byte, 0, readingSize+subjectSize), r.Status), 0)
	if r.IsConclusive {
		b[8] = 1
	}
	return binary.BigEndian.AppendUint64(append(b, r.Digest[:]...), uint64(r.Subject))
}

// Readings returns those of all files, by id, as of now.
func (c *Cache) Readings(ctx context.Context) (readings map[string]Reading, err error) {
	err = c.use(func() error {
		if readings = map[string]Reading{}; c.db.dir == "" {
			return nil
		}
		if err := c.refresh(ctx); err != nil {
			return err
		}
		return c.db.scan([]byte{fileKey}, func(id, b []byte) error {
			if len(b) == readingSize { // its file is read again anyway
				return nil
			} else if len(b) != readingSize+subjectSize {
				return errors.New("a reading is malformed")
			}
			subject := traceset.Trace(binary.BigEndian.Uint64(b[readingSize:]))
			readings[string(id)] = Reading{binary.BigEndian.Uint64(b), b[8] == 1, [16]byte(b[9:]), subject}
			return nil
		})
	})
	return readings, err
}

// Disturbed returns a test of whether a file's reading may have been dropped since the cache first caught up.
func (c *Cache) Disturbed(ctx context.Context) (isDisturbed func(id string) bool, err error) {
	err = c.use(func() error {
		err := c.refresh(ctx)
		changed, all := maps.Clone(c.changed), c.hasStartedOver
		isDisturbed = func(id string) bool { return all || changed[id] }
		return err
	})
	return isDisturbed, err
}

// Settle takes in what an import has written, with the offers and readings that go with that, so that the next needn't.
func (c *Cache) Settle(ctx context.Context, readings map[string]Reading) error {
	return c.use(func() error {
		if c.db.dir == "" {
			return nil
		}
		if err := c.refresh(ctx); err != nil {
			return err
		}
		lacking, err := c.db.lackingText()
		if err == nil {
			_, err = c.db.takeOffers(lacking)
		}
		if err == nil && !c.hasStartedOver { // or else they were loaded into another history
			err = c.db.putReadings(readings)
		}
		if err != nil {
			return err
		}
		return c.db.dropAll(offerKey)
	})
}

func (d *database) putReadings(readings map[string]Reading) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(readings)), changedAtOnce) {
		err := d.write(func(b *pebble.Batch) error {
			for _, id := range ids {
				encoded, err := d.get(keyOf(recordKey, id))
				var record picketv1.StoredDocument
				if err = errors.Join(err, record.UnmarshalVT(encoded)); err != nil {
					return err
				}
				if r := readings[id]; isPlain(&record) && bytes.Equal(record.GetDigest(), r.Digest[:]) {
					_ = b.Set(keyOf(fileKey, id), r.encode(), nil) // only an indexed batch can fail
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isPlain reports whether a file is served whole, and has no retracted text that each load must judge again.
func isPlain(doc *picketv1.StoredDocument) bool {
	return doc.GetOrigin() == picketv1.Origin_ORIGIN_FILE && !doc.GetWithdrawn() && doc.GetMovedTo() == "" &&
		!doc.GetRetracted() && !doc.GetHasRetractions() && len(doc.GetSketch()) > 0
}
