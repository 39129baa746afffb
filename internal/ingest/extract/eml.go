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
	"github.com/emersion/go-message/mail"
	"github.com/emersion/go-message/textproto"

	"larkmoor.example/picket/internal/text/fingerprint"
)

// extensions names the attachments that come without a name.
var extensions = map[string]string{
	"application/pdf": ".pdf", "text/plain": ".txt", "text/html": ".html", "image/tiff": ".tiff", "image/jpeg": ".jpg", "image/png": ".png",
	officeType + "wordprocessingml.document": ".docx", officeType + "spreadsheetml.sheet": ".xlsx", officeType + "presentationml.presentation": ".pptx",
}

const officeType = "application/vnd.openxmlformats-officedocument."

// EML reads a message in the form in which it is sent. Of a text that comes in several forms it reads the one that programs show,
// which is the HTML. So the plain form gives away nothing that the HTML hides.
func (r *Reading) EML(data []byte) (*Message, error) {
	return (&partBudget{Reading: r}).readEML(data, 0)
}

// binaryPart matches a message in which a line's end may be a byte of a file.
var binaryPart = regexp.MustCompile(`ncoding:[ \t]*(?i:binary)`)

// withPlainLines ends every line with a line feed. To the library, a header that ends in a bare carriage return goes on, through
// any Bcc. Where the bytes of a file may follow, only the headers are mended.
func withPlainLines(data []byte) []byte {
	if bytes.IndexByte(data, '\r') < 0 {
		return data
	}
	end := len(data)
	if binaryPart.Match(data) {
		if blank := blankLine.FindIndex(data); blank != nil {
			end = blank[1]
		}
	}
	lines := bytes.ReplaceAll(bytes.ReplaceAll(data[:end], []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	return append(lines, data[end:]...)
}

var blankLine = regexp.MustCompile(`\n\r?\n|\r\r`)

// errHeaders quotes nothing, unlike the library's error.
var errHeaders = errors.New("it is no e-mail, or its headers are damaged")

// readEML is for a file, and for a message that is attached to another.
func (b *partBudget) readEML(data []byte, depth int) (*Message, error) {
	data = bytes.TrimLeft(bytes.TrimPrefix(data, []byte("\ufeff")), "\r\n")
	hasBareReturn := bytes.Count(data, []byte("\r")) > bytes.Count(data, []byte("\r\n"))
	if !hasBareReturn || depth == 0 && !binaryPart.Match(data) || b.mends() {
		data = withPlainLines(data)
	}
	if bytes.HasPrefix(data, []byte("From ")) { // a mailbox's line between messages
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	rest := bufio.NewReader(bytes.NewReader(data))
	fields, err := textproto.ReadHeader(rest)
	if err != nil || !slices.ContainsFunc([]string{"From", "To", "Subject", "Date", "Mime-Version"}, fields.Has) {
		return nil, errHeaders
	}
	top := b.entityOf(fields, rest)
	m := b.readHeader(mail.Header{Header: top.Header})
	if kind, _ := typeOf(top); isSealed(kind) {
		return nil, errEncrypted
	}
	return m, b.readPart(m, top, depth)
}

// bareParameter matches one whose value has no quotes.
var bareParameter = regexp.MustCompile(`(?i)(;\s*(?:boundary|name|filename|charset)=)([^";]*[^";\s])`)

// entityOf adds the quotes that many programs leave out, around a name with spaces or a boundary with an equals sign.
// It leaves the body as it is encoded.
func (b *partBudget) entityOf(fields textproto.Header, body io.Reader) *message.Entity {
	for _, name := range []string{"Content-Type", "Content-Disposition"} {
		if _, _, err := mime.ParseMediaType(fields.Get(name)); err != nil && fields.Has(name) {
			fields.Set(name, bareParameter.ReplaceAllString(fields.Get(name), `$1"$2"`))
		}
	}
	if _, _, err := mime.ParseMediaType(fields.Get("Content-Type")); err != nil && fields.Has("Content-Type") {
		fields.Set("Content-Type", b.either(fields.Get("Content-Type"), wellFormedType(fields.Get("Content-Type"))))
	}
	return &message.Entity{Header: message.Header{Header: fields}, Body: body}
}

var (
	mediaType     = regexp.MustCompile(`^\s*(?:\([^()]*\)\s*)*"?([\w.+-]+)\s*/\s*([\w.+-]+)`)
	typeParameter = regexp.MustCompile(`([\w-]+)\s*=\s*(?:"([^"]*)"|([^\s;"()]+))`)
	typeComment   = regexp.MustCompile(`("[^"]*")|\([^()]*\)`)
)

// wellFormedType reads a malformed Content-Type as mail programs do: without its comments, and by the first of each parameter.
func wellFormedType(written string) string {
	kind := mediaType.FindStringSubmatch(written)
	if kind == nil {
		return written
	}
	parameters := map[string]string{}
	for _, found := range slices.Backward(typeParameter.FindAllStringSubmatch(typeComment.ReplaceAllString(written, "$1"), -1)) {
		parameters[strings.ToLower(found[1])] = found[2] + found[3]
	}
	return mime.FormatMediaType(kind[1]+"/"+kind[2], parameters)
}

func typeOf(part *message.Entity) (kind string, parameters map[string]string) {
	kind, parameters, _ = part.Header.ContentType()
	kind, _, _ = strings.Cut(strings.ToLower(kind), ";") // a malformed one comes whole
	return kind, parameters
}

func isSealed(kind string) bool {
	return kind == "multipart/encrypted" || strings.HasSuffix(kind, "pkcs7-mime")
}

func (b *partBudget) readPart(m *Message, part *message.Entity, depth int) error {
	if err := b.take(depth); err != nil {
		return err
	}
	kind, parameters := typeOf(part)
	name := fileName(part.Header)
	a := Attachment{Name: cmp.Or(headerText(name), "attachment"+extensions[kind])}
	switch {
	case isSealed(kind):
		a.Err = errors.New("it is encrypted, or sealed in its signature")
	case strings.HasPrefix(kind, "multipart/"):
		return b.readParts(m, part, kind, depth)
	case strings.HasSuffix(kind, "-signature"), strings.HasPrefix(kind, "image/") && !isAttached(part) && part.Header.Has("Content-Id"):
		return nil // a logo, mostly
	case kind == "message/rfc822", kind == "message/global", strings.HasSuffix(strings.ToLower(name), ".eml"):
		d := decode(part)
		if a.Name, a.Err = cmp.Or(headerText(name), "message.eml"), d.err; d.err == nil {
			a.Message, a.Err = b.readEML(d.data, depth+1)
		}
		if errors.Is(a.Err, errNestedTooDeep) || errors.Is(a.Err, errTooManyParts) {
			return a.Err
		}
	default:
		d, label := decode(part), strings.ToLower(parameters["charset"])
		isBody := !isAttached(part) && name == "" && (kind == "text/html" || kind == "text/plain")
		if d.err == nil && strings.HasPrefix(kind, "text/") && (isBody || !b.keepsBytes(a.Name, d.data, label)) {
			d.data, d.unknownCharset = b.toUTF8(d.data, label)
		}
		if isBody {
			return b.readBody(m, d, kind, parameters)
		}
		a.Data, a.Err = d.data, d.err
	}
	m.Attachments = append(m.Attachments, a)
	return nil
}

func (b *partBudget) readBody(m *Message, d decoded, kind string, parameters map[string]string) error {
	if bytes.ContainsFunc(d.data, isHighControl) { // a byte of garbled text, which would be lost in a gap
		d.data = []byte(b.either(string(d.data), fingerprint.Ungarbled(string(d.data))))
	}
	if d.hasFooter {
		m.Body.Doubts = append(m.Body.Doubts, "some lines after the end of its encoded text are left out")
	}
	switch {
	case errors.Is(d.err, errUnknownEncoding), d.unknownCharset != nil && bytes.ContainsFunc(d.data, isNotASCII):
		return b.addBody(m, Text{}, fmt.Errorf("%w: %w", ErrUnclear, cmp.Or(d.err, d.unknownCharset)))
	case d.err != nil:
		return d.err
	case kind == "text/html":
		text, err := htmlBody(d.data)
		return b.addBody(m, text, err)
	}
	text, err := plainBody(string(d.data), strings.EqualFold(parameters["format"], "flowed"), strings.EqualFold(parameters["delsp"], "yes"))
	return b.addBody(m, text, err)
}

func isAttached(part *message.Entity) bool {
	disposition, _, _ := part.Header.ContentDisposition()
	return strings.HasPrefix(strings.ToLower(disposition), "attachment")
}

func isHighControl(r rune) bool { return '\u0080' <= r && r <= '\u009f' }

func isNotASCII(r rune) bool { return r > '~' || r == '\x1b' }

// childOf takes a digest's part for a message, unless it names another type (RFC 2046, 5.1.5).
func (b *partBudget) childOf(whole string, raw *textproto.Part) *message.Entity {
	if whole == "multipart/digest" && raw.Header.Get("Content-Type") == "" && b.mends() {
		raw.Header.Set("Content-Type", "message/rfc822")
	}
	return b.entityOf(raw.Header, raw)
}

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
		part := b.childOf(whole, raw)
		id, start := strings.Trim(part.Header.Get("Content-Id"), "<> "), strings.Trim(parameters["start"], "<> ")
		isResource := whole == "multipart/related" && id != "" && id != start && (start != "" || !isFirst)
		if whole != "multipart/alternative" && !isResource {
			if err := b.readPart(m, part, depth+1); err != nil {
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
		if err := b.readPart(&form, part, depth+1); err != nil {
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
