package source

import (
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// A tally checks the rows of a row group against what the file's footer says of them. Most files have
// no checksums, and the library takes a column that ends early for the end of the group.
type tally struct {
	rows, wantRows int64
	columns        []columnTally
}

type columnTally struct {
	name          string
	chunk         *parquet.FileColumnChunk
	flat          bool
	values, nulls int64
	// least and most are null unless the footer has bounds that can be relied on.
	least, most parquet.Value
}

func errDamaged(format string, args ...any) error {
	return fmt.Errorf("the Parquet file is damaged: "+format, args...)
}

// checkUnits compares the two ways in which a schema gives a timestamp's unit.
func checkUnits(schema []format.SchemaElement) error {
	for _, element := range schema {
		timestamp, ok := element.LogicalType.Value.(*format.TimestampType)
		if !ok || !element.ConvertedType.Valid {
			continue
		}
		_, millis := timestamp.Unit.Value.(*format.MilliSeconds)
		_, micros := timestamp.Unit.Value.(*format.MicroSeconds)
		older := element.ConvertedType.V
		if millis != (older == deprecated.TimestampMillis) || micros != (older == deprecated.TimestampMicros) {
			return errDamaged("the column %q has two units of time", element.Name)
		}
	}
	return nil
}

func newTally(group parquet.RowGroup) *tally {
	t := &tally{wantRows: group.NumRows()}
	paths := group.Schema().Columns()
	for i, chunk := range group.ColumnChunks() {
		c := columnTally{name: strings.Join(paths[i], "."), chunk: chunk.(*parquet.FileColumnChunk), flat: len(paths[i]) == 1}
		kind := chunk.Type().Kind()
		if ordered := kind == parquet.Int32 || kind == parquet.Int64 || holdsText(chunk.Type()); ordered && c.flat {
			c.least, c.most, _ = c.chunk.Bounds()
		}
		t.columns = append(t.columns, c)
	}
	return t
}

func (t *tally) add(row parquet.Row) (err error) {
	if t.rows++; t.rows > t.wantRows {
		return errDamaged("a row group has more than its %d rows", t.wantRows)
	}
	present := 0
	row.Range(func(i int, values []parquet.Value) bool {
		if i != present || len(values) == 0 {
			return false
		}
		present++
		err = t.columns[i].add(values)
		return err == nil
	})
	if err == nil && present < len(t.columns) {
		return errDamaged("the column %q ends early", t.columns[present].name)
	}
	return err
}

func (c *columnTally) add(values []parquet.Value) error {
	c.values += int64(len(values))
	switch v := values[0]; {
	case v.IsNull():
		c.nulls++
	case !c.least.IsNull() && c.chunk.Type().Compare(v, c.least) < 0,
		!c.most.IsNull() && c.chunk.Type().Compare(v, c.most) > 0:
		return errDamaged("a value of the column %q lies outside of the range that the footer gives", c.name)
	}
	return nil
}

// finish checks the counts, after the last row.
func (t *tally) finish() error {
	if t.rows != t.wantRows {
		return errDamaged("a row group ends after %d of its %d rows", t.rows, t.wantRows)
	}
	for _, c := range t.columns {
		if c.values != c.chunk.NumValues() {
			return errDamaged("the column %q has %d values instead of %d", c.name, c.values, c.chunk.NumValues())
		}
		// A count of 0 may only mean that the writer kept none.
		if want := c.chunk.NullCount(); c.flat && want > 0 && c.nulls != want {
			return errDamaged("the column %q has %d nulls instead of %d", c.name, c.nulls, want)
		}
	}
	return nil
}
