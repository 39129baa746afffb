package extract

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/richardlehane/mscfb"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// These are the ids of a message's properties, from MS-OXPROPS.
const (
	propClass, propSubject, propSubmitted, propDelivered = 0x001a, 0x0037, 0x0039, 0x0e06
	propSenderName, propSenderAddress, propSenderSMTP    = 0x0c1a, 0x0c1f, 0x5d01
	propAuthorName, propAuthorAddress, propAuthorSMTP    = 0x0042, 0x0065, 0x5d02
	propRecipientType, propName, propAddress, propSMTP   = 0x0c15, 0x3001, 0x3003, 0x39fe
	propPlain, propRTF, propHTML                         = 0x1000, 0x1009, 0x1013
	propData, propShortName, propLongName                = 0x3701, 0x3704, 0x3707
	propAttachmentFlags, propAttachmentHidden            = 0x3714, 0x7ffe
	propMIMEType                                         = 0x370e
	propBodyCodePage, propCodePage, propLocale           = 0x3fde, 0x3ffd, 0x3ff1
)

// These are their types.
const typeBytes, typeNarrow, typeWide, typeObject = 0x0102, 0x001e, 0x001f, 0x000d

// The stream of a storage's short properties begins with a header, whose size depends on what the storage is.
const topHeader, attachedHeader, otherHeader = 32, 24, 8

// A storage is a folder of an Outlook file: a message, a recipient or an attachment.
type storage struct {
	streams  map[string][]byte
	storages map[string]*storage
	// numbers and codePage are set by open.
	numbers  map[uint16]uint64
	codePage encoding.Encoding
}

func newStorage() *storage {
	return &storage{streams: map[string][]byte{}, storages: map[string]*storage{}}
}

// MSG reads a message that Outlook has saved.
func (r *Reading) MSG(data []byte) (*Message, error) {
	top, err := readStorages(data)
	if err != nil {
		return nil, fmt.Errorf("it is no Outlook message, or is damaged: %w", err)
	}
	if top.streams["__properties_version1.0"] == nil {
		return nil, errors.New("it is no Outlook message")
	}
	return (&partBudget{Reading: r}).readMSG(top, topHeader, 0)
}

func readStorages(data []byte) (*storage, error) {
	file, err := mscfb.New(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	top, left := newStorage(), int64(len(data))
	for _, entry := range file.File[1:] {
		if len(entry.Path) > 2*deepestPart+2 {
			return nil, errNestedTooDeep
		}
		parent := top
		for _, name := range entry.Path {
			if parent.storages[name] == nil {
				parent.storages[name] = newStorage()
			}
			parent = parent.storages[name]
		}
		if entry.FileInfo().IsDir() {
			continue
		}
		if left -= entry.Size; left < 0 || entry.Size < 0 {
			return nil, errors.New("its streams are longer than the file")
		}
		parent.streams[entry.Name] = make([]byte, entry.Size)
		if _, err := io.ReadFull(entry, parent.streams[entry.Name]); err != nil {
			return nil, err
		}
	}
	return top, nil
}

func (s *storage) open(header int, codePage encoding.Encoding) *storage {
	s.numbers = map[uint16]uint64{}
	table := s.streams["__properties_version1.0"]
	for entry := range slices.Chunk(table[min(header, len(table)):], 16) {
		if len(entry) == 16 {
			s.numbers[binary.LittleEndian.Uint16(entry[2:])] = binary.LittleEndian.Uint64(entry[8:])
		}
	}
	s.codePage = cmp.Or(encodingOf(s.number(propCodePage)), codePage, encodingOf(s.number(propBodyCodePage)), encoding.Encoding(charmap.Windows1252))
	return s
}

// number returns a property of 32 bits. The rest of its field may hold anything.
func (s *storage) number(id uint16) uint32 { return uint32(s.numbers[id]) }

func streamName(id, kind uint16) string { return fmt.Sprintf("__substg1.0_%04X%04X", id, kind) }

func (s *storage) text(id uint16) string {
	from, data := s.codePage, s.streams[streamName(id, typeNarrow)]
	if wide, ok := s.streams[streamName(id, typeWide)]; ok {
		from, data = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), wide
	}
	text, _ := from.NewDecoder().Bytes(data) // what doesn't fit becomes U+FFFD
	return strings.TrimRight(string(text), "\x00")
}

// below returns the storages whose names begin with a prefix, in order.
func (s *storage) below(prefix string) (found []*storage) {
	for _, name := range slices.Sorted(maps.Keys(s.storages)) {
		if strings.HasPrefix(name, prefix) {
			found = append(found, s.storages[name].open(otherHeader, s.codePage))
		}
	}
	return found
}

