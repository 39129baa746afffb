// Package apijson reads the API's messages from JSON, for gateways and the importer alike.
//
// It takes all that protojson does, and also metadata as people write it: {"amount": 1200.50, "perils": ["flood"]}.
// A number keeps its digits, since it never becomes a float.
package apijson

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// An object is JSON whose members have not been decoded.
type object map[string]jsontext.Value

// Unmarshal reads a message. An unknown field is an error.
func Unmarshal(data []byte, m proto.Message) error {
	if unmarshalVectorsApart(data, m) {
		return nil
	}
	return unmarshal(data, m)
}

func unmarshal(data []byte, m proto.Message) error {
	err := protojson.Unmarshal(data, m)
	var members object
	if _, retracts := m.(*picketv1.RetractDocumentsRequest); retracts && err == nil {
		return refuseEmptyChunks(data)
	}
	if err == nil && !hasBareNumbers(m) {
		return nil
	}
	if malformed := json.Unmarshal(data, &members); malformed != nil {
		return explainBadText(data, malformed, err)
	}
	var own error
	switch m.(type) {
	case *picketv1.PutDocumentsRequest:
		own = members.respellEach("documents", respellDocument)
	case *picketv1.PatchDocumentsRequest:
		own = members.respellEach("patches", respellPatch)
	case *picketv1.Document:
		own = respellDocument(members)
	case *picketv1.SearchRequest:
		if err == nil {
			return refuseRounded(members["where"])
		}
		return explainWhere(members, err)
	default:
		return err
	}
	if own != nil {
		return own
	}
	return protojson.Unmarshal(encode(members), m)
}

// explainBadText names the string that isn't Unicode, if that is why JSON is malformed. Otherwise it returns protojson's
// error, which for such a string has only a column, and quotes the innocent text after it.
func explainBadText(data []byte, malformed, otherwise error) error {
	syntax, ok := errors.AsType[*jsontext.SyntacticError](malformed)
	if !ok || otherwise == nil || !jsontext.Value(data).IsValid(jsontext.AllowInvalidUTF8(true)) {
		return otherwise
	}
	var path strings.Builder
	for step := range syntax.JSONPointer.Tokens() {
		if _, err := strconv.Atoi(step); err == nil {
			fmt.Fprintf(&path, "[%s]", step)
		} else {
			fmt.Fprintf(&path, ".%.40s", step)
		}
	}
	return fmt.Errorf("%s is not Unicode: it has bytes that aren't UTF-8, or half of a UTF-16 surrogate pair, as when text is cut inside an emoji",
		cmp.Or(strings.TrimPrefix(path.String(), "."), "a field's name"))
}

func encode(v any) jsontext.Value {
	encoded, _ := json.Marshal(v, json.Deterministic(true)) // all of it came from valid JSON
	return encoded
}

// respellEach rewrites each object in a list. What is no list of objects is left for protojson to refuse.
func (o object) respellEach(name string, respell func(object) error) error {
	var items []object
	if o[name].Kind() != '[' || json.Unmarshal(o[name], &items) != nil {
		return nil
	}
	for i, item := range items {
		if item == nil {
			return fmt.Errorf("%s[%d] is null", name, i)
		}
		if err := respell(item); err != nil {
			return fmt.Errorf("%s[%d]: %w", name, i, err)
		}
	}
	o[name] = encode(items)
	return nil
}

// respellPatch also removes each key whose value is null. A put leaves such a key out, and a patch that did so would keep it.
func respellPatch(patch object) error {
	var removed []string
	if patch["remove"] != nil && json.Unmarshal(patch["remove"], &removed) != nil {
		return errors.New("remove must be a list of keys")
	}
	for _, name := range []string{"metadata", "metadata_lists", "metadataLists"} {
		var members object
		if patch[name].Kind() != '{' || json.Unmarshal(patch[name], &members) != nil {
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(members)) {
			if members[key].Kind() != 'n' {
				continue
			}
			if delete(members, key); !slices.Contains(removed, key) {
				removed = append(removed, key)
			}
		}
		patch[name] = encode(members)
	}
	patch["remove"] = encode(removed)
	return respellDocument(patch)
}

