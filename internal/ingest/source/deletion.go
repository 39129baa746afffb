package source

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/apijson"
	"larkmoor.example/picket/internal/schema/validate"
)

// A Deletion is a line such as {"id": "CLM-17", "deleted": true}.
type Deletion struct {
	At            textfile.Position
	ID            string
	SourceVersion *uint64
}

var deletedField = []byte(`"deleted"`)

// cutDeleted returns a line's deletion, or else the line without "deleted": false. It leaves malformed JSON to decodeLine.
func cutDeleted(line []byte) (rest []byte, _ *Deletion, _ error) {
	var fields map[string]json.RawMessage
	if isObject := jsontext.Value(line).IsValid() && json.Unmarshal(line, &fields) == nil; !isObject || fields["deleted"] == nil {
		return line, nil, nil
	}
	deleted := string(fields["deleted"])
	delete(fields, "deleted")
	rest, err := json.Marshal(fields)
	if err != nil || deleted == "false" || deleted == "null" {
		return rest, nil, err
	} else if deleted != "true" {
		return nil, nil, fmt.Errorf("deleted is %.40s, and must be true or false", deleted)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if name != "id" && name != "source_version" && name != "sourceVersion" {
			return nil, nil, fmt.Errorf("a line that deletes has only id and source_version, and not %.40q", name)
		}
	}
	var doc picketv1.Document
	if err := apijson.Unmarshal(rest, &doc); err != nil {
		return nil, nil, errors.New(protoPrefix.ReplaceAllString(err.Error(), ""))
	}
	return nil, &Deletion{ID: doc.Id, SourceVersion: doc.SourceVersion}, validate.ID("id", doc.Id)
}
