package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/validate"
)

// Parquet reads a chunk from each row. Adjacent rows with one id are a document.
func Parquet(path string, options Options) Source {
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
		if err := checkUnits(table.Metadata().Schema); err != nil {
			return g.at.Wrap(err)
		}
		if err := checkPartitions(path, table.Schema(), options); err != nil {
			return g.at.Wrap(err)
		}
		if g.columns, err = findColumns(table, options); err != nil {
			return g.at.Wrap(err)
		}
		widened := sync.OnceValues(func() (*parquet.File, error) { return widen(table) })
		for group := range table.RowGroups() {
			if err := g.readGroup(&checkedRows{table: table, widened: widened, group: group}); err != nil {
				return err
			}
		}
		if rows := int64(g.at.Line); rows != table.NumRows() {
			return g.at.Wrap(errDamaged("it ends after %d of its %d rows", rows, table.NumRows()))
		}
		return g.flush()
	}
}

var parquetOptions = []parquet.FileOption{parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256 << 10)}

func openParquet(file *os.File) (table *parquet.File, err error) {
	defer recoverDamage(&err)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return parquet.OpenFile(file, info.Size(), parquetOptions...)
}

// recoverDamage is deferred around the library, which panics on some damaged files.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = errDamaged("%v", cause)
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

func (g *gatherer) readGroup(rows *checkedRows) error {
	defer rows.close()
	buffer := make([]parquet.Row, 128)
	for {
		n, err := rows.read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return textfile.Position{File: g.at.File}.Wrap(err)
		}
		for _, values := range buffer[:n] {
			g.at.Line++
			if err := g.add(values); err != nil {
				return err
			}
		}
		if err != nil {
			return nil
		}
	}
}

// checkedRows reads a row group, and returns io.EOF only if the group was whole.
type checkedRows struct {
	table   *parquet.File
	widened func() (*parquet.File, error)
	group   int
	// deltas are the columns that are read from the widened file.
	deltas []int
	rows   parquet.RowReadSeekCloser
	tally  *tally
}

func (c *checkedRows) open() error {
	group := c.table.RowGroups()[c.group]
	chunks := slices.Clone(group.ColumnChunks())
	c.deltas = deltaColumns(&c.table.Metadata().RowGroups[c.group])
	for _, i := range c.deltas {
		wide, err := c.widened()
		if err != nil {
			return errDamaged("%v", err)
		}
		chunks[i] = wide.RowGroups()[c.group].ColumnChunks()[i]
	}
	c.rows, c.tally = parquet.NewColumnChunkRowReader(chunks), newTally(group)
	return nil
}

func (c *checkedRows) read(into []parquet.Row) (n int, err error) {
	defer recoverDamage(&err)
	if c.rows == nil {
		if err := c.open(); err != nil {
			return 0, err
		}
	}
	n, err = c.rows.ReadRows(into)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, errDamaged("%v", err)
	}
	for _, row := range into[:n] {
		narrow(row, c.deltas)
		if err := c.tally.add(row); err != nil {
			return 0, err
		}
	}
	if err != nil || n == 0 {
		return n, cmp.Or(c.tally.finish(), io.EOF)
	}
	return n, nil
}

func (c *checkedRows) close() {
	if c.rows != nil {
		_ = c.rows.Close() // it only reads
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
		return g.at.Wrap(fmt.Errorf("document %q has another title, metadata, expiry, move or source version than in its first row", g.doc.GetId()))
	}
	if r.position != nil && *r.position != uint64(len(g.doc.Chunks)) {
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
		sameMetadata(later, first) &&
		(later.ExpiresAt == nil || proto.Equal(later.ExpiresAt, first.ExpiresAt)) &&
		(later.MovedAt == nil || proto.Equal(later.MovedAt, first.MovedAt)) &&
		(later.MovedFrom == nil || slices.Equal(later.MovedFrom, first.MovedFrom)) &&
		(later.SourceVersion == nil || first.SourceVersion != nil && *later.SourceVersion == *first.SourceVersion)
}

func (g *gatherer) flush() error {
	doc := g.doc
	if doc == nil {
		return nil
	}
	g.doc = nil
	return g.yield(Item{At: g.first, Size: g.size, Decode: func() (*picketv1.Document, error) { return doc, nil }})
}
