package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readFile(t *testing.T, name, text string) (title, served string, err error) {
	docs, err := readAll(Texts([]TextFile{{Path: write(t, t.TempDir(), name, text), ID: name}}, Options{}))
	var chunks []string
	for _, chunk := range docs[0].GetChunks() {
		chunks = append(chunks, chunk.Text)
	}
	return docs[0].GetTitle(), strings.Join(strings.Fields(strings.Join(chunks, " ")), " "), err
}

func TestFrontMatterGivesTheTitleAndIsNotServed(t *testing.T) {
	for text, want := range map[string][2]string{
		"---\ntitle: Water\nowner: secret\n---\n# Other\nBody":         {"Water", "# Other Body"},
		"\ufeff--- \r\nTitle: \"Water: a guide\"\r\n...\r\nBody":       {"Water: a guide", "Body"},
		"\n---\ntitle: >\n  Two\n  lines\ntags: [a, b]\n---\nBody":     {"Two lines", "Body"},
		"---\ntitle: 1.10\nnote: <!-- open\n---\nBody":                 {"1.10", "Body"},
		"+++\ntitle = 'Water'\ndraft = true\n+++\nBody":                {"Water", "Body"},
		"<!-- generated -->\n---\ntitle: Water\n---\nBody":             {"Water", "Body"},
		"---\nowner: secret\n---\n# Water <!-- secret -->\nBody":       {"Water", "# Water Body"},
		"---\n---\n---\nNote: shown\n---":                              {"d", "--- Note: shown ---"},
		"---\n\nProse between two rules.\n\n---\nBody":                 {"d", "--- Prose between two rules. --- Body"},
		"---\ntitle: Only front matter\n---\n<!-- and a comment -->\n": {"", ""},
	} {
		title, served, err := readFile(t, "d.md", text)
		require.NoError(t, err, text)
		require.Equal(t, want, [2]string{title, served}, text)
	}
	for _, text := range []string{
		"---\ntitle: Water: a guide\n---\nBody", "---\nowner: secret\n\nBody", "+++\ntitle: x\n+++\nBody",
		"---\nog.title: a: b\nnote: secret\n---\nBody", "---\n- owner: secret\n---\nBody",
		"---\n(draft)\nowner: secret\n---\nBody", "---\nowner = 'secret'\n---\nBody",
	} {
		_, _, err := readFile(t, "d.md", text)
		require.ErrorContains(t, err, "d.md: the front matter is malformed", text)
	}
}

func TestCommentsAreNotServed(t *testing.T) {
	for _, text := range []string{
		"a\n\n<!-- secret -->\n\nb",
		"a <!-- secret --> <!--> b",
		"a <!-- secret\n\n# secret\n\nsecret --> b",
		"a\n<!--\n```\nsecret\n-->\n<!-- secret -->b",
		"a\n\n[//]: # (secret)\n[comment]: <> (secret (too)\nand more)\n[secret]: #\n[//]: # \"secret\"\n\nb",
		"a\n\ufeff<!-- secret -->b",
		"a\n\n\t<!-- secret -->\n\n    <!-- secret\n    secret -->\n\n    [//]: # (secret)\n\t[//]: # (secret)\n\nb",
	} {
		_, served, err := readFile(t, "d.md", text)
		require.NoError(t, err, text)
		require.Equal(t, "a b", served, text)
	}
	for _, text := range []string{
		"<div>\n<!-- secret -->\n</div>", "| a |\n| - |\n| <!-- secret --> |", "> - a\n>   <!-- secret -->",
		"`a` <!-- secret --> `b`", "```\n<!--\n```\n<!-- secret -->",
	} {
		_, served, err := readFile(t, "d.md", text)
		require.NoError(t, err, text)
		require.NotContains(t, served, "secret")
	}
	for _, text := range []string{
		"`<!-- a -->`", "~~~html\n<!-- a -->\n[//]: # (b)\n~~~", `\<!-- a -->`, "[top]: #top", "a --> b",
	} {
		_, served, err := readFile(t, "d.md", text)
		require.NoError(t, err, text)
		require.Equal(t, strings.Join(strings.Fields(text), " "), served)
	}
	_, _, err := readFile(t, "d.md", "a <!-- secret\n\nb")
	require.ErrorContains(t, err, "has no end")
	_, served, err := readFile(t, "d.txt", "--- <!-- a -->")
	require.NoError(t, err)
	require.Equal(t, "--- <!-- a -->", served)
}

func TestUnreadKindsAreNamed(t *testing.T) {
	for text, kind := range map[string]string{
		"%PDF-1.7\n\xe2\xe3": "PDF", "PK\x03\x04\x00word/document.xml": "Word",
		"\ufeff\n<!DOCTYPE html>": "HTML", `{\rtf1`: "RTF",
	} {
		_, _, err := readFile(t, "renamed.txt", text)
		require.ErrorContains(t, err, "renamed.txt: ")
		require.ErrorContains(t, err, kind)
	}
	lines, others := NameUnread([]string{"a.RTF", "logo.png", "b.rtf", "c.doc"})
	require.Equal(t, []string{"logo.png"}, others)
	require.Len(t, lines, 2)
	require.Regexp(t, "RTF.*: a.RTF, b.rtf$", lines[0])
}
