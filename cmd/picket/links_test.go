package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// A reader follows every link of the front pages and the manual, and every page that a message or a comment names.
func TestLinksLeadSomewhere(t *testing.T) {
	repository := os.DirFS("../..")
	pages := map[string]page{}
	pageAt := func(name string) page {
		if _, isRead := pages[name]; !isRead {
			source, err := fs.ReadFile(repository, name)
			require.NoError(t, err)
			pages[name] = parsePage(source)
		}
		return pages[name]
	}
	followed := 0
	follow := func(from, file, anchor string) {
		followed++
		_, err := fs.Stat(repository, file)
		if assert.NoError(t, err, "a link in %s", from) && anchor != "" {
			assert.True(t, pageAt(file).anchors[anchor], "%s links to %s#%s, which is no heading", from, file, anchor)
		}
	}

	manual, err := fs.Glob(repository, "*.md")
	require.NoError(t, err)
	for _, name := range append(manual, filesBelow(t, repository, `\.md$`, "docs")...) {
		for _, link := range pageAt(name).links {
			file, anchor, _ := strings.Cut(link, "#")
			switch {
			case strings.Contains(file, ":"): // another site
			case file == "":
				follow(name, name, anchor)
			default:
				follow(name, path.Join(path.Dir(name), file), anchor)
			}
		}
	}

	mention := regexp.MustCompile(`\b(docs/[a-z/-]+\.md)(?:#([a-z0-9-]+))?`)
	for _, name := range filesBelow(t, repository, `\.(go|proto|yml|service)$`, "cmd", "internal", "packaging", "proto") {
		if strings.HasSuffix(name, "_test.go") { // tests make up files with such names
			continue
		}
		source, err := fs.ReadFile(repository, name)
		require.NoError(t, err)
		for _, match := range mention.FindAllStringSubmatch(string(source), -1) {
			follow(name, match[1], match[2])
		}
	}
	require.Greater(t, followed, 100)
}

func filesBelow(t *testing.T, repository fs.FS, pattern string, folders ...string) []string {
	wanted := regexp.MustCompile(pattern)
	var names []string
	for _, folder := range folders {
		require.NoError(t, fs.WalkDir(repository, folder, func(name string, _ fs.DirEntry, err error) error {
			if wanted.MatchString(name) {
				names = append(names, name)
			}
			return err
		}))
	}
	return names
}

type page struct {
	links   []string
	anchors map[string]bool // as GitHub makes them from headings
}

var notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)

func parsePage(source []byte) page {
	p := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(node.Destination))
		case *ast.Image:
			p.links = append(p.links, string(node.Destination))
		case *ast.Heading:
			words := notInAnchors.ReplaceAllString(strings.ToLower(string(node.Lines().Value(source))), "")
			first := strings.ReplaceAll(words, " ", "-")
			anchor := first
			for repeat := 1; p.anchors[anchor]; repeat++ {
				anchor = first + "-" + strconv.Itoa(repeat)
			}
			p.anchors[anchor] = true
		}
		return ast.WalkContinue, nil
	})
	return p
}
