package scim

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/scim2/filter-parser/v2"

	"larkmoor.example/picket/internal/base/refusal"
)

// A patch applies the operations of one request. It takes what Entra and Okta send besides the standard's forms:
// operations in any case, "False" as a string, paths as the keys of a value, and members to remove listed as a value.
type patch struct {
	kind       kind
	attributes object
	members    membership
}

// operations is the edit of a PATCH.
func (k kind) operations(body object) edit {
	return func(attributes object) (membership, error) {
		p := &patch{kind: k, attributes: attributes, members: membership{wanted: map[string]bool{}}}
		list := items(body.get("Operations"))
		if len(list) == 0 {
			return p.members, refusal.Invalid("the request has no Operations")
		}
		var first error
		for _, o := range list {
			first = cmp.Or(first, p.apply(strings.ToLower(o.text("op")), o.text("path"), o.get("value")))
		}
		return p.members, first
	}
}

// replacement is the edit of a POST or a PUT. Silence reactivates nobody, and empties no group.
// Null is silence, except that null members are none (RFC 7643, 2.5).
func (k kind) replacement(body object) edit {
	return func(attributes object) (membership, error) {
		maps.DeleteFunc(attributes, func(name string, _ any) bool { return name != "active" })
		if !k.isGroup() && attributes["active"] == nil {
			attributes["active"] = true
		}
		p := &patch{kind: k, attributes: attributes, members: membership{wanted: map[string]bool{}}}
		given := maps.Clone(body)
		maps.DeleteFunc(given, func(path string, value any) bool { return value == nil && k.attribute(k.relative(path)) != "members" })
		err := p.apply("replace", "", map[string]any(given))
		return p.members, err
	}
}

func (p *patch) apply(op, path string, value any) error {
	if !slices.Contains([]string{"add", "replace", "remove"}, op) {
		return refusal.Invalid("the op %.40q is not add, replace or remove", op)
	}
	if path == "" || strings.EqualFold(path, p.kind.schema.ID) {
		return p.applyEach(op, value)
	}
	path = p.kind.relative(path)
	name := p.kind.attribute(path[:strings.IndexAny(path+".", ".[")])
	if name == "" && !p.kind.isMisspelt(path) {
		return nil
	}
	parsed, err := parsePath(path)
	if err != nil || name == "" {
		return scimerrors.ScimError{
			Status: http.StatusBadRequest, ScimType: scimerrors.ScimTypeInvalidPath, Detail: fmt.Sprintf("the path %.200q is malformed", path),
		}
	}
	if op == "remove" && name != "members" {
		value = nil
	}
	switch name {
	case "members":
		return p.changeMembers(op, parsed.ValueExpression, value)
	case "active":
		return p.setActive(value)
	case "name":
		p.setName(parsed.AttributePath.SubAttributeName(), value)
	case "emails":
		return p.setEmails(op, parsed, value)
	default:
		return p.setText(name, value)
	}
	return nil
}

// closingPath matches what ends with an attribute that can close access.
var closingPath = regexp.MustCompile(`(?is)^(?:[^\[]*[^\w\[-])?(active|members|userName)\W*(?:\[.*)?$`)

// isMisspelt reports whether an unknown path was meant for such an attribute, unlike one of an extension.
func (k kind) isMisspelt(path string) bool {
	lower, match := strings.ToLower(path), closingPath.FindStringSubmatch(path)
	return match != nil && k.attribute(match[1]) != "" && (!strings.HasPrefix(lower, "urn:") || strings.Contains(lower, ":core:"))
}

func (p *patch) applyEach(op string, value any) error {
	values, ok := value.(map[string]any)
	if op == "remove" {
		return scimerrors.ScimError{Status: http.StatusBadRequest, ScimType: scimerrors.ScimTypeNoTarget, Detail: "a remove needs a path"}
	} else if !ok {
		return refusal.Invalid("an operation without a path must add or replace an object")
	}
	var first error
	for _, path := range slices.Sorted(maps.Keys(values)) {
		first = cmp.Or(first, p.apply(op, path, values[path]))
	}
	return first
}

func (p *patch) setText(name string, value any) error {
	switch value.(type) {
	case nil:
		delete(p.attributes, name)
	case string:
		p.attributes[name] = value
	default:
		return refusal.Invalid("%s must be a string", name)
	}
	return nil
}

func (p *patch) setActive(value any) (err error) {
	active, ok := value.(bool)
	if !ok {
		text, _ := value.(string)
		if active, err = strconv.ParseBool(text); err != nil {
			return refusal.Invalid("active must be true or false")
		}
	}
	p.attributes["active"] = active
	return nil
}

