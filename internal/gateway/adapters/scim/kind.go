package scim

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/elimity-com/scim/schema"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// A kind is users, or groups.
type kind struct {
	name, endpoint, nameAttribute string
	// schema has only the attributes that are kept. Others are accepted and dropped, so none can fail a deactivation.
	schema schema.Schema
}

var (
	users = kind{
		"User", "/Users", "userName", keeping(schema.CoreUserSchema(), "userName", "active", "displayName", "name", "emails"),
	}
	groups = kind{"Group", "/Groups", "displayName", schema.CoreGroupSchema()}
)

func keeping(s schema.Schema, names ...string) schema.Schema {
	s.Attributes = slices.DeleteFunc(s.Attributes, func(a schema.CoreAttribute) bool { return !slices.Contains(names, a.Name()) })
	return s
}

func (k kind) isGroup() bool { return k.name == groups.name }

// attribute returns the proper spelling of one that is kept, or "".
func (k kind) attribute(name string) string {
	if found, ok := k.schema.Attributes.ContainsAttribute(name); ok {
		return found.Name()
	} else if strings.EqualFold(name, "externalId") {
		return "externalId"
	}
	return ""
}

// relative returns a path without the schema's URN before it.
func (k kind) relative(path string) string {
	if prefix := k.schema.ID + ":"; strings.EqualFold(path[:min(len(path), len(prefix))], prefix) {
		return path[len(prefix):]
	}
	return path
}

// checkName lets a resource keep a name that an earlier release accepted, so that it can still be changed.
func (k kind) checkName(name, had string) error {
	if k.isGroup() && strings.HasPrefix("group:"+name, keys.HoldPrefix) {
		return refusal.Invalid("the name %q is reserved", name)
	}
	if err := validate.ID(k.nameAttribute, name); err != nil || name == had {
		return err
	}
	return validate.Spelling(strings.ToLower(k.name) + ":" + name)
}

// An object is a resource, or a part of one, as JSON has it.
type object map[string]any

// get ignores the case of the name, as SCIM does.
func (o object) get(name string) any {
	for key, value := range o {
		if strings.EqualFold(key, name) {
			return value
		}
	}
	return nil
}

func (o object) size() int {
	encoded, _ := json.Marshal(o) // it was decoded from JSON
	return len(encoded)
}

func (o object) text(name string) string {
	text, _ := o.get(name).(string)
	return text
}

// items returns the objects in a list. One that stands alone counts as a list.
func items(value any) (found []object) {
	list, isList := value.([]any)
	if !isList {
		list = []any{value}
	}
	for _, item := range list {
		if o, ok := item.(map[string]any); ok {
			found = append(found, o)
		}
	}
	return found
}
