package source

import (
	"bytes"
	"fmt"
	"regexp"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/text"
)

// commentStart finds an HTML comment, or a link definition that leads nowhere, such as "[//]: # (note)",
// which is Markdown's other way to write one. An escaped character is matched only to be passed over.
var commentStart = regexp.MustCompile(`(?m)\\[\\<]|<!--|` +
	`^[ \t>]*\[[^\]]*\]:[ \t]*(?:#|<>)(?:\s+` + linkTitle + `)?[ \t]*$`)

// Only a comment that begins a block may hold a blank line.
var blockStart, blankLine = regexp.MustCompile(`^ {0,3}$`), regexp.MustCompile(`\n[ \t]*\n`)

// linkTitle may run over several lines, and may hold what CommonMark would want escaped.
const linkTitle = `(?:\((?:[^()]|\([^()]*\))*\)|"[^"]*"|\(.*\)|".*"|'.*')`

// dropComments removes a Markdown text's comments. What only looks like one, in backticks or a fence, stays.
// A comment runs to its end mark even over blank lines, where CommonMark would show some as text: that gets a doubt.
func dropComments(markdown []byte) (kept []byte, doubts []string, err error) {
	if !bytes.Contains(markdown, []byte("<!--")) && !bytes.Contains(markdown, []byte("]:")) {
		return markdown, nil, nil
	}
	inCode := findCode(markdown)
	from := 0
	for _, found := range commentStart.FindAllIndex(markdown, -1) {
		start, end := found[0], found[1]
		if start < from || inCode[start] || markdown[start] == '\\' {
			continue
		}
		if markdown[start] == '<' {
			length := bytes.Index(markdown[start+len("<!"):], []byte("-->"))
			if length < 0 {
				shown, _, _ := bytes.Cut(markdown[start:], []byte("\n"))
				return nil, nil, fmt.Errorf("the comment %.60q has no end; close it with -->, or put it in backticks", shown)
			}
			end = start + len("<!") + length + len("-->")
			before := markdown[bytes.LastIndexByte(markdown[:start], '\n')+1 : start]
			if doubts == nil && !blockStart.Match(before) && blankLine.Match(markdown[start:end]) {
				doubts = []string{"what may be either a comment or text is left out, from a <!-- that doesn't begin its line to the next -->"}
			}
		}
		kept, from = append(kept, markdown[from:start]...), end
	}
	return append(kept, markdown[from:]...), doubts, nil
}

// findCode marks the bytes that are in fenced code blocks and code spans. CommonMark takes an indented
// block for code too, but a comment there was more likely indented by its author than meant as an example.
func findCode(markdown []byte) []bool {
	inCode := make([]bool, len(markdown))
	mark := func(segment text.Segment) {
		for i := segment.Start; i < segment.Stop; i++ {
			inCode[i] = true
		}
	}
	document := goldmark.DefaultParser().Parse(text.NewReader(markdown))
	_ = ast.Walk(document, func(node ast.Node, _ bool) (ast.WalkStatus, error) { // this walker never fails
		switch node := node.(type) {
		case *ast.FencedCodeBlock:
			for i := range node.Lines().Len() {
				mark(node.Lines().At(i))
			}
		case *ast.Text:
			if node.Parent().Kind() == ast.KindCodeSpan {
				mark(node.Segment)
			}
		}
		return ast.WalkContinue, nil
	})
	return inCode
}
