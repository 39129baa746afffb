package source

import (
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// These places and numbers are from Arrow's Message.fbs and Schema.fbs.
const (
	messageHeader, schemaFields                          = 2, 1
	fieldName, fieldType, fieldChildren, fieldProperties = 0, 2, 5, 6
	fieldTypeDetails, timestampZone                      = 3, 1
	propertyKey, propertyValue                           = 0, 1

	arrowTimestamp, arrowDuration = 10, 18
)

// An arrowColumn is what only the file's Arrow schema says of a column, and of the fields within it.
type arrowColumn struct {
	// countsTime says that some integers count a unit of time.
	countsTime bool
	// Timestamps that have a zone are stored in UTC, also as INT96.
	hasZonedTimes, hasLocalTimes bool
}

func readArrowSchema(table *parquet.File) (columns map[string]arrowColumn, err error) {
	defer recoverDamage(&err)
	encoded, ok := table.Lookup("ARROW:schema")
	if !ok {
		return nil, nil
	}
	raw, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, errDamaged("its Arrow schema is not base64")
	}
	if flatbuffers.GetInt32(raw) == -1 { // older writers leave out this mark
		raw = raw[4:]
	}
	raw = raw[4:] // its length
	message := arrowTable{flatbuffers.Table{Bytes: raw, Pos: flatbuffers.GetUOffsetT(raw)}}
	columns, budget := map[string]arrowColumn{}, len(raw) // a damaged schema may have a cycle
	for _, column := range message.at(message.slot(messageHeader)).list(schemaFields) {
		for left := []arrowTable{column}; len(left) > 0; left = left[1:] {
			if left = append(left, left[0].list(fieldChildren)...); len(left) > budget {
				return nil, errDamaged("its Arrow schema has no end")
			}
			budget--
			c, field := columns[column.text(fieldName)], left[0]
			c.countsTime = c.countsTime || field.countsTime()
			if field.isOfType(arrowTimestamp) {
				isZoned := field.at(field.slot(fieldTypeDetails)).text(timestampZone) != ""
				c.hasZonedTimes, c.hasLocalTimes = c.hasZonedTimes || isZoned, c.hasLocalTimes || !isZoned
			}
			columns[column.text(fieldName)] = c
		}
	}
	return columns, nil
}

type arrowTable struct{ flatbuffers.Table }

func (t arrowTable) countsTime() bool {
	for _, property := range t.list(fieldProperties) {
		if property.text(propertyKey) == "ARROW:extension:name" && property.text(propertyValue) == "pandas.period" {
			return true
		}
	}
	return t.isOfType(arrowDuration)
}

func (t arrowTable) isOfType(kind byte) bool {
	return t.slot(fieldType) != t.Pos && t.GetByte(t.slot(fieldType)) == kind
}

// slot returns where a field is, or the table's own position if it is absent.
func (t arrowTable) slot(field flatbuffers.VOffsetT) flatbuffers.UOffsetT {
	return t.Pos + flatbuffers.UOffsetT(t.Offset(4+2*field))
}

func (t arrowTable) at(pointer flatbuffers.UOffsetT) arrowTable {
	return arrowTable{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(pointer)}}
}

func (t arrowTable) text(field flatbuffers.VOffsetT) string {
	if t.slot(field) == t.Pos {
		return ""
	}
	return t.String(t.slot(field))
}

func (t arrowTable) list(field flatbuffers.VOffsetT) (items []arrowTable) {
	if offset := t.slot(field) - t.Pos; offset > 0 {
		for i := range flatbuffers.UOffsetT(t.VectorLen(offset)) {
			items = append(items, t.at(t.Vector(offset)+4*i))
		}
	}
	return items
}
