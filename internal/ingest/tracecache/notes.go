package tracecache

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/ingest/source"
)

// A Note is what an import has said of a file: its reader's doubts, or why it gave no text. It depends on no record.
type Note struct {
	// Status and IsConclusive are as in Reading.
	Status       uint64   `json:",omitempty"`
	IsConclusive bool     `json:",omitempty"`
	Doubts       []string `json:",omitempty"`
	// Mark is the source.Mark of a file that gave no text.
	Mark string `json:",omitempty"`
	source.Verdict
}

// Notes returns all of them, by the names that the importer has given them.
func (c *Cache) Notes() (notes map[string]Note, err error) {
	err = c.use(func() error {
		notes = map[string]Note{}
		return c.db.scan([]byte{noteKey}, func(name, value []byte) error {
			var note Note
			err := json.Unmarshal(value, &note)
			notes[string(name)] = note
			return err
		})
	})
	return notes, err
}

// ChangeNotes deletes those that are nil.
func (c *Cache) ChangeNotes(changes map[string]*Note) error {
	return c.use(func() error {
		for names := range slices.Chunk(slices.Sorted(maps.Keys(changes)), changedAtOnce) {
			err := c.db.write(func(b *pebble.Batch) error {
				for _, name := range names {
					if changes[name] == nil {
						_ = b.Delete(keyOf(noteKey, name), nil) // only an indexed batch can fail
						continue
					}
					encoded, _ := json.Marshal(changes[name]) // these types always encode
					_ = b.Set(keyOf(noteKey, name), encoded, nil)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