func respellDocument(doc object) error {
	values, lists, err := splitMetadata(doc["metadata"])
	if err != nil {
		return err
	}
	if values != nil {
		doc["metadata"] = encode(values)
	}
	for _, name := range []string{"metadata_lists", "metadataLists"} {
		if values, own, err := splitMetadata(doc[name]); err == nil && len(values) == 0 && len(own) > 0 {
			doc[name] = encode(own)
		}
	}
	if len(lists) > 0 {
		if doc["metadata_lists"] != nil || doc["metadataLists"] != nil {
			return errors.New("there are lists in both metadata and metadata_lists; keep them in one")
		}
		doc["metadata_lists"] = encode(lists)
	}
	return doc.respellEach("chunks", func(chunk object) error {
		values, err := ChunkMetadata(chunk["metadata"])
		if values != nil {
			chunk["metadata"] = encode(values)
		}
		return err
	})
}

// ChunkMetadata reads the metadata of a chunk, which may be absent.
func ChunkMetadata(encoded jsontext.Value) (map[string]string, error) {
	values, lists, err := splitMetadata(encoded)
	for key := range lists {
		return nil, fmt.Errorf("metadata[%.80q] is a list, which only a document's metadata may have", key)
	}
	return values, err
}

// splitMetadata gives each value as text. A null is no value.
func splitMetadata(encoded jsontext.Value) (values map[string]string, lists map[string][]string, err error) {
	if len(encoded) == 0 {
		return nil, nil, nil
	}
	var members object
	if json.Unmarshal(encoded, &members) != nil {
		return nil, nil, errors.New(`metadata must be an object, such as {"line": "home"}`)
	}
	values, lists = make(map[string]string, len(members)), map[string][]string{}
	for key, value := range members {
		switch value.Kind() {
		case 'n':
		case '[':
			lists[key], err = textsOf(value)
		default:
			values[key], err = textOf(value)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("metadata[%.80q]: %w", key, err)
		}
	}
	return values, lists, nil
}

func textsOf(list jsontext.Value) (texts []string, err error) {
	var items []jsontext.Value
	if err := json.Unmarshal(list, &items); err != nil {
		return nil, err
	}
	texts = make([]string, len(items))
	for i := 0; i < len(items) && err == nil; i++ {
		texts[i], err = textOf(items[i])
	}
	return texts, err
}

func textOf(value jsontext.Value) (text string, err error) {
	switch value.Kind() {
	case '"':
		err = json.Unmarshal(value, &text)
		return text, err
	case '0', 't', 'f':
		return string(value), nil
	}
	return "", errors.New("a value must be a string, a number, true, false or a list of those")
}

const conditions = `{"eq": "a"}, {"one_of": [1, 2]}, {"gt": 1, "lte": 9}, {"exists": true} or {"not": {"eq": 0}}`

// explainWhere returns a better error than protojson's for the likeliest slips in a filter.
func explainWhere(search object, otherwise error) error {
	var where, filter object
	if search["where"] != nil && json.Unmarshal(search["where"], &where) != nil {
		return errors.New(`where must have a condition for each key, as in {"amount": {"gte": 10}}`)
	}
	for key, condition := range where {
		if protojson.Unmarshal(condition, &picketv1.Condition{}) != nil {
			return fmt.Errorf(`where[%.80q] is %.80s, and must be a condition such as %s`, key, []byte(condition), conditions)
		}
	}
	within := search["within"]
	if within.Kind() != 'n' && within != nil && protojson.Unmarshal(within, &picketv1.Within{}) != nil {
		return fmt.Errorf(`within is %.80s, and must be like {"folders": ["a"], "documents": ["b"]}`, []byte(within))
	}
	_ = json.Unmarshal(search["filter"], &filter) // or else it stays empty
	for key, value := range filter {
		if value.Kind() != '"' {
			return fmt.Errorf("filter[%.80q] must be a string; numbers, ranges and lists belong in where", key)
		}
	}
	return otherwise
}
