package source

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/dates"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/schema/apijson"
	"larkmoor.example/picket/internal/schema/validate"
)

// maxLine leaves room for JSON being longer than the request that it becomes.
const maxLine = 4 * validate.MaxRequestBytes

// JSONLines reads a picket.v1.Document from each line that isn't blank.
// In place of chunks, a line may have text, or the path of a file.
func JSONLines(path string, options Options) Source {
	options.Reader = options.reader()
	return func(yield func(Item) error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		lines := bufio.NewScanner(textfile.Decode(file))
		lines.Buffer(make([]byte, 1<<20), maxLine)
		at := textfile.Position{File: cmp.Or(options.Name, path), Line: 1}
		for ; lines.Scan(); at.Line++ {
			// Files that were joined have marks in the middle.
			line := bytes.Clone(bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff"))))
			if len(line) == 0 {
				continue
			}
			if options.Deleted != nil && bytes.Contains(line, deletedField) {
				var deletion *Deletion
				if line, deletion, err = cutDeleted(line); err != nil {
					return at.Wrap(err)
				} else if deletion != nil {
					deletion.At = at
					options.Deleted(*deletion)
					continue
				}
			}
			if err := yield(lineItem(at, line, options)); err != nil {
				return err
			}
		}
		if errors.Is(lines.Err(), bufio.ErrTooLong) {
			return at.Wrap(fmt.Errorf("the line is longer than %d MiB", maxLine>>20))
		}
		return at.Wrap(lines.Err())
	}
}

// protoPrefix is protojson's own position, whose line is always 1. Its space varies on purpose.
var protoPrefix = regexp.MustCompile(`^proto:.(syntax error )?\(line 1:\d+\): `)

func decodeLine(line []byte, zone *time.Location) (*picketv1.Document, error) {
	doc := &picketv1.Document{}
	if apijson.Unmarshal(line, doc) == nil {
		return doc, nil
	}
	if err := textfile.Check(line); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(line, &struct{}{}); err != nil {
		if bytes.ContainsRune(line, '\r') {
			return nil, textfile.ErrLineEnds
		}
		return nil, fmt.Errorf("each line must be one whole JSON object: %w", plainJSONError(err))
	}
	line, err := respellTime(line, zone, "expires_at", "expiresAt")
	if err == nil {
		line, err = respellTime(line, zone, "moved_at", "movedAt")
	}
	if err != nil {
		return nil, err
	}
	if err := apijson.Unmarshal(line, doc); err != nil {
		return nil, errors.New(protoPrefix.ReplaceAllString(err.Error(), ""))
	}
	return doc, nil
}

func plainJSONError(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("found a JSON %s", wrong.Value)
	}
	return err
}

// respellTime rewrites one field of a JSON object in RFC 3339, and leaves every other byte alone.
func respellTime(object []byte, zone *time.Location, field, jsonName string) ([]byte, error) {
	fields := json.NewDecoder(bytes.NewReader(object))
	if _, err := fields.Token(); err != nil {
		return nil, err
	}
	for fields.More() {
		var value json.RawMessage
		name, err := fields.Token()
		if err := errors.Join(err, fields.Decode(&value)); err != nil {
			return nil, err
		}
		var spelling string
		if name != field && name != jsonName || json.Unmarshal(value, &spelling) != nil {
			continue
		}
		respelt := "null"
		if spelling != "" {
			at, err := dates.Parse(spelling, zone)
			if err != nil {
				return nil, fmt.Errorf("%s %w", field, err)
			}
			respelt = `"` + at.UTC().Format(time.RFC3339Nano) + `"`
		}
		end := int(fields.InputOffset())
		return fmt.Appendf(nil, "%s%s%s", object[:end-len(value)], respelt, object[end:]), nil
	}
	return object, nil
}
