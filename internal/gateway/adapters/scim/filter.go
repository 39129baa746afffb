package scim

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strings"

	scimerrors "github.com/elimity-com/scim/errors"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/scim2/filter-parser/v2"
)

// entraPath matches emails[type eq "work"].value eq "x", which Entra sends and the standard's grammar lacks.
var entraPath = regexp.MustCompile(`(?i)^(emails\[.*?)\]\.(value eq ".*")$`)

// The library's parser takes kilobytes for each open bracket.
const maxFilter, maxNesting = 128 << 10, 32

var (
	quoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	escape = regexp.MustCompile(`\\(?:u[0-9a-fA-F]{4}|.)`)
	// selection splits a path such as emails[type eq "work"].value.
	selection = regexp.MustCompile(`(?s)^([^\[]*)\[(.*)\](?:\.([\w$-]+))?$`)
)

func nesting(text string) (deepest int) {
	depth := 0
	for _, c := range quoted.ReplaceAllString(text, "") {
		switch c {
		case '(', '[':
			depth++
		case ')', ']':
			depth = max(depth-1, 0)
		}
		deepest = max(deepest, depth)
	}
	return deepest
}

// parsePath reads a selector as a filter, since the library's paths join only two comparisons.
func parsePath(text string) (filter.Path, error) {
	parts := selection.FindStringSubmatch(text)
	if parts == nil {
		attribute, err := filter.ParseAttrPath([]byte(text))
		return filter.Path{AttributePath: attribute}, err
	}
	path, err := parsePath(parts[1])
	if err != nil {
		return path, err
	}
	if parts[3] != "" {
		path.SubAttribute = &parts[3]
	}
	path.ValueExpression, err = parseFilter(parts[2])
	return path, err
}

func parseFilter(text string) (filter.Expression, error) {
	if len(text) > maxFilter || nesting(text) > maxNesting {
		return nil, scimerrors.ScimErrorInvalidFilter
	}
	text = escape.ReplaceAllStringFunc(text, func(s string) string { return s[:2] + strings.ToUpper(s[2:]) }) // as the library wants its digits
	parsed, err := filter.ParseFilter([]byte(entraPath.ReplaceAllString(text, "$1 and $2]")))
	return normal(parsed), err
}

// normal does what the libraries leave undone: it decodes strings, and makes a comparison with a list one with its elements.
func normal(e filter.Expression) filter.Expression {
	switch e := e.(type) {
	case *filter.LogicalExpression:
		e.Left, e.Right = normal(e.Left), normal(e.Right)
	case *filter.NotExpression:
		e.Expression = normal(e.Expression)
	case *filter.ValuePath:
		e.ValueFilter = normal(e.ValueFilter)
	case *filter.AttributeExpression:
		if text, ok := e.CompareValue.(string); ok && json.Unmarshal([]byte(`"`+text+`"`), &text) == nil {
			e.CompareValue = text
		}
		list := e.AttributePath
		if strings.EqualFold(list.AttributeName, "members") || strings.EqualFold(list.AttributeName, "emails") {
			e.AttributePath = filter.AttributePath{AttributeName: cmp.Or(list.SubAttributeName(), "value")}
			list.SubAttribute = nil
			return &filter.ValuePath{AttributePath: list, ValueFilter: e}
		}
	}
	return e
}

// passes refuses a comparison of the wrong types, at which the library panics.
func passes(validator scimfilter.Validator, resource object) (passed bool, err error) {
	defer func() {
		if recover() != nil {
			err = scimerrors.ScimErrorInvalidFilter
		}
	}()
	return validator.PassesFilter(resource) == nil, nil
}
