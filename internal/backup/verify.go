package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Verify reads a whole backup, and returns its manifest if it can be restored.
func Verify(ctx context.Context, dir string) (*Manifest, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	return m, verifyRecords(ctx, dir, m, nil)
}

// verifyRecords also gives the content of each live document to inspect, unless that is nil.
func verifyRecords(ctx context.Context, dir string, m *Manifest, inspect func(*picketv1.Document)) error {
	for _, s := range token.Stores {
		path := filepath.Join(dir, fileNames[s])
		err := readRecords(ctx, path, *m.part(s), func(e entry) (err error) {
			switch {
			case bytes.Equal(e.key, keys.ArchiveClearedKey): // release 0.3.0 copies it during an upgrade, and it clears no other cluster
			case !belongs(s, e.key):
				err = errors.New("it doesn't belong in a backup")
			case s == token.Versions && keys.BucketOf(e.key) == keys.Roots:
				err = new(picketv1.Root).UnmarshalVT(e.value)
			case s == token.Versions && isDocument(e.key):
				var d *document
				if d, err = parseDocument(e); err == nil && d.content == nil && !d.version.Retracted {
					err = errors.New("it has no content")
				} else if err == nil && d.content != nil && inspect != nil {
					inspect(d.content)
				}
			case keys.BucketOf(e.key).HoldsFacts():
				_, err = keys.ParseFact(e.key, e.value)
			}
			if err != nil {
				return fmt.Errorf("%s is damaged at the record %q: %w", path, keys.Name(e.key), err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// belongs leaves out what describes the cluster and not its data: the hold, its keys, the placement and so on.
func belongs(s token.Store, key []byte) bool {
	if s == token.Versions {
		return !hasAnyPrefix(key, keys.Control.Key(""), keys.UnkeptPrefix, keys.AwaitedPrefix,
			keys.HeldHereKey(""), keys.PurgedHereKey(""), keys.HoldWaitsKey(""),
			keys.ConfirmedHerePrefix, keys.ImportedPrefix, keys.Sources.Key(keys.CopiesSource))
	}
	own := [][]byte{
		keys.HoldKey, keys.AdminKeysKey, keys.RetentionKey, keys.RestoredKey, keys.RestoringKey, keys.RetractionTraceKey, keys.ArchiveClearedKey,
		keys.DifferedKey, keys.TheirSignInKey,
	}
	return !hasAnyPrefix(key, keys.ClosedHerePrefix, keys.UnprovenPrefix) && !slices.ContainsFunc(own, func(other []byte) bool { return bytes.Equal(key, other) })
}

func hasAnyPrefix(key []byte, prefixes ...[]byte) bool {
	return slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// erasableChunks returns the chunks whose text a copy of a version goes without. Retracted text that has no fingerprints
// yet must come along, or no gateway could tell which titles and metadata repeat it. The index erases it afterwards.
func erasableChunks(v *wire.Version) []uint32 {
	if keys.Unmarked(v) {
		return nil
	}
	return v.RetractedChunks
}

func parseDocument(e entry) (*document, error) {
	d := &document{key: e.key, version: &wire.Version{}}
	if err := d.version.UnmarshalVT(e.value); err != nil || d.version.Retracted || len(e.blob) == 0 {
		return d, err
	}
	blob, err := content.Parse(e.blob)
	if err != nil {
		return nil, err
	}
	if !blob.Is(keyOf(e, d.version)) {
		return nil, errors.New("it has another document's content")
	}
	// An archive may have read the content only after a later retraction was erased from it.
	d.version.RetractedChunks = append(d.version.RetractedChunks, blob.Blanks()...)
	keys.SortRetracted(d.version)
	blob = blob.Blank(erasableChunks(d.version))
	d.content, d.blanks = blob.Document(), blob.Blanks()
	return d, nil
}

func keyOf(e entry, version *wire.Version) content.Key {
	return content.Key{Doc: string(keys.Name(e.key)), ID: version.Content}
}