// mailbox passes over Exchange's own addresses, which mean nothing to a reader.
func (s *storage) mailbox(name, smtp, other uint16) string {
	address := cmp.Or(s.text(smtp), s.text(other))
	if !strings.Contains(address, "@") {
		address = ""
	}
	return mailbox(s.text(name), address)
}

func (b *partBudget) readMSG(s *storage, header, depth int) (*Message, error) {
	isForeign := func(text []byte) bool { return bytes.ContainsFunc(text, isNotASCII) }
	if s.open(header, nil); encodingOf(s.number(propCodePage)) == nil && s.hasStrings(isForeign) && b.mends() {
		s.codePage = s.likelyCodePage()
	}
	m := &Message{
		Subject: headerText(s.text(propSubject)),
		From:    cmp.Or(s.mailbox(propAuthorName, propAuthorSMTP, propAuthorAddress), s.mailbox(propSenderName, propSenderSMTP, propSenderAddress)),
	}
	if ticks := cmp.Or(s.numbers[propSubmitted], s.numbers[propDelivered]); ticks > 0 {
		const ticksASecond, secondsBefore1970 = 10_000_000, 11_644_473_600
		m.Sent = time.Unix(int64(ticks/ticksASecond)-secondsBefore1970, 0).UTC()
	}
	for _, r := range s.below("__recip_version1.0_") {
		const to, cc = 1, 2
		if kind := r.number(propRecipientType) & 0xf; kind == to || kind == cc {
			m.To = append(m.To, r.mailbox(propName, propSMTP, propAddress))
		}
	}
	attachments := s.below("__attach_version1.0_")
	switch class := strings.ToLower(s.text(propClass)); {
	case strings.HasSuffix(class, ".multipartsigned") && len(attachments) == 1: // the message is in there, as it was sent
		signed, err := b.readEML(append([]byte("MIME-Version: 1.0\r\n"), attachments[0].streams[streamName(propData, typeBytes)]...), depth+1)
		if err != nil {
			return nil, err
		}
		m.Body, m.Attachments = signed.Body, signed.Attachments
		return m, nil
	case strings.HasSuffix(class, ".smime"), strings.Contains(class, "rpmsg"):
		return nil, errEncrypted
	}
	text, err := s.body()
	if err := b.addBody(m, text, err); err != nil {
		return nil, err
	}
	for _, a := range attachments {
		if err := b.addAttachment(m, a, depth+1); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (b *partBudget) addAttachment(m *Message, s *storage, depth int) error {
	const shownInBody = 4
	if err := b.take(depth); err != nil || uint8(s.number(propAttachmentHidden)) != 0 {
		return err
	}
	a := Attachment{Name: headerText(cmp.Or(s.text(propLongName), s.text(propShortName), s.text(propName), "attachment"))}
	a.Data = s.streams[streamName(propData, typeBytes)]
	if s.number(propAttachmentFlags)&shownInBody != 0 && isPicture(a, s.text(propMIMEType)) {
		return nil
	}
	switch inner := s.storages[streamName(propData, typeObject)]; {
	case inner != nil && inner.streams["__properties_version1.0"] != nil:
		a.Message, a.Err = b.readMSG(inner, attachedHeader, depth)
	case a.Data == nil:
		a.Err = errors.New("it is a link or an embedded object")
	}
	if errors.Is(a.Err, errNestedTooDeep) || errors.Is(a.Err, errTooManyParts) {
		return a.Err
	}
	m.Attachments = append(m.Attachments, a)
	return nil
}

var pictureName = regexp.MustCompile(`(?i)\.(?:png|jpe?g|gif|bmp|tiff?|webp|svg|ico|heic|[ew]m[fz])$`)

func isPicture(a Attachment, kind string) bool {
	return strings.HasPrefix(strings.ToLower(kind), "image/") || pictureName.MatchString(a.Name) || strings.HasPrefix(http.DetectContentType(a.Data), "image/")
}

// body reads the form that Outlook shows. The plain form is made from that one, and may have what it hides.
func (s *storage) body() (Text, error) {
	if page := s.text(propHTML); page != "" {
		return htmlBody([]byte(page))
	}
	if page := s.streams[streamName(propHTML, typeBytes)]; len(page) > 0 {
		page, _ = cmp.Or(encodingOf(s.number(propBodyCodePage)), encoding.Nop).NewDecoder().Bytes(page)
		return htmlBody(page)
	}
	plain := s.text(propPlain)
	if packed := s.streams[streamName(propRTF, typeBytes)]; len(packed) > 0 {
		rtf, err := unpackRTF(packed)
		if err != nil {
			return Text{}, err
		}
		if page, isPage := htmlInRTF(rtf); isPage {
			return htmlBody(page)
		}
		if plain == "" || rtfHidesText.Match(rtf) {
			return Text{}, fmt.Errorf("%w: it is RTF, with hidden or struck text or with no plain form", ErrUnclear)
		}
	}
	return plainBody(plain, false, false)
}
