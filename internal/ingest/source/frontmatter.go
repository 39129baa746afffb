package source

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

// field is a name without spaces, and what YAML or TOML puts after one.
const field = `[^\s:=]+(:(\s|$)|[ \t]*=[ \t]*["'\[\d])`

var (
	frontMatterStart = regexp.MustCompile(`\A\s*(---|\+\+\+)[ \t]*\n`)
	frontMatterEnd   = map[string]*regexp.Regexp{
		"---": regexp.MustCompile(`(?m)^(---+|\.\.\.)[ \t]*$`),
		"+++": regexp.MustCompile(`(?m)^\+\+\+[ \t]*$`),
	}
	// startsWithField and hasField tell front matter that is malformed from prose below a horizontal rule.
	startsWithField = regexp.MustCompile(`\A(\s*#.*\n)*\s*([\pL\pN_"'-][\pL\pN_"' -]{0,40}:|` + field + `)`)
	hasField        = regexp.MustCompile(`\A(.*\S.*\n)*?[ \t]*(- )?` + field)
)

// cutFrontMatter returns a Markdown file's YAML or TOML front matter, and the text after it.
// Front matter that can't be read is refused, since it may hold what was never meant to be shown.
func cutFrontMatter(text string) (matter frontMatter, body string, err error) {
	start := frontMatterStart.FindStringSubmatch(text)
	if start == nil {
		return frontMatter{}, text, nil
	}
	fence, rest := start[1], text[len(start[0]):]
	end := frontMatterEnd[fence].FindStringIndex(rest)
	switch {
	case end == nil:
		err = fmt.Errorf("no line %s ends it", fence)
	case fence == "+++":
		matter, err = readTOML(rest[:end[0]])
	default:
		matter, err = readYAML(rest[:end[0]])
	}
	switch {
	case err == nil:
		matter.title = strings.Join(strings.Fields(matter.title), " ")
		return matter, rest[end[1]:], nil
	case fence == "---" && !startsWithField.MatchString(rest) && !hasField.MatchString(rest):
		return frontMatter{}, text, nil
	default:
		return frontMatter{}, "", fmt.Errorf("the front matter is malformed: %w", err)
	}
}

func readYAML(text string) (matter frontMatter, err error) {
	var document yaml.Node
	// The blank line stands for the fence, so that an error's line is the file's.
	if err := yaml.Unmarshal([]byte("\n"+text), &document); err != nil {
		return matter, fmt.Errorf("%w; a value with a colon needs quotes", err)
	}
	if len(document.Content) == 0 {
		return matter, nil
	}
	fields := document.Content[0]
	if fields.Kind != yaml.MappingNode {
		return matter, errors.New("each line must look like name: value")
	}
	matter.fields = map[string]any{}
	for i := 0; i < len(fields.Content); i += 2 {
		name, value := strings.ToLower(fields.Content[i].Value), fields.Content[i+1]
		if _, repeated := matter.fields[name]; repeated {
			continue
		}
		if name == "title" && value.Decode(&matter.title) != nil {
			return matter, errors.New("the title is no text; put it in quotes")
		}
		matter.fields[name] = fieldOfYAML(value, false)
	}
	return matter, nil
}

func readTOML(text string) (matter frontMatter, err error) {
	var fields map[string]any
	if err := toml.Unmarshal([]byte(text), &fields); err != nil {
		return matter, err
	}
	matter.fields = map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		matter.fields[strings.ToLower(name)] = fieldOfTOML(fields[name])
	}
	if title, ok := matter.fields["title"]; ok {
		matter.title = fmt.Sprint(title)
	}
	return matter, nil
}
