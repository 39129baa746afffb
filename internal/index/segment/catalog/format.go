package catalog

import (
	"errors"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/metadata"
)

// Format names the layout of a catalog's file.
const Format = "catalog 4"

// The arrays of a saved catalog.
const (
	entriesArray = iota
	TermsArray
	namesArray
	columnsArray
	ValuesArray
	catalogArrays
)

// A savedColumn is a field, and where its values end.
type savedColumn struct {
	field metadata.Field
	end   uint64
}

// ErasedTerm stands in a saved catalog for each term of a document that has been erased.
const ErasedTerm = math.MaxUint32

var errLengths = errors.New("the catalog's lengths disagree")

func (c *Catalog) Arrays() [][]byte {
	columns := make([]savedColumn, len(c.Dictionary.columns))
	for i, col := range c.Dictionary.columns {
		columns[i] = savedColumn{col.field, uint64(col.Numbers.End)}
	}
	values := slices.Clone(c.Dictionary.Values)
	for number := range uint32(len(values)) {
		if len(c.ByTerm.Of(sets.Span{Start: number, End: number + 1})) == 0 { // it was erased before the catalog was loaded
			values[number] = metadata.Value{}
		}
	}
	return [][]byte{
		segfile.Bytes(c.Entries), segfile.Bytes(c.Terms), []byte(c.Names),
		segfile.Bytes(columns), segfile.Bytes(values),
	}
}

// Load returns a catalog that is yet to be sealed.
func Load(path string) (c *Catalog, err error) {
	file, err := segfile.Open(path, Format)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	file.ReadAhead(true)
	arrays := make([][]byte, file.Arrays())
	for i := range arrays {
		arrays[i] = file.Array(i)
	}
	err = segfile.Guard(func() (err error) {
		c, err = FromArrays(arrays)
		for _, array := range arrays {
			file.Verify(array)
		}
		return err
	})
	return c, err
}

// FromArrays copies a catalog out of its arrays.
func FromArrays(arrays [][]byte) (*Catalog, error) {
	if len(arrays) != catalogArrays {
		return nil, errLengths
	}
	c := &Catalog{
		Entries: slices.Clone(segfile.Values[Entry](arrays[entriesArray])),
		Terms:   slices.Clone(segfile.Values[uint32](arrays[TermsArray])),
		Names:   string(arrays[namesArray]),
	}
	c.Dictionary.Values = slices.Clone(segfile.Values[metadata.Value](arrays[ValuesArray]))
	if !c.Dictionary.addColumns(segfile.Values[savedColumn](arrays[columnsArray])) || !c.entriesFit() || !c.termsFit() {
		return nil, errLengths
	}
	return c, nil
}

// addColumns reports whether the columns cover the values. It keeps those in order, by letting an erased one
// repeat the one before it.
func (d *dictionary) addColumns(columns []savedColumn) bool {
	start := uint64(0)
	for _, saved := range columns {
		if saved.end <= start || saved.end > uint64(len(d.Values)) {
			return false
		}
		d.columns = append(d.columns, Column{field: saved.field, Numbers: sets.Span{Start: uint32(start), End: uint32(saved.end)}})
		for start++; start < saved.end; start++ {
			if d.Values[start] == (metadata.Value{}) {
				d.Values[start] = d.Values[start-1]
			}
		}
	}
	return start == uint64(len(d.Values))
}

func (c *Catalog) entriesFit() bool {
	if len(c.Entries) == 0 || c.Entries[0] != (Entry{}) {
		return false
	}
	last := c.Entries[0]
	for _, e := range c.Entries[1:] {
		if e.Rows <= last.Rows || e.name < last.name || e.Terms < last.Terms {
			return false
		}
		last = e
	}
	return int(last.name) == len(c.Names) && int(last.Terms) == len(c.Terms)
}

func (c *Catalog) termsFit() bool {
	unknown := func(number uint32) bool { return int(number) >= len(c.Dictionary.Values) }
	for slot := range c.Size() {
		if slices.ContainsFunc(c.TermsOf(slot), unknown) {
			return false
		}
	}
	return true
}

// StrayValues returns the values that no document has, and that were not zeros when the catalog was loaded.
func (c *Catalog) StrayValues() map[uint32]bool {
	numbers := map[uint32]bool{}
	for _, col := range c.Dictionary.columns {
		var before metadata.Value // which an erased value repeats
		for number := col.Numbers.Start; number < col.Numbers.End; number++ {
			value := c.Dictionary.Values[number]
			if value != before && len(c.ByTerm.Of(sets.Span{Start: number, End: number + 1})) == 0 {
				numbers[number] = true
			}
			before = value
		}
	}
	return numbers
}
