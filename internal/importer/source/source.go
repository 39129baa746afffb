// Package source reads documents from files, one at a time.
package source

import (
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/importer/textfile"
)

// An Item is a document that has been found but not decoded, so that decoding can run in parallel.
type Item struct {
	At textfile.Position
	// Size is about how many bytes it holds in memory.
	Size   int
	Decode func() (*picketv1.Document, error)
}

// A Source yields its items in the same order each time, and stops at the first error.
type Source func(yield func(Item) error) error
