package source

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// A file's facts are the metadata that its bytes don't give. All but its date come from its id, which whoever may see the
// document sees anyway. So they tell nothing of where its root lies, or of a file that the asker may not see.

// Facts returns a file's facts as a patch.
func Facts(id string, modified time.Time, link Link) *picketv1.Patch {
	facts := &picketv1.Patch{DocumentId: id, Metadata: map[string]string{
		"name": path.Base(id), "path": id, "type": extensionOf(id), "modified": modified.UTC().Format(time.RFC3339),
	}}
	if words := pathWords(id); len(words) > 0 {
		facts.MetadataLists = metadata.Lists{metadata.PathWords: metadata.List(words...)}
	}
	if link != "" {
		facts.Metadata["url"] = link.to(id)
	}
	return facts
}

var (
	// pathCode matches a code such as CLM-2026-009999 or B2, with one word that may be its prefix.
	pathCode = regexp.MustCompile(`(?:\p{L}+-)?[\pL\pN]*\pN[\pL\pN]*(?:[-.][\pL\pN]*\pN[\pL\pN]*)*(?:-\pL\b)?`)
	pathWord = regexp.MustCompile(`[\pL\pM\pN]+(?:['’][\pL\pM]+)?`)
)

// pathWords spells a path as a search reads metadata: each code alone, and each word as a name. The file's own come first,
// since only so many count.
func pathWords(id string) (items []string) {
	add := func(item string) {
		if !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	for _, name := range slices.Backward(strings.Split(strings.TrimSuffix(id, path.Ext(id)), "/")) {
		var words []string
		for _, word := range pathWord.FindAllString(name, -1) {
			if letters := []rune(word); !slices.ContainsFunc(letters, unicode.IsNumber) {
				words = append(words, string(unicode.ToTitle(letters[0]))+string(letters[1:]))
			}
		}
		const longestName = 8 // words
		for some := range slices.Chunk(words, longestName) {
			add(strings.Join(some, " "))
		}
		for _, code := range pathCode.FindAllString(name, -1) {
			add(code)
			if prefix, rest, _ := strings.Cut(code, "-"); rest != "" && prefix != strings.ToUpper(prefix) { // a word, as in invoice-88213
				add(rest)
			}
		}
	}
	return items
}

// A Link is the pattern of the address at which a file's original can be opened.
type Link string

var placeholder = regexp.MustCompile(`\{[^}]*\}`)

// ParseLink takes an address with {path}, {below} or {name} in it.
func ParseLink(pattern string) (Link, error) {
	placeholders := placeholder.FindAllString(pattern, -1)
	for _, found := range placeholders {
		if !slices.Contains([]string{"{path}", "{below}", "{name}"}, found) {
			return "", fmt.Errorf("%s is none of {path}, {below} and {name}", found)
		}
	}
	const longest = 2000
	scheme, _, _ := strings.Cut(strings.ToLower(pattern), "://")
	if _, err := url.Parse(Link(pattern).to("a/b")); err != nil || len(placeholders) == 0 || len(pattern) > longest ||
		!slices.Contains([]string{"https", "http", "smb", "file"}, scheme) {
		return "", errors.New("want an https, http, smb or file address with {path}, {below} or {name}, such as 'https://dms/{path}'")
	}
	return Link(pattern), nil
}

// to escapes all that has a meaning in any part of an address, but for the slashes between folders.
func (l Link) to(id string) string {
	escaped := strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(id))
	_, below, isInFolder := strings.Cut(escaped, "/")
	if !isInFolder {
		below = escaped
	}
	return strings.NewReplacer("{path}", escaped, "{below}", below, "{name}", path.Base(escaped)).Replace(string(l))
}
