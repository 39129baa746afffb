// Package roster has the stored form of the pages that list a source's documents and its exports.
package roster

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/klauspost/compress/snappy"

	"larkmoor.example/picket/internal/schema/keys"
)

// Pages with ids are numbered from 0. These are the others.
const (
	// End has the last ids of the last export.
	End = "end"
	// ExportsPage has the source's Exports.
	ExportsPage = "exports"
)

var errFormat = errors.New("it is in a format that this release doesn't know")

// Encode returns a page's stored form.
func Encode(items []string) []byte {
	body, _ := json.Marshal(items) // strings always encode
	return append([]byte(keys.RosterFormat), snappy.Encode(nil, body)...)
}

// Decode undoes Encode. No bytes stand for a page that has never been written.
func Decode(stored []byte) (items []string, _ error) {
	if len(stored) == 0 {
		return nil, nil
	}
	packed, ok := bytes.CutPrefix(stored, []byte(keys.RosterFormat))
	body, err := snappy.Decode(nil, packed)
	if !ok || err != nil || json.Unmarshal(body, &items) != nil {
		return nil, errFormat
	}
	return items, nil
}

// Union joins two clusters' copies of a page. An id too many costs the next sync one row, and an id too few is served for good.
func Union(ours, theirs []byte) ([]byte, error) {
	our, ourErr := Decode(ours)
	their, theirErr := Decode(theirs)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return nil, err
	}
	isKnown, had := map[string]bool{}, len(our)
	for _, item := range our {
		isKnown[item] = true
	}
	for _, item := range their {
		if !isKnown[item] {
			our, isKnown[item] = append(our, item), true
		}
	}
	if len(our) == had && (len(ours) > 0 || len(theirs) == 0) {
		return ours, nil
	}
	return Encode(our), nil // an empty page too, since a gap would hide the later ones
}
