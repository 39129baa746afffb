// Package source reads documents from files, one at a time.
package source

import (
	"context"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/textfile"
)

// Options say how files are read.
type Options struct {
	IgnoredColumns []string
	// Metadata names the Parquet columns and the fields of front matter that are a document's metadata,
	// and ChunkMetadata the columns that are a chunk's.
	Metadata, ChunkMetadata []string
	// Zone is that of dates and times that have none. Without it, a date is in UTC and a time of day is refused.
	Zone *time.Location
	// Deleted is told of each line of JSON Lines that deletes a document, whenever the file is read. Without it such a line is an error.
	Deleted func(Deletion)
	// Reader reads files. Without it, none is converted or remembered.
	Reader *Reader
	// Name, unless it is empty, stands for the path of JSON Lines that have come from a pipe.
	Name string
	// FilesIn, unless it is empty, is the folder that a line's file must lie in. Otherwise its path is from that of the JSON Lines.
	FilesIn string
}

func (o Options) reader() *Reader {
	if o.Reader != nil {
		return o.Reader
	}
	return NewReader(context.Background(), ReaderOptions{Fields: o.Metadata})
}

// An Item is a document that has been found but not decoded, so that decoding can run in parallel.
type Item struct {
	At textfile.Position
	// Size is about how many bytes it holds in memory.
	Size   int
	Decode func() (*picketv1.Document, error)
	// Doubts, if it is set, says after Decode where the document may differ from what the file's readers see.
	Doubts func() []string
	// Reference, if it is set, returns after Decode the line of a document whose text is in a file, and otherwise nil.
	Reference func() []byte
	// IsFile says that it is a whole file, whose id is its path.
	IsFile bool
}

// A Source yields its items in the same order each time, and stops at the first error.
type Source func(yield func(Item) error) error
