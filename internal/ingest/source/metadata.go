package source

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// pairs gathers the metadata of a Parquet row's document or chunk. A map gives all its keys, then all its values.
type pairs struct {
	keys, values []string
	lists        metadata.Lists
}

func ofDocument(r *row) *pairs { return &r.metadata }
func ofChunk(r *row) *pairs    { return &r.chunkMetadata }

// asMap returns nil if there are no keys.
func (p *pairs) asMap() (map[string]string, error) {
	if len(p.keys) != len(p.values) {
		return nil, errors.New("a metadata key has no value")
	}
	if len(p.keys) == 0 {
		return nil, nil
	}
	values := make(map[string]string, len(p.keys))
	for i, key := range p.keys {
		if earlier, ok := values[key]; ok && earlier != p.values[i] {
			return nil, fmt.Errorf("the metadata has two values for %q", key)
		}
		values[key] = p.values[i]
	}
	return values, nil
}

func (r *row) finishMetadata() (err error) {
	for key := range r.chunkMetadata.lists {
		return fmt.Errorf("%q is a list, which only a document's metadata may have", key)
	}
	r.doc.MetadataLists = r.metadata.lists
	if r.doc.Metadata, err = r.metadata.asMap(); err == nil {
		r.chunk.Metadata, err = r.chunkMetadata.asMap()
	}
	return err
}

// itemNames are what writers call the items of a list.
var itemNames = []string{"element", "item", "array", "array_element"}

const takesValues = "strings, numbers, dates, timestamps, booleans or lists of them"

// metadataColumn reads a field of a struct, or the keys or values of a map.
func metadataColumn(leaf parquet.LeafColumn, zone *time.Location, into func(*row) *pairs) column {
	spell, field := valueSpellerFor(leaf.Node.Type(), zone), leaf.Path[len(leaf.Path)-1]
	inMap := leaf.MaxRepetitionLevel == 1
	switch {
	case inMap && field == "key":
		return spelt(spell, func(r *row, key string) { into(r).keys = append(into(r).keys, key) })
	case inMap && field == "value":
		return spelt(spell, func(r *row, value string) { into(r).values = append(into(r).values, value) })
	case len(leaf.Path) < 2:
		return nil
	}
	leaf.Path = leaf.Path[1:]
	return valueColumn(leaf.Path[0], leaf, zone, into)
}

// valueColumn reads a value, or a list of them, as the metadata of one key.
func valueColumn(key string, leaf parquet.LeafColumn, zone *time.Location, into func(*row) *pairs) column {
	spell, halves := valueSpellerFor(leaf.Node.Type(), zone), holdsHalves(leaf.Node.Type())
	isList := leaf.MaxRepetitionLevel == 1 && len(leaf.Path) <= 3 &&
		(len(leaf.Path) == 1 || slices.Contains(itemNames, leaf.Path[len(leaf.Path)-1]))
	if spell == nil || !isList && (len(leaf.Path) > 1 || leaf.MaxRepetitionLevel > 0) {
		return nil
	}
	return func(r *row, values []parquet.Value) error {
		var texts []string
		for _, v := range values {
			if v.IsNull() || isNaN(v) || halves && isNaN(parquet.FloatValue(float16Of(v))) {
				continue
			}
			text, err := spell(v)
			if err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			texts = append(texts, text)
		}
		switch p := into(r); {
		case len(texts) == 0:
		case !isList:
			p.keys, p.values = append(p.keys, key), append(p.values, texts[0])
		case p.lists == nil:
			p.lists = metadata.Lists{key: metadata.List(texts...)}
		default:
			p.lists[key] = metadata.List(texts...)
		}
		return nil
	}
}

// isNaN tells what pandas writes for a missing number.
func isNaN(v parquet.Value) bool {
	return v.Kind() == parquet.Double && math.IsNaN(v.Double()) ||
		v.Kind() == parquet.Float && math.IsNaN(float64(v.Float()))
}

// valueSpellerFor is spellerFor, with the types that make a poor id and good metadata.
func valueSpellerFor(t parquet.Type, zone *time.Location) speller {
	if holdsHalves(t) {
		return func(v parquet.Value) (string, error) { return spellFloat(float64(float16Of(v)), 32, 1<<11) }
	}
	exact := spellerFor(t)
	switch t.Kind() {
	case parquet.Boolean:
		return func(v parquet.Value) (string, error) { return strconv.FormatBool(v.Boolean()), nil }
	case parquet.Float:
		return func(v parquet.Value) (string, error) { return spellFloat(float64(v.Float()), 32, 1<<24) }
	case parquet.Double:
		return func(v parquet.Value) (string, error) { return spellFloat(v.Double(), 64, 1<<53) }
	default:
	}
	read := timeReaderFor(t, zone)
	if exact != nil || read == nil {
		return exact
	}
	return func(v parquet.Value) (string, error) {
		at, err := read(v)
		if err != nil {
			return "", err
		}
		return at.UTC().Format(time.RFC3339Nano), nil
	}
}

func spellFloat(x float64, bits int, limit float64) (string, error) {
	if text, finite := metadata.FormatFloat(x, bits); finite && x != math.Trunc(x) {
		return text, nil
	}
	return spellWhole(x, limit)
}

// sameMetadata reports whether a later row repeats its document's metadata or leaves it out.
func sameMetadata(later, first *picketv1.Document) bool {
	for key, list := range later.MetadataLists {
		if !slices.Equal(metadata.Items(list), metadata.Items(first.MetadataLists[key])) {
			return false
		}
	}
	return later.Metadata == nil || maps.Equal(later.Metadata, first.Metadata)
}
