package extract

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// deepestPart bounds how parts and attached messages nest, and mostParts how many one file has.
	deepestPart, mostParts = 32, 2000
)

var (
	errNestedTooDeep = fmt.Errorf("its parts nest more than %d deep", deepestPart)
	errTooManyParts  = fmt.Errorf("it has more than %d parts", mostParts)
	errEncrypted     = fmt.Errorf("%w or encryption", ErrLocked)
)

// A Message is an e-mail as its recipients see it, so it has no Bcc.
type Message struct {
	Subject string
	From    string
	// To has those of Cc too.
	To []string
	// Sent is zero if the message doesn't say.
	Sent        time.Time
	Body        Text
	Attachments []Attachment
}

// An Attachment has either the bytes of a file or a Message, unless it has an error.
type Attachment struct {
	Name    string
	Data    []byte
	Message *Message
	Err     error
}

// A partBudget is shared by a message and those that are attached to it.
type partBudget struct {
	*Reading
	parts, text int
}

func (b *partBudget) take(depth int) error {
	if b.parts++; b.parts > mostParts {
		return errTooManyParts
	} else if depth > deepestPart {
		return errNestedTooDeep
	}
	return nil
}

// addBody appends one part of a message's text. One that shows nothing for sure leaves a doubt, and the rest is served.
func (b *partBudget) addBody(m *Message, text Text, err error) error {
	if err != nil && !IsTextless(err) {
		return err
	} else if err != nil {
		text.Doubts = []string{"its body is left out: " + err.Error()}
	}
	for _, p := range text.Paragraphs {
		b.text += len(p.Text)
	}
	if b.text > maxText {
		return errTooLarge
	}
	m.Body.Paragraphs, m.Body.Doubts = append(m.Body.Paragraphs, text.Paragraphs...), append(m.Body.Doubts, text.Doubts...)
	return nil
}

func htmlBody(page []byte) (Text, error) { return HTML(page, func(string) []byte { return nil }) }

// A line may begin with "greater than", unless its message quotes words with no space after the mark,
// or the line before says who wrote it.
var (
	comparison  = regexp.MustCompile(`^>(?:= ?)?[-+]?(?:\p{Sc} ?)?\.?\d`)
	tightQuote  = regexp.MustCompile(`(?m)^(?:> ?)*>\pL`)
	attribution = regexp.MustCompile(`(?i)\b(?:wrote|writes|schrieb|schreef|skrev|a écrit|escribió|escreveu|ha scritto)(?:\s.*)?:$`)
)

// plainBody drops the marks of quotation, so that a quoted sentence is the sentence that it quotes. In flowed text (RFC 3676),
// a line that ends in a space goes on in the next, and that space may be no part of the text.
func plainBody(text string, isFlowed, dropsSpace bool) (Text, error) {
	b, first, lastDepth := &builder{}, 0, 0
	mayCompare := !isFlowed && !tightQuote.MatchString(text)
	var lead string // the last line with any text
	leadDepth := 0
	for line := range strings.Lines(text) {
		line = strings.TrimRight(line, "\r\n")
		depth := 0
		for rest, isQuoted := strings.CutPrefix(line, ">"); isQuoted; rest, isQuoted = strings.CutPrefix(line, ">") {
			if mayCompare && comparison.MatchString(line) {
				if mayCompare = depth != leadDepth || !attribution.MatchString(lead); mayCompare {
					break
				}
			}
			line, depth = strings.TrimPrefix(rest, " "), depth+1
		}
		if words := strings.TrimSpace(line); words != "" {
			lead, leadDepth = words, depth
		}
		if depth != lastDepth { // so that a quotation which is held back takes nothing of the reply with it
			b.endSection(first, strconv.Itoa(lastDepth))
			first = len(b.Paragraphs)
		} else if strings.TrimSpace(line) == "" {
			b.endParagraph()
		}
		lastDepth = depth
		switch goesOn := isFlowed && strings.HasSuffix(line, " ") && line != "-- "; {
		case goesOn && dropsSpace:
			b.write(line[:len(line)-1])
		case goesOn:
			b.write(line)
		default:
			b.write(line + "\n")
		}
	}
	b.endSection(first, strconv.Itoa(lastDepth))
	return b.finish()
}

// headerText returns a subject or a name on one line, with a gap for what can't be read.
func headerText(text string) string { return foldSpaces(new(builder).tidy(text)) }

func mailbox(name, address string) string {
	name, address = headerText(name), headerText(address)
	if name == "" || address == "" || name == address {
		return cmp.Or(name, address)
	}
	return name + " <" + address + ">"
}
