package shard

import (
	"errors"
	"math"
	"slices"

	"larkmoor.example/picket/internal/index/segfile"
	"larkmoor.example/picket/internal/metadata"
)

const catalogFormat = "catalog 4"

// The arrays of a saved catalog.
const (
	entriesArray = iota
	termsArray
	namesArray
	columnsArray
	valuesArray
	catalogArrays
)

// A savedColumn is a field, and where its values end.
type savedColumn struct {
	field metadata.Field
	end   uint64
}

// erasedTerm stands in a saved catalog for each term of a document that has been erased.
const erasedTerm = math.MaxUint32

var errLengths = errors.New("the catalog's lengths disagree")

func (c *catalog) arrays() [][]byte {
	columns := make([]savedColumn, len(c.dictionary.columns))
	for i, col := range c.dictionary.columns {
		columns[i] = savedColumn{col.field, uint64(col.numbers.end)}
	}
	values := slices.Clone(c.dictionary.values)
	for number := range uint32(len(values)) {
		if len(c.byTerm.of(span{number, number + 1})) == 0 { // it was erased before the catalog was loaded
			values[number] = metadata.Value{}
		}
	}
	return [][]byte{
		segfile.Bytes(c.entries), segfile.Bytes(c.terms), []byte(c.names),
		segfile.Bytes(columns), segfile.Bytes(values),
	}
}

// loadCatalog returns a catalog that is yet to be sealed.
func loadCatalog(path string) (c *catalog, err error) {
	file, err := segfile.Open(path, catalogFormat)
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
		c, err = catalogOf(arrays)
		for _, array := range arrays {
			file.Verify(array)
		}
		return err
	})
	return c, err
}

// catalogOf copies a catalog out of its arrays.
func catalogOf(arrays [][]byte) (*catalog, error) {
	if len(arrays) != catalogArrays {
		return nil, errLengths
	}
	c := &catalog{
		entries: slices.Clone(segfile.Values[entry](arrays[entriesArray])),
		terms:   slices.Clone(segfile.Values[uint32](arrays[termsArray])),
		names:   string(arrays[namesArray]),
	}
	c.dictionary.values = slices.Clone(segfile.Values[metadata.Value](arrays[valuesArray]))
	if !c.dictionary.addColumns(segfile.Values[savedColumn](arrays[columnsArray])) || !c.entriesFit() || !c.termsFit() {
		return nil, errLengths
	}
	return c, nil
}

// addColumns reports whether the columns cover the values. It keeps those in order, by letting an erased one
// repeat the one before it.
func (d *dictionary) addColumns(columns []savedColumn) bool {
	start := uint64(0)
	for _, saved := range columns {
		if saved.end <= start || saved.end > uint64(len(d.values)) {
			return false
		}
		d.columns = append(d.columns, column{field: saved.field, numbers: span{uint32(start), uint32(saved.end)}})
		for start++; start < saved.end; start++ {
			if d.values[start] == (metadata.Value{}) {
				d.values[start] = d.values[start-1]
			}
		}
	}
	return start == uint64(len(d.values))
}

func (c *catalog) entriesFit() bool {
	if len(c.entries) == 0 || c.entries[0] != (entry{}) {
		return false
	}
	last := c.entries[0]
	for _, e := range c.entries[1:] {
		if e.rows <= last.rows || e.name < last.name || e.terms < last.terms {
			return false
		}
		last = e
	}
	return int(last.name) == len(c.names) && int(last.terms) == len(c.terms)
}

func (c *catalog) termsFit() bool {
	unknown := func(number uint32) bool { return int(number) >= len(c.dictionary.values) }
	for slot := range c.size() {
		if slices.ContainsFunc(c.termsOf(slot), unknown) {
			return false
		}
	}
	return true
}

// eraseMetadata takes the metadata of dead documents out of the segment's saved catalog, since a number or a date
// can be read back from its term. It needs the segment to be busy.
func (seg *segment) eraseMetadata(path string) error {
	if changes := seg.metadataErasures(); len(changes) > 0 {
		return segfile.Patch(path, nil, changes)
	}
	return nil
}

// arraysWithoutErased returns a busy segment's catalog for a new file, as eraseMetadata would leave it.
func (seg *segment) arraysWithoutErased() [][]byte {
	seg.erasedInFile = nil
	arrays := seg.arrays()
	arrays[termsArray] = slices.Clone(arrays[termsArray])
	for _, change := range seg.metadataErasures() {
		copy(arrays[change.Array][change.Offset:], change.Bytes)
	}
	return arrays
}

// metadataErasures returns what is to change in the saved catalog, and takes it as done. A dead document waits until
// its vectors are erased, so that it is never revived. A crash may keep any part of the changes, so the first call
// for a file finishes whatever is half done.
func (seg *segment) metadataErasures() []segfile.Change {
	numbers := map[uint32]bool{}
	if seg.erasedInFile == nil {
		seg.erasedInFile, numbers = newBitmap(int(seg.size())), seg.strayValues()
	}
	var changes []segfile.Change
	var pace pacer
	for slot := range seg.size() {
		pace.step(1)
		if seg.slots[slot].state().is(live) || seg.erasedInFile.has(slot) || !seg.areErased(seg.rowsOf(slot)) {
			continue
		}
		seg.erasedInFile.set(slot)
		terms := seg.terms[seg.entries[slot].terms:seg.entries[slot+1].terms]
		if slices.ContainsFunc(terms, func(number uint32) bool { return number != erasedTerm }) {
			erased := segfile.Bytes(slices.Repeat([]uint32{erasedTerm}, len(terms)))
			at := 4 * int(seg.entries[slot].terms)
			changes = append(changes, segfile.Change{Array: termsArray, Offset: at, Bytes: erased})
			for _, number := range seg.termsOf(slot) {
				numbers[number] = true
			}
		}
	}
	zeros := segfile.Bytes([]metadata.Value{{}})
	for number := range numbers {
		if !slices.ContainsFunc(seg.byTerm.of(span{number, number + 1}), seg.keepsMetadata) {
			at := len(zeros) * int(number)
			changes = append(changes, segfile.Change{Array: valuesArray, Offset: at, Bytes: zeros})
		}
	}
	return changes
}

// strayValues returns the values that no document has, and that were not zeros when the catalog was loaded.
func (c *catalog) strayValues() map[uint32]bool {
	numbers := map[uint32]bool{}
	for _, col := range c.dictionary.columns {
		var before metadata.Value // which an erased value repeats
		for number := col.numbers.start; number < col.numbers.end; number++ {
			value := c.dictionary.values[number]
			if value != before && len(c.byTerm.of(span{number, number + 1})) == 0 {
				numbers[number] = true
			}
			before = value
		}
	}
	return numbers
}

func (seg *segment) areErased(rows run) bool {
	for row := rows.Start; row < rows.End; row++ {
		if !seg.vectors.IsErased(row) {
			return false
		}
	}
	return true
}

// keepsMetadata reports whether the saved catalog has the metadata of any of the rows' documents.
func (seg *segment) keepsMetadata(rows run) bool {
	for slots := seg.slotsOf(rows); slots.start < slots.end; slots.start++ {
		if !seg.erasedInFile.has(slots.start) {
			return true
		}
	}
	return false
}
