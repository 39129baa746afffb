package source

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// DuckDB encodes the deltas of 32-bit numbers in 64 bits, which the library's 32-bit decoder can't read. The encoding is
// the same at both widths, so such a column is read as one of 64 bits, whoever wrote it, and the low 32 are kept.

// deltaColumns lists a row group's columns of 32-bit numbers that have only deltas. RLE and bit packing are for nulls.
func deltaColumns(group *format.RowGroup) (columns []int) {
	for i := range group.Columns {
		column := &group.Columns[i].MetaData
		hasOthers := slices.ContainsFunc(column.Encoding, func(e format.Encoding) bool {
			return e != format.DeltaBinaryPacked && e != format.RLE && e != format.BitPacked
		})
		if column.Type == format.Int32 && slices.Contains(column.Encoding, format.DeltaBinaryPacked) && !hasOthers {
			columns = append(columns, i)
		}
	}
	return columns
}

// widen opens a file again, under a footer that gives each of its 32-bit columns 64 bits.
func widen(table *parquet.File) (*parquet.File, error) {
	metadata := *table.Metadata()
	metadata.Schema = slices.Clone(metadata.Schema)
	for i, e := range metadata.Schema {
		if e.Type.Valid && e.Type.V == format.Int32 {
			e.Type.V = format.Int64
			metadata.Schema[i] = format.SchemaElement{Type: e.Type, RepetitionType: e.RepetitionType, Name: e.Name}
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	if err != nil {
		return nil, err
	}
	footer = append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), "PAR1"...)
	return parquet.OpenFile(withFooter{table, bytes.NewReader(footer)}, table.Size()+int64(len(footer)), parquetOptions...)
}

// withFooter is a file followed by another footer. No read spans the two.
type withFooter struct {
	file   *parquet.File
	footer io.ReaderAt
}

func (w withFooter) ReadAt(into []byte, at int64) (int, error) {
	if at < w.file.Size() {
		return w.file.ReadAt(into, at)
	}
	return w.footer.ReadAt(into, at-w.file.Size())
}

// narrow gives some columns of a row their 32 bits again.
func narrow(row parquet.Row, columns []int) {
	for i := 0; len(columns) > 0 && i < len(row); i++ {
		if v := row[i]; v.Kind() == parquet.Int64 && slices.Contains(columns, v.Column()) {
			row[i] = parquet.Int32Value(int32(v.Int64())).Level(v.RepetitionLevel(), v.DefinitionLevel(), v.Column())
		}
	}
}
