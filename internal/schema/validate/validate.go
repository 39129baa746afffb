// Package validate holds the rules for well-formed requests, which gateways and
// the importer share. Every error is an invalid_argument refusal that names the
// offending items.
package validate

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
)

// The stated limits. Sizes are in bytes.
const (
	MaxRequestBytes = 64 << 20
	MaxItems        = 10_000 // changes, documents or retractions in a request
	MaxID           = 512
	MaxRequestID    = 128
	MaxLevel        = 255
	MaxChunks       = 100_000
	MaxChunkText    = 1 << 20
	MaxHeader       = 64 << 10 // a document's title and metadata together
	MaxTokens       = 64
	MaxFilterPairs  = 64
	MaxQueryText    = 64 << 10
	MaxLimit        = 1000
)

// maxNamed bounds the number of offending items that one refusal spells out.
const maxNamed = 10

// ID checks the id of a user, group, folder or document, without its type.
func ID(field, id string) error { return invalid(checkID(field, id)) }

// Known checks that a message, though not those within it, has no unknown field.
func Known(m proto.Message) error { return invalid(checkKnown(m)) }

func invalid(problems ...error) error {
	if problem := cmp.Or(problems...); problem != nil {
		return refusal.Invalid("%v", problem)
	}
	return nil
}

// each checks the length of a list and all of its items.
func each[T any](field string, items []T, check func(T) error) error {
	if len(items) == 0 || len(items) > MaxItems {
		return fmt.Errorf("%s has %d items; a request takes 1 to %d", field, len(items), MaxItems)
	}
	var named []string
	bad := 0
	for i, item := range items {
		if err := check(item); err != nil {
			if bad++; bad <= maxNamed {
				named = append(named, fmt.Sprintf("%s[%d]: %v", field, i, err))
			}
		}
	}
	if bad == 0 {
		return nil
	}
	if bad > maxNamed {
		named = append(named, fmt.Sprintf("and %d more", bad-maxNamed))
	}
	return errors.New(strings.Join(named, "; "))
}

func checkID(field, id string) error {
	if id == "" {
		return fmt.Errorf("%s is empty", field)
	}
	if keys.IsCopy(id) {
		return fmt.Errorf("%s begins with %q, which is reserved", field, keys.CopyPrefix)
	}
	return checkText(field, id, MaxID)
}

func checkText(field, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", field, len(text), limit)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s is not valid UTF-8", field)
	}
	return nil
}

// checkKnown refuses fields of a newer API, since ignoring one could weaken the request.
func checkKnown(m proto.Message) error {
	if message := m.ProtoReflect(); len(message.GetUnknown()) > 0 {
		return fmt.Errorf("%s has a field that this server doesn't know", message.Descriptor().Name())
	}
	return nil
}

func checkWrite(request proto.Message, requestID string) error {
	return cmp.Or(checkKnown(request), checkText("request_id", requestID, MaxRequestID))
}

func checkExpiry(at *timestamppb.Timestamp, never bool) error {
	switch {
	case at == nil:
		return nil
	case never:
		return errors.New("expires_at and never_expires are both set")
	case !at.IsValid():
		return errors.New("expires_at is not a time in the years 1 to 9999")
	}
	return checkKnown(at)
}

// quote keeps a refusal short whatever the input.
func quote(s string) string {
	const most = 80
	if len(s) > most {
		return strconv.Quote(strings.ToValidUTF8(s[:most], "")) + "..."
	}
	return strconv.Quote(s)
}
