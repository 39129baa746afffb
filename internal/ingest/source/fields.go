package source

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// frontMatter is the head of a Markdown file.
type frontMatter struct {
	title string
	// fields has each value by its name in lower case: nil, a string, a []any of those, or something else.
	fields map[string]any
}

// keep copies the named fields into a document's metadata. The others may never have been meant to be shown.
func (m frontMatter) keep(names []string, doc *picketv1.Document) error {
	values, lists := map[string]string{}, metadata.Lists{}
	for _, name := range names {
		var err error
		switch value := m.fields[strings.ToLower(name)].(type) {
		case nil:
		case string:
			values[name] = value
		case []any:
			var items []string
			items, err = stringsOf(value)
			lists[name] = metadata.List(items...)
		default:
			err = errNested
		}
		if err != nil {
			return fmt.Errorf("the front matter's %q %w", name, err)
		}
	}
	if len(values)+len(lists) > 0 {
		doc.Metadata, doc.MetadataLists = values, lists
	}
	return nil
}

var errNested = errors.New("must be one value, or a list of values, to be metadata")

func stringsOf(list []any) (items []string, err error) {
	for _, item := range list {
		if text, ok := item.(string); ok {
			items = append(items, text)
		} else if item != nil {
			return nil, errNested
		}
	}
	return items, nil
}

// fieldOfYAML keeps a scalar as it was written, so that 007 and 1.10 stay what they are.
func fieldOfYAML(node *yaml.Node, inList bool) any {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	switch {
	case node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null":
		return nil
	case node.Kind == yaml.ScalarNode:
		return node.Value
	case node.Kind != yaml.SequenceNode || inList:
		return node
	}
	items := make([]any, len(node.Content))
	for i, item := range node.Content {
		items[i] = fieldOfYAML(item, true)
	}
	return items
}

func fieldOfTOML(value any) any {
	switch value := value.(type) {
	case map[string]any:
		return value
	case []any:
		for i, item := range value {
			value[i] = fieldOfTOML(item)
		}
		return value
	case float64:
		text, _ := metadata.FormatFloat(value, 64)
		return text
	case time.Time:
		return value.Format(time.RFC3339Nano)
	}
	return fmt.Sprint(value)
}
