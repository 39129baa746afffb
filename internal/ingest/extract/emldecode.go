package extract

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/emersion/go-message"
	"github.com/emersion/go-message/charset"
	"github.com/emersion/go-message/textproto"
	"golang.org/x/text/encoding/charmap"
)

// The library's decoders keep to the letter of the standards, and mail programs don't. These read a part as those show it.

// A decoded is the content of a part. A body's is UTF-8, unless unknownCharset is set.
type decoded struct {
	data []byte
	// err says that it has none.
	err, unknownCharset error
	// hasFooter says that some plain lines after its base 64 are left out, as a mailing list adds them.
	hasFooter bool
}

var errUnknownEncoding = errors.New("its encoding is unknown")

func decode(part *message.Entity) (d decoded) {
	_, isBounded := part.Body.(*textproto.Part) // which fails if it lacks its boundary
	d.data, d.err = io.ReadAll(part.Body)
	switch encoding := strings.ToLower(strings.TrimSpace(part.Header.Get("Content-Transfer-Encoding"))); {
	case d.err != nil:
	case encoding == "quoted-printable":
		d.data = fromQuotedPrintable(d.data)
	case encoding == "base64":
		d.data, d.hasFooter, d.err = fromBase64(d.data, isBounded)
	case encoding != "" && encoding != "7bit" && encoding != "8bit" && encoding != "binary":
		return decoded{err: fmt.Errorf("%w: %.20q", errUnknownEncoding, encoding)}
	}
	if d.err != nil {
		return decoded{err: fmt.Errorf("it is damaged or cut short: %w", d.err)}
	}
	return d
}

// fromQuotedPrintable takes lines of any length, and an equals sign that escapes nothing for itself.
func fromQuotedPrintable(data []byte) []byte {
	out := make([]byte, 0, len(data))
	for whole := range bytes.Lines(data) {
		line, goesOn := bytes.CutSuffix(bytes.TrimRight(whole, " \t\r\n"), []byte("="))
		for i := 0; i < len(line); i++ {
			var escaped [1]byte
			if line[i] == '=' && i+2 < len(line) {
				if _, err := hex.Decode(escaped[:], line[i+1:i+3]); err == nil {
					out, i = append(out, escaped[0]), i+2
					continue
				}
			}
			out = append(out, line[i])
		}
		if !goesOn {
			out = append(out, whole[len(bytes.TrimRight(whole, "\r\n")):]...)
		}
	}
	return out
}

// fromBase64 needs no padding, and allows it on every line. What is no base 64 is a footer if the data has plainly ended, and otherwise damage.
// A group that is followed by neither padding, a line end nor a boundary has been cut.
func fromBase64(data []byte, isBounded bool) (out []byte, hasFooter bool, err error) {
	var block []byte
	flush := func() error {
		out, err = base64.RawStdEncoding.AppendDecode(out, block)
		block = block[:0]
		return err
	}
	hasEnded, width := false, 0
	for line := range bytes.Lines(data) {
		line = bytes.TrimSpace(line)
		letters := bytes.TrimRight(line, "=")
		if !hasEnded {
			letters = bytes.ReplaceAll(letters, []byte(" "), nil)
		}
		if bytes.ContainsFunc(letters, isNoBase64) {
			if hasFooter = hasEnded || bytes.HasPrefix(line, []byte("--")) || bytes.HasPrefix(line, []byte("__")); !hasFooter {
				return nil, false, errors.New("its base 64 has other signs")
			}
			break
		}
		block, width = append(block, letters...), max(width, len(line))
		isPadded := bytes.HasSuffix(line, []byte("="))
		if hasEnded = isPadded || len(line) < width; isPadded && flush() != nil {
			return nil, false, err
		}
	}
	if len(block)%4 != 0 && !isBounded && !hasFooter && !bytes.HasSuffix(data, []byte("\n")) {
		return nil, false, io.ErrUnexpectedEOF
	}
	err = flush()
	return out, hasFooter, err
}

func isNoBase64(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '+' && r != '/'
}

// western matches the labels that programs give a text without looking at it.
var western = regexp.MustCompile(`^(?:(?:us-)?ascii|iso[-_]?8859[-_]?1|latin-?1|l1|(?:windows-|cp)1252)$`)

// webPage matches the name of one.
var webPage = regexp.MustCompile(`(?i)\.x?html?$`)

// keepsBytes reports whether an attached file says better what it is than a label that its sender may have given to anything.
func (b *partBudget) keepsBytes(name string, data []byte, label string) bool {
	isWestern := western.MatchString(label)
	if !isWestern && label != "" && label != "utf-8" {
		return false
	}
	hasSignature := slices.ContainsFunc([]string{"\xff\xfe", "\xfe\xff", "%PDF-"}, func(s string) bool { return bytes.HasPrefix(data, []byte(s)) })
	isDeclared := webPage.MatchString(name) && !utf8.Valid(data) && declaredEncoding(data) != ""
	return (hasSignature || isDeclared || bytes.IndexByte(data, 0) >= 0) && (!isWestern || b.mends())
}

// toUTF8 goes by a text's bytes where they contradict its label.
func (b *partBudget) toUTF8(data []byte, label string) ([]byte, error) {
	isWestern, isPlain := western.MatchString(label), !bytes.ContainsFunc(data, isNotASCII)
	switch isVague := isWestern || label == "" || label == "utf-8"; {
	case strings.HasSuffix(label, "utf-7") && b.mends():
		return utf7Run.ReplaceAllFunc(data, fromUTF7), nil
	case isVague && isPlain:
		return data, nil
	case isVague && (bytes.Contains(data, []byte("\x1b$B")) || bytes.Contains(data, []byte("\x1b$@"))) && b.mends():
		label = "iso-2022-jp"
	case isWestern && utf8.Valid(data) && b.mends():
		return data, nil
	case isWestern && !strings.HasSuffix(label, "1252") && b.mends():
		label = "windows-1252"
	case label == "" || label == "utf-8" || label == "us-ascii":
		return data, nil
	}
	text, err := charset.Reader(label, bytes.NewReader(data))
	if err != nil {
		return data, fmt.Errorf("unknown charset: %w", err)
	}
	return io.ReadAll(text)
}

var utf7Run = regexp.MustCompile(`\+[A-Za-z0-9+/]*-?`)

func fromUTF7(run []byte) []byte {
	letters := bytes.TrimSuffix(run[1:], []byte("-"))
	if len(letters) == 0 {
		return []byte("+")
	}
	wide, err := base64.RawStdEncoding.AppendDecode(nil, letters)
	if err != nil {
		return []byte("\ufffd")
	}
	var units []uint16
	for ; len(wide) >= 2; wide = wide[2:] {
		units = append(units, binary.BigEndian.Uint16(wide))
	}
	return []byte(string(utf16.Decode(units)))
}

// asWindows reads the controls of Latin-1 as the signs that Windows has in their places.
func asWindows(text string) string {
	return strings.Map(func(r rune) rune {
		if '\u0080' <= r && r <= '\u009f' {
			return charmap.Windows1252.DecodeByte(byte(r))
		}
		return r
	}, text)
}
