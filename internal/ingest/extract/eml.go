package extract

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"regexp"
	"slices"
	"strings"

	"github.com/emersion/go-message"
	_ "github.com/emersion/go-message/charset" // so that it reads more than UTF-8
	"github.com/emersion/go-message/mail"
	"github.com/emersion/go-message/textproto"
)

// extensions names the attachments that come without a name.
var extensions = map[string]string{
	"application/pdf": ".pdf", "text/plain": ".txt", "text/html": ".html", "image/tiff": ".tiff", "image/jpeg": ".jpg", "image/png": ".png",
}

// EML reads a message in the form in which it is sent. Of a text that comes in several forms it reads the one that programs show,
// which is the HTML. So the plain form gives away nothing that the HTML hides.
func EML(data []byte) (*Message, error) {
	data = bytes.TrimLeft(bytes.TrimPrefix(data, []byte("\ufeff")), "\r\n")
	if !binaryPart.Match(data) { // to the library, a header that ends in a bare carriage return goes on, through any Bcc
		data = bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	if bytes.HasPrefix(data, []byte("From ")) { // a mailbox's line between messages
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	return new(partBudget).readEML(bytes.NewReader(data), 0)
}

// binaryPart matches a message in which a line's end may be a byte of a file.
var binaryPart = regexp.MustCompile(`ncoding:[ \t]*(?i:binary)`)

// errHeaders quotes nothing, unlike the library's error.
var errHeaders = errors.New("it is no e-mail, or its headers are damaged")

func (b *partBudget) readEML(r io.Reader, depth int) (*Message, error) {
	rest := bufio.NewReader(r)
	fields, err := textproto.ReadHeader(rest)
	if err != nil || !slices.ContainsFunc([]string{"From", "To", "Subject", "Date", "Mime-Version"}, fields.Has) {
		return nil, errHeaders
	}
	top, err := entityOf(fields, rest)
	header := mail.Header{Header: top.Header}
	subject, _ := header.Subject() // one that can't be decoded comes as it is written
	m := &Message{Subject: headerText(subject), From: strings.Join(mailboxes(header, "From"), ", ")}
	m.To = append(mailboxes(header, "To"), mailboxes(header, "Cc")...)
	m.Sent, _ = header.Date() // zero if it is malformed
	return m, b.readPart(m, top, err, depth)
}

// bareParameter matches one whose value has no quotes.
var bareParameter = regexp.MustCompile(`(?i)(;\s*(?:boundary|name|filename|charset)=)([^";]*[^";\s])`)

// entityOf adds the quotes that many programs leave out, around a name with spaces or a boundary with an equals sign.
// Its error says that the encoding or the character set is unknown.
func entityOf(fields textproto.Header, body io.Reader) (*message.Entity, error) {
	for _, name := range []string{"Content-Type", "Content-Disposition"} {
		if _, _, err := mime.ParseMediaType(fields.Get(name)); err != nil && fields.Has(name) {
			fields.Set(name, bareParameter.ReplaceAllString(fields.Get(name), `$1"$2"`))
		}
	}
	return message.New(message.Header{Header: fields}, body)
}

func mailboxes(header mail.Header, field string) (all []string) {
	list, err := header.AddressList(field)
	if text, _ := header.Text(field); err != nil && headerText(text) != "" {
		return []string{headerText(text)}
	}
	for _, a := range list {
		all = append(all, mailbox(a.Name, a.Address))
	}
	return all
}

// readPart takes the error with which the part came, which says that its encoding or character set is unknown.
func (b *partBudget) readPart(m *Message, part *message.Entity, undecoded error, depth int) error {
	if err := b.take(depth); err != nil {
		return err
	}
	kind, parameters, _ := part.Header.ContentType()
	kind, _, _ = strings.Cut(strings.ToLower(kind), ";") // a malformed one comes whole
	name, _ := (&mail.AttachmentHeader{Header: part.Header}).Filename()
	switch {
	case kind == "multipart/encrypted", strings.HasSuffix(kind, "pkcs7-mime"):
		return errEncrypted
	case strings.HasPrefix(kind, "multipart/"):
		return b.readParts(m, part, kind, depth)
	case strings.HasSuffix(kind, "-signature"), strings.HasPrefix(kind, "image/") && !isAttached(part) && part.Header.Has("Content-Id"):
		return nil // a logo, mostly
	case kind == "message/rfc822", kind == "message/global", strings.HasSuffix(strings.ToLower(name), ".eml"):
		attached, err := b.readEML(part.Body, depth+1)
		if errors.Is(err, errNestedTooDeep) || errors.Is(err, errTooManyParts) {
			return err
		}
		m.Attachments = append(m.Attachments, Attachment{Name: cmp.Or(headerText(name), "message.eml"), Message: attached, Err: err})
		return nil
	}
	data, err := io.ReadAll(part.Body)
	if err != nil {
		data, err = nil, fmt.Errorf("it is damaged or cut short: %w", err)
	}
	switch isBody := !isAttached(part) && name == ""; {
	case isBody && err != nil:
		return err
	case isBody && undecoded != nil && (message.IsUnknownEncoding(undecoded) || bytes.ContainsFunc(data, isNotASCII)):
		return b.addBody(m, Text{}, fmt.Errorf("%w: %w", ErrUnclear, undecoded))
	case isBody && kind == "text/html":
		text, err := htmlBody(data)
		return b.addBody(m, text, err)
	case isBody && kind == "text/plain":
		text, err := plainBody(string(data), strings.EqualFold(parameters["format"], "flowed"), strings.EqualFold(parameters["delsp"], "yes"))
		return b.addBody(m, text, err)
	}
	if message.IsUnknownEncoding(undecoded) {
		err = undecoded
	}
	m.Attachments = append(m.Attachments, Attachment{Name: cmp.Or(headerText(name), "attachment"+extensions[kind]), Data: data, Err: err})
	return nil
}

func isAttached(part *message.Entity) bool {
	disposition, _, _ := part.Header.ContentDisposition()
	return strings.HasPrefix(strings.ToLower(disposition), "attachment")
}

func isNotASCII(r rune) bool { return r > '~' || r == '\x1b' }

// readParts reads the children of a part. Of alternatives it keeps the last that is text, and of a page's parts only the page and any files.
func (b *partBudget) readParts(m *Message, parent *message.Entity, whole string, depth int) error {
	var chosen Text
	var hasRichForm bool
	_, parameters, _ := parent.Header.ContentType()
	for parts, isFirst := textproto.NewMultipartReader(parent.Body, parameters["boundary"]), true; ; isFirst = false {
		raw, err := parts.NextPart()
		if err == io.EOF { //nolint:errorlint // a message that is cut short gives one that is wrapped
			return b.addBody(m, chosen, nil)
		} else if err != nil {
			return errors.New("it is damaged or cut short")
		}
		part, err := entityOf(raw.Header, raw)
		id, start := strings.Trim(part.Header.Get("Content-Id"), "<> "), strings.Trim(parameters["start"], "<> ")
		isResource := whole == "multipart/related" && id != "" && id != start && (start != "" || !isFirst)
		if whole != "multipart/alternative" && !isResource {
			if err := b.readPart(m, part, err, depth+1); err != nil {
				return err
			}
			continue
		}
		kind, typed, _ := part.Header.ContentType()
		if !isResource && (kind == "text/plain" || kind == "text/html") && !isAttached(part) { // with a name it would pass for a file
			delete(typed, "name")
			part.Header.SetContentType(kind, typed)
			part.Header.Del("Content-Disposition")
		}
		var form Message
		text := b.text
		if err := b.readPart(&form, part, err, depth+1); err != nil {
			return err
		}
		b.text, m.Attachments = text, append(m.Attachments, form.Attachments...)
		if isRich := kind == "text/html" || strings.HasPrefix(kind, "multipart/"); isResource && len(form.Body.Paragraphs) > 0 {
			m.Body.Doubts = append(m.Body.Doubts, "a text that its body only links to is left out")
		} else if !isResource && (isRich || kind == "text/plain" && !hasRichForm) {
			chosen, hasRichForm = form.Body, isRich
		}
	}
}
