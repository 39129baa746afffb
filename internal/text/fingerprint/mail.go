package fingerprint

import (
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/lazy"
	"larkmoor.example/picket/internal/schema/markset"
)

// Mail programs and their users write into the sentences that they quote: the addresses of links and pictures, initials
// before each line, and answers between the lines. So text is also marked, and looked for, without those.

var (
	// spelledLink is an address that stands beside its words, or the place of a picture. Wrapping may break either.
	spelledLink = lazy.NewRegexp(`(?i)<\s*` + addressStart + `[^<>]*>|\[\s*(?:` + addressStart + `|image:|signature_\d)[^\[\]]*\]|` +
		`\(\s*` + addressStart + `[^()\s]*(?:\n[^()\s]+)*\s*\)`)
	// bareLink is an address among a sentence's words. Mail filters rewrite those, and wrappedLink has the address that one stands for.
	bareLink    = lazy.NewRegexp(`(?i)\b(?:https?://|www\.)[^\s<>]*[^\s<>.,;:!?)\]"”']`)
	wrappedLink = lazy.NewRegexp(`(?i)^https?://[^/]+/(?:\S*?[?&](?:url|u|q|a)=(https?(?:%3A|:)[^&]*)|v3/__(\S+?)__;)`)
	// initials come before the mark of a quotation, as in "AB> ".
	initials = lazy.NewRegexp(`(?m)^[ \t>|]*(?:\pL[\pL\d._-]{0,15}>+[ \t]*)+`)
)

const addressStart = `(?:(?:https?|ftps?|file|mailto|tel|sip|callto|cid|x-msg|x-apple-data-detectors):|www\.|#m_)`

// withoutMailSigns returns those readings of some chunks that differ from them.
func withoutMailSigns(chunks []*picketv1.Chunk) (others [][]*picketv1.Chunk) {
	if bare, changed := rewritten(chunks, withoutLinksAndInitials); changed {
		others = append(others, bare)
	}
	if quoted, changed := rewritten(chunks, onlyPrefixedLines); changed {
		bare, _ := rewritten(quoted, func(text string) string { return withoutLinksAndInitials(text) + "\n" })
		others = append(others, bare)
	}
	if len(others) > 0 {
		chunks = others[0]
	}
	for _, replace := range []func(string) string{unwrappedLink, func(string) string { return " " }} {
		if other, changed := rewritten(chunks, func(text string) string { return withBareLinks(text, replace) }); changed {
			others = append(others, other)
		}
	}
	if joined, changed := withoutAnswers(chunks); changed {
		others = append(others, joined)
	}
	return others
}

func withoutLinksAndInitials(text string) string {
	if mayHaveInitials(text) {
		text = initials.ReplaceAllString(text, "")
	}
	if strings.ContainsAny(text, "<[(") && (strings.Contains(text, ":") || strings.Contains(text, "www.") || strings.ContainsAny(text, "#_")) {
		text = spelledLink.ReplaceAllString(text, " ")
	}
	return text
}

func withBareLinks(text string, replace func(string) string) string {
	if !strings.Contains(text, "://") && !strings.Contains(text, "www.") {
		return text
	}
	return bareLink.ReplaceAllStringFunc(text, replace)
}

func unwrappedLink(link string) string {
	if parts := wrappedLink.FindStringSubmatch(link); parts != nil {
		return percentDecoded(parts[1]) + parts[2]
	}
	return link
}

func mayHaveInitials(text string) bool { return strings.Contains(text, ">") }

// onlyPrefixedLines drops the other lines of a text in which some have the mark of a quotation that its reader has left in.
func onlyPrefixedLines(text string) string {
	var kept strings.Builder
	for line := range strings.Lines(text) {
		rest := strings.TrimLeft(line, " \t")
		isBarred := strings.HasPrefix(rest, "| ") && strings.Count(rest, "|") == 1
		if isBarred || strings.HasPrefix(rest, ">") || mayHaveInitials(line) && initials.MatchString(line) {
			kept.WriteString(line)
		}
	}
	if kept.Len() == 0 {
		return text
	}
	return kept.String()
}

// withoutAnswers drops the paragraphs between one that breaks off and the next that begins with a small letter.
func withoutAnswers(chunks []*picketv1.Chunk) (joined []*picketv1.Chunk, changed bool) {
	var paragraphs []string
	var chunkOf []int
	for i, chunk := range chunks {
		for text := range strings.SplitSeq(chunk.GetText(), "\n\n") {
			paragraphs, chunkOf = append(paragraphs, text), append(chunkOf, i)
		}
	}
	last := -1 // the latest paragraph that may be the start of an unfinished sentence
	for i, text := range paragraphs {
		goesOn := unicode.IsLower(firstRune(strings.TrimLeft(text, " \t\n|>")))
		if goesOn && last >= 0 && i > last+1 && i-last <= mostInterposed {
			clear(paragraphs[last+1 : i])
			changed = true
		}
		switch {
		case breaksOff(text):
			last = i
		case goesOn:
			last = -1
		}
	}
	if !changed {
		return nil, false
	}
	texts := make([][]string, len(chunks))
	for i, text := range paragraphs {
		texts[chunkOf[i]] = append(texts[chunkOf[i]], text)
	}
	for _, parts := range texts {
		joined = append(joined, &picketv1.Chunk{Text: strings.Join(parts, "\n\n")})
	}
	return joined, true
}

// breaksOff tells a quoted line, which is about as long as a line can be, from a short answer without a full stop.
func breaksOff(paragraph string) bool {
	return !markset.EndsWithStop(paragraph) && markset.CountWords(paragraph) >= markset.RemarkWords
}
