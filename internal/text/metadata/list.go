package metadata

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"
)

// Lists is the part of a document's metadata whose values are lists, as the API has it.
type Lists = map[string]*structpb.ListValue

// List returns a list of strings, for the API.
func List(items ...string) *structpb.ListValue {
	list := &structpb.ListValue{Values: make([]*structpb.Value, len(items))}
	for i, item := range items {
		list.Values[i] = structpb.NewStringValue(item)
	}
	return list
}

// Items returns the text that is kept for each item of a valid list.
func Items(list *structpb.ListValue) []string {
	items := make([]string, len(list.GetValues()))
	for i, item := range list.GetValues() {
		items[i], _ = Text(item)
	}
	return items
}

// firstInexact is where several integers begin to share one float64.
const firstInexact = 1 << 53

// Text returns the text that stands for a string, a number, true or false.
func Text(v *structpb.Value) (string, error) {
	switch kind := v.GetKind().(type) {
	case *structpb.Value_StringValue:
		return kind.StringValue, nil
	case *structpb.Value_BoolValue:
		return strconv.FormatBool(kind.BoolValue), nil
	case *structpb.Value_NumberValue:
		text, finite := FormatFloat(kind.NumberValue, 64)
		if !finite {
			return "", fmt.Errorf("%s is not a finite number", text)
		}
		if math.Abs(kind.NumberValue) >= firstInexact {
			return "", fmt.Errorf("the number %s may have been rounded; from 2^53 up, put numbers in quotes", text)
		}
		return text, nil
	case *structpb.Value_ListValue:
		return "", errors.New("a list is not a string, a number, true or false")
	case *structpb.Value_StructValue:
		return "", errors.New("an object is not a string, a number, true or false")
	}
	return "", errors.New("null is not a string, a number, true or false")
}

// Operand returns text as a number if it is a plain decimal that a float64 gives back, and otherwise as a string.
// So 1200.50 equals any spelling of itself, while 007, 1e5 and 18446744073709551615 are matched as they are written.
func Operand(text string) *structpb.Value {
	if x, err := strconv.ParseFloat(text, 64); err == nil && plainDecimal.MatchString(text) {
		number := structpb.NewNumberValue(x)
		if _, err := Text(number); err == nil && IsExactly(x, text) {
			return number
		}
	}
	return structpb.NewStringValue(text)
}

// IsExactly reports whether a float is matched as the number that a text spells.
func IsExactly(x float64, text string) bool {
	back, _ := FormatFloat(x, 64)
	return anySpelling(ValueOf([]byte(back))) == anySpelling(ValueOf([]byte(text)))
}

var plainDecimal = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?$`)

// ValuesOf returns a document's value for a key, or else the items of its list.
func ValuesOf(key string, values map[string]string, lists Lists) []string {
	if value, found := values[key]; found {
		return []string{value}
	}
	return Items(lists[key])
}
