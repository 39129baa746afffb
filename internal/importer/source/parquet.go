package source

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/importer/textfile"
	"larkmoor.example/picket/internal/validate"
)

// Parquet reads a chunk from each row. Adjacent rows with one id are a document.
func Parquet(path string, ignored []string) Source {
	return func(yield func(Item) error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		g := &gatherer{at: textfile.Position{File: path}, yield: yield}
		table, err := openParquet(file)
		if err != nil {
			return g.at.Wrap(fmt.Errorf("this is no whole Parquet file: %w", err))
		}
		if g.columns, err = findColumns(table.Schema(), ignored); err != nil {
			return g.at.Wrap(err)
		}
		for _, group := range table.RowGroups() {
			if err := g.readGroup(group); err != nil {
				return err
			}
		}
		return g.flush()
	}
}

func openParquet(file *os.File) (table *parquet.File, err error) {
	defer recoverDamage(&err)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256<<10))
}

// recoverDamage is deferred around the library, which panics on some damaged files.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}

// A gatherer joins rows into documents.
type gatherer struct {
	columns []column
	yield   func(Item) error
	at      textfile.Position // of the latest row

	doc   *picketv1.Document
	first textfile.Position
	size  int
}

func (g *gatherer) readGroup(group parquet.RowGroup) error {
	rows := group.Rows()
	defer rows.Close()
	read := func(into []parquet.Row) (n int, err error) {
		defer recoverDamage(&err)
		return rows.ReadRows(into)
	}
	buffer := make([]parquet.Row, 128)
	for {
		n, err := read(buffer)
		for _, values := range buffer[:n] {
			g.at.Line++
			if err := g.add(values); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return g.at.Wrap(err)
		}
	}
}

func (g *gatherer) add(values parquet.Row) error {
	r, err := readRow(g.columns, values)
	if err != nil {
		return g.at.Wrap(err)
	}
	if g.doc == nil || g.doc.GetId() != r.doc.GetId() {
		if err := g.flush(); err != nil {
			return err
		}
		g.doc, g.first, g.size = r.doc, g.at, proto.Size(r.doc)
	} else if !agrees(r.doc, g.doc) {
		return g.at.Wrap(fmt.Errorf("document %q has another title, metadata, expiry or source version than in its first row", g.doc.GetId()))
	}
	if r.position != nil && *r.position != int64(len(g.doc.Chunks)) {
		return g.at.Wrap(fmt.Errorf("document %q: chunk is %d where %d is due; sort the rows by id and chunk, counting from 0",
			g.doc.GetId(), *r.position, len(g.doc.Chunks)))
	}
	g.doc.Chunks = append(g.doc.Chunks, r.chunk)
	if g.size += r.chunk.SizeVT(); g.size > validate.MaxRequestBytes || len(g.doc.Chunks) > validate.MaxChunks {
		return g.first.Wrap(fmt.Errorf("document %q has more than %d MiB or %d chunks", g.doc.GetId(), validate.MaxRequestBytes>>20, validate.MaxChunks))
	}
	return nil
}

// agrees reports whether a later row repeats its document's fields or leaves them out.
func agrees(later, first *picketv1.Document) bool {
	return (later.Title == "" || later.Title == first.Title) &&
		(later.Metadata == nil || maps.Equal(later.Metadata, first.Metadata)) &&
		(later.ExpiresAt == nil || proto.Equal(later.ExpiresAt, first.ExpiresAt)) &&
		(later.SourceVersion == nil || first.SourceVersion != nil && *later.SourceVersion == *first.SourceVersion)
}

func (g *gatherer) flush() error {
	doc := g.doc
	if doc == nil {
		return nil
	}
	g.doc = nil
	return g.yield(Item{g.first, g.size, func() (*picketv1.Document, error) { return doc, nil }})
}
