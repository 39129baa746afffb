package source

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/metadata"
)

const (
	// deepestMessage and mostAttachments bound what is attached to one file, at any depth.
	deepestMessage, mostAttachments = 16, 1000
	// A message's metadata has no more recipients than this, though its text has all.
	mostRecipients = 100
	longestValue   = 255 // bytes
)

// unpacking counts what has come out of one file.
type unpacking struct {
	depth, attachments int
	bytes              int64
	text               int
	reading            extract.Reading
}

// readMessage makes one document of a message and its attachments, so that they share its restrictions.
func (r *Reader) readMessage(kind string, data []byte, u *unpacking) (Content, error) {
	read := u.reading.EML
	if kind == msg {
		read = u.reading.MSG
	}
	m, err := read(data)
	if err != nil {
		return Content{}, err
	}
	return r.contentOfMessage(m, u)
}

func (r *Reader) contentOfMessage(m *extract.Message, u *unpacking) (Content, error) {
	doc := &picketv1.Document{Title: shortened(m.Subject, longChunk), Metadata: map[string]string{}}
	if m.From != "" {
		doc.Metadata["from"] = shortened(m.From, longestValue)
	}
	if !m.Sent.IsZero() {
		doc.Metadata["sent"] = m.Sent.UTC().Format(time.RFC3339)
	}
	var to []string
	for _, recipient := range m.To[:min(len(m.To), mostRecipients)] {
		to = append(to, shortened(recipient, longestValue))
	}
	if len(to) > 0 {
		doc.MetadataLists = metadata.Lists{"to": metadata.List(to...)}
	}
	for _, piece := range cut(envelopeOf(m)) {
		if piece != "" {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: piece})
		}
	}
	for _, c := range pagedChunks(m.Body.Paragraphs) {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: c.text})
	}
	content := Content{doc, m.Body.Doubts}
	for _, a := range m.Attachments {
		if err := r.attach(&content, a, u); err != nil {
			return Content{}, err
		}
	}
	if len(doc.Chunks) == 0 {
		content.Document = nil
	}
	return content, nil
}

// envelopeOf is one sentence, so that messages don't share a trace merely by sharing a sender or a subject.
func envelopeOf(m *extract.Message) string {
	var parts []string
	if m.From != "" {
		parts = append(parts, "from "+m.From)
	}
	if len(m.To) > 0 {
		parts = append(parts, "to "+strings.Join(m.To, ", "))
	}
	if !m.Sent.IsZero() {
		parts = append(parts, "on "+m.Sent.UTC().Format("2006-01-02 at 15:04 UTC"))
	}
	if m.Subject != "" {
		parts = append(parts, "about "+m.Subject)
	}
	if len(parts) == 0 {
		return ""
	}
	return "Message " + strings.Join(parts, " ")
}

// attach adds an attachment's chunks, or else a doubt that names it.
func (r *Reader) attach(to *Content, a extract.Attachment, u *unpacking) error {
	name := shortened(a.Name, longestValue)
	content, err := r.readAttachment(a, u)
	if err == nil && len(to.Document.GetChunks())+len(content.Document.GetChunks()) > validate.MaxChunks {
		err = fmt.Errorf("the message would have more than %d chunks", validate.MaxChunks)
	}
	if errors.As(err, new(Passing)) {
		return err
	} else if err != nil {
		to.Doubts = append(to.Doubts, fmt.Sprintf("its attachment %q is left out: %v", name, err))
		return nil
	}
	for _, doubt := range content.Doubts {
		to.Doubts = append(to.Doubts, fmt.Sprintf("in its attachment %q, %s", name, doubt))
	}
	for _, c := range content.Document.GetChunks() {
		if c.Metadata == nil {
			c.Metadata = map[string]string{}
		}
		c.Metadata["attachment"] = shortened(strings.TrimSuffix(name+"/"+c.Metadata["attachment"], "/"), 4*longestValue)
		to.Document.Chunks = append(to.Document.Chunks, c)
	}
	return nil
}

func (r *Reader) readAttachment(a extract.Attachment, u *unpacking) (content Content, err error) {
	u.attachments++
	unpacked := u.bytes + int64(len(a.Data)) + extract.UnpackedSize(a.Data)
	switch {
	case a.Err != nil:
		return Content{}, a.Err
	case u.depth == deepestMessage:
		return Content{}, fmt.Errorf("messages nest more than %d deep", deepestMessage)
	case u.attachments > mostAttachments:
		return Content{}, fmt.Errorf("there are more than %d", mostAttachments)
	case unpacked > extract.MaxUnpacked || u.text > validate.MaxRequestBytes:
		return Content{}, errors.New("the attachments unpack to too much")
	case a.Message == nil && !r.Reads(a.Name) && kindOf("", a.Data) != pdf:
		return Content{}, fmt.Errorf("there is no reader for %.20q files, and no --convert", path.Ext(a.Name))
	}
	u.depth, u.bytes = u.depth+1, unpacked // one that is left out takes no room from the next
	defer func() { u.depth-- }()
	if a.Message != nil {
		return r.contentOfMessage(a.Message, u)
	}
	content, err = r.parse(a.Name, a.Data, u)
	if r.Converters[extensionOf(a.Name)] != nil {
		u.takeWording(content.Document)
	}
	u.text += content.Document.SizeVT()
	return content, err
}

func shortened(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}
