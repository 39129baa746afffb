package extract

import (
	"cmp"
	"io"
	"mime"
	netmail "net/mail"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/emersion/go-message"
	"github.com/emersion/go-message/charset"
	"github.com/emersion/go-message/mail"
)

func (b *partBudget) readHeader(header mail.Header) *Message {
	subject, _ := header.Subject() // one that can't be decoded comes as it is written
	m := &Message{Subject: b.either(headerText(subject), headerText(asWindows(subject))), From: strings.Join(b.mailboxes(header, "From"), ", ")}
	m.To = append(b.mailboxes(header, "To"), b.mailboxes(header, "Cc")...)
	m.Sent, _ = header.Date() // zero if it is malformed
	if sent, zone := inNamedZone(header.Get("Date")); zone != "" && !sent.Equal(m.Sent) && b.mends() {
		if m.Sent = sent; sent.IsZero() {
			m.Body.Doubts = []string{"its date is left out, since its time zone isn't known for sure: " + zone}
		}
	}
	return m
}

var words = mime.WordDecoder{CharsetReader: charset.Reader}

// mailboxes reads every line of a field, and an encoded name even within quotes.
func (b *partBudget) mailboxes(header mail.Header, field string) (all []string) {
	values := header.Values(field)
	if len(values) > 1 && !b.mends() {
		values = values[:1]
	}
	for _, value := range values {
		list, err := mail.ParseAddressList(value)
		if text := headerText(decodedWords(value)); err != nil && text != "" {
			all = append(all, text)
		}
		for _, a := range list {
			all = append(all, b.either(mailbox(a.Name, a.Address), mailbox(asWindows(decodedWords(a.Name)), a.Address)))
		}
	}
	return all
}

func decodedWords(text string) string {
	if decoded, err := words.DecodeHeader(text); err == nil {
		return decoded
	}
	return text
}

// zones has those of RFC 5322, and the other names that mean one thing in practice.
var zones = map[string]string{
	"UT": "+0000", "UTC": "+0000", "GMT": "+0000", "Z": "+0000", "EST": "-0500", "EDT": "-0400", "CST": "-0600", "CDT": "-0500",
	"MST": "-0700", "MDT": "-0600", "PST": "-0800", "PDT": "-0700", "AKST": "-0900", "AKDT": "-0800", "HST": "-1000",
	"WET": "+0000", "WEST": "+0100", "BST": "+0100", "CET": "+0100", "CEST": "+0200", "MET": "+0100", "MEST": "+0200", "MEZ": "+0100", "MESZ": "+0200",
	"EET": "+0200", "EEST": "+0300", "SAST": "+0200", "MSK": "+0300", "HKT": "+0800", "SGT": "+0800", "AWST": "+0800", "JST": "+0900", "KST": "+0900",
	"AEST": "+1000", "AEDT": "+1100", "NZST": "+1200", "NZDT": "+1300",
}

var namedZone = regexp.MustCompile(`^(.*\d:\d\d)\s+([A-Za-z]{1,5})(?:([+-]\d\d?):?(\d\d)?)?\s*(?:\(.*)?$`)

// inNamedZone reads a date whose zone has a name, which the library would take for UTC. The time is zero if that is unknown.
func inNamedZone(date string) (sent time.Time, zone string) {
	parts := namedZone.FindStringSubmatch(strings.TrimSpace(date))
	if parts == nil {
		return sent, ""
	}
	offset := zones[strings.ToUpper(parts[2])]
	if hours := parts[3]; hours != "" && offset == "+0000" { // as in GMT+2
		offset = hours[:1] + strings.Repeat("0", len("+00")-len(hours)) + hours[1:] + cmp.Or(parts[4], "00")
	}
	sent, _ = netmail.ParseDate(parts[1] + " " + offset)
	return sent, parts[2]
}

// namePiece matches a file's name in the form of RFC 2231, or one piece of it.
var namePiece = regexp.MustCompile(`(?i);\s*(?:file)?name\*(?:\d+\*?)?=\s*"?([^";]*)`)

// fileName knows such a name in any character set. The library knows only UTF-8.
func fileName(header message.Header) string {
	for _, field := range []string{"Content-Disposition", "Content-Type"} {
		var escaped string
		for _, piece := range namePiece.FindAllStringSubmatch(header.Get(field), -1) {
			escaped += strings.TrimSpace(piece[1])
		}
		parts := strings.SplitN(escaped, "'", 3)
		if len(parts) < 3 || strings.EqualFold(parts[0], "utf-8") {
			continue
		}
		name, err := url.PathUnescape(parts[2])
		if err != nil {
			continue
		}
		if text, err := charset.Reader(parts[0], strings.NewReader(name)); err == nil {
			decoded, _ := io.ReadAll(text) // what doesn't fit becomes U+FFFD
			name = asWindows(string(decoded))
		}
		return name
	}
	name, _ := (&mail.AttachmentHeader{Header: header}).Filename()
	return name
}