func (p *patch) setName(part string, value any) {
	if part != "" {
		value = map[string]any{part: value}
	}
	name := map[string]any{}
	for _, parts := range slices.Concat(items(p.attributes["name"]), items(value)) {
		maps.Copy(name, parts)
	}
	maps.DeleteFunc(name, func(_ string, value any) bool { return value == nil })
	if p.attributes["name"] = name; value == nil || len(name) == 0 {
		delete(p.attributes, "name")
	}
}

// setEmails handles the whole list, and paths like emails[type eq "work"].value.
func (p *patch) setEmails(op string, path filter.Path, value any) error {
	emails, given := items(p.attributes["emails"]), items(value)
	part := cmp.Or(path.SubAttributeName(), path.AttributePath.SubAttributeName())
	switch comparison, _ := path.ValueExpression.(*filter.AttributeExpression); {
	case path.ValueExpression == nil && part == "":
		if op != "add" {
			emails = nil
		}
	case comparison == nil || !strings.EqualFold(string(comparison.Operator), string(filter.EQ)):
		return refusal.Invalid(`emails are selected by one comparison, such as type eq "work"`)
	case part == "":
		emails = slices.DeleteFunc(emails, func(email object) bool { return isEqual(email, comparison) })
	default:
		emails, given = setPart(emails, comparison, part, value), nil
	}
	list, seen := []any{}, map[string]bool{}
	for _, email := range slices.Concat(emails, given) {
		if text := fmt.Sprintf("%#v", email); !seen[text] {
			list, seen[text] = append(list, map[string]any(email)), true
		}
	}
	p.attributes["emails"] = list
	return nil
}

// setPart changes one part of the selected addresses, and adds an address if there is none. One that loses its value goes.
func setPart(emails []object, selector *filter.AttributeExpression, part string, value any) (changed []object) {
	if value != nil && !slices.ContainsFunc(emails, func(email object) bool { return isEqual(email, selector) }) {
		emails = append(emails, object{selector.AttributePath.AttributeName: selector.CompareValue})
	}
	for _, email := range emails {
		if isEqual(email, selector) {
			if value == nil && strings.EqualFold(part, "value") {
				continue
			}
			email = maps.Clone(email)
			maps.DeleteFunc(email, func(name string, _ any) bool { return strings.EqualFold(name, part) })
			if value != nil {
				email[part] = value
			}
		}
		changed = append(changed, email)
	}
	return changed
}

func isEqual(item object, comparison *filter.AttributeExpression) bool {
	name := comparison.AttributePath.AttributeName
	if text, ok := comparison.CompareValue.(string); ok {
		return strings.EqualFold(item.text(name), text)
	}
	return reflect.DeepEqual(item.get(name), comparison.CompareValue)
}

func (p *patch) changeMembers(op string, selector filter.Expression, value any) error {
	ids, err := selectedIDs(selector)
	if err != nil {
		return err
	}
	list, isList := value.([]any)
	if !isList && value != nil {
		list = []any{value}
	}
	for _, item := range list {
		member, _ := item.(map[string]any)
		if id := object(member).text("value"); id != "" {
			ids = append(ids, id)
		} else {
			err = refusal.Invalid("each member needs a value")
		}
	}
	switch {
	case err != nil && len(ids) == 0: // a list that can't be read at all is not an empty one
		return err
	case selector != nil && op != "remove":
		return refusal.Invalid("a member can only be added or removed")
	case op == "replace", op == "remove" && selector == nil && value == nil:
		p.members = membership{wanted: map[string]bool{}, onlyThose: true}
	}
	for _, id := range ids {
		p.members.wanted[id] = op != "remove"
	}
	return err
}

// selectedIDs reads a filter like value eq "a" or value eq "b".
func selectedIDs(selector filter.Expression) ([]string, error) {
	if either, ok := selector.(*filter.LogicalExpression); ok && either.Operator == filter.OR {
		left, err := selectedIDs(either.Left)
		if err != nil {
			return nil, err
		}
		right, err := selectedIDs(either.Right)
		return append(left, right...), err
	}
	if by, id, ok := equality(selector); ok && strings.EqualFold(by, "value") {
		return []string{id}, nil
	} else if selector != nil {
		return nil, refusal.Invalid(`members are selected by value eq "id"`)
	}
	return nil, nil
}

// equality reads a filter that compares one attribute with a string.
func equality(e filter.Expression) (attribute, value string, ok bool) {
	comparison, ok := e.(*filter.AttributeExpression)
	if !ok || !strings.EqualFold(string(comparison.Operator), string(filter.EQ)) || comparison.AttributePath.SubAttribute != nil {
		return "", "", false
	}
	value, ok = comparison.CompareValue.(string)
	return comparison.AttributePath.AttributeName, value, ok
}
